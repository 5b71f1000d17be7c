package hometree.webdav;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.http.PercentEncoding;
import hometree.model.HometreeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteParsersPropertyTest {
  private static final String BOUNDARY = "xYz";

  private final Random random = new Random(33);

  @Test
  void formYieldsExactlyItsFilesAndNoPrefixOfItYieldsAPartialOne() throws IOException {
    for (int round = 0; round < 300; round++) {
      List<String> files = new ArrayList<>();
      StringBuilder form = new StringBuilder();
      for (int index = random.nextInt(1, 4); index > 0; index--) {
        files.add(
            generateText(
                round % 30 == 0 ? 60_000 : 30, "\r", "\n", "--", "--xY", "\r\n--x", "\0", "é"));
        form.append(
                "--" + BOUNDARY + "\r\nContent-Disposition: form-data; name=f; filename=a\r\n\r\n")
            .append(files.getLast())
            .append("\r\n");
      }
      form.append("--" + BOUNDARY + "--");
      List<String> parsed = new ArrayList<>();
      readFiles(form + "\r\n", parsed);
      assertThat(parsed).as("round %d", round).isEqualTo(files);

      parsed.clear();
      String prefix = form.substring(0, random.nextInt(form.length() - 2));
      assertThatThrownBy(() -> readFiles(prefix, parsed)).isInstanceOf(HometreeException.class);
      assertThat(parsed).isEqualTo(files.subList(0, parsed.size()));
    }
  }

  @Test
  void destinationRoundTripsAndAnyOtherTextIsRefusedOrParsed() {
    for (int round = 0; round < 2000; round++) {
      String name = "a" + generateText(6, "%", "+", " ", "#", "?", "é", "🙂", ".", "\\", ";");
      String origin = round % 2 == 0 ? "" : "https://nas.lan:7443";
      assertThat(
              WriteHeaders.parseDestination(
                  origin + "/dav/x/" + PercentEncoding.encodeSegment(name) + "/"))
          .containsExactly("x", name);
      try {
        assertThat(
                WriteHeaders.parseDestination(
                    generateText(8, "/dav", "/", "%2F", "%", ".", "a", "http://")))
            .isNotEmpty()
            .noneMatch(segment -> segment.isEmpty() || segment.contains("/"));
      } catch (HometreeException refusal) {
        assertThat(refusal.getCode().getHttpStatus()).isEqualTo(400);
      }
    }
  }

  @Test
  void mtimeRoundTripsAndOtherTextIsIgnored() {
    for (int round = 0; round < 2000; round++) {
      long millis = random.nextLong(1, 9_999_999_999_000L);
      String seconds =
          millis / 1000
              + (round % 2 == 0 ? "." : ",")
              + Long.toString(1000 + millis % 1000).substring(1);
      assertThat(WriteHeaders.parseMtime(" " + seconds + "999")).isEqualTo(millis);
      Long parsed = WriteHeaders.parseMtime(generateText(14, "9", "0", ".", "-", "E", " "));
      assertThat(parsed == null || parsed > 0).isTrue();
    }
  }

  private String generateText(int maxCount, String... pieces) {
    return Stream.generate(() -> pieces[random.nextInt(pieces.length)])
        .limit(random.nextInt(maxCount))
        .collect(Collectors.joining());
  }

  private static void readFiles(String form, List<String> files) throws IOException {
    FormParts parts =
        new FormParts(
            "multipart/form-data; boundary=" + BOUNDARY,
            new ByteArrayInputStream(form.getBytes(ISO_8859_1)));
    while (parts.readNextFileName() != null) {
      files.add(new String(parts.openFile().readAllBytes(), ISO_8859_1));
    }
  }
}

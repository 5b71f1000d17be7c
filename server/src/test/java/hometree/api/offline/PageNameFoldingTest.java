package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.testing.RequiresPrograms;
import java.io.IOException;
import java.text.Normalizer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The page folds stored names cluster by cluster, and typed names as a whole. */
@RequiresPrograms("node")
class PageNameFoldingTest {
  /** Letters whose case depends on their context or changes their length, marks, and jamo. */
  private static final String SPECIAL_CHARACTERS =
      "aeIS'.01<ßİıΣςαΐﬃﷺ가写😀𐐀\u0301\u0308\u0323\u0338\u0345\u1100\u1161\u11a8";

  private final Random random = new Random(1);

  @Test
  void storedNamesGetTheKeysOfTheirTextWithoutNormalizingEach() throws IOException {
    List<String> names =
        IntStream.range(0, 10_000)
            .mapToObj(index -> index % 4 == 0 ? decomposeName(createName()) : createName())
            .toList();
    try (PageProcess page = new PageProcess()) {
      JsonNode result =
          page.runCommand(
              "foldNames",
              Map.of("names", names, "table", new String(FoldingTable.PART.loadBytes(), UTF_8)));

      assertThat(result.path("wrongNames")).isEmpty();
      assertThat(result.required("normalizeCount").asInt()).isZero();
    }
  }

  private String createName() {
    int[] special = SPECIAL_CHARACTERS.codePoints().toArray();
    return Stream.generate(() ->
            random.nextBoolean()
                ? special[random.nextInt(special.length)]
                : random.nextInt(1, 0x3400))
        .limit(random.nextInt(1, 7))
        .map(Character::toString)
        .collect(Collectors.joining());
  }

  private static String decomposeName(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFD);
  }
}

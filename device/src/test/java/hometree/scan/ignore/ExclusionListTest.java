package hometree.scan.ignore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.codec.MalformedDataException;
import hometree.model.Id;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.DirectoryFingerprint.SampledFile;
import hometree.scan.ignore.ExclusionList.Content;
import hometree.scan.ignore.ExclusionList.Target;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The encoding of {@code .hometree/excluded}. */
class ExclusionListTest {
  private final Random random = new Random(1);

  @Test
  void contentRoundTripsAndDamageIsDetected() {
    for (int i = 0; i < 500; i++) {
      Content content =
          new Content(
              new Id(random.nextLong() | 1, 1 + random.nextInt(1000)),
              new Id(random.nextLong() | 1, 1 + random.nextInt(1000)),
              Stream.generate(this::createTarget).limit(random.nextInt(4)).toList());
      byte[] bytes = content.encode();
      assertThat(Content.decode(bytes)).isEqualTo(content);

      byte[] truncated = Arrays.copyOf(bytes, random.nextInt(bytes.length));
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 + random.nextInt(255));
      for (byte[] damaged : List.of(truncated, bytes)) {
        assertThatThrownBy(() -> Content.decode(damaged))
            .isInstanceOf(MalformedDataException.class);
      }
    }
  }

  private Target createTarget() {
    List<SampledFile> sample =
        Stream.generate(
                () -> new SampledFile(createPath(), random.nextInt(1 << 30), random.nextLong()))
            .limit(random.nextInt(8))
            .toList();
    return new Target(
        new ExcludedDirectory(createPath(), random.nextLong()),
        new DirectoryFingerprint(
            createPath(), random.nextLong(), sample, random.nextBoolean(), random.nextInt()));
  }

  private VolumePath createPath() {
    return VolumePath.parse("ü %d/".formatted(random.nextInt()).repeat(random.nextInt(3)) + "name");
  }
}

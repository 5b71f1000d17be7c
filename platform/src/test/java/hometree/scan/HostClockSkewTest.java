package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A volume's records were written by a host whose clock is ahead of the current host's. */
class HostClockSkewTest extends IdentityTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void slowSaveWithABackupKeepsTheTag(int skewHours) throws Exception {
    addTaggedFile(skewHours);

    runAndScan("mv a/x/photo a/x/photo~", "echo hotel lobby > a/x/photo", "rm a/x/photo~");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/x/photo");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void fileThatIsDeletedAndWrittenAgainKeepsTheTag(int skewHours) throws Exception {
    addTaggedFile(skewHours);

    runAndScan("rm a/x/photo", "echo hotel lobby > a/x/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/x/photo");
  }

  private void addTaggedFile(int skewHours) throws Exception {
    runScript("mkdir -p a/x; echo beach > a/x/photo; touch -d 2019-07-01 a/x/photo");
    setRecordAge(Duration.ofHours(-skewHours));
    addVolumes(laptop, "a");
    addTag(laptop, "a/x/photo", "kept");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
  }
}

package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Entries that were recorded under a clock that was ahead, as by a drive's previous host. */
class FutureTimestampTest extends IdentityTestBase {
  @BeforeEach
  void recordEntriesInTheFuture() throws Exception {
    setRecordAge(Duration.ofHours(-2));
    runScript("mkdir -p a/empty; echo beach > a/photo");
    addVolumes(laptop, "a");
    setRecordAge(Duration.ZERO);
    addTag(laptop, "a/photo", "file");
    addTag(laptop, "a/empty", "directory");
    scanAndHash(laptop);
  }

  @Test
  void saveReclaimsTheIdFromItsBackup() throws Exception {
    Id id = getId(laptop, "a/photo");
    runAndScan("mv a/photo a/photo~", "echo new version > a/photo");

    assertThat(getId(laptop, "a/photo")).isEqualTo(id);
    assertThat(listTaggedPaths(laptop, "file")).containsExactly("a/photo");
  }

  @Test
  void deletedEntriesMatchTheirReplacements() throws Exception {
    runAndScan("rm a/photo; rmdir a/empty", "echo new version > a/photo; mkdir a/empty");

    assertThat(listTaggedPaths(laptop, "file")).containsExactly("a/photo");
    assertThat(listTaggedPaths(laptop, "directory")).containsExactly("a/empty");
  }

  @Test
  void movedFileKeepsItsTagWhenANewFileTakesItsPath() throws Exception {
    addVolumes(laptop, "b");
    runAndScan("cp -p a/photo b/rotated; echo unrelated > new; mv new a/photo");

    assertThat(listTaggedPaths(laptop, "file")).contains("b/rotated");
  }

  @Test
  void pathThatWasVacantForAnHourDoesNotMatch() throws Exception {
    setRecordAge(Duration.ofHours(1));
    laptop.clockOffset = Duration.ofHours(-1);
    runAndScan("rm a/photo");
    setRecordAge(Duration.ZERO);
    laptop.clockOffset = Duration.ZERO;
    runAndScan("echo unrelated > a/photo");

    assertThat(listTaggedPaths(laptop, "file")).isEmpty();
  }
}

package hometree.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import java.nio.file.Files;
import java.nio.file.Path;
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
  void saveReclaimsTheIdAfterASwapWithAFileThatHasLaterTimestamps() throws Exception {
    Id id = getId(laptop, "a/photo");
    swapPhotoWithLaterFile();
    runAndScan("mv a/other a/other~", "echo new version > a/other", "rm a/other~");

    assertThat(listTaggedPaths(laptop, "file")).containsExactly("a/other");
    assertThat(getId(laptop, "a/other")).isEqualTo(id);
  }

  @Test
  void backupKeepsTheIdIfAnotherFileHasHeldItsFormerName() throws Exception {
    swapPhotoWithLaterFile();
    runAndScan(
        "mv a/other a/other~",
        "mv a/photo a/other",
        "mv a/other a/photo",
        "echo unrelated > a/other");

    assertThat(listTaggedPaths(laptop, "file")).containsExactly("a/other~");
  }

  /** By its raised timestamp, the other file left the path after the deletion. */
  @Test
  void deletedFileMatchesItsReplacementAfterASwap() throws Exception {
    swapPhotoWithLaterFile();
    runAndScan("rm a/other", "echo new version > a/other");

    assertThat(listTaggedPaths(laptop, "file")).containsExactly("a/other");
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
  void movedFileKeepsATagThatWasSetInTheFuture() throws Exception {
    setRecordAge(Duration.ofHours(-2));
    runAndScan("echo mountain > a/later");
    setRecordAge(Duration.ofHours(-3));
    addTag(laptop, "a/later", "later");
    scanAndHash(laptop);
    setRecordAge(Duration.ZERO);
    addVolumes(laptop, "b");
    runAndScan("cp -p a/later b/rotated; echo unrelated > new; mv new a/later");

    assertThat(listTaggedPaths(laptop, "later")).contains("b/rotated");
  }

  @Test
  void movedFileKeepsItsTagIfTheNewInodeIsRecordedAfterARestart() throws Exception {
    addVolumes(laptop, "b");
    RecordKey key = RecordKey.ofEntity(getId(laptop, "a/photo"));
    Body old = requireNonNull(laptop.replica.getSnapshot().findWinner(key)).body();
    laptop.close();
    runScript("cp -p a/photo b/rotated; echo unrelated > new; mv new a/photo");
    Path path = disk.resolveSibling("a/photo");
    long modifiedMillis = Files.getLastModifiedTime(path).toMillis();
    Body save =
        new Body(
            old.type(),
            false,
            old.parent(),
            old.data(),
            Files.size(path),
            modifiedMillis,
            Body.NO_DATE,
            Id.NONE);
    // The scanner's commit, without the round of matching that follows it.
    laptop.replica.write(transaction -> transaction.put(key, save));
    laptop.start();
    scanAndHash(laptop);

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

  private void swapPhotoWithLaterFile() throws Exception {
    setRecordAge(Duration.ofHours(-3));
    runAndScan("echo hotel room > a/other");
    setRecordAge(Duration.ZERO);
    addTag(laptop, "a/other", "other");
    runAndScan("cd a; mv photo x; mv other photo; mv x other");
  }
}

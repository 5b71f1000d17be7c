package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.testing.Waiting;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rename to a backup name starts a save only until another file takes the original name. */
class BackupRenameTest extends IdentityTestBase {
  @BeforeEach
  void attachVolume() throws Exception {
    runScript("mkdir -p a/archive; echo beach > a/photo; echo hotel room > a/other");
    addVolumes(laptop, "a");
    addTag(laptop, "a/photo", "kept");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mv a/photo a/rotated", "mv a/photo a/archive/rotated", "rm a/photo"})
  void backupDoesNotReclaimANameThatAnotherFileHasHeldSince(String departure) throws Exception {
    runAndScan(
        "mv a/photo a/photo.bak", "mv a/other a/photo", departure, "echo unrelated > a/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/photo.bak");
  }

  @Test
  void deletedBackupDoesNotMatchANameThatAnotherFileHasHeldSince() throws Exception {
    runAndScan(
        "mv a/photo a/photo.bak",
        "mv a/other a/photo",
        "mv a/photo a/rotated",
        "echo unrelated > a/photo",
        "rm a/photo.bak");

    assertThat(listTaggedPaths(laptop, "kept")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"a/photo.bak, a/photo~", "a/photo~, a/photo.bak"})
  void saveContinuesTheLatestOfTwoBackups(String firstBackup, String secondBackup)
      throws Exception {
    addTag(laptop, "a/other", "saved");
    runAndScan(
        "mv a/photo " + firstBackup,
        "mv a/other a/photo",
        "mv a/photo " + secondBackup,
        "echo new hotel room > a/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly(firstBackup);
    assertThat(listTaggedPaths(laptop, "saved")).containsExactly("a/photo");
  }

  /** The scan commits the new backup before the save, so both records briefly have one inode. */
  @Test
  void backupAtAFormerNameGetsNoTagFromARoundDuringTheScan() throws Exception {
    runAndScan("mv a/photo a/photo.bak", "mv a/photo.bak a/photo");
    AtomicBoolean hasPaused = new AtomicBoolean();
    laptop.faults.beforeListing =
        _ -> {
          if (laptop.findEntry("photo.bak") != null && !hasPaused.getAndSet(true)) {
            Waiting.waitUntil("the new backup is examined", () -> !laptop.volumes.isMatching());
          }
        };

    runAndScan("mv a/photo a/photo.bak; echo new version > a/photo");

    assertThat(listTaggedPaths(laptop, "kept")).containsExactly("a/photo");
  }
}

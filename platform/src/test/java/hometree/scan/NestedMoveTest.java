package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The records become stable after a directory has moved below a new one of its old name. */
class NestedMoveTest extends IdentityTestBase {
  @BeforeEach
  void attachVolume() throws Exception {
    runScript("mkdir -p a/scans; echo old > a/scans/1");
    addVolumes(laptop, "a");
  }

  @Test
  void unannotatedDirectoryBelowANewOneOfItsOldNameIsNotRecordedAgain() throws Exception {
    Id contentVersion = laptop.findEntry("scans/1").contentVersion();
    runAndScan("mv a/scans a/moved; mkdir a/scans; mv a/moved a/scans");
    long changeCount = laptop.replica.getSnapshot().getChangeCount();

    correctAssumedSaves();

    assertThat(laptop.replica.getSnapshot().getChangeCount()).isEqualTo(changeCount);
    assertThat(laptop.findEntry("scans/moved/1").contentVersion()).isEqualTo(contentVersion);
  }

  /** The scan searches only 64 directories for the inode, so it first assumes a save. */
  @Test
  void directoryFarBelowANewOneOfItsOldNameIsCorrectedOnce() throws Exception {
    addTag(laptop, "a/scans", "kept");
    scanAndHash(laptop);
    String parent = "a/scans" + "/d".repeat(64);
    runAndScan("mv a/scans a/moved; mkdir -p %s; mv a/moved %<s".formatted(parent));
    correctAssumedSaves();
    long changeCount = laptop.replica.getSnapshot().getChangeCount();

    correctAssumedSaves();

    assertThat(laptop.replica.getSnapshot().getChangeCount()).isEqualTo(changeCount);
    assertThat(listTaggedPaths(laptop, "kept")).containsExactly(parent + "/moved");
  }

  /** The scanner checks its assumed saves in the first step that is 500 ms after the last check. */
  private void correctAssumedSaves() throws InterruptedException {
    Thread.sleep(Duration.ofMillis(500));
    scanAndHash(laptop);
  }
}

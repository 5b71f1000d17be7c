package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A directory is emptied while no device has its baseline, so it looks like a mount point. */
class EmptiedDirectoryTest extends ScanTestBase {
  @Test
  void reinstalledDeviceDeletesItsEntries() throws IOException {
    attachFiles("inbox/photo", "album/other");

    assertMatchesDisk(emptyDirectoryAndReinstall());
  }

  @Test
  void entriesStayIfTheRecordsDoNotTellMountPoints() throws IOException {
    removeMountPointsMark(attachFiles("inbox/photo", "album/other").id());

    TestDevice reinstalled = emptyDirectoryAndReinstall();

    assertThat(reinstalled.rescan().problems()).hasSize(1);
    assertThat(reinstalled.listEntries()).containsKey("inbox/photo");
  }

  /** An unmounted disk leaves the same records and the same directory. */
  @Test
  void entriesThatOnlyTheReleaseScannedStayUntilTheyAreAccepted() throws IOException {
    removeMountPointsMark(attachFiles("inbox/photo", "album/other").id());

    TestDevice reinstalled = emptyDirectoryAndReinstall();
    reinstalled.rescan();

    assertThat(reinstalled.listEntries()).containsKey("inbox/photo");
    reinstalled.volumes.acceptVolume("disk");
    assertMatchesDisk(reinstalled);
  }

  @Test
  void firstChangeAfterAnUpgradeMarksTheMountPointsAsRecorded() throws IOException {
    removeMountPointsMark(attachFiles("inbox/photo", "album/other").id());
    laptop.start();
    laptop.rescan();
    writeFile("album/new", "new");
    laptop.rescan();

    assertMatchesDisk(emptyDirectoryAndReinstall());
  }

  private TestDevice emptyDirectoryAndReinstall() throws IOException {
    laptop.close();
    moveEntry("inbox/photo", "album/photo");
    TestDevice reinstalled = createSyncedDevice("reinstalled");
    reinstalled.addVolume(disk, "disk", false);
    return reinstalled;
  }
}

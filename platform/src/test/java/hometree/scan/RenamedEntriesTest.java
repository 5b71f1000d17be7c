package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.scan.status.VolumeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Renames whose names, links or hosts suggest another record than the right one. */
class RenamedEntriesTest extends ScanTestBase {
  @Test
  void wordThatStartsWithTempIsNoTemporaryName() throws IOException {
    attachFiles("cover.jpg", "temple.jpg");
    Id expectedId = laptop.getId("temple.jpg");

    moveEntry("temple.jpg", "cover.jpg");
    laptop.rescan();

    assertThat(laptop.getId("cover.jpg")).isEqualTo(expectedId);
  }

  @Test
  void saveWithDatedBackupKeepsIdAcrossPasses() throws IOException {
    attachFiles("budget.csv");
    Id expectedId = laptop.getId("budget.csv");

    moveEntry("budget.csv", "budget.csv.2019-06-14");
    laptop.rescan();
    writeFile("budget.csv", "saved");
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.getId("budget.csv")).isEqualTo(expectedId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"newest/renamed", "moved", "new/directory/link"})
  void lastOfManyHardLinksKeepsItsId(String target) throws IOException {
    Path file = writeFile("newest/file", "text");
    for (int index = 0; index < 20; index++) {
      Files.createLink(disk.resolve("link-" + index), file);
    }
    attachFiles();
    Files.createLink(disk.resolve("newest/link"), file);
    laptop.rescan();
    Id expectedId = laptop.getId("newest/link");

    moveEntry("newest/link", target);
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.getId(target)).isEqualTo(expectedId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hostKeepsIdsThatOtherHostAssignedAfterRename(boolean hasInodeLog) throws IOException {
    writeFile("New folder/beach", "beach");
    laptop.addVolume(disk, "drive", true);
    releaseDrive(laptop, hasInodeLog);
    moveEntry("New folder", "Crete");
    TestDevice desktop = createSyncedDevice("desktop");
    desktop.addVolume(disk, "drive", true);
    releaseDrive(desktop, hasInodeLog);

    laptop.receiveFrom(desktop);
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(VolumeStatus.State.IDLE);
    assertThat(laptop.listIds()).isEqualTo(desktop.listIds());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hostKeepsIdThatOtherHostKeptAfterReplacementByCopy(boolean hasInodeLog) throws IOException {
    writeFile("Crete/beach", "beach");
    writeFile("copy/beach", "beach");
    setModifiedMillis("Crete/beach", 1_000_000);
    setModifiedMillis("copy/beach", 1_000_000);
    laptop.addVolume(disk, "drive", true);
    releaseDrive(laptop, hasInodeLog);
    deleteTree(disk.resolve("Crete"));
    moveEntry("copy", "Crete");
    TestDevice desktop = createSyncedDevice("desktop");
    desktop.addVolume(disk, "drive", true);
    releaseDrive(desktop, hasInodeLog);

    laptop.receiveFrom(desktop);
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(VolumeStatus.State.IDLE);
    assertThat(laptop.listIds()).isEqualTo(desktop.listIds());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hostKeepsIdsThatOtherHostKeptAfterSwap(boolean hasInodeLog)
      throws IOException, InterruptedException {
    writeFile("first/one", "one");
    writeFile("second/two", "two");
    writeFile("second/three", "three");
    setModifiedMillis("first/one", 1_000_000);
    setModifiedMillis("second/two", 2_000_000);
    laptop.addVolume(disk, "drive", true);
    releaseDrive(laptop, hasInodeLog);
    moveEntry("first/one", "temporary");
    moveEntry("second/two", "first/one");
    moveEntry("temporary", "second/two");
    moveEntry("second", "renamed");
    TestDevice desktop = createSyncedDevice("desktop");
    desktop.addVolume(disk, "drive", true);
    releaseDrive(desktop, hasInodeLog);

    laptop.receiveFrom(desktop);
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(VolumeStatus.State.IDLE);
    Thread.sleep(600); // Assumed saves are checked twice a second.
    laptop.rescan();
    assertThat(laptop.listIds()).isEqualTo(desktop.listIds());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void hostKeepsIdThatOtherHostKeptForHardLink(boolean hasInodeLog) throws IOException {
    writeFile("original", "original");
    writeFile("link", "link");
    laptop.addVolume(disk, "drive", true);
    releaseDrive(laptop, hasInodeLog);
    Files.delete(disk.resolve("link"));
    Files.createLink(disk.resolve("link"), disk.resolve("original"));
    TestDevice desktop = createSyncedDevice("desktop");
    desktop.addVolume(disk, "drive", true);
    desktop.addTag(desktop.getId("link"), "trip");
    releaseDrive(desktop, hasInodeLog);

    laptop.receiveFrom(desktop);
    laptop.start();

    assertThat(laptop.rescan().state()).isEqualTo(VolumeStatus.State.IDLE);
    assertThat(laptop.listIds()).isEqualTo(desktop.listIds());
  }

  /** Without the log, as after a host of release 0.2.0, the next host learns no inode. */
  private void releaseDrive(TestDevice host, boolean hasInodeLog) throws IOException {
    host.close();
    if (!hasInodeLog) {
      Files.delete(disk.resolve(".hometree/inodes"));
      Files.delete(disk.resolve(".hometree/inodes-mirror"));
    }
  }
}

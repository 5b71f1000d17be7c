package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Id;
import hometree.scan.record.Records;
import hometree.tree.identity.Edges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A drive's first host records entries that it cannot save on the drive, which it has accepted or
 * which never had a marker. The second host records them again before they sync.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class ForkedDriveTest extends ScanTestBase {
  private final boolean hasMarker;
  private TestDevice desktop;
  private Id volume;
  private Path firstMountPoint;

  ForkedDriveTest(boolean hasMarker) {
    this.hasMarker = hasMarker;
  }

  @BeforeEach
  void recordOnBothHosts() throws IOException {
    writeFile("kept", "");
    laptop.faults.isReadOnly = !hasMarker;
    volume = laptop.addVolume(disk, "drive", true).id();
    desktop = createSyncedDevice("desktop");
    desktop.faults.isReadOnly = !hasMarker;
    laptop.faults.isReadOnly = true;
    writeFile("trip/photo", "");
    writeFile("first", "text");
    writeFile("second", "longer text");
    laptop.volumes.acceptVolume("drive");
    laptop.close();
    firstMountPoint = disk;
    disk = Files.move(disk, disk.resolveSibling("on-desktop"));
    desktop.addVolume(disk, "drive", true);
    assertThat(desktop.getId("first")).isNotEqualTo(laptop.getId("first"));
  }

  @Test
  void duplicatesAreMergedAndALateTagOfTheDroppedIdIsShared() throws IOException {
    List<Id> ids = List.of(laptop.getId("trip/photo"), desktop.getId("trip/photo"));

    syncAndRescan();

    Id kept = desktop.getId("trip/photo");
    Id dropped = ids.get(1 - ids.indexOf(kept));
    assertThat(Edges.findAliasTarget(desktop.replica.getSnapshot(), dropped)).isEqualTo(kept);
    laptop.receiveFrom(desktop);
    laptop.addTag(dropped, "late");
    desktop.receiveFrom(laptop);
    waitUntil("the late tag is shared", () -> desktop.listTags(kept).contains("late"));
  }

  @Test
  void renamedDirectoryKeepsItsFilesAndDeletedEntriesStayDeleted() throws IOException {
    moveEntry("trip", "renamed");
    Files.delete(disk.resolve("first"));
    desktop.rescan();

    syncAndRescan();

    assertThat(desktop.listEntries())
        .containsOnlyKeys("kept", "second", "renamed", "renamed/photo");
  }

  @Test
  void duplicatesAreMergedWhileTheDriveIsUnplugged() throws IOException {
    unplugDisk();

    desktop.receiveFrom(laptop);
    desktop.rescan();

    waitUntil("the duplicates are merged", () -> countChildren(volume) == 4);
    waitUntil("the files are merged", () -> countChildren(desktop.getId("trip")) == 1);
    assertThat(desktop.listEntries())
        .containsOnlyKeys("kept", "first", "second", "trip", "trip/photo");
  }

  /** Nothing orders the two scans, so either version may be the one on the drive. */
  @Test
  void differentVersionsAreBothListedUntilTheDriveReturns() throws IOException {
    laptop.addTag(laptop.getId("first"), "beach");
    laptop.addTag(laptop.getId("trip/photo"), "hotel");
    writeFile("first", "edited text");
    desktop.rescan();
    Path absentDisk = Files.move(disk, disk.resolveSibling("absent"));
    desktop.receiveFrom(laptop);
    desktop.rescan();
    waitUntil("the equal duplicates are merged", () -> countChildren(volume) == 5);
    waitUntil("the files are merged", () -> countChildren(desktop.getId("trip")) == 1);
    Id photo = desktop.getId("trip/photo");

    Files.move(absentDisk, disk);
    moveEntry("trip/photo", "renamed");
    desktop.rescan();

    assertMatchesDisk(desktop);
    assertThat(desktop.getId("renamed")).isEqualTo(photo);
    waitUntil(
        "the tag is shared", () -> desktop.listTags(desktop.getId("first")).contains("beach"));
    waitUntil("the tag is shared", () -> desktop.listTags(photo).contains("hotel"));
  }

  @Test
  void swappedAndEditedFileKeepsItsTag() throws IOException {
    laptop.addTag(laptop.getId("first"), "beach");
    moveEntry("first", "temporary");
    moveEntry("second", "first");
    moveEntry("temporary", "second");
    Files.writeString(disk.resolve("second"), " that was edited", StandardOpenOption.APPEND);
    desktop.rescan();
    desktop.close();
    disk = Files.move(disk, firstMountPoint);
    laptop.receiveFrom(desktop);
    laptop.start();
    laptop.volumes.acceptVolume("drive");
    laptop.rescan();

    assertMatchesDisk(laptop);
    waitUntil("the tag is shared", () -> laptop.listTags(laptop.getId("second")).contains("beach"));
    assertThat(laptop.listTags(laptop.getId("first"))).isEmpty();
  }

  @Test
  void swappedFilesKeepSeparateTags() throws IOException {
    laptop.addTag(laptop.getId("first"), "beach");
    moveEntry("first", "temporary");
    moveEntry("second", "first");
    moveEntry("temporary", "second");
    desktop.rescan();

    syncAndRescan();

    assertThat(desktop.listTags(desktop.getId("first"))).isEmpty();
    waitUntil(
        "the tag is shared", () -> desktop.listTags(desktop.getId("second")).contains("beach"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filesThatAreSwappedBetweenDirectoriesKeepSeparateTags(boolean isReturned)
      throws IOException {
    laptop.addTag(laptop.getId("second"), "beach");
    laptop.addTag(laptop.getId("trip/photo"), "hotel");
    moveEntry("second", "temporary");
    moveEntry("trip/photo", "second");
    moveEntry("temporary", "trip/photo");
    desktop.rescan();
    TestDevice host = isReturned ? laptop : desktop;

    if (isReturned) {
      desktop.close();
      disk = Files.move(disk, firstMountPoint);
      laptop.receiveFrom(desktop);
      laptop.start();
      laptop.volumes.acceptVolume("drive");
    } else {
      syncAndRescan();
    }
    host.rescan();

    assertMatchesDisk(host);
    waitUntil("the tag is shared", () -> host.listTags(host.getId("second")).contains("hotel"));
    waitUntil("the tag is shared", () -> host.listTags(host.getId("trip/photo")).contains("beach"));
    assertThat(host.listTags(host.getId("second"))).containsExactly("hotel");
    assertThat(host.listTags(host.getId("trip/photo"))).containsExactly("beach");
  }

  @Test
  void editedFileKeepsItsTagThoughACopyHasItsFormerContent() throws IOException {
    laptop.addTag(laptop.getId("first"), "beach");
    Files.copy(disk.resolve("first"), disk.resolve("other"), StandardCopyOption.COPY_ATTRIBUTES);
    writeFile("first", "edited text");
    desktop.rescan();

    syncAndRescan();

    waitUntil(
        "the tag is shared", () -> desktop.listTags(desktop.getId("first")).contains("beach"));
    assertThat(desktop.listTags(desktop.getId("other"))).isEmpty();
  }

  private void syncAndRescan() throws IOException {
    desktop.receiveFrom(laptop);
    desktop.rescan();
    assertMatchesDisk(desktop);
  }

  private int countChildren(Id directory) {
    return Records.listChildRows(desktop.replica.getSnapshot(), directory).size();
  }
}

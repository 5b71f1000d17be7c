package hometree.scan;

import static hometree.testing.KnownIssues.expectFailure;
import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.VolumeStatus.State;
import hometree.scan.diff.AbsentDriveRepair;
import hometree.scan.record.Records;
import hometree.store.KeyValueStore;
import hometree.tree.identity.Edges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MultipleHostsTest extends ScanTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wipedDeviceAdoptsItsVolumes(boolean isReadOnly) throws IOException {
    laptop.faults.isReadOnly = isReadOnly;
    Id volume = attachFiles("a/one", "two").id();
    Map<String, Revision> before = laptop.listEntries();
    laptop.close();
    TestDevice rejoined = createDevice("laptop");
    rejoined.faults.isReadOnly = isReadOnly;
    rejoined.receiveFrom(laptop);

    assertThat(rejoined.addVolume(disk, "renamed", false).id()).isEqualTo(volume);
    assertThat(rejoined.listEntries()).isEqualTo(before);
    assertThat(rejoined.replica.getSnapshot().getHousehold().volumes().get(volume).host())
        .isEqualTo(rejoined.replica.getDeviceId());
    assertThat(rejoined.readText("a/one")).isEqualTo("a/one");
  }

  @Test
  void lateEntryOfLostHostIsMergedWithoutItsScanPosition() throws IOException {
    Id volume = attachFiles("one").id();
    laptop.close();
    TestDevice rejoined = createDevice("new-laptop");
    rejoined.receiveFrom(laptop);
    writeFile("late/file", "");
    Body directory = Body.of(RecordType.DIRECTORY, volume, "late".getBytes(UTF_8));
    laptop.replica.write(transaction -> transaction.create(directory));
    rejoined.addVolume(disk, "disk", false);
    rejoined.rescan();

    rejoined.receiveFrom(laptop);

    waitUntil(
        "the duplicate is merged",
        () -> Records.listChildRows(rejoined.replica.getSnapshot(), volume).size() == 2);
    assertMatchesDisk(rejoined);
  }

  @Test
  void lateScanOfReadOnlyHostIsReconciled() throws IOException {
    writeFile("kept", "");
    laptop.addVolume(disk, "drive", true);
    TestDevice reader = createSyncedDevice("reader");
    reader.faults.isReadOnly = true;
    Path copy = copyDisk("on-reader");
    Files.writeString(copy.resolve("deleted"), "");
    reader.addVolume(copy, "drive", true);
    reader.close();
    assertThat(reader.listEntries()).containsKey("deleted");
    laptop.rescan();

    laptop.receiveFrom(reader);

    waitUntil("the entry is deleted", () -> laptop.findEntry("deleted") == null);
  }

  @Test
  void scansAreMergedAfterDriveHasLeftReadOnlyHost() throws IOException {
    writeFile("kept", "");
    laptop.addVolume(disk, "drive", true);
    TestDevice reader = createSyncedDevice("reader");
    reader.faults.isReadOnly = true;
    writeFile("scanned-twice", "");
    laptop.rescan();
    disk = Files.move(disk, disk.resolveSibling("on-reader"));
    writeFile("scanned-by-reader", "");
    Id volume = reader.addVolume(disk, "drive", true).id();
    disk = unplugDisk();

    reader.syncWith(laptop);
    reader.rescan();
    laptop.rescan();
    reader.syncWith(laptop);

    assertThat(reader.findEntry("scanned-by-reader")).isNotNull();
    int entryCount = Records.listChildRows(reader.replica.getSnapshot(), volume).size();
    expectFailure("but was: 4", () -> assertThat(entryCount).isEqualTo(3));
  }

  @Test
  void driveAtAnotherPathKeepsItsRecords() throws IOException {
    Id volume = attachFiles("a/one").id();
    Map<String, Revision> before = laptop.listEntries();
    Path copy = copyDisk("copy");
    assertFailure(ErrorCode.ALREADY_EXISTS, () -> laptop.addVolume(copy, "disk", false));
    unplugDisk();

    assertThat(laptop.addVolume(copy, "disk", false).id()).isEqualTo(volume);
    assertThat(laptop.volumes.listVolumes()).hasSize(1);
    assertThat(laptop.listEntries()).isEqualTo(before);
  }

  @Test
  void backupUnderAnotherNameIsNewVolume() throws IOException {
    Id volume = attachFiles("one").id();
    TestDevice nas = createSyncedDevice("nas");

    assertThat(nas.addVolume(copyDisk("backup"), "backup", false).id()).isNotEqualTo(volume);
    nas.syncWith(laptop);
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
  }

  @Test
  void oldCopyStopsScanUntilAccepted() throws IOException {
    attachFiles("old");
    Path copy = copyDisk("copy");
    writeFile("new", "");
    laptop.rescan();
    unplugDisk();
    Files.move(copy, disk);

    VolumeStatus status = laptop.rescan();
    assertThat(status.state()).isEqualTo(State.OLD_COPY);
    assertThat(status.message()).contains("volume accept");
    assertThat(laptop.listEntries()).containsOnlyKeys("old", "new");
    assertThat(laptop.volumes.acceptVolume("disk").state()).isEqualTo(State.IDLE);
    assertMatchesDisk(laptop);
  }

  @Test
  void driveFromUnsyncedHostIsRefusedWithRemedy() throws IOException {
    TestDevice desktop = createSyncedDevice("desktop");
    attachFiles("one");

    assertFailure(ErrorCode.REPLICA_BEHIND, () -> desktop.addVolume(disk, "disk", true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void driveEditedOnTwoUnsyncedHostsHasNoStaleOrDuplicateEntry(boolean isUnpluggedAtSync)
      throws IOException {
    writeFile("edited", "0");
    writeFile("removed-directory/old", "");
    laptop.addVolume(disk, "drive", true);
    TestDevice desktop = createSyncedDevice("desktop");
    writeFile("edited", "11");
    writeFile("trip/day/photo", "");
    writeFile("removed-file", "");
    writeFile("removed-directory/new", "");
    laptop.rescan();
    Id laptopId = laptop.getId("trip/day/photo");
    laptop.addTag(laptopId, "from-laptop");

    disk = Files.move(disk, disk.resolveSibling("on-desktop"));
    writeFile("edited", "222");
    Files.delete(disk.resolve("removed-file"));
    deleteTree(disk.resolve("removed-directory"));
    desktop.addVolume(disk, "drive", true);
    Id desktopId = desktop.getId("trip/day/photo");
    desktop.addTag(desktopId, "from-desktop");
    if (isUnpluggedAtSync) {
      disk = unplugDisk();
    }
    desktop.syncWith(laptop);
    desktop.rescan();
    laptop.rescan();
    desktop.syncWith(laptop);

    assertMatchesDisk(laptop);
    assertThat(laptop.findEntry("edited").body().size()).isEqualTo(3);
    assertThat(laptop.hasConflicts()).isFalse();
    Id kept = laptop.getId("trip/day/photo");
    Id dropped = kept.equals(laptopId) ? desktopId : laptopId;
    assertThat(Edges.findAliasTarget(laptop.replica.getSnapshot(), dropped)).isEqualTo(kept);
    assertThat(laptop.listTags(kept)).containsExactlyInAnyOrder("from-laptop", "from-desktop");

    laptop.addTag(dropped, "late");
    desktop.receiveFrom(laptop);
    waitUntil("the late tag is shared", () -> desktop.listTags(kept).contains("late"));
  }

  @Test
  void laterScanThatArrivesDuringRepairOfAbsentDriveIsKept() throws IOException {
    writeFile("kept", "");
    laptop.addVolume(disk, "drive", true);
    TestDevice desktop = createSyncedDevice("desktop");
    TestDevice lastHost = createSyncedDevice("last");
    writeFile("scanned-twice", "");
    laptop.rescan();
    laptop.close();
    desktop.addVolume(disk, "drive", true);
    disk = Files.move(disk, disk.resolveSibling("on-last-host"));
    desktop.rescan();
    writeFile("latest", "latest");
    lastHost.addVolume(disk, "drive", true);
    AtomicBoolean hasArrived = new AtomicBoolean();
    desktop.beforeRecoveryCheck =
        () -> {
          if (isCalledFrom(AbsentDriveRepair.class) && !hasArrived.getAndSet(true)) {
            desktop.receiveFrom(lastHost);
          }
        };

    desktop.receiveFrom(laptop);
    waitUntil("the last scan arrives during the repair", hasArrived::get);
    desktop.rescan();

    assertThat(Records.isDeleted(desktop.replica.getSnapshot(), lastHost.getId("latest")))
        .isFalse();
  }

  @Test
  void directoryThatAnotherHostMergedSurvivesRepairOfAbsentDrive() throws Throwable {
    assertThat(repairAfterForeignMerge(() -> writeFile("trip/later", "")))
        .containsOnlyKeys("kept", "trip", "trip/photo", "trip/later");
  }

  @Test
  void deletedDirectoryThatAnotherHostMergedStaysDeleted() throws Throwable {
    assertThat(repairAfterForeignMerge(() -> deleteTree(disk.resolve("trip"))))
        .containsOnlyKeys("kept");
  }

  @Test
  void renamedDirectoryThatAnotherHostMergedKeepsItsFiles() throws Throwable {
    var entries =
        repairAfterForeignMerge(() -> Files.move(disk.resolve("trip"), disk.resolve("renamed")));

    expectFailure("renamed/photo", () -> assertThat(entries).containsKey("renamed/photo"));
  }

  /**
   * Returns the entries of the last host, which scans {@code change} before it receives a merge.
   */
  private Map<String, Revision> repairAfterForeignMerge(Executable change) throws Throwable {
    writeFile("kept", "");
    laptop.addVolume(disk, "drive", true);
    TestDevice desktop = createSyncedDevice("desktop");
    Map<TestDevice, Path> roots = Map.of(laptop, disk, desktop, disk.resolveSibling("on-desktop"));
    writeFile("trip/photo", "");
    laptop.rescan();
    disk = Files.move(disk, roots.get(desktop));
    desktop.addVolume(disk, "drive", true);
    // A merge keeps the smaller ID, and lastHost must have the dropped one.
    boolean isLaptopIdKept = laptop.getId("trip").compareTo(desktop.getId("trip")) < 0;
    TestDevice mergingHost = isLaptopIdKept ? laptop : desktop;
    TestDevice lastHost = isLaptopIdKept ? desktop : laptop;
    mergingHost.receiveFrom(lastHost);
    disk = Files.move(disk, roots.get(mergingHost));
    mergingHost.rescan();
    disk = Files.move(disk, roots.get(lastHost));
    change.execute();
    renewClaim(lastHost, RecordKey.ofEntity(lastHost.rescan().id()));
    disk = unplugDisk();
    lastHost.rescan();

    lastHost.receiveFrom(mergingHost);
    awaitRepair(lastHost);

    return lastHost.listEntries();
  }

  @Test
  void deletedEntriesThatAnotherHostMergesLaterStayDeleted() throws Throwable {
    TestDevice lastHost =
        repairAfterLateMerge(() -> {
          Files.delete(disk.resolve("first"));
          deleteTree(disk.resolve("trip"));
        });

    assertThat(lastHost.listEntries()).containsOnlyKeys("kept", "second", "later");
  }

  @Test
  void swappedFilesThatAnotherHostMergesLaterKeepSeparateTags() throws Throwable {
    TestDevice lastHost =
        repairAfterLateMerge(() -> {
          moveEntry("first", "temporary");
          moveEntry("second", "first");
          moveEntry("temporary", "second");
        });

    assertThat(lastHost.listTags(lastHost.getId("second"))).contains("beach");
    var otherTags = lastHost.listTags(lastHost.getId("first"));
    expectFailure("beach", () -> assertThat(otherTags).containsExactly("city"));
  }

  /**
   * Returns the closed last host, which tags two files and scans {@code change} before the other
   * host merges their IDs without the drive.
   */
  private TestDevice repairAfterLateMerge(Executable change) throws Throwable {
    writeFile("kept", "");
    RecordKey volumeKey = RecordKey.ofEntity(laptop.addVolume(disk, "drive", true).id());
    TestDevice desktop = createSyncedDevice("desktop");
    Map<TestDevice, Path> roots = Map.of(laptop, disk, desktop, disk.resolveSibling("on-desktop"));
    laptop.close();
    writeFile("trip/photo", "");
    writeFile("first", "text");
    writeFile("second", "longer text");
    disk = unplugDisk();
    scanAndClose(laptop, roots.get(laptop));
    disk = Files.move(disk, roots.get(desktop));
    desktop.addVolume(disk, "drive", true);
    desktop.close();
    disk = unplugDisk();
    // A merge keeps the smaller ID, and lastHost must have the dropped one.
    boolean isLaptopIdKept = laptop.getId("first").compareTo(desktop.getId("first")) < 0;
    TestDevice mergingHost = isLaptopIdKept ? laptop : desktop;
    TestDevice lastHost = isLaptopIdKept ? desktop : laptop;
    Id droppedId = lastHost.getId("first");

    writeFile("later", "");
    scanAndClose(mergingHost, roots.get(mergingHost));
    renewClaim(mergingHost, volumeKey);
    lastHost.addTag(droppedId, "beach");
    lastHost.addTag(lastHost.getId("second"), "city");
    mergingHost.receiveFrom(lastHost);
    change.execute();
    scanAndClose(lastHost, roots.get(lastHost));
    renewClaim(lastHost, volumeKey);
    repairAndClose(mergingHost);
    assertThat(Records.isDeleted(mergingHost.replica.getSnapshot(), droppedId)).isTrue();

    lastHost.receiveFrom(mergingHost);
    repairAndClose(lastHost);
    return lastHost;
  }

  /** Starts {@code host} with the drive at {@code root}, and unplugs the drive afterwards. */
  private void scanAndClose(TestDevice host, Path root) throws IOException {
    disk = Files.move(disk, root);
    host.start();
    host.rescan();
    host.close();
    disk = unplugDisk();
  }

  private static void repairAndClose(TestDevice host) {
    host.start();
    awaitRepair(host);
    host.close();
  }

  /** The repair follows a failed rescan on the scanner's thread, so the second one awaits it. */
  private static void awaitRepair(TestDevice host) {
    host.rescan();
    host.rescan();
  }

  /** A host claims the volume again when the drive's bundle contains another host's claim. */
  private static void renewClaim(TestDevice host, RecordKey volumeKey) {
    Body claim = host.replica.getSnapshot().findWinner(volumeKey).body();
    host.replica.write(transaction -> transaction.put(volumeKey, claim));
  }

  @Test
  void tagOfFileScannedTwiceStaysOffLaterFileAtItsPath() throws IOException {
    writeFile("kept", "");
    laptop.addVolume(disk, "drive", true);
    TestDevice desktop = createSyncedDevice("desktop");
    writeFile("report", "the tagged file");
    laptop.rescan();
    laptop.close();
    laptop.addTag(laptop.getId("report"), "old");
    desktop.addVolume(disk, "drive", true);
    Files.move(disk.resolve("report"), disk.resolve("archive"));
    desktop.rescan();
    writeFile("report", "an unrelated file");
    desktop.rescan();

    desktop.receiveFrom(laptop);
    desktop.rescan();

    var tags = desktop.listTags(desktop.getId("report"));
    expectFailure("\"old\"", () -> assertThat(tags).isEmpty());
  }

  @Test
  void portableDriveReturnsToFirstHost() throws IOException {
    writeFile("one", "one");
    Id volume = laptop.addVolume(disk, "drive", true).id();
    TestDevice desktop = createSyncedDevice("desktop");
    Path onDesktop = unplugDisk();
    Files.move(onDesktop.resolve("one"), onDesktop.resolve("two"));
    desktop.addVolume(onDesktop, "drive", true);
    Files.move(onDesktop, disk);
    laptop.receiveFrom(desktop);

    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertThat(laptop.replica.getSnapshot().getHousehold().volumes().get(volume).host())
        .isEqualTo(laptop.replica.getDeviceId());
    assertMatchesDisk(laptop);
    assertThat(laptop.readText("two")).isEqualTo("one");
  }

  @Test
  void restoredDeviceMergesFilesThatItScannedTwice() throws IOException {
    attachFiles("old");
    KeyValueStore backup = laptop.copyStore();
    writeFile("new/file", "");
    laptop.rescan();
    laptop.addTag(laptop.getId("new/file"), "kept");
    TestDevice nas = createSyncedDevice("nas");
    laptop.close();
    laptop.startFrom(backup);
    laptop.rescan();
    laptop.receiveFrom(nas);
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.listTags(laptop.getId("new/file"))).containsExactly("kept");
    assertThat(laptop.hasConflicts()).isFalse();
  }

  @Test
  void twoRunningCopiesOfVolumeDoNotOverwriteEachOther() throws IOException {
    attachFiles("shared");
    TestDevice desktop = createSyncedDevice("desktop");
    Path copy = copyDisk("copy");
    Files.writeString(copy.resolve("on-desktop"), "");
    desktop.addVolume(copy, "disk", false);
    for (int round = 0; round < 2; round++) {
      desktop.syncWith(laptop);
      laptop.rescan();
      desktop.rescan();
    }
    int rowCount = laptop.replica.getSnapshot().getRowCount();
    desktop.syncWith(laptop);

    assertThat(laptop.rescan().state()).isEqualTo(State.OLD_COPY);
    assertThat(desktop.rescan().state()).isEqualTo(State.IDLE);
    assertThat(laptop.replica.getSnapshot().getRowCount()).isEqualTo(rowCount);
    assertThat(laptop.listEntries()).containsOnlyKeys("shared", "on-desktop");
  }

  @Test
  void twoRunningCopiesOfDeviceOnOneDiskDoNotOverwriteEachOther() throws IOException {
    attachFiles("edited");
    try (TestDevice clone = new TestDevice(1, "laptop", temporary, laptop.copyStore())) {
      clone.rescan();
      writeFile("edited", "longer text");
      writeFile("new/file", "");
      String digest = "";
      for (int round = 0; round < 4; round++) {
        digest = laptop.replica.getSnapshot().getDigest();
        laptop.rescan();
        clone.rescan();
        clone.syncWith(laptop);
      }

      assertThat(clone.replica.getSnapshot().getDigest()).isEqualTo(digest);
      assertMatchesDisk(clone);
      assertThat(clone.hasConflicts()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tagsFollowPhotoToAnotherDevice(boolean isDeletedFirst) throws IOException {
    attachFiles("trip/photo", "trip/other");
    Id source = laptop.getId("trip/photo");
    laptop.addTag(source, "beach");
    TestDevice nas = createSyncedDevice("nas");
    Path media = Files.createDirectory(disk.resolveSibling("media"));
    nas.addVolume(media, "media", false);
    Files.copy(
        disk.resolve("trip/photo"), media.resolve("photo"), StandardCopyOption.COPY_ATTRIBUTES);
    if (!isDeletedFirst) {
      nas.rescan();
      assertThat(nas.listTags(nas.getId("photo"))).isEmpty();
    }
    deleteTree(disk.resolve("trip"));
    laptop.rescan();
    nas.receiveFrom(laptop);
    if (isDeletedFirst) {
      nas.rescan();
    }

    Id target = nas.getId("photo");
    waitUntil("the tag follows", () -> nas.listTags(target).contains("beach"));
  }

  private static boolean isCalledFrom(Class<?> caller) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(caller.getName())));
  }
}

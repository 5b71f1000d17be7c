package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.platform.disk.TestFileSystems;
import hometree.scan.disk.VolumeMount.Kind;
import hometree.scan.read.LocalFiles;
import hometree.scan.status.IgnoreReason;
import hometree.scan.status.VolumeStatus.IgnoredEntries;
import hometree.scan.status.VolumeStatus.Problem;
import hometree.scan.status.VolumeStatus.State;
import hometree.testing.Namespaces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each scenario runs in a process with a mount namespace of its own. */
class MountsTest extends ScanTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "mountedDiskAppearsWithoutRescan",
        "portableDriveIsFoundAtNewMountPoint",
        "portableDriveIsFoundAfterAScanUnderAnotherDriver",
        "absentDiskStaysListedWithoutBaselines",
        "otherDiskAtMountPointDeletesNothing",
        "otherFatDiskAtMountPointDeletesNothing",
        "changesAroundEmptyMountPointDeleteNothing",
        "mountPointWithoutEntriesIsDeletedWithItsParent",
        "formerMountPointCanBeDeleted"
      })
  void runsScenario(String scenario) throws Exception {
    Namespaces.assumeSupported();
    Process process =
        Namespaces.startJava(
            List.of("unshare", "-rm"), MountsTest.class, disk.toString(), scenario);
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "foreignMountsAreNotEntered",
        "phantomsLeave",
        "unresponsiveMountDoesNotBlockTheScan",
        "deadMountAffectsOnlyItself",
        "poolWithoutADiskIsUnavailable",
        "poolWithHiddenBranchesIsGuarded",
        "bindMountOfPoolWithHiddenBranchesIsGuarded",
        "reinstalledDeviceKnowsPoolBranches",
        "renamedPoolDirectoryKeepsItsId",
        "emptiedPoolDirectoryKeepsItsIdInAnotherParent",
        "emptyPoolDirectoryWithAnUnscannedMtimeGetsNewId",
        "poolDirectoryThatReceivesFilesGetsNewId",
        "lookupFailureOnBranchDeletesNothing",
        "poolSharesTheStorageOfItsBranch"
      })
  void runsFuseScenario(String scenario) throws Exception {
    assumeTrue(Files.isWritable(Path.of("/dev/fuse")), "FUSE is not available");
    runsScenario(scenario);
  }

  void main(String[] arguments) throws Exception {
    temporary = Path.of(arguments[0]);
    createDisk();
    try {
      MountsTest.class.getDeclaredMethod(arguments[1]).invoke(this);
      closeDevices();
    } finally {
      ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
    }
  }

  void mountedDiskAppearsWithoutRescan() throws Exception {
    laptop.faults.isWatched = true;
    Path mountPoint = Files.createDirectories(disk.resolve("media/my disk"));
    attachFiles();
    bindDirectory(createDrive("drive", "photo"), mountPoint);

    waitUntil("the disk is listed", () -> laptop.findEntry("media/my disk/photo") != null);
  }

  void portableDriveIsFoundAtNewMountPoint() throws Exception {
    Path drive = createDrive("drive", "Photos/photo");
    bindDirectory(drive, disk.resolve("DRIVE"));
    laptop.addVolume(disk.resolve("DRIVE/Photos"), "travel", true);
    Map<String, Id> before = laptop.listIds();
    runCommand("umount", "-l", disk.resolve("DRIVE").toString());
    runCommand("cp", "-a", drive.toString(), drive + "-copy");
    bindDirectory(Path.of(drive + "-copy"), disk.resolve("BACKUP"));
    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);

    bindDirectory(drive, disk.resolve("DRIVE1"));
    waitUntil(
        "the drive is scanned",
        () -> laptop.volumes.listVolumes().getFirst().state() == State.IDLE);
    assertThat(laptop.rescan().path()).endsWith("DRIVE1/Photos");
    assertThat(laptop.listIds()).isEqualTo(before);
    assertThat(laptop.readText("photo")).isEqualTo("Photos/photo");
  }

  void portableDriveIsFoundAfterAScanUnderAnotherDriver() throws Exception {
    Path drive = createDrive("drive", "photo");
    bindDirectory(drive, disk.resolve("DRIVE"));
    laptop.addVolume(disk.resolve("DRIVE"), "travel", true);
    runCommand("umount", "-l", disk.resolve("DRIVE").toString());
    TestDevice desktop = createSyncedDevice("desktop");
    desktop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    desktop.addVolume(drive, "travel", true);
    desktop.close();
    laptop.syncWith(desktop);
    runCommand("cp", "-a", drive.toString(), drive + "-copy");
    bindDirectory(Path.of(drive + "-copy"), disk.resolve("BACKUP"));
    assertThat(laptop.rescan().path()).endsWith("DRIVE");

    bindDirectory(drive, disk.resolve("DRIVE1"));

    assertThat(laptop.rescan().path()).endsWith("DRIVE1");
    assertThat(laptop.readText("photo")).isEqualTo("photo");
  }

  void absentDiskStaysListedWithoutBaselines() throws Exception {
    bindDirectory(createDrive("first", "photo"), disk.resolve("early"));
    Files.createDirectory(disk.resolve("late"));
    attachFiles("local");
    bindDirectory(createDrive("second", "photo"), disk.resolve("late"));
    laptop.rescan();
    Map<String, Id> expectedIds = laptop.listIds();
    for (String name : List.of("early", "late")) {
      runCommand("umount", "-l", disk.resolve(name).toString());
      Files.delete(disk.resolve(name));
    }

    laptop.volumes.removeVolume("disk");
    laptop.volumes.restoreVolume("disk");
    laptop.rescan();
    assertThat(laptop.listIds()).containsKeys("early/photo", "late/photo").isEqualTo(expectedIds);

    laptop.close();
    TestDevice reinstalled = createSyncedDevice("reinstalled");
    assertThat(reinstalled.addVolume(disk, "disk", false).problems()).hasSize(2);
    assertThat(reinstalled.listIds()).isEqualTo(expectedIds);

    reinstalled.volumes.acceptVolume("disk");
    assertThat(reinstalled.listIds()).containsOnlyKeys("local");
  }

  void otherDiskAtMountPointDeletesNothing() throws Exception {
    Path first = createDrive("first", "DCIM/one");
    createDrive("first", "DCIM/two");
    Path second = createDrive("second", "DCIM/one");
    Files.writeString(second.resolve("DCIM/one"), "another photo");
    Path mountPoint = disk.resolve("usb");
    bindDirectory(first, mountPoint);
    attachFiles("local");
    Map<String, Id> expectedIds = laptop.listIds();
    laptop.close();
    runCommand("umount", "-l", mountPoint.toString());
    bindDirectory(second, mountPoint);
    laptop.start();

    assertThat(laptop.rescan().problems()).extracting(Problem::path).containsExactly("usb");
    assertThat(laptop.rescan().problems().getFirst().message()).contains("the mounted disk lacks");
    assertFailure(ErrorCode.OWNER_UNREACHABLE, () -> laptop.open(laptop.findEntry("usb/DCIM/one")));
    assertThat(laptop.listIds()).isEqualTo(expectedIds);

    runCommand("umount", "-l", mountPoint.toString());
    bindDirectory(first, mountPoint);
    assertThat(laptop.rescan().problems()).isEmpty();
    assertThat(laptop.listIds()).isEqualTo(expectedIds);
    deleteTree(first.resolve("DCIM"));
    laptop.rescan();
    assertMatchesDisk(laptop);
  }

  void otherFatDiskAtMountPointDeletesNothing() throws Exception {
    laptop.faults.statusFilter = SwappedDiskTest::removeDirectoryIdentity;
    otherDiskAtMountPointDeletesNothing();
  }

  void changesAroundEmptyMountPointDeleteNothing() throws Exception {
    bindDirectory(createDrive("drive", "Backup/photo"), disk.resolve("media/usb"));
    attachFiles("media/local");
    runCommand("umount", "-l", disk.resolve("media/usb").toString());

    Files.createDirectory(disk.resolve("media/usb/Backup"));
    laptop.rescan();
    assertThat(laptop.listIds()).containsKey("media/usb/Backup/photo");

    deleteTree(disk.resolve("media"));
    assertThat(laptop.rescan().problems()).extracting(Problem::path).containsExactly("media");
    assertThat(laptop.listIds())
        .containsKey("media/usb/Backup/photo")
        .doesNotContainKey("media/local");

    laptop.volumes.acceptVolume("disk");
    assertThat(laptop.listIds()).isEmpty();
  }

  void poolWithHiddenBranchesIsGuarded() throws Exception {
    mountPoolWithHiddenBranches(disk);
    assertLossOfHiddenBranchIsNoticed();
  }

  void bindMountOfPoolWithHiddenBranchesIsGuarded() throws Exception {
    mountPoolWithHiddenBranches(disk.resolveSibling("pool"));
    bindDirectory(disk.resolveSibling("pool/photos"), disk);
    assertLossOfHiddenBranchIsNoticed();
  }

  /** The paths of the branches resolve only in the mergerfs process. */
  private void mountPoolWithHiddenBranches(Path mountPoint) throws Exception {
    createDrive("drive1", "photos/a");
    createDrive("drive2", "photos/b");
    Path hidden = Files.createDirectory(disk.resolveSibling("hidden"));
    bindDirectory(Files.createDirectories(mountPoint), mountPoint);
    runCommand("mount", "--make-shared", mountPoint.toString());
    String script =
        "mount --rbind $0 $1 && exec mergerfs -f -o minfreespace=1M,cache.attr=0,cache.entry=0"
            + " $1/drive1:$1/drive2=NC $2";
    mountFuse(
        mountPoint.toString(),
        "unshare",
        "--mount",
        "--propagation=unchanged",
        "sh",
        "-c",
        script,
        disk.getParent().toString(),
        hidden.toString());
  }

  private void assertLossOfHiddenBranchIsNoticed() throws Exception {
    attachFiles();
    Map<String, Id> expectedIds = laptop.listIds();
    Path unplugged =
        Files.move(disk.resolveSibling("drive2/photos"), disk.resolveSibling("unplugged"));

    assertThat(laptop.rescan().message()).contains("lacks its disk", "hidden/drive2");
    assertThat(laptop.listIds()).isEqualTo(expectedIds);

    Files.move(unplugged, disk.resolveSibling("drive2/photos"));
    assertThat(laptop.rescan().message()).isNull();
  }

  void reinstalledDeviceKnowsPoolBranches() throws Exception {
    Path branch = disk.resolveSibling("branch2");
    bindDirectory(createDrive("drive2", "photos/b"), branch);
    mountPool("", createDrive("drive1", "photos/a") + ":" + branch + "=NC");
    attachFiles();
    laptop.close();
    runCommand("umount", "-l", branch.toString());
    TestDevice reinstalled = createSyncedDevice("laptop");

    assertThat(reinstalled.addVolume(disk, "disk", false).message())
        .contains("lacks its disk " + branch);
    assertThat(reinstalled.listIds()).isEqualTo(laptop.listIds());
    reinstalled.volumes.acceptVolume("disk");
    assertMatchesDisk(reinstalled);
  }

  void renamedPoolDirectoryKeepsItsId() throws Exception {
    mountPool("", createDrive("drive", "Import/day/photo").toString());
    attachFiles();
    List<Id> expectedIds = List.copyOf(laptop.listIds().values());

    moveEntry("Import", "Italy");
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.listIds().values()).containsExactlyElementsOf(expectedIds);
  }

  void emptiedPoolDirectoryKeepsItsIdInAnotherParent() throws Exception {
    Path drive = createDrive("drive", "Import/photo");
    createDrive("drive", "Trips/other");
    mountPool("", drive.toString());
    attachFiles();
    Id expected = laptop.getId("Import");
    Files.delete(disk.resolve("Import/photo"));
    setModifiedMillis("Import", 1_234_567);
    laptop.rescan();

    moveEntry("Import", "Trips/Italy");
    Files.createDirectory(disk.resolve("Unrelated"));
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.getId("Trips/Italy")).isEqualTo(expected);
  }

  /** Nothing but the mtime tells the rename from the deletion and the new directory. */
  void emptyPoolDirectoryWithAnUnscannedMtimeGetsNewId() throws Exception {
    Path drive = createDrive("drive", "other");
    Files.createDirectory(drive.resolve("moved"));
    Files.createDirectory(drive.resolve("deleted"));
    mountPool("", drive.toString());
    attachFiles();
    List<Id> oldIds = List.of(laptop.getId("moved"), laptop.getId("deleted"));

    moveEntry("moved", "first");
    Files.delete(disk.resolve("deleted"));
    Files.createDirectory(disk.resolve("second"));
    setModifiedMillis("first", 1_234_567);
    setModifiedMillis("second", 1_234_567);
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.listIds().values()).doesNotContainAnyElementsOf(oldIds);
  }

  void poolDirectoryThatReceivesFilesGetsNewId() throws Exception {
    Path drive = createDrive("drive", "Shared/photo");
    for (String name : List.of("a", "b", "c")) {
      createDrive("drive", "Old/2019/" + name);
    }
    mountPool("", drive.toString());
    attachFiles();
    Map<String, Id> oldIds = laptop.listIds();

    writeFile("Private/tax", "tax");
    moveEntry("Shared/photo", "Private/photo");
    Files.createDirectories(disk.resolve("Best/2019"));
    moveEntry("Old/2019/a", "Best/2019/a");
    deleteTree(disk.resolve("Shared"));
    deleteTree(disk.resolve("Old"));
    laptop.rescan();

    assertMatchesDisk(laptop);
    assertThat(laptop.listIds().values())
        .contains(oldIds.get("Shared/photo"), oldIds.get("Old/2019/a"))
        .doesNotContain(oldIds.get("Shared"), oldIds.get("Old"));
  }

  void mountPointWithoutEntriesIsDeletedWithItsParent() throws Exception {
    bindDirectory(Files.createDirectory(disk.resolveSibling("empty")), disk.resolve("project/tmp"));
    attachFiles("local");
    runCommand("umount", "-l", disk.resolve("project/tmp").toString());

    deleteTree(disk.resolve("project"));

    assertThat(laptop.rescan().problems()).isEmpty();
    assertThat(laptop.listIds()).containsOnlyKeys("local");
  }

  void lookupFailureOnBranchDeletesNothing() throws Exception {
    mountPool("", createDrive("drive", "photos/a").toString());
    attachFiles();
    Files.delete(disk.resolve("photos/a"));
    // Only the lookup on the branch is relative to the file's directory.
    laptop.faults.beforeReadingStatus =
        path -> {
          if (path.toString().equals("a")) {
            throw new IOException("bad checksum");
          }
        };

    assertThat(laptop.rescan().problems()).extracting(Problem::path).containsExactly("photos/a");
    assertThat(laptop.listIds()).containsKey("photos/a");
  }

  void formerMountPointCanBeDeleted() throws Exception {
    Path drive = createDrive("drive", "photo");
    bindDirectory(drive, disk.resolve("usb"));
    attachFiles("local");
    runCommand("umount", "-l", disk.resolve("usb").toString());
    Files.move(drive.resolve("photo"), disk.resolve("usb/photo"));
    laptop.rescan();

    deleteTree(disk.resolve("usb"));
    laptop.rescan();

    assertThat(laptop.listIds()).containsOnlyKeys("local");
  }

  void foreignMountsAreNotEntered() throws Exception {
    mountPool("My Cloud", createDrive("cloud", "remote").toString());
    mountPool("household", createDrive("tree", "Devices/phantom").toString());
    laptop.faults.mountKinds = Map.of("", Kind.HOMETREE);
    assertFailure(
        ErrorCode.INVALID_PATH,
        () -> laptop.addVolume(disk.resolve("household/Devices"), "tree", false));

    laptop.faults.mountKinds = Map.of("My Cloud", Kind.FOREIGN, "household", Kind.HOMETREE);
    assertThat(attachFiles("local").ignored())
        .containsExactly(
            new IgnoredEntries(IgnoreReason.FOREIGN_MOUNT, 1, List.of("My Cloud")),
            new IgnoredEntries(IgnoreReason.HOMETREE, 1, List.of("household")));
    assertThat(laptop.listEntries()).containsOnlyKeys("local");
    writeFile(".hometreeignore", "!My Cloud\n!household");
    laptop.rescan();
    assertThat(laptop.listEntries()).containsKey("My Cloud/remote").doesNotContainKey("household");
    LocalFiles.StorageProbe probe = laptop.volumes.getLocalFiles().createStorageProbe();
    assertThat(probe.readStorage(laptop.getId("My Cloud/remote")).isOnNetworkMount()).isTrue();
    assertThat(probe.readStorage(laptop.getId("local")).isOnNetworkMount()).isFalse();
  }

  void unresponsiveMountDoesNotBlockTheScan() throws Exception {
    Process server =
        mountFuse(
            "cloud",
            "rclone",
            "mount",
            "--config=",
            "--attr-timeout=0s",
            createDrive("cloud", "remote").toString());
    runCommand("sh", "-c", "kill -STOP " + server.pid());
    CompletableFuture<Void> timeout =
        CompletableFuture.runAsync(
            server::destroyForcibly, CompletableFuture.delayedExecutor(30, TimeUnit.SECONDS));

    assertThat(attachFiles("local").listIgnoredPaths()).containsExactly("cloud");
    assertThat(timeout).isNotDone();
    assertThat(laptop.listEntries()).containsOnlyKeys("local");
  }

  void phantomsLeave() throws Exception {
    String phantom = "Devices/laptop/disk/local";
    mountPool("live", createDrive("tree1", phantom).toString());
    mountPool("unmounted", createDrive("tree2", phantom).toString());
    Process server = mountPool("dead", createDrive("tree3", phantom).toString());
    attachFiles("local");
    assertThat(laptop.replica.getSnapshot().getFileCount()).isEqualTo(4);
    runCommand("umount", "-l", disk.resolve("unmounted").toString());
    server.destroyForcibly().waitFor();
    laptop.faults.mountKinds = Map.of("live", Kind.HOMETREE, "dead", Kind.HOMETREE);

    assertThat(laptop.rescan().problems()).isEmpty();
    assertThat(laptop.listEntries()).containsOnlyKeys("local", "unmounted");
  }

  void deadMountAffectsOnlyItself() throws Exception {
    Process server = mountPool("a/dead", createDrive("drive", "photo").toString());
    attachFiles("a/deleted");
    server.destroyForcibly().waitFor();
    for (String name : List.of("a/first", "a/second")) {
      Files.deleteIfExists(disk.resolve("a/deleted"));
      writeFile(name, name);

      assertThat(laptop.rescan().problems()).extracting(Problem::path).containsExactly("a/dead");
      assertThat(laptop.listEntries())
          .containsKeys(name, "a/dead/photo")
          .doesNotContainKey("a/deleted");
      laptop.close();
      laptop.fileSystems = TestFileSystems::openPortable;
      laptop.start();
    }
  }

  void poolWithoutADiskIsUnavailable() throws Exception {
    Path second = createDrive("drive2", "photos/b");
    Path branch = disk.resolveSibling("branch2");
    bindDirectory(second, branch);
    mountPool("", createDrive("drive1", "photos/a") + ":" + branch);
    attachFiles();
    Map<String, Id> before = laptop.listIds();
    runCommand("umount", "-l", branch.toString());

    assertThat(laptop.rescan().message()).contains("lacks its disk " + branch);
    assertFailure(ErrorCode.OWNER_UNREACHABLE, () -> laptop.open(laptop.findEntry("photos/b")));
    laptop.close();
    laptop.start();
    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.listIds()).containsKey("photos/b").isEqualTo(before);

    bindDirectory(second, branch);
    Files.delete(disk.resolve("photos/a"));
    assertThat(laptop.rescan().message()).isNull();
    assertThat(laptop.listEntries()).containsOnlyKeys("photos", "photos/b");
    runCommand("umount", "-l", branch.toString());
    laptop.volumes.acceptVolume("disk");
    assertThat(laptop.listEntries()).containsOnlyKeys("photos");
  }

  void poolSharesTheStorageOfItsBranch() throws Exception {
    writeFile("branch/photo", "photo");
    writeFile("backup/photo", "photo");
    String branch = disk.resolve("branch").toString();
    mountPool("pool", branch);
    mountFuse("other pool", "rclone", "mount", "--config=", branch);
    laptop.faults.mountKinds = Map.of("other pool", Kind.POOL);
    assertThat(attachFiles().message()).isNull();

    LocalFiles.StorageProbe probe = laptop.volumes.getLocalFiles().createStorageProbe();
    LocalFiles.Storage branchStorage = probe.readStorage(laptop.getId("branch/photo"));
    assertThat(branchStorage).isNotEqualTo(probe.readStorage(laptop.getId("backup/photo")));
    assertThat(branchStorage.isOnNetworkMount()).isFalse();
    assertThat(probe.readStorage(laptop.getId("pool/photo")))
        .isEqualTo(new LocalFiles.Storage(branchStorage.inodeIdentity(), true, false));
    assertThat(probe.readStorage(laptop.getId("other pool/photo")).isOnNetworkMount()).isTrue();
  }

  private Path createDrive(String name, String file) throws Exception {
    Path drive = disk.resolveSibling(name);
    writeFile(drive.resolve(file).toString(), file);
    return drive;
  }

  private static void bindDirectory(Path source, Path mountPoint) throws Exception {
    runCommand(
        "mount", "--bind", source.toString(), Files.createDirectories(mountPoint).toString());
  }

  private Process mountPool(String path, String branches) throws Exception {
    return mountFuse(path, "mergerfs", "-f", "-o", "use_ino,cache.attr=0,cache.entry=0", branches);
  }

  private Process mountFuse(String path, String... command) throws Exception {
    Path mountPoint = Files.createDirectories(disk.resolve(path));
    Object device = Files.getAttribute(mountPoint, "unix:dev");
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    builder.command().add(mountPoint.toString());
    Process server = builder.start();
    while (Files.getAttribute(mountPoint, "unix:dev").equals(device)) {
      assertThat(server.waitFor(Duration.ofMillis(10))).as("mergerfs has exited").isFalse();
    }
    return server;
  }
}

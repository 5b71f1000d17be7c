package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.scan.disk.VolumePath;
import hometree.scan.status.IgnoreOptions;
import hometree.scan.status.VolumeStatus;
import hometree.scan.status.VolumeStatus.State;
import hometree.testing.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A portable drive passes between hosts that have no other connection. */
class DriveHandoverTest extends ScanTestBase {
  private TestDevice desktop;
  private Map<TestDevice, Path> roots;

  @BeforeEach
  void addDriveToBothHosts() throws IOException {
    writeFile("kept", "kept");
    laptop.addVolume(disk, "drive", true);
    desktop = createSyncedDevice("desktop");
    roots = Map.of(laptop, disk, desktop, disk.resolveSibling("on-desktop"));
    disk = Files.move(disk, roots.get(desktop));
    desktop.addVolume(disk, "drive", true);
    scanOn(laptop);
  }

  @Test
  void restrictionFollowsTheDriveAndOnlyItsHostEndsIt() throws IOException {
    writeFile(".ssh/id_ed25519", "key");
    for (TestDevice host : List.of(desktop, laptop)) {
      scanOn(host);
      host.volumes.updateOptions("drive", _ -> IgnoreOptions.INCLUDE_ALL);
      host.rescan();
      assertThat(host.listEntries()).containsKey(".ssh/id_ed25519");
    }
    laptop.volumes.updateOptions("drive", _ -> new IgnoreOptions(true, false));
    laptop.rescan();

    scanOn(desktop);
    Waiting.waitUntil(
        "the desktop has scanned with the restriction",
        () -> {
          assertThat(desktop.findEntry(".ssh/id_ed25519")).isNull();
          VolumeStatus status = desktop.rescan();
          return status.message() == null && !status.options().includesCredentials();
        });
    assertThat(desktop.listEntries()).containsOnlyKeys("kept");

    laptop.receiveFrom(desktop);
    assertFailure(
        ErrorCode.INVALID_REQUEST,
        () -> laptop.volumes.updateOptions("drive", _ -> IgnoreOptions.INCLUDE_ALL));
    desktop.volumes.updateOptions("drive", _ -> IgnoreOptions.INCLUDE_ALL);
    desktop.rescan();
    assertThat(desktop.listEntries()).containsKey(".ssh/id_ed25519");
  }

  @Test
  void driveThatIsPulledAtAnyStepOfACommitIsRecordedOnce() throws IOException {
    AtomicInteger remainingSteps = new AtomicInteger(-1);
    int stepCount = 0;
    for (; remainingSteps.get() < 0; stepCount++) {
      String name = "file-" + stepCount;
      Path pulled = disk.resolveSibling("pulled");
      writeFile(name, "first");
      remainingSteps.set(stepCount);
      laptop.faults.aroundWriting =
          _ -> {
            if (remainingSteps.getAndDecrement() == 0) {
              Files.move(roots.get(laptop), pulled);
              throw new IOException("the drive was pulled");
            }
          };
      laptop.rescan();
      laptop.faults.aroundWriting = _ -> {};
      disk = Files.exists(pulled) ? pulled : unplugDisk();
      Revision shown = laptop.findEntry(name);
      moveEntry(name, "moved/" + name);
      writeFile(name, "an unrelated file");

      assertThat(scanOn(desktop).state()).isEqualTo(State.IDLE);
      assertThat(scanOn(laptop).state()).isEqualTo(State.IDLE);

      if (shown != null) {
        assertThat(laptop.getId("moved/" + name)).isEqualTo(shown.key().subject());
      }
      assertHostsAgree();
    }
    assertThat(stepCount).isGreaterThan(8);
    assertThat(laptop.replica.getRollbackStatus().isProven()).isFalse();
    assertThat(laptop.replica.getSnapshot().getVector().getEntries()).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void newEntriesKeepTheirIdsIfTheNextHostFindsThemRenamedOrSwapped() throws IOException {
    Map<String, Id> expected = recordNewEntries();
    moveEntry("trip", "renamed");
    swapFiles();

    scanOn(desktop);
    disk = unplugDisk();
    laptop.syncWith(desktop);

    assertThat(laptop.getId("renamed/photo")).isEqualTo(expected.get("trip/photo"));
    assertThat(laptop.listTags(laptop.getId("second"))).containsExactly("beach");
    assertThat(laptop.listTags(laptop.getId("first"))).containsExactly("city");
    assertHostsAgree();
  }

  @Test
  void deletionsAndAdditionsOfTheLastHostSurviveASyncWithoutTheDrive() throws IOException {
    recordNewEntries();
    scanOn(desktop);
    Files.delete(disk.resolve("first"));
    deleteTree(disk.resolve("other"));
    writeFile("trip/later", "");

    scanOn(laptop);
    disk = unplugDisk();
    desktop.syncWith(laptop);
    desktop.rescan();
    laptop.rescan();

    assertHostsAgree();
  }

  @Test
  void readOnlyHostRecordsNothingAndServesUnchangedFiles() throws IOException {
    Map<String, Id> expected = recordNewEntries();
    desktop.faults.isReadOnly = true;
    writeFile("unrecorded", "");
    writeFile("second", "changed");

    assertThat(scanOn(desktop).message()).contains("cannot write to the drive", "volume accept");

    assertThat(desktop.listIds()).isEqualTo(expected);
    assertThat(desktop.readText("first")).isEqualTo("text");
    assertFailure(ErrorCode.REVISION_CHANGED, () -> desktop.readText("second"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unwritableFatDriveServesEachStateOfAFileUnderItsOwnVersion(boolean isFull)
      throws IOException {
    mountAsFat();
    recordNewEntries();
    desktop.faults.isReadOnly = !isFull;
    desktop.faults.aroundWriting = DriveHandoverTest::failForLackOfSpace;
    assertThat(scanOn(desktop).state()).isEqualTo(State.WAITING);
    assertThat(desktop.readText("first")).isEqualTo("text");
    Id version = desktop.findEntry("first").contentVersion();
    assertThat(desktop.readText("first")).isEqualTo("text");
    assertThat(desktop.findEntry("first").contentVersion()).isEqualTo(version);

    disk = unplugDisk();
    desktop.rescan();
    FileTime modified = Files.getLastModifiedTime(disk.resolve("first"));
    Files.setLastModifiedTime(writeFile("first", "TEXT"), modified);
    writeFile("second", "changed");
    scanOn(desktop);

    assertThat(desktop.readText("first")).isEqualTo("TEXT");
    assertThat(desktop.findEntry("first").contentVersion()).isNotEqualTo(version);
    assertFailure(ErrorCode.REVISION_CHANGED, () -> desktop.readText("second"));
  }

  @Test
  void readOnAReadOnlyHostUndoesNoChangeOfAnUnsyncedHost() throws IOException {
    mountAsFat();
    recordNewEntries();
    desktop.faults.isReadOnly = true;
    scanOn(desktop);
    desktop.readText("first");
    desktop.readText("second");
    disk = unplugDisk();
    desktop.rescan();
    Files.delete(disk.resolve("first"));
    writeFile("second", "changed");
    laptop.clockOffset = Duration.ofHours(-1);
    scanOn(laptop);
    Revision expected = laptop.findEntry("second");

    disk = unplugDisk();
    desktop.syncWith(laptop);

    assertMatchesDisk(desktop);
    assertThat(desktop.findEntry("second")).isEqualTo(expected);
    laptop.rescan();
    scanOn(laptop);
    desktop.syncWith(laptop);
    assertHostsAgree();
  }

  @Test
  void readOnlyHostServesAFileWithANewCtimeAndRefusesSwappedOnes() throws IOException {
    for (String name : List.of("first", "second")) {
      writeFile(name, name.substring(0, 5));
      setModifiedMillis(name, 1_000_000);
    }
    laptop.rescan();
    disk = unplugDisk();
    swapFiles();
    Files.setPosixFilePermissions(disk.resolve("kept"), Set.of(PosixFilePermission.OWNER_READ));
    desktop.faults.isReadOnly = true;
    scanOn(desktop);

    assertThat(desktop.readText("kept")).isEqualTo("kept");
    assertFailure(ErrorCode.OWNER_UNREACHABLE, () -> desktop.readText(desktop.findEntry("first")));
  }

  @Test
  void acceptedReadOnlyHostRecordsEachFileOnce() throws IOException {
    recordNewEntries();
    desktop.faults.isReadOnly = true;
    writeFile("scanned-by-reader", "");
    scanOn(desktop);

    assertThat(desktop.volumes.acceptVolume("drive").state()).isEqualTo(State.IDLE);
    disk = unplugDisk();
    desktop.syncWith(laptop);

    assertHostsAgree();
  }

  @Test
  void driveThatBecomesWritableGetsTheRecordsOfItsAcceptedHost() throws IOException {
    desktop.faults.isReadOnly = true;
    scanOn(desktop);
    writeFile("scanned-by-reader", "");
    desktop.volumes.acceptVolume("drive");

    desktop.faults.isReadOnly = false;
    desktop.rescan();
    scanOn(laptop);

    assertHostsAgree();
  }

  @Test
  void fullDriveIsRecordedOnceItHasSpace() throws IOException {
    laptop.faults.aroundWriting = DriveHandoverTest::failForLackOfSpace;
    writeFile("new", "");

    assertThat(laptop.rescan().message()).contains("No space left on device");
    assertThat(laptop.listIds()).containsOnlyKeys("kept");
    assertThat(laptop.readText("kept")).isEqualTo("kept");

    laptop.faults.aroundWriting = _ -> {};
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertMatchesDisk(laptop);
  }

  @Test
  void hostThatCannotImportASegmentWaitsForAPeer() throws IOException {
    recordNewEntries();
    for (Path segment : listSegments()) {
      Files.writeString(segment, "damaged");
    }

    assertThat(scanOn(desktop).message()).contains("\"laptop\"", "cannot import .hometree/");
    assertThat(desktop.listIds()).containsOnlyKeys("kept");

    desktop.receiveFrom(laptop);
    assertThat(desktop.rescan().state()).isEqualTo(State.IDLE);
    assertHostsAgree();
  }

  @Test
  void manyCommitsLeaveFewSegments() throws IOException {
    for (int index = 0; index < 64; index++) {
      writeFile("file-" + index, "");
      laptop.rescan();
    }

    assertThat(listSegments()).hasSizeLessThan(9);
    scanOn(desktop);
    assertHostsAgree();
  }

  @ParameterizedTest
  @ValueSource(strings = {"inodes", "inodes-mirror"})
  void swapIsFollowedAlthoughAnInodeLogIsDamaged(String name) throws IOException {
    Map<String, Id> expected = recordNewEntries();
    writeFile(".hometree/" + name, "damaged");
    swapFiles();

    scanOn(desktop);

    assertThat(desktop.getId("second")).isEqualTo(expected.get("first"));
  }

  /** Unplugs the drive after the laptop has recorded the entries, and returns their IDs. */
  private Map<String, Id> recordNewEntries() throws IOException {
    writeFile("trip/photo", "");
    writeFile("other/photo", "");
    writeFile("first", "text");
    writeFile("second", "longer text");
    laptop.rescan();
    disk = unplugDisk();
    laptop.addTag(laptop.getId("first"), "beach");
    laptop.addTag(laptop.getId("second"), "city");
    return laptop.listIds();
  }

  private void mountAsFat() {
    roots
        .keySet()
        .forEach(
            host -> host.faults.statusFilter = status -> convertToFat(status, status.identity()));
  }

  private static void failForLackOfSpace(VolumePath path) throws IOException {
    throw new IOException("No space left on device");
  }

  private void swapFiles() throws IOException {
    moveEntry("first", "temporary");
    moveEntry("second", "first");
    moveEntry("temporary", "second");
  }

  private VolumeStatus scanOn(TestDevice host) throws IOException {
    disk = Files.move(disk, roots.get(host));
    return host.rescan();
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(disk.resolve(".hometree"))) {
      return files.filter(file -> file.toString().endsWith(".segment")).toList();
    }
  }

  private void assertHostsAgree() throws IOException {
    assertMatchesDisk(laptop);
    assertThat(desktop.listIds()).isEqualTo(laptop.listIds());
    assertThat(laptop.listEntries().values())
        .allMatch(
            entry -> laptop.replica.getSnapshot().findState(entry.key()).leaves().size() == 1);
  }
}

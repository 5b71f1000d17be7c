package hometree.scan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Revision;
import hometree.scan.status.VolumeStatus;
import hometree.scan.status.VolumeStatus.Problem;
import hometree.scan.status.VolumeStatus.State;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import hometree.testing.Namespaces;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AvailabilityTest extends ScanTestBase {
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void unpluggedDriveDeletesNothing(boolean leavesMountPoint, boolean isReadOnly)
      throws IOException {
    laptop.faults.isReadOnly = isReadOnly;
    VolumeStatus volume = attachFiles("a/one", "two");
    assertThat(Files.exists(disk.resolve(".hometree"))).isEqualTo(!isReadOnly);
    Map<String, Revision> before = laptop.listEntries();
    Path drive = unplugDisk();
    if (leavesMountPoint) {
      Files.createDirectory(disk);
    }

    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.listEntries()).isEqualTo(before);
    assertThat(laptop.volumes.getLocalFiles().isAvailable(volume.id())).isFalse();
    assertFailure(ErrorCode.OWNER_UNREACHABLE, () -> laptop.open(before.get("two")));

    Files.deleteIfExists(disk);
    Files.writeString(drive.resolve("three"), "");
    Files.move(drive, disk);
    assertThat(laptop.rescan().state()).isEqualTo(State.IDLE);
    assertThat(laptop.listEntries()).containsAllEntriesOf(before).containsKey("three");
  }

  @Test
  void returningDriveIsScannedWithoutRequest() throws IOException {
    attachFiles("one");
    Path drive = unplugDisk();
    laptop.rescan();
    Files.writeString(drive.resolve("two"), "");
    Files.move(drive, disk);

    waitUntil("the new file is listed", () -> laptop.findEntry("two") != null);
    assertMatchesDisk(laptop);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a", "a/b"})
  void driveUnpluggedDuringScanDeletesNothing(String directory) throws IOException {
    attachFiles("a/b/one", "a/two", "three");
    Map<String, Revision> before = laptop.listEntries();
    laptop.faults.beforeListing =
        path -> {
          if (path.toString().equals(directory)) {
            unplugDisk();
            Files.createDirectory(disk);
          }
        };

    assertThat(laptop.rescan().state()).isEqualTo(State.UNAVAILABLE);
    assertThat(laptop.listEntries()).isEqualTo(before);
  }

  @Test
  void unreadableDirectoryKeepsItsEntriesAndIsReported() throws IOException {
    attachFiles("private/sub/one", "two");
    Map<String, Revision> before = laptop.listEntries();
    laptop.faults.beforeListing =
        path -> {
          if (path.toString().equals("private")) {
            throw new AccessDeniedException("private");
          }
        };

    Problem problem = laptop.rescan().problems().getFirst();
    assertThat(problem.path()).isEqualTo("private");
    assertThat(problem.message()).contains("permission denied");
    assertThat(laptop.listEntries()).isEqualTo(before);

    laptop.faults.beforeListing = _ -> {};
    assertThat(laptop.rescan().problems()).isEmpty();
  }

  @Test
  void stateRestoredWithoutFilesDeletesNothingUntilAccepted() throws IOException {
    attachFiles("a/one", "two");
    Map<String, Revision> before = laptop.listEntries();
    laptop.close();
    for (String name : List.of("a", "two", ".hometree")) {
      deleteTree(disk.resolve(name));
    }
    laptop.start();

    assertThat(laptop.rescan().message()).contains("volume accept");
    assertThat(laptop.listEntries()).isEqualTo(before);
    assertThat(laptop.volumes.acceptVolume("disk").state()).isEqualTo(State.IDLE);
    assertThat(laptop.listEntries()).isEmpty();
  }

  @Test
  void deletingOnlyMarkerOrOnlyFilesIsFollowed() throws IOException {
    attachFiles("one", "two");
    deleteTree(disk.resolve(".hometree"));
    Files.delete(disk.resolve("one"));
    laptop.rescan();
    assertMatchesDisk(laptop);
    assertThat(disk.resolve(".hometree/volume")).exists();

    Files.delete(disk.resolve("two"));
    laptop.rescan();
    assertThat(laptop.listEntries()).isEmpty();
  }

  @Test
  void nothingIsScannedWhileReplicaRecovers() throws IOException {
    attachFiles("one");
    laptop.close();
    writeFile("two", "");
    laptop.isRecovering = true;
    laptop.start();

    waitUntil("it waits", () -> laptop.volumes.listVolumes().getFirst().state() == State.WAITING);
    assertFailure(ErrorCode.REPLICA_BEHIND, laptop::rescan);
    assertThat(laptop.listEntries()).containsOnlyKeys("one");
    laptop.isRecovering = false;
    waitUntil("the scan ends", () -> !laptop.volumes.isScanning());
    assertMatchesDisk(laptop);
  }

  @Test
  void scanResumesOnceStateDirectoryHasSpace() throws IOException {
    AtomicBoolean isFull = new AtomicBoolean();
    TestDevice device = createDevice("full", new LimitedStore(new MemoryKeyValueStore(), isFull));
    writeFile("one", "");
    device.addVolume(disk, "disk", false);
    Revision before = device.findEntry("one");
    isFull.set(true);
    moveEntry("one", "new/renamed");

    assertFailure(ErrorCode.STORAGE_FAILURE, device::rescan);
    assertThat(device.listEntries()).containsOnlyKeys("one");
    isFull.set(false);
    waitUntil("the move is recorded", () -> device.findEntry("new/renamed") != null);
    assertThat(device.findEntry("new/renamed").key()).isEqualTo(before.key());
  }

  @Test
  void missingNestedMountIsUnavailable() throws Exception {
    Namespaces.assumeSupported();
    Process process =
        Namespaces.startJava(List.of("unshare", "-rm"), MountScenario.class, disk.toString());
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Runs in a mount namespace of its own. */
  static final class MountScenario {
    void main(String[] arguments) throws Exception {
      Path disk = Path.of(arguments[0]);
      Path drive = Files.createDirectory(disk.resolveSibling("drive"));
      Path mountPoint = Files.createDirectories(disk.resolve("media/usb"));
      Files.writeString(Files.createDirectory(drive.resolve("sub")).resolve("file"), "text");
      String[] mount = {"mount", "--bind", drive.toString(), mountPoint.toString()};
      runCommand(mount);
      try (TestDevice device = new TestDevice(1, "nas", drive, new MemoryKeyValueStore())) {
        device.addVolume(disk, "disk", false);
        Map<String, Revision> before = device.listEntries();
        runCommand("umount", mountPoint.toString());
        assertUnavailable(device, before);
        Files.delete(mountPoint);
        assertUnavailable(device, before);

        Files.createDirectory(mountPoint);
        runCommand(mount);
        assertThat(device.rescan().problems()).isEmpty();
        assertThat(device.readText(before.get("media/usb/sub/file"))).isEqualTo("text");

        device.faults.beforeListing =
            path -> {
              if (path.toString().equals("media/usb")) {
                new ProcessBuilder("umount", mountPoint.toString()).start().onExit().join();
              }
            };
        assertUnavailable(device, before);
        device.faults.beforeListing = _ -> {};
        device.volumes.acceptVolume("disk");
        assertThat(device.listEntries()).containsOnlyKeys("media", "media/usb");
      }
    }

    private static void assertUnavailable(TestDevice device, Map<String, Revision> expected) {
      assertThat(device.rescan().problems()).extracting(Problem::path).containsExactly("media/usb");
      assertFailure(
          ErrorCode.OWNER_UNREACHABLE, () -> device.open(expected.get("media/usb/sub/file")));
      assertThat(device.listEntries()).isEqualTo(expected);
    }
  }

  private record LimitedStore(KeyValueStore store, AtomicBoolean isFull) implements KeyValueStore {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return store.get(key);
    }

    @Override
    public void scan(byte[] prefix, byte[] startKey, Visitor visitor) {
      store.scan(prefix, startKey, visitor);
    }

    @Override
    public void write(List<Mutation> mutations, boolean sync) {
      if (isFull.get()) {
        throw new HometreeException(ErrorCode.STORAGE_FAILURE, "the disk is full");
      }
      store.write(mutations, sync);
    }

    @Override
    public void reclaimSpace() {}

    @Override
    public void close() {}
  }
}

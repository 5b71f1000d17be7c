package hometree.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.runtime.DiskQueue;
import hometree.scan.disk.FileStatus;
import hometree.scan.status.VolumeStatus;
import hometree.scan.volume.AttachmentRecords;
import hometree.scan.volume.ScanPosition;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One device and one empty directory for it to scan. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public abstract class ScanTestBase {
  @TempDir public Path temporary;
  public Path disk;
  public TestDevice laptop;

  private final List<TestDevice> devices = new ArrayList<>();

  @BeforeEach
  void createDisk() throws IOException {
    disk = Files.createDirectory(temporary.toRealPath().resolve("disk"));
    laptop = createDevice("laptop");
  }

  @AfterEach
  void closeDevices() {
    devices.forEach(TestDevice::close);
    devices.forEach(device -> assertThat(device.replica.verify()).isEmpty());
  }

  TestDevice createDevice(String name) {
    return createDevice(name, new MemoryKeyValueStore());
  }

  TestDevice createDevice(String name, KeyValueStore store) {
    devices.add(new TestDevice(devices.size() + 1, name, disk.resolve("state-" + name), store));
    return devices.getLast();
  }

  public TestDevice createSyncedDevice(String name) {
    TestDevice device = createDevice(name);
    device.syncWith(laptop);
    return device;
  }

  /** Writes each file with its path as its content, and attaches the disk to the laptop. */
  public VolumeStatus attachFiles(String... paths) throws IOException {
    for (String path : paths) {
      writeFile(path, path);
    }
    return laptop.addVolume(disk, "disk", false);
  }

  public Path writeFile(String path, String content) throws IOException {
    Path file = disk.resolve(path);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, content);
  }

  public void moveEntry(String source, String target) throws IOException {
    Files.createDirectories(disk.resolve(target).getParent());
    Files.move(disk.resolve(source), disk.resolve(target), StandardCopyOption.ATOMIC_MOVE);
  }

  void setModifiedMillis(String path, long millis) throws IOException {
    Files.setLastModifiedTime(disk.resolve(path), FileTime.fromMillis(millis));
  }

  /** Copies the disk with its marker and mtimes, as {@code cp -a} does. */
  Path copyDisk(String name) throws IOException {
    Path copy = disk.resolveSibling(name);
    try (Stream<Path> paths = Files.walk(disk)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(disk.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
    return copy;
  }

  /** Stops the laptop, and leaves its position and its disk as release 0.2.0 does. */
  void removeMountPointsMark(Id volume) throws IOException {
    Path root = new AttachmentRecords(laptop.replica).findAttachment(volume).root();
    laptop.close();
    Files.deleteIfExists(root.resolve(".hometree/inodes"));
    ScanPosition position = ScanPosition.findLatest(laptop.replica.getSnapshot(), volume);
    laptop.replica.write(transaction ->
        transaction.put(
            ScanPosition.createKey(volume, laptop.replica.getDeviceId()),
            position.encodeBody(false)));
  }

  /** Unplugs the disk and returns where it is now. */
  Path unplugDisk() throws IOException {
    return Files.move(disk, disk.resolveSibling("unplugged"));
  }

  static FileStatus convertToFat(FileStatus status, long identity) {
    return new FileStatus(
        status.type(),
        status.size(),
        status.modifiedMillis() / 2000 * 2000,
        identity,
        status.changeStamp(),
        status.mountId(),
        FileStatus.NO_CHANGE_TIME,
        /* hasUniqueIdentity= */ false,
        /* placeholder= */ false);
  }

  /** Returns whether the calling thread accesses a disk for a reader, rather than for a scanner. */
  static boolean isReaderThread() {
    return StackWalker.getInstance()
        .walk(frames ->
            frames.anyMatch(frame -> frame.getClassName().equals(DiskQueue.class.getName())));
  }

  static void deleteTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList().reversed()) {
        Files.delete(path);
      }
    }
  }

  /** Does not enter the marker's directory, where the scanner may be replacing a file. */
  List<String> listDisk() throws IOException {
    List<String> names = new ArrayList<>();
    try (DirectoryStream<Path> children =
        Files.newDirectoryStream(disk, child -> !child.endsWith(".hometree"))) {
      for (Path child : children) {
        try (Stream<Path> paths = Files.walk(child)) {
          paths.forEach(path -> names.add(disk.relativize(path).toString()));
        }
      }
    }
    return names.stream().sorted().toList();
  }

  void assertMatchesDisk(TestDevice device) throws IOException {
    assertThat(device.listEntries().keySet()).containsExactlyElementsOf(listDisk());
  }

  public static void assertFailure(ErrorCode expected, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            HometreeException.class,
            failure -> assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(expected));
  }

  public static void runCommand(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }
}

package hometree.harness.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Failure;
import hometree.harness.checker.history.Event.Listing;
import hometree.harness.checker.history.Event.Read;
import hometree.harness.checker.history.Marks;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.DeviceProcess;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Lists the log folder and reads content files through the mount of a device. */
public final class MountClient {
  private static final Duration MOUNT_TIMEOUT = Duration.ofMinutes(1);

  /** At most one FUSE request, so that the kernel cannot hide an error behind a short count. */
  private static final int READ_BUFFER_BYTES = 128 * 1024;

  private final CheckedDevice device;
  private final DeviceProcess launcher;
  private final Path directory;
  private final Random random;

  private volatile boolean hasMounted;

  /** {@code launcher} names the same state directory, and sets the mount process's limits. */
  public MountClient(CheckedDevice device, DeviceProcess launcher, Path directory) {
    this.launcher = launcher;
    this.device = device;
    this.directory = directory.toAbsolutePath();
    random = device.plan.createRandom(device.index, "mount");
  }

  /** Mounts the tree until this JVM exits. */
  void mountTree() {
    device.getProcess().waitUntilReady();
    ChildProcesses.startProcess(
        launcher
            .buildCommand(List.of("mount", directory.toString()))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(device.getProcess().getLogFile().toFile())));
    Concurrency.waitUntil("the mount at " + directory, MOUNT_TIMEOUT, this::isMounted);
    hasMounted = true;
  }

  boolean hasMounted() {
    return hasMounted;
  }

  private boolean isMounted() {
    try {
      return Files.readString(Path.of("/proc/self/mounts")).contains(" " + directory + " ");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether the listing succeeded. */
  boolean recordListing() {
    long startMicros = Event.getCurrentMicros();
    try (Stream<Path> children = Files.list(Path.of(directory + Plan.LOG_FOLDER))) {
      List<String> names = children.map(child -> child.getFileName().toString()).toList();
      long endMicros = Event.getCurrentMicros();
      device.recorder.recordEvent(
          new Listing(
              device.index,
              device.getIncarnation(),
              "",
              "mount",
              1,
              Marks.parseNames(names, List.of()),
              endMicros - startMicros,
              startMicros,
              endMicros));
      return true;
    } catch (IOException | UncheckedIOException e) {
      recordFailure("list", Plan.LOG_FOLDER, Failure.NO_OWNER, e, 0, startMicros, startMicros);
      return false;
    }
  }

  /** Returns whether the read succeeded. */
  boolean readRandomFile() {
    ContentFile file =
        new ContentFile(
            random.nextInt(device.plan.deviceCount()), random.nextInt(Plan.CONTENT_FILE_COUNT));
    String path = Plan.CONTENT_FOLDER + "/" + file.getName();
    JsonNode listed = device.tryRequests("stat", false, () -> device.getClient().statPath(path));
    if (listed == null) {
      return false;
    }
    long startMicros = Event.getCurrentMicros();
    long firstByteMicros = startMicros;
    long progressMicros = startMicros;
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    boolean isComplete = false;
    try (InputStream input = Files.newInputStream(Path.of(directory + path))) {
      byte[] buffer = new byte[READ_BUFFER_BYTES];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        progressMicros = Event.getCurrentMicros();
        if (content.size() == 0) {
          firstByteMicros = progressMicros;
        }
        content.write(buffer, 0, count);
      }
      isComplete = true;
    } catch (IOException e) {
      recordFailure("read", path, file.owner(), e, content.size(), startMicros, progressMicros);
    }
    byte[] bytes = content.toByteArray();
    if (!isComplete && bytes.length < ContentFile.MIN_RANGE_BYTES) {
      return false;
    }
    int version = file.findVersion(bytes, 0);
    boolean isIntact =
        version != ContentFile.UNKNOWN_VERSION
            && isPrefix(bytes, file.generateBytes(version))
            && (!isComplete || bytes.length == file.getSize(version));
    device.recorder.recordEvent(
        new Read(
            device.index,
            file.owner(),
            file.index(),
            listed.path("revision").asText(),
            ContentFile.parseVersion(Instant.parse(listed.path("modified").asText())),
            Read.UNNAMED,
            Read.UNNAMED,
            version,
            bytes.length,
            isIntact ? "" : "the bytes belong to no version",
            startMicros,
            firstByteMicros,
            Event.getCurrentMicros()));
    return isComplete;
  }

  /** Returns the API's code for ENOENT and ESTALE. Java exposes the latter only in its message. */
  private static String getFailureCode(Exception cause) {
    if (cause instanceof NoSuchFileException) {
      return "not_found";
    }
    return cause.toString().endsWith("Stale file handle")
        ? "revision_changed"
        : Failure.MOUNT_ERROR;
  }

  private static boolean isPrefix(byte[] prefix, byte[] bytes) {
    int position = Arrays.mismatch(prefix, bytes);
    return position < 0 || position == prefix.length;
  }

  private void recordFailure(
      String operation,
      String path,
      int owner,
      Exception cause,
      int byteCount,
      long startMicros,
      long progressMicros) {
    device.recorder.recordEvent(
        new Failure(
            device.index,
            device.getIncarnation(),
            operation,
            false,
            getFailureCode(cause),
            path + ": " + cause,
            owner,
            byteCount,
            startMicros,
            progressMicros,
            Event.getCurrentMicros()));
  }
}

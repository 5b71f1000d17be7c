package hometree.scan;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.DiskQueue;
import hometree.scan.disk.MonitoredFileSystem;
import hometree.scan.disk.ScanEnvironment;
import hometree.scan.disk.VolumeFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Opens the directories that are or may be volumes, each behind its own {@link DiskQueue}, so that
 * one that blocks delays no other. Thread-safe.
 */
final class VolumeDisks {
  /** One root, in the two views of {@link MonitoredFileSystem}. */
  record Disk(DiskQueue queue, VolumeFileSystem scannerView, VolumeFileSystem sharedView) {}

  private final ScanEnvironment environment;
  private final Function<Path, VolumeFileSystem> opener;
  private final Runnable onUnblocked;
  private final Map<Path, DiskQueue> queuesByRoot = new ConcurrentHashMap<>();

  /** {@code opener} must do no I/O. {@code onUnblocked} runs when any disk answers again. */
  VolumeDisks(
      ScanEnvironment environment, Function<Path, VolumeFileSystem> opener, Runnable onUnblocked) {
    this.environment = environment;
    this.opener = opener;
    this.onUnblocked = onUnblocked;
  }

  Disk openDisk(Path root) {
    VolumeFileSystem fileSystem = opener.apply(root);
    DiskQueue queue = getQueue(root);
    return new Disk(
        queue,
        MonitoredFileSystem.wrapForScanner(fileSystem, queue),
        MonitoredFileSystem.wrapWithTimeouts(fileSystem, queue));
  }

  VolumeFileSystem openSharedView(Path root) {
    return openDisk(root).sharedView();
  }

  /** A {@code path} that does not exist stays as it is: a provider may serve it. */
  Path resolveLinks(Path path) {
    try {
      return getQueue(path).runCall(path::toRealPath);
    } catch (DiskQueue.DiskTimeoutException e) {
      throw new HometreeException(
          ErrorCode.INVALID_PATH,
          "cannot read %s: %s; check its drive or server".formatted(path, e.getMessage()),
          e);
    } catch (IOException e) {
      return path.toAbsolutePath().normalize();
    }
  }

  private DiskQueue getQueue(Path root) {
    return queuesByRoot.computeIfAbsent(
        root,
        _ ->
            new DiskQueue(
                environment.createDiskEnvironment(root), DiskQueue.BLOCKED_THRESHOLD, onUnblocked));
  }
}

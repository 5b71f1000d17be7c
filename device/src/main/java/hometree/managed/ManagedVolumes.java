package hometree.managed;

import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.runtime.Job;
import hometree.runtime.Scheduler;
import hometree.runtime.WorkClass;
import hometree.scan.VolumeManager;
import hometree.scan.disk.DirectoryHandle;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The managed volumes that this device hosts. Thread-safe. */
public final class ManagedVolumes implements AutoCloseable {
  private static final int MAX_CONCURRENT_SYNCS = 32;
  private static final Duration CLEANUP_INTERVAL = Duration.ofHours(1);

  private final VolumeManager volumes;
  private final DirectoryHandle.Opener opener;
  private final Scheduler scheduler;
  private final Map<Id, ManagedDirectory> directories = new ConcurrentHashMap<>();
  private final Job cleanup;

  /** When each volume was last cleaned, since it became writable. Confined to {@link #cleanup}. */
  private final Map<Id, Long> cleanupNanos = new HashMap<>();

  public ManagedVolumes(VolumeManager volumes, DirectoryHandle.Opener opener, Scheduler scheduler) {
    this.volumes = volumes;
    this.opener = opener;
    this.scheduler = scheduler;
    cleanup =
        scheduler.createJob(
            "deleting stale staged files", WorkClass.BLOCKING, this::deleteStaleFiles);
    cleanup.startPolling();
  }

  /**
   * Returns the directory of {@code volume}, or null unless it is managed, hosted by this device,
   * attached and current. Does no I/O. The result stays valid when the drive returns.
   */
  public @Nullable ManagedDirectory findDirectory(Id volume) {
    return volumes.findManagedRoot(volume) == null
        ? null
        : directories.computeIfAbsent(volume, this::createDirectory);
  }

  /**
   * As {@link #findDirectory}, for files that no scan records: the scanner may be unable to write.
   */
  public @Nullable ManagedDirectory findReadableDirectory(Id volume) {
    return volumes.findReadableManagedRoot(volume) == null
        ? null
        : directories.computeIfAbsent(volume, this::createDirectory);
  }

  @Override
  public void close() {
    cleanup.close();
  }

  private ManagedDirectory createDirectory(Id volume) {
    return new ManagedDirectory(
        volume,
        () -> volumes.findReadableManagedRoot(volume),
        opener,
        scheduler.createExecutor(WorkClass.BLOCKING, MAX_CONCURRENT_SYNCS));
  }

  /** Reads a disk only if its volume has become writable, or after {@link #CLEANUP_INTERVAL}. */
  private void deleteStaleFiles() {
    long nowNanos = scheduler.getMonotonicNanos();
    cleanupNanos
        .entrySet()
        .removeIf(entry ->
            findDirectory(entry.getKey()) == null
                || nowNanos - entry.getValue() >= CLEANUP_INTERVAL.toNanos());
    for (var volume : volumes.listActivities()) {
      ManagedDirectory directory = findDirectory(volume.id());
      if (directory != null && !cleanupNanos.containsKey(volume.id())) {
        try {
          directory.deleteStaleFiles();
          cleanupNanos.put(volume.id(), nowNanos);
        } catch (HometreeException e) {
          LoggerFactory.getLogger(ManagedVolumes.class).debug("cannot clean {}", volume.root(), e);
        }
      }
    }
  }
}

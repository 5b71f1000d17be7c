package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.Directory;
import hometree.scan.volume.VolumeMounts;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Compares the change stamps of a mount's hashed files after a notified name has vanished unseen,
 * or has appeared without a unique identity. That name may have been a hard link through which one
 * was written. Not thread-safe.
 */
public final class HashedFileSweep {
  /** A step runs at each probe, so a volume with constant temporary files costs 1% of a thread. */
  private static final long STEP_NANOS = Duration.ofMillis(20).toNanos();

  private final Set<VolumePath> requestedMountPoints = new HashSet<>();
  private Set<VolumePath> sweptMountPoints = Set.of();

  /** The running sweep has yet to visit the records below this index. */
  private int remainingRecordCount;

  /** A hard link cannot cross mounts. FAT has none, and a pool's sweep would wake all its disks. */
  void requestSweep(VolumeMounts mounts, Directory directory) {
    if (directory.getStatus().hasChangeTime() && !mounts.isInPool(directory.getPath())) {
      requestedMountPoints.add(mounts.findMountPoint(directory.getPath()));
    }
  }

  /** Continues the running sweep, or else starts a requested one. */
  public void runStep(ScanContext context) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();
    if (remainingRecordCount == 0 && !requestedMountPoints.isEmpty()) {
      sweptMountPoints = Set.copyOf(requestedMountPoints);
      requestedMountPoints.clear();
      remainingRecordCount = snapshot.getRecordCount();
    }
    // A rebuilt index can have fewer records.
    remainingRecordCount = Math.min(remainingRecordCount, snapshot.getRecordCount());
    long deadlineNanos = context.environment().getMonotonicNanos() + STEP_NANOS;
    while (remainingRecordCount > 0
        && context.environment().getMonotonicNanos() - deadlineNanos < 0) {
      int record = --remainingRecordCount;
      String field = table.getField(record);
      if (field.equals(Fields.FINGERPRINT) || field.equals(Fields.SHA256)) {
        context.recheckHashedFile(table.getRecordId(record), sweptMountPoints);
      }
    }
  }
}

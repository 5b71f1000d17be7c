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
import java.util.function.Predicate;

/**
 * Compares the status of a mount's files with their records after a notified name has vanished
 * unseen, or has appeared without a unique identity. That name may have been a hard link through
 * which one was written. Not thread-safe.
 */
public final class HashedFileSweep {
  /** A step runs at each probe, so a volume with constant temporary files costs 1% of a thread. */
  private static final long STEP_NANOS = Duration.ofMillis(20).toNanos();

  /** A hashed file may count as a copy, so it does not wait behind all the others. */
  private final Cursor hashedFiles =
      new Cursor(field -> field.equals(Fields.FINGERPRINT) || field.equals(Fields.SHA256));

  private final Cursor allFiles = new Cursor(String::isEmpty);

  /** A hard link cannot cross mounts. FAT has none, and a pool's sweep would wake all its disks. */
  void requestSweep(VolumeMounts mounts, Directory directory) {
    if (directory.getStatus().hasChangeTime() && !mounts.isInPool(directory.getPath())) {
      VolumePath mountPoint = mounts.findMountPoint(directory.getPath());
      hashedFiles.requestedMountPoints.add(mountPoint);
      allFiles.requestedMountPoints.add(mountPoint);
    }
  }

  public boolean isIdle() {
    return hashedFiles.isIdle() && allFiles.isIdle();
  }

  /** Continues the running sweeps, or else starts the requested ones. */
  public void runStep(ScanContext context) {
    long startNanos = context.environment().getMonotonicNanos();
    hashedFiles.visitRecords(context, startNanos + STEP_NANOS * 3 / 4);
    allFiles.visitRecords(context, startNanos + STEP_NANOS);
  }

  /** One sweep over the subjects of the records whose field {@code isSwept} accepts. */
  private static final class Cursor {
    final Set<VolumePath> requestedMountPoints = new HashSet<>();
    private final Predicate<String> isSwept;
    private Set<VolumePath> sweptMountPoints = Set.of();

    /** The running sweep has yet to visit the records below this index. */
    private int remainingRecordCount;

    Cursor(Predicate<String> isSwept) {
      this.isSwept = isSwept;
    }

    boolean isIdle() {
      return remainingRecordCount == 0 && requestedMountPoints.isEmpty();
    }

    void visitRecords(ScanContext context, long deadlineNanos) {
      ReplicaSnapshot snapshot = context.getSnapshot();
      RecordTable table = snapshot.getTable();
      if (remainingRecordCount == 0 && !requestedMountPoints.isEmpty()) {
        sweptMountPoints = Set.copyOf(requestedMountPoints);
        requestedMountPoints.clear();
        remainingRecordCount = snapshot.getRecordCount();
      }
      // A rebuilt index can have fewer records.
      remainingRecordCount = Math.min(remainingRecordCount, snapshot.getRecordCount());
      while (remainingRecordCount > 0
          && context.environment().getMonotonicNanos() - deadlineNanos < 0) {
        int record = --remainingRecordCount;
        if (isSwept.test(table.getField(record))) {
          context.recheckLinkedFile(table.getRecordId(record), sweptMountPoints);
        }
      }
    }
  }
}

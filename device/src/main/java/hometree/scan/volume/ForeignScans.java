package hometree.scan.volume;

import hometree.model.Id;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.replica.Replica;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Detects the arrival of scans of a volume that its running scanner has not made. */
final class ForeignScans {
  private final Replica replica;
  private final Id volume;
  private final ForeignEntries foreignEntries;
  private final Set<Id> seenPositions = new HashSet<>();
  private volatile boolean hasSupersededForeignPosition;
  private long seenRollbackCount;

  ForeignScans(Replica replica, Id volume) {
    this.replica = replica;
    this.volume = volume;
    foreignEntries = new ForeignEntries(volume, replica.getDeviceId());
  }

  /** Notes that the scanner has replaced the position {@code previous} by {@code revision}. */
  void recordOwnPosition(@Nullable RecordState previous, Id revision) {
    if (previous != null && !previous.areLeavesSeen(seenPositions::contains)) {
      hasSupersededForeignPosition = true;
    }
    seenPositions.add(revision);
  }

  /**
   * Returns whether another host's scan, or one that a restore lost, has arrived since the previous
   * call.
   */
  boolean pollArrivals(BooleanSupplier isRecovering) {
    List<Id> current =
        ScanPosition.listRevisions(replica.getSnapshot(), volume).stream()
            .map(Revision::id)
            .toList();
    seenPositions.retainAll(current);
    long rollbackCount = replica.getRollbackStatus().getReportCount();
    boolean hasForeignEntries = foreignEntries.pollArrivals(replica.getSnapshot());
    boolean hasArrived =
        seenPositions.addAll(current)
            || hasForeignEntries
            || hasSupersededForeignPosition
            || rollbackCount != seenRollbackCount;
    hasSupersededForeignPosition = false;
    // Not every commit has a position. The lost changes have all arrived once the recovery ends.
    if (!isRecovering.getAsBoolean()) {
      seenRollbackCount = rollbackCount;
    }
    return hasArrived;
  }
}

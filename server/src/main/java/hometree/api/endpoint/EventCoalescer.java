package hometree.api.endpoint;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.tree.copies.CopyGroups;
import hometree.tree.copies.RowMap;
import hometree.tree.service.Tree;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one event stream announces a change. Each event makes a phone sync, and a comparison
 * of copies commits every second for hours, so its results are announced only if they have formed a
 * group, or once they have stopped. Not thread-safe.
 */
final class EventCoalescer {
  /** Longer than the time between two commits of a running comparison. */
  static final Duration QUIET_PERIOD = Duration.ofSeconds(2);

  static final Duration GROUP_INTERVAL = Duration.ofSeconds(15);

  private final Tree tree;
  private final LongSupplier monotonicNanos;
  private WeakReference<RecordTable> table = new WeakReference<>(null);
  private int rowCount;
  private boolean hasPendingResults;
  private long groupCheckNanos;

  /** No newer than the last event. */
  private @Nullable RowMap announcedGroups;

  EventCoalescer(Tree tree, LongSupplier monotonicNanos) {
    this.tree = tree;
    this.monotonicNanos = monotonicNanos;
  }

  /** Returns whether an event is due if nothing changes for {@link #QUIET_PERIOD}. */
  boolean hasPendingResults() {
    return hasPendingResults;
  }

  /** Returns whether to send an event after a change, or else after a time without any. */
  boolean shouldSendEvent(ReplicaSnapshot snapshot, boolean hasChanged) {
    boolean isDue = hasChanged ? !hasOnlyResults(snapshot) || hasNewGroups() : hasPendingResults;
    hasPendingResults = hasChanged && !isDue;
    if (hasChanged) {
      table = new WeakReference<>(snapshot.getTable());
      rowCount = snapshot.getRowCount();
    }
    if (isDue) {
      CopyGroups groups = tree.findRecentCopyGroups();
      announcedGroups = groups == null ? null : groups.getVersion();
      groupCheckNanos = monotonicNanos.getAsLong();
    }
    return isDue;
  }

  /** A fingerprint that is withdrawn can end a claim of safety, so it is no mere result. */
  private boolean hasOnlyResults(ReplicaSnapshot snapshot) {
    RecordTable current = snapshot.getTable();
    return table.refersTo(current)
        && IntStream.range(rowCount, snapshot.getRowCount())
            .allMatch(row ->
                current.getField(current.getRecord(row)).equals(Fields.FINGERPRINT)
                    && !current.isDeleted(row));
  }

  private boolean hasNewGroups() {
    if (monotonicNanos.getAsLong() - groupCheckNanos < GROUP_INTERVAL.toNanos()) {
      return false;
    }
    groupCheckNanos = monotonicNanos.getAsLong();
    CopyGroups groups = tree.getBackgroundView().getCopyGroups();
    return announcedGroups == null
        || groups.findChangedRows(announcedGroups).stream()
            .anyMatch(row -> groups.isGrouped(row) && !groups.needsDigest(row));
  }
}

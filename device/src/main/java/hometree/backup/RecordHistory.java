package hometree.backup;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The revisions of one record that a snapshot retains, back to one that a catalog has seen.
 *
 * @param revisions the oldest first
 * @param gap when the record may have had unseen revisions that are discarded
 */
record RecordHistory(List<Revision> revisions, Interval gap) {
  /** Reads the record whose current row is {@code row}. */
  static RecordHistory read(ReplicaSnapshot snapshot, int row, UnseenChanges changes) {
    RecordTable table = snapshot.getTable();
    TreeSet<Revision> revisions = new TreeSet<>();
    Set<Id> withPredecessor = new HashSet<>();
    for (int next = row; next != NONE; next = table.getPreviousRow(next)) {
      List<Revision> state = table.readState(next).streamRevisions().toList();
      revisions.addAll(state);
      state.subList(0, state.size() - 1).forEach(each -> withPredecessor.add(each.id()));
      if (state.stream().noneMatch(changes::isUnseen)) {
        break;
      }
    }
    Interval gap = Interval.EMPTY;
    long previousMillis = Long.MIN_VALUE;
    for (Revision revision : revisions) {
      // A property's first revision cannot be recognised, but 32 of them are retained.
      Long discardedMillis =
          revision.body().type() != RecordType.PROPERTY
                  && changes.isUnseen(revision)
                  && !isCreation(revision)
                  && !withPredecessor.contains(revision.id())
              ? changes.findFirstDiscardedMillis(snapshot.getAuthor(revision.id()))
              : null;
      if (discardedMillis != null) {
        gap =
            gap.extendTo(Math.max(previousMillis, discardedMillis)).extendTo(revision.timestamp());
      }
      previousMillis = revision.timestamp();
    }
    return new RecordHistory(List.copyOf(revisions), gap);
  }

  /** Returns the revisions of this record and of {@code other} as one history. */
  RecordHistory join(RecordHistory other) {
    return new RecordHistory(
        Stream.concat(revisions.stream(), other.revisions.stream()).sorted().toList(),
        gap.join(other.gap));
  }

  static boolean isCreation(Revision revision) {
    return revision.id().equals(revision.key().subject());
  }

  /** Returns the last revision at or before {@code millis}, or null if none is retained. */
  @Nullable Revision findAt(long millis) {
    int low = 0;
    for (int high = revisions.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (revisions.get(middle).timestamp() <= millis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? null : revisions.get(low - 1);
  }

  /** Returns whether null from {@link #findAt} means that the entity did not exist yet. */
  boolean hasCreation() {
    return isCreation(revisions.getFirst());
  }

  /** Returns the times of the revisions that {@code changes} has, and the gap. */
  Interval findUnseenTimes(UnseenChanges changes) {
    Interval times = gap;
    for (Revision revision : revisions) {
      times = changes.isUnseen(revision) ? times.extendTo(revision.timestamp()) : times;
    }
    return times;
  }
}

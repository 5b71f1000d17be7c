package hometree.backup;

import hometree.index.ChangeFeed;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The changes of one snapshot after a {@link PlanPosition}. The index has a row for each change
 * until it is compacted, and then a bounded history of each record, as after a state transfer. A
 * change that neither shows is <i>discarded</i>. Changes are numbered, so those can be counted.
 */
final class UnseenChanges {
  private static final int BLOCK_ROWS = 4096;

  /** The disk entries with an unseen revision. */
  final RoaringBitmap entryRecords = new RoaringBitmap();

  /** The times of those revisions. */
  Interval entryTimes = Interval.EMPTY;

  /** The records with an unseen annotation. */
  final RoaringBitmap annotatedRecords = new RoaringBitmap();

  /** The times of the unseen creation, names, rules, groupings and deletion of virtual folders. */
  final Map<Id, Interval> timesByFolder = new HashMap<>();

  /** One of those revisions that is no creation, if there is one. */
  Id lastFolderEdit = Id.NONE;

  private final ReplicaSnapshot snapshot;
  private final @Nullable PlanPosition position;

  /** Null if the snapshot lacks a part of the position. Timestamps then decide what is unseen. */
  private final @Nullable ChangeFeed feed;

  private final Map<DeviceId, Interval> timesByAuthor = new HashMap<>();
  private final Set<DeviceId> authorsOfDiscarded = new HashSet<>();

  /**
   * Reads the rows from {@code fromRow}, before which {@code position} covers every row. Without a
   * position, no change is unseen.
   */
  UnseenChanges(ReplicaSnapshot snapshot, @Nullable PlanPosition position, int fromRow) {
    this.snapshot = snapshot;
    this.position = position;
    feed = position == null ? null : ChangeFeed.openAfter(snapshot, position.vector());
    if (position == null) {
      return;
    }
    RecordTable table = snapshot.getTable();
    IdSet retained = new IdSet();
    for (int start = fromRow; start < snapshot.getRowCount(); start += BLOCK_ROWS) {
      int[] rows =
          IntStream.range(start, Math.min(snapshot.getRowCount(), start + BLOCK_ROWS)).toArray();
      (feed == null ? IntStream.range(0, rows.length) : feed.findChangedIndexes(rows).stream())
          .forEach(index ->
              table
                  .readState(rows[index])
                  .streamRevisions()
                  .filter(revision -> isUnseen(revision) && !retained.containsId(revision.id()))
                  .forEach(revision -> {
                    retained.addId(revision.id());
                    addRevision(revision);
                  }));
    }
    if (feed == null) {
      authorsOfDiscarded.addAll(snapshot.getHousehold().members().keySet());
      return;
    }
    for (long stream : snapshot.findStreams(_ -> true)) {
      Id id = new Id(stream, snapshot.getSequence(stream));
      while (feed.contains(id) && retained.containsId(id)) {
        id = new Id(stream, id.sequence() - 1);
      }
      if (feed.contains(id)) {
        authorsOfDiscarded.add(snapshot.getAuthor(id));
      }
    }
  }

  boolean hasPosition() {
    return position != null;
  }

  boolean isUnseen(Revision revision) {
    return feed != null
        ? feed.contains(revision.id())
        : position != null
            && revision.timestamp() > position.getSeenMillis(snapshot.getAuthor(revision.id()));
  }

  /** Returns whether the entity {@code id} may have been created after the position. */
  boolean mayBeNew(Id id) {
    return feed == null || feed.contains(id);
  }

  /** Returns the earliest time of a discarded change by {@code author}, or null if it has none. */
  @Nullable Long findFirstDiscardedMillis(DeviceId author) {
    return position != null && authorsOfDiscarded.contains(author)
        ? position.getSeenMillis(author)
        : null;
  }

  /** Returns the times of the retained changes by {@code author}. */
  Interval getTimes(DeviceId author) {
    return timesByAuthor.getOrDefault(author, Interval.EMPTY);
  }

  /** Returns an interval that has every change. */
  Interval getTimes() {
    Interval times = timesByAuthor.values().stream().reduce(Interval.EMPTY, Interval::join);
    for (DeviceId author : authorsOfDiscarded) {
      times = position == null ? times : times.extendTo(position.getSeenMillis(author));
    }
    return times;
  }

  /**
   * Returns the position after these changes.
   *
   * @param startMillis applies if there was no position
   */
  PlanPosition advancePosition(long startMillis, long nowMillis) {
    Map<DeviceId, Long> seenMillis =
        new HashMap<>(position == null ? Map.of() : position.seenMillisByDevice());
    timesByAuthor.forEach((author, times) -> seenMillis.merge(author, times.end(), Math::max));
    // A clock that was ahead may be corrected.
    seenMillis.replaceAll((_, millis) -> Math.min(millis, nowMillis));
    return new PlanPosition(
        snapshot.getVector(), position == null ? startMillis : position.startMillis(), seenMillis);
  }

  private void addRevision(Revision revision) {
    Interval time = Interval.EMPTY.extendTo(revision.timestamp());
    timesByAuthor.merge(snapshot.getAuthor(revision.id()), time, Interval::join);
    RecordType type = revision.body().type();
    Id subject = revision.key().subject();
    String field = revision.key().field();
    if (type.isDiskEntry()) {
      entryTimes = entryTimes.join(time);
      entryRecords.add(snapshot.getTable().findRecord(subject));
    } else if (Fields.isAnnotation(field)) {
      annotatedRecords.add(snapshot.getTable().findRecord(subject));
    } else if (type == RecordType.FOLDER
        || field.equals(Fields.RULE)
        || field.equals(Fields.GROUP_BY)) {
      timesByFolder.merge(subject, time, Interval::join);
      lastFolderEdit = RecordHistory.isCreation(revision) ? lastFolderEdit : revision.id();
    }
  }
}

package hometree.scan.identity;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The retained revisions of one disk entry.
 *
 * @param revisions the winner, then the superseded revisions, newest first
 */
public record EntryHistory(List<Revision> revisions) {
  /** The longest time between the steps of one save. */
  public static final long SAVE_WINDOW_MILLIS = Duration.ofSeconds(10).toMillis();

  /** The longest time from copying an entry to deleting the original that counts as a move. */
  public static final long MOVE_WINDOW_MILLIS = Duration.ofMinutes(10).toMillis();

  /** A rename from {@code originalName} to a backup of that name, in the same directory. */
  public record BackupRename(FileName originalName, long timestampMillis) {}

  public static EntryHistory readFrom(RecordTable table, int row) {
    RecordState state = table.readState(row);
    return new EntryHistory(
        Stream.concat(Stream.of(state.winner()), state.history().stream()).toList());
  }

  /**
   * As {@link #readFrom}, with the older revisions that were superseded within {@link
   * #MOVE_WINDOW_MILLIS} of the winner. Their rows remain until a compaction.
   */
  public static EntryHistory readWithRecentRows(RecordTable table, int currentRow) {
    return readWithRows(
        table, currentRow, table.readWinner(currentRow).timestamp() - MOVE_WINDOW_MILLIS);
  }

  /** As {@link #readWithRecentRows}, with revisions of any age. */
  static EntryHistory readWithRows(RecordTable table, int currentRow) {
    return readWithRows(table, currentRow, Long.MIN_VALUE);
  }

  private static EntryHistory readWithRows(RecordTable table, int currentRow, long startMillis) {
    List<Revision> revisions = new ArrayList<>(readFrom(table, currentRow).revisions());
    for (int row = table.getPreviousRow(currentRow);
        row != RecordTable.NONE && revisions.getLast().timestamp() >= startMillis;
        row = table.getPreviousRow(row)) {
      Revision earlier = table.readWinner(row);
      if (isLaterInStream(revisions.getLast(), earlier)) {
        revisions.add(earlier);
      }
    }
    return new EntryHistory(revisions);
  }

  /** Returns the newest revision up to {@code currentRow} that is not a deletion, or null. */
  public static @Nullable Revision findLastObservation(RecordTable table, int currentRow) {
    // A bare tombstone ends the history, but the rows before it remain until a compaction.
    for (int row = currentRow; row != RecordTable.NONE; row = table.getPreviousRow(row)) {
      if (!table.isDeleted(row)) {
        return table.readWinner(row);
      }
      // A state transfer skips revisions, so the previous row may be older than the history.
      List<Revision> observations = readFrom(table, row).listLiveRevisions();
      if (!observations.isEmpty()) {
        return observations.getFirst();
      }
    }
    return null;
  }

  /** Searches the losing leaves too, which hold what the scans before a restore had recorded. */
  public static @Nullable Revision findPropertyBefore(
      ReplicaSnapshot snapshot, RecordKey key, long endMillis) {
    return findLatestProperty(snapshot, key, revision -> revision.timestamp() < endMillis);
  }

  /**
   * Returns the last value from before {@code save} superseded {@code replaced}. Timestamps may be
   * in the future, so they decide only if neither the stream nor the content version does.
   */
  static @Nullable Revision findPropertyBefore(
      ReplicaSnapshot snapshot, RecordKey key, Revision save, Revision replaced) {
    int row = snapshot.findRow(RecordKey.ofEntity(key.subject()));
    List<Id> versions =
        readFrom(snapshot.getTable(), row).revisions.stream().map(Revision::id).toList();
    List<Id> laterVersions = versions.stream().takeWhile(id -> !id.equals(replaced.id())).toList();
    List<Id> earlierVersions = versions.subList(laterVersions.size(), versions.size());
    return findLatestProperty(
        snapshot,
        key,
        revision -> {
          Id version = revision.body().contentVersion();
          boolean isOfReplaced = !version.isNone() && version.equals(replaced.contentVersion());
          return !isLaterInStream(revision, save)
              && (isOfReplaced
                  || earlierVersions.contains(version)
                  || (!laterVersions.contains(version) && revision.timestamp() < save.timestamp()));
        });
  }

  private static @Nullable Revision findLatestProperty(
      ReplicaSnapshot snapshot, RecordKey key, Predicate<Revision> filter) {
    RecordState state = snapshot.findState(key);
    return state == null
        ? null
        : Stream.concat(state.leaves().stream(), state.history().stream())
            .filter(revision -> !revision.body().deleted() && filter.test(revision))
            .max(Comparator.naturalOrder())
            .orElse(null);
  }

  /** Returns the time of the first revision, or {@code Long.MIN_VALUE} if it is not retained. */
  public long getCreationMillis() {
    return isCreationRetained() ? revisions.getLast().timestamp() : Long.MIN_VALUE;
  }

  /**
   * Returns whether one process recorded this entry before {@code other} or together with it. That
   * rules out that it is a new version of {@code other}, however recent the scan is.
   */
  public boolean isRecordedNoLaterThan(EntryHistory other) {
    Id id = revisions.getFirst().key().subject();
    Id otherId = other.revisions.getFirst().key().subject();
    return id.stream() == otherId.stream()
        && (id.sequence() < otherId.sequence()
            || (isCreationRetained() && getCreationMillis() == other.getCreationMillis()));
  }

  /** Returns whether the entry has been revived or has got other content since its creation. */
  boolean hasReappeared() {
    return IntStream.range(0, revisions.size() - 1).anyMatch(this::isAppearance);
  }

  /** Returns whether the entry is known to have appeared at or after {@code startMillis}. */
  public boolean hasAppearedSince(long startMillis) {
    return hasAppearedBetween(startMillis, Long.MAX_VALUE);
  }

  /** Returns whether {@code startRevision}, or a retained one that is not older, is a deletion. */
  boolean hasDeletionSince(Id startRevision) {
    for (Revision revision : revisions) {
      if (revision.body().deleted() || revision.id().equals(startRevision)) {
        return revision.body().deleted();
      }
    }
    return false;
  }

  /** Returns the latest rename if it made the entry a backup, else null. */
  public @Nullable BackupRename findBackupRename() {
    Revision renamed = null;
    for (Revision revision : listLiveRevisions()) {
      Body body = revision.body();
      if (renamed != null && !body.parent().equals(renamed.body().parent())) {
        return null;
      }
      if (renamed != null && !Arrays.equals(body.data(), renamed.body().data())) {
        return BackupNames.isBackupOf(renamed.body().data(), body.data())
            ? new BackupRename(new FileName(body.data()), renamed.timestamp())
            : null;
      }
      renamed = revision;
    }
    return null;
  }

  List<Revision> listLiveRevisions() {
    return revisions.stream().filter(revision -> !revision.body().deleted()).toList();
  }

  /** Returns the live revisions that were not superseded before {@code startMillis}. */
  Stream<Revision> streamLiveRevisionsSince(long startMillis) {
    return streamLiveRevisionsSupersededBy(next -> next.timestamp() >= startMillis);
  }

  /** Returns the live revisions that were not superseded before {@code start}. */
  Stream<Revision> streamLiveRevisionsAfter(Revision start) {
    return streamLiveRevisionsSupersededBy(
        next -> next.timestamp() >= start.timestamp() || isLaterInStream(next, start));
  }

  /** Unlike the timestamps, this order holds when the clock is set back. */
  public static boolean isLaterInStream(Revision revision, Revision other) {
    return revision.id().stream() == other.id().stream()
        && revision.id().sequence() > other.id().sequence();
  }

  /**
   * Returns the winner, and the older revisions while {@code successorTest} accepts the next one.
   */
  private Stream<Revision> streamLiveRevisionsSupersededBy(Predicate<Revision> successorTest) {
    return IntStream.range(0, revisions.size())
        .takeWhile(index -> index == 0 || successorTest.test(revisions.get(index - 1)))
        .mapToObj(revisions::get)
        .filter(revision -> !revision.body().deleted());
  }

  boolean hasAppearedBetween(long startMillis, long endMillis) {
    return IntStream.range(0, revisions.size())
        .filter(this::isAppearance)
        .mapToLong(index -> revisions.get(index).timestamp())
        .anyMatch(timestamp -> timestamp >= startMillis && timestamp <= endMillis);
  }

  /**
   * Returns whether the entry got its present name and parent by {@code endMillis}, with content
   * that is no older than {@code startMillis}. If the scan that created it was late, its mtime
   * tells.
   */
  boolean hasArrivedBetween(long startMillis, long endMillis) {
    Body first = revisions.getLast().body();
    if (isCreationRetained()
        && isAtCurrentPosition(first)
        && first.modifiedMillis() >= startMillis
        && first.modifiedMillis() <= endMillis) {
      return true;
    }
    int arrivalIndex =
        (int)
                revisions.stream()
                    .map(Revision::body)
                    .takeWhile(body -> !body.deleted() && isAtCurrentPosition(body))
                    .count()
            - 1;
    return revisions.get(arrivalIndex).timestamp() <= endMillis
        && new EntryHistory(revisions.subList(arrivalIndex, revisions.size()))
            .hasAppearedSince(startMillis);
  }

  /** As {@link #hasAppearedSince}, but also true if the history is too short to tell. */
  boolean mayHaveAppearedSince(long startMillis) {
    return hasAppearedSince(startMillis) || revisions.getLast().timestamp() >= startMillis;
  }

  /** Returns whether {@code other} was created where, and when, this entry was renamed away. */
  boolean hasVacatedPositionFor(EntryHistory other) {
    EntryHistory creation = new EntryHistory(List.of(other.revisions.getLast()));
    return other.isCreationRetained()
        && IntStream.range(1, revisions.size())
            .filter(index -> creation.isAtCurrentPosition(revisions.get(index).body()))
            .mapToObj(index -> revisions.get(index - 1))
            .anyMatch(next ->
                !creation.isAtCurrentPosition(next.body())
                    && Math.abs(next.timestamp() - other.getCreationMillis())
                        <= MOVE_WINDOW_MILLIS);
  }

  boolean isAtCurrentPosition(Body body) {
    Body current = revisions.getFirst().body();
    return body.parent().equals(current.parent()) && Arrays.equals(body.data(), current.data());
  }

  /** Returns whether the revision at {@code index} created, revived or rewrote the entry. */
  boolean isAppearance(int index) {
    if (index == revisions.size() - 1) {
      return isCreationRetained();
    }
    Body body = revisions.get(index).body();
    Body previous = revisions.get(index + 1).body();
    return !body.deleted()
        && (previous.deleted()
            || previous.size() != body.size()
            || previous.modifiedMillis() != body.modifiedMillis());
  }

  /** Returns whether the revision at {@code index} changed the content version but no metadata. */
  boolean isRenewal(int index) {
    return index < revisions.size() - 1
        && !revisions.get(index).body().deleted()
        && !isAppearance(index)
        && !revisions.get(index).contentVersion().equals(revisions.get(index + 1).contentVersion());
  }

  /** Returns whether a renewal is within {@link #MOVE_WINDOW_MILLIS} of {@code timestampMillis}. */
  boolean hasRenewalNear(long timestampMillis) {
    return IntStream.range(0, revisions.size())
        .filter(this::isRenewal)
        .anyMatch(index ->
            Math.abs(revisions.get(index).timestamp() - timestampMillis) <= MOVE_WINDOW_MILLIS);
  }

  /** Returns the content versions that a renewal has replaced. */
  Stream<Id> streamRenewedVersions() {
    return IntStream.range(0, revisions.size())
        .filter(this::isRenewal)
        .mapToObj(index -> revisions.get(index + 1).contentVersion());
  }

  boolean isCreationRetained() {
    return revisions.getLast().id().equals(revisions.getLast().key().subject());
  }
}

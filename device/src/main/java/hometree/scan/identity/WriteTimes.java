package hometree.scan.identity;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.replica.Transaction;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Records when a revision vacated a path or replaced the content of a file, if its timestamp does
 * not tell. A timestamp is raised above its predecessor's, which a clock that was ahead, such as
 * that of a drive's previous host, leaves in the future.
 */
public final class WriteTimes {
  /**
   * The time is in {@link Body#modifiedMillis}, and the revision in {@link Body#contentVersion}.
   */
  private static final String FIELD = "vacated";

  /** Revisions in quick succession raise a timestamp by 1 ms each. */
  private static final long MAX_IGNORED_MILLIS = 100;

  private WriteTimes() {}

  /** Records the time for the revision of {@code id} that was just given {@code body}. */
  public static void recordIfRaised(Transaction transaction, Id id, Body body) {
    boolean isNewContent = body.type() == RecordType.FILE && body.contentVersion().isNone();
    if (!body.deleted() && !isNewContent && !BackupNames.mayBeBackup(body.data())) {
      return;
    }
    Revision winner =
        Objects.requireNonNull(transaction.findState(RecordKey.ofEntity(id))).winner();
    long nowMillis = transaction.getWallClockMillis();
    if (winner.timestamp() > nowMillis + MAX_IGNORED_MILLIS) {
      transaction.putResolved(
          new RecordKey(id, FIELD),
          new Body(
              RecordType.PROPERTY,
              false,
              Id.NONE,
              new byte[0],
              0,
              nowMillis,
              Body.NO_DATE,
              winner.id()));
    }
  }

  /** Returns {@code history} with each stored time in place of the revision's timestamp. */
  public static EntryHistory correctTimestamps(ReplicaSnapshot snapshot, EntryHistory history) {
    RecordState times =
        snapshot.findState(new RecordKey(history.revisions().getFirst().key().subject(), FIELD));
    return times == null
        ? history
        : new EntryHistory(
            history.revisions().stream()
                .map(revision -> correctTimestamp(revision, times))
                .toList());
  }

  /** Returns the stored time of {@code revision}, or else its timestamp. */
  static long getWriteMillis(ReplicaSnapshot snapshot, Revision revision) {
    RecordState times = snapshot.findState(new RecordKey(revision.key().subject(), FIELD));
    return (times == null ? revision : correctTimestamp(revision, times)).timestamp();
  }

  private static Revision correctTimestamp(Revision revision, RecordState times) {
    return Stream.concat(times.leaves().stream(), times.history().stream())
        .map(Revision::body)
        .filter(time -> time.contentVersion().equals(revision.id()))
        .findFirst()
        .map(time ->
            new Revision(revision.key(), revision.id(), time.modifiedMillis(), revision.body()))
        .orElse(revision);
  }
}

package hometree.scan.diff;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.EntryHistory;
import hometree.scan.identity.InodeRecords;
import hometree.scan.identity.PathRefusals;
import hometree.tree.column.Digests;
import hometree.tree.identity.Component;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Deletes an annotated file whose deletion this device lacked when it took a much later file at
 * that path for a save. The later file gets a new ID.
 */
final class ReusedPathRepair {
  private ReusedPathRepair() {}

  /** Returns whether it has deleted {@code id}. The batch must hold no edit of it. */
  static boolean repairRecord(ScanContext context, Id id) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordState state = snapshot.findState(RecordKey.ofEntity(id));
    Revision deletion = state == null ? null : findEarlierDeletion(state);
    return deletion != null && repeatDeletion(context, deletion);
  }

  /** As {@link #repairRecord}, for a deletion of which only its {@code timestamp} is known. */
  static void repairLostDeletion(ScanContext context, Id id, long timestamp) {
    RecordState state = context.getSnapshot().findState(RecordKey.ofEntity(id));
    if (state == null) {
      return;
    }
    state.history().stream()
        .filter(revision -> revision.timestamp() < timestamp)
        .max(Revision::compareTo)
        .map(last -> new Revision(last.key(), last.id(), timestamp, last.body().asDeleted()))
        .filter(deletion -> isLongBefore(deletion, state.winner().body()))
        .ifPresent(deletion -> repeatDeletion(context, deletion));
  }

  private static boolean repeatDeletion(ScanContext context, Revision deletion) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    Id id = deletion.key().subject();
    Revision inode = findPropertyBefore(snapshot, deletion, Fields.INODE);
    Baseline baseline = context.baselines().find(id);
    VolumePath path = inode == null ? null : context.findPath(id);
    if (inode == null
        || path == null
        || baseline == null
        || baseline.hasFlag(Baseline.AMBIGUOUS_IDENTITY)
        || baseline.identity() == InodeRecords.decodeIdentity(inode)
        || mayHaveSameContent(snapshot, deletion)
        || isAnnotatedSince(snapshot, deletion)) {
      return false;
    }
    context
        .batch()
        .putBaseline(
            id, new Baseline(InodeRecords.decodeIdentity(inode), 0, 0, Baseline.UNVERIFIED));
    context.batch().commit();
    Body deleted = deletion.body();
    Body restored =
        new Body(
            deleted.type(),
            false,
            deleted.parent(),
            deleted.data(),
            deleted.size(),
            deleted.modifiedMillis(),
            deleted.takenSeconds(),
            deletion.contentVersion());
    context
        .replica()
        .write(transaction -> {
          transaction.putResolved(inode.key(), inode.body());
          // The last revision before the deletion must describe the deleted file.
          transaction.putResolved(deletion.key(), restored);
          Id repeatedDeletion = transaction.put(deletion.key(), restored.asDeleted());
          PathRefusals.refuseAllCandidates(transaction, repeatedDeletion);
          return repeatedDeletion;
        });
    context.dirtyPaths().onEntryChanged(path);
    return true;
  }

  /** Returns a losing deletion of a file if the winner was written too long after it for a save. */
  private static @Nullable Revision findEarlierDeletion(RecordState state) {
    return state.leaves().stream()
        .filter(leaf -> leaf.body().deleted() && isLongBefore(leaf, state.winner().body()))
        .findFirst()
        .orElse(null);
  }

  private static boolean isLongBefore(Revision deletion, Body winner) {
    return !winner.deleted()
        && winner.type() == RecordType.FILE
        && !deletion.body().isCompactTombstone()
        && deletion.body().modifiedMillis() != winner.modifiedMillis()
        && deletion.timestamp() < winner.modifiedMillis() - EntryHistory.MOVE_WINDOW_MILLIS;
  }

  private static @Nullable Revision findPropertyBefore(
      ReplicaSnapshot snapshot, Revision deletion, String field) {
    return EntryHistory.findPropertyBefore(
        snapshot, new RecordKey(deletion.key().subject(), field), deletion.timestamp());
  }

  /** A branch switch brings a file back with another inode and mtime. */
  private static boolean mayHaveSameContent(ReplicaSnapshot snapshot, Revision deletion) {
    Revision winner = Objects.requireNonNull(snapshot.findWinner(deletion.key()));
    byte[] digest = Digests.findDigest(snapshot, deletion.key().subject(), winner.contentVersion());
    Revision earlier = findPropertyBefore(snapshot, deletion, Fields.SHA256);
    return winner.body().size() == deletion.body().size()
        && (digest == null || earlier == null || Arrays.equals(digest, earlier.body().data()));
  }

  /** Such an annotation may be meant for the later file, so the ID stays with it. */
  private static boolean isAnnotatedSince(ReplicaSnapshot snapshot, Revision deletion) {
    return Component.of(snapshot, deletion.key().subject()).readAnnotations().values().stream()
        .anyMatch(annotation -> annotation.winner().timestamp() > deletion.timestamp());
  }
}

package hometree.scan.diff;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.DiskDigests;
import hometree.scan.identity.EntryHistory;
import hometree.scan.identity.InodeRecords;
import hometree.scan.identity.PathRefusals;
import hometree.scan.record.Records;
import hometree.tree.identity.Component;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes an annotated file whose deletion this device lacked when it took an unrelated file at
 * that path for a save. The later file gets a new ID, and is suggested for the annotations, as if
 * the deletion had not been lost.
 */
final class ReusedPathRepair {
  private ReusedPathRepair() {}

  /** Returns whether it has deleted {@code id}. The batch must hold no edit of it. */
  static boolean repairRecord(ScanContext context, Id id) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    RecordState state = snapshot.findState(RecordKey.ofEntity(id));
    Revision deletion = state == null ? null : findLosingDeletion(state);
    return state != null && deletion != null && repeatDeletion(context, deletion, state.winner());
  }

  /**
   * Repairs the records whose deletion wins against this device's save, because its clock was set
   * back. A pass would revive them.
   */
  static void repairWinningDeletions(ScanContext context) {
    context.batch().commit();
    ReplicaSnapshot snapshot = context.getSnapshot();
    for (int row = snapshot.nextConflictedRow(0);
        row != RecordTable.NONE;
        row = snapshot.nextConflictedRow(row + 1)) {
      Id id = Records.getId(snapshot.getTable(), row);
      Baseline baseline =
          snapshot.getTable().getType(row) == RecordType.FILE ? context.baselines().find(id) : null;
      VolumePath path = baseline == null || snapshot.isLive(row) ? null : context.findPath(id);
      FileStatus status = path == null ? null : context.tryReadStatus(path);
      if (baseline != null && status != null && status.identity() == baseline.identity()) {
        List<Revision> leaves = snapshot.getTable().readLeaves(row);
        leaves.stream()
            .filter(
                save -> baseline.isBoundTo(save.id()) && isApart(leaves.getFirst(), save.body()))
            .findFirst()
            .ifPresent(save -> repeatDeletion(context, leaves.getFirst(), save));
      }
    }
  }

  /** As {@link #repairRecord}, for a deletion of which only its {@code timestamp} is known. */
  static void repairLostDeletion(ScanContext context, Id id, long timestamp) {
    RecordState state = context.getSnapshot().findState(RecordKey.ofEntity(id));
    if (state == null) {
      return;
    }
    Revision save = state.winner();
    state.history().stream()
        .filter(revision -> revision.timestamp() < timestamp)
        .max(Revision::compareTo)
        .map(last -> new Revision(last.key(), last.id(), timestamp, last.body().asDeleted()))
        .filter(deletion -> isApart(deletion, save.body()))
        .ifPresent(deletion -> repeatDeletion(context, deletion, save));
  }

  private static boolean repeatDeletion(ScanContext context, Revision deletion, Revision save) {
    ReplicaSnapshot snapshot = context.getSnapshot();
    Id id = deletion.key().subject();
    Revision inode = findPropertyBefore(snapshot, deletion, Fields.INODE);
    Baseline baseline = context.baselines().find(id);
    VolumePath path = context.findPath(id);
    if (path == null
        || baseline == null
        // Without birth times no inode is recorded, and none proves that the file has returned.
        || (inode == null && !baseline.hasFlag(Baseline.AMBIGUOUS_IDENTITY))
        || baseline.identity() == InodeRecords.decodeIdentity(inode)
        || isAnnotatedSince(snapshot, deletion)
        || mayHaveSameContent(context, deletion, save, path)) {
      return false;
    }
    // With an identity that no inode has, the later file does not revive the record.
    long formerIdentity = inode == null ? ~baseline.identity() : InodeRecords.decodeIdentity(inode);
    context.batch().putBaseline(id, new Baseline(formerIdentity, 0, 0, Baseline.UNVERIFIED));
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
          if (inode != null) {
            transaction.putResolved(inode.key(), inode.body());
          }
          // The last revision before the deletion must describe the deleted file.
          transaction.putResolved(deletion.key(), restored);
          Id repeatedDeletion = transaction.put(deletion.key(), restored.asDeleted());
          PathRefusals.refuseAllCandidates(transaction, repeatedDeletion);
          return repeatedDeletion;
        });
    context.dirtyPaths().onEntryChanged(path);
    return true;
  }

  private static @Nullable Revision findLosingDeletion(RecordState state) {
    return state.leaves().stream()
        .filter(leaf -> leaf.body().deleted() && isApart(leaf, state.winner().body()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether {@code file} was written too long before or after {@code deletion} for a save.
   */
  private static boolean isApart(Revision deletion, Body file) {
    return !file.deleted()
        && file.type() == RecordType.FILE
        && !deletion.body().isCompactTombstone()
        && deletion.body().modifiedMillis() != file.modifiedMillis()
        && Math.abs(deletion.timestamp() - file.modifiedMillis()) > EntryHistory.SAVE_WINDOW_MILLIS;
  }

  /** Timestamps decide only if no revision of the property names the deleted content version. */
  private static @Nullable Revision findPropertyBefore(
      ReplicaSnapshot snapshot, Revision deletion, String field) {
    RecordKey key = new RecordKey(deletion.key().subject(), field);
    List<Id> deletedVersions =
        streamRevisions(snapshot, deletion.key())
            .filter(
                last -> !last.body().deleted() && last.body().asDeleted().equals(deletion.body()))
            .map(Revision::contentVersion)
            .toList();
    return streamRevisions(snapshot, key)
        .filter(property -> deletedVersions.contains(property.body().contentVersion()))
        .findFirst()
        .orElseGet(() -> EntryHistory.findPropertyBefore(snapshot, key, deletion.timestamp()));
  }

  private static Stream<Revision> streamRevisions(ReplicaSnapshot snapshot, RecordKey key) {
    return Stream.ofNullable(snapshot.findState(key))
        .flatMap(state -> Stream.concat(state.leaves().stream(), state.history().stream()));
  }

  /** A branch switch brings a file back with another inode and mtime. */
  private static boolean mayHaveSameContent(
      ScanContext context, Revision deletion, Revision save, VolumePath path) {
    Revision digest = findPropertyBefore(context.getSnapshot(), deletion, Fields.SHA256);
    try {
      return save.body().size() == deletion.body().size()
          && digest != null
          && Arrays.equals(
              digest.body().data(), DiskDigests.computeDigest(context.fileSystem(), path));
    } catch (IOException e) {
      return true;
    }
  }

  /** Such an annotation may be meant for the later file, so the ID stays with it. */
  private static boolean isAnnotatedSince(ReplicaSnapshot snapshot, Revision deletion) {
    return Component.of(snapshot, deletion.key().subject()).readAnnotations().values().stream()
        .anyMatch(annotation -> annotation.winner().timestamp() > deletion.timestamp());
  }
}

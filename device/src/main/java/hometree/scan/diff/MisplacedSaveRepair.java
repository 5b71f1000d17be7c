package hometree.scan.diff;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.baseline.Baseline;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.BackupNames;
import hometree.scan.identity.InodeRecords;
import hometree.scan.record.Records;
import hometree.tree.identity.Component;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Undoes a save that a scan recorded under the ID that a name had before a concurrent scan gave the
 * name to another file. The next pass records it again, under the ID of that file.
 */
final class MisplacedSaveRepair {
  private record Position(Id parent, FileName name) {
    static Position of(Revision revision) {
      return new Position(revision.body().parent(), new FileName(revision.body().data()));
    }
  }

  private final ScanContext context;
  private final ReplicaSnapshot snapshot;
  private final Map<Position, List<Revision>> conflictedLeaves = new LinkedHashMap<>();

  private MisplacedSaveRepair(ScanContext context) {
    this.context = context;
    snapshot = context.getSnapshot();
    RecordTable table = snapshot.getTable();
    for (int row = snapshot.nextConflictedRow(0);
        row != NONE;
        row = snapshot.nextConflictedRow(row + 1)) {
      if (table.getType(row) == RecordType.FILE) {
        table.readLeaves(row).stream()
            .filter(leaf -> !leaf.body().deleted())
            .forEach(leaf ->
                conflictedLeaves
                    .computeIfAbsent(Position.of(leaf), _ -> new ArrayList<>())
                    .add(leaf));
      }
    }
  }

  /** Must precede a full pass. */
  static void undoSaves(ScanContext context) {
    context.batch().commit();
    Map<RecordKey, Revision> restored = new LinkedHashMap<>();
    MisplacedSaveRepair repair = new MisplacedSaveRepair(context);
    repair.conflictedLeaves.values().stream()
        .flatMap(List::stream)
        .forEach(leaf -> repair.examineSave(leaf, restored));
    for (Revision leaf : restored.values()) {
      Body body = leaf.body();
      context
          .batch()
          .putResolved(leaf.key(), Records.carryBody(leaf, body.parent(), body.takenSeconds()));
      context.batch().commitIfDue();
    }
    context.batch().commit();
  }

  /** Adds the other scan's revisions of both files to {@code restored} if {@code save} is wrong. */
  private void examineSave(Revision save, Map<RecordKey, Revision> restored) {
    for (Revision move : Objects.requireNonNull(snapshot.findState(save.key())).leaves()) {
      if (isMoveOfOtherVersion(move, save)
          && OutdatedWinnerRepair.matchesDisk(context, save)
          && !hasEarlierInode(save)
          && !isAnnotatedSince(save)) {
        streamHolders(save)
            .filter(holder ->
                !holder.key().equals(save.key())
                    && snapshot.getAuthor(holder.id()).equals(snapshot.getAuthor(move.id()))
                    && holder.id().stream() != save.id().stream()
                    && Objects.requireNonNull(snapshot.findState(holder.key())).leaves().stream()
                        .filter(leaf ->
                            leaf.body().size() == holder.body().size()
                                && leaf.body().modifiedMillis() == holder.body().modifiedMillis())
                        .noneMatch(leaf -> OutdatedWinnerRepair.matchesDisk(context, leaf)))
            .findFirst()
            .ifPresent(holder -> {
              restored.put(move.key(), move);
              restored.put(holder.key(), holder);
              restoreInode(save);
            });
      }
    }
  }

  private static boolean isMoveOfOtherVersion(Revision move, Revision save) {
    return !move.body().deleted()
        && !Position.of(move).equals(Position.of(save))
        && !BackupNames.isBackupOf(move.body().data(), save.body().data())
        && (move.body().size() != save.body().size()
            || move.body().modifiedMillis() != save.body().modifiedMillis());
  }

  private Stream<Revision> streamHolders(Revision save) {
    Position position = Position.of(save);
    return Stream.concat(
        conflictedLeaves.getOrDefault(position, List.of()).stream(),
        Records.listChildRows(snapshot, position.parent())
            .intStream()
            .mapToObj(snapshot.getTable()::readWinner)
            .filter(child ->
                child.body().type() == RecordType.FILE && Position.of(child).equals(position)));
  }

  /** Returns whether the file was written in place, which proves that it has returned. */
  private boolean hasEarlierInode(Revision save) {
    VolumePath directory = context.findPath(save.body().parent());
    FileStatus status =
        directory == null
            ? null
            : context.tryReadStatus(directory.resolve(Position.of(save).name()));
    return status == null
        || streamEarlierInodes(save)
            .anyMatch(inode -> InodeRecords.decodeIdentity(inode) == status.identity());
  }

  /** The inode of {@code save} would lead the pass, or a match, back to its ID. */
  private void restoreInode(Revision save) {
    Id id = save.key().subject();
    Revision earlier = streamEarlierInodes(save).max(Comparator.naturalOrder()).orElse(null);
    context
        .batch()
        .putBaseline(
            id, new Baseline(InodeRecords.decodeIdentity(earlier), 0, 0, Baseline.UNVERIFIED));
    RecordKey key = new RecordKey(id, Fields.INODE);
    if (snapshot.findState(key) != null) {
      context
          .batch()
          .putResolved(key, earlier == null ? Body.ofText("").asDeleted() : earlier.body());
    }
  }

  private Stream<Revision> streamEarlierInodes(Revision save) {
    return Stream.ofNullable(snapshot.findState(new RecordKey(save.key().subject(), Fields.INODE)))
        .flatMap(state -> Stream.concat(state.leaves().stream(), state.history().stream()))
        .filter(inode -> !inode.body().contentVersion().equals(save.contentVersion()));
  }

  /** Such an annotation is meant for the saved file, so the ID stays with it. */
  private boolean isAnnotatedSince(Revision save) {
    return Component.of(snapshot, save.key().subject()).readAnnotations().values().stream()
        .anyMatch(annotation ->
            snapshot.getAuthor(annotation.winner().id()).equals(snapshot.getAuthor(save.id()))
                && annotation.winner().timestamp() >= save.timestamp());
  }
}

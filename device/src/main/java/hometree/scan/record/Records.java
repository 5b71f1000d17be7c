package hometree.scan.record;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.identity.Members;
import hometree.tree.column.TakenSources;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queries and revisions of disk entries' records. */
public final class Records {
  /** The volume of a record and its path there. */
  public record Location(Id volume, VolumePath path) {}

  private Records() {}

  /** Returns the current row of an entity, deleted or not, or NONE. */
  public static int findRow(ReplicaSnapshot snapshot, Id id) {
    return snapshot.findRow(snapshot.getTable().findRecord(id));
  }

  public static boolean isDeleted(ReplicaSnapshot snapshot, Id id) {
    int row = findRow(snapshot, id);
    return row == NONE || !snapshot.isLive(row);
  }

  public static @Nullable Revision findWinner(ReplicaSnapshot snapshot, Id id) {
    int row = findRow(snapshot, id);
    return row == NONE ? null : snapshot.getTable().readWinner(row);
  }

  public static @Nullable Revision findLiveWinner(ReplicaSnapshot snapshot, Id id) {
    Revision winner = findWinner(snapshot, id);
    return winner == null || winner.body().deleted() ? null : winner;
  }

  /** Locates a volume or disk entry through its ancestors, deleted ones included. */
  public static @Nullable Location findLocation(ReplicaSnapshot snapshot, Id id) {
    RecordTable table = snapshot.getTable();
    List<FileName> names = new ArrayList<>();
    int row = findRow(snapshot, id);
    while (row != NONE && table.getType(row).isDiskEntry() && names.size() < VolumePath.MAX_DEPTH) {
      // A damaged name would make an entry that is at its path look moved.
      names.add(new FileName(table.readWinner(row).body().data()));
      row = snapshot.findRow(table.getParentRecord(row));
    }
    if (row == NONE || table.getType(row) != RecordType.VOLUME) {
      return null;
    }
    VolumePath path = VolumePath.ROOT;
    for (FileName name : names.reversed()) {
      if (!name.isValid()) {
        return null;
      }
      path = path.resolve(name);
    }
    return new Location(getId(table, row), path);
  }

  /** Returns the path of {@code id} if it is on {@code volume}, else null. */
  public static @Nullable VolumePath findPath(ReplicaSnapshot snapshot, Id volume, Id id) {
    Location location = findLocation(snapshot, id);
    return location == null || !location.volume().equals(volume) ? null : location.path();
  }

  public static Id getId(RecordTable table, int row) {
    return table.getRecordId(table.getRecord(row));
  }

  /** Returns the live rows of the disk entries in {@code directory}. */
  public static IntList listChildRows(ReplicaSnapshot snapshot, Id directory) {
    IntList rows = new IntArrayList();
    int record = snapshot.getTable().findRecord(directory);
    if (record != NONE) {
      snapshot.forEachChild(record, rows::add);
    }
    return rows;
  }

  /** Returns whether {@code id} has, or had, an annotation or an edge. */
  public static boolean isComponentMember(ReplicaSnapshot snapshot, Id id) {
    return Members.isMember(snapshot, snapshot.getTable().findRecord(id));
  }

  /** Returns the body of {@code winner} with its content version, for a later revision to carry. */
  public static Body carryBody(Revision winner, Id parent, long takenSeconds) {
    Body body = winner.body();
    Id contentVersion =
        body.type() == RecordType.DIRECTORY || body.deleted()
            ? body.contentVersion()
            : winner.contentVersion();
    return new Body(
        body.type(),
        body.deleted(),
        parent,
        body.data(),
        body.size(),
        body.modifiedMillis(),
        takenSeconds,
        contentVersion);
  }

  /**
   * Returns the deletion of {@code row}. Directories, annotated files and files whose capture date
   * is not in their own bytes retain their body.
   */
  public static Body createDeletion(ReplicaSnapshot snapshot, int row) {
    RecordTable table = snapshot.getTable();

    return table.getType(row) == RecordType.DIRECTORY
            || Members.isMember(snapshot, table.getRecord(row))
            || TakenSources.findProperty(snapshot, getId(table, row)) != null
        ? table.readWinner(row).body().asDeleted()
        : Body.ofTombstone(table.getType(row));
  }
}

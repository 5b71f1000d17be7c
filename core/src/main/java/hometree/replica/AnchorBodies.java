package hometree.replica;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives the value of {@link Fields#ANCHOR} from the records of a snapshot. */
public final class AnchorBodies {
  private AnchorBodies() {}

  /**
   * Describes {@code id} from its own record and its ancestors, deleted or not. Returns null if one
   * of them is a bare tombstone, no volume contains it, or its path exceeds {@link
   * Body#MAX_DATA_BYTES}.
   */
  public static @Nullable Body describeEntry(ReplicaSnapshot snapshot, Id id) {
    return describeEntry(snapshot, id, /* verifiesRows= */ true);
  }

  /** As {@link #describeEntry}, but without the content version and without detecting damage. */
  static @Nullable Body predictAnchor(ReplicaSnapshot snapshot, Id id) {
    return describeEntry(snapshot, id, /* verifiesRows= */ false);
  }

  private static @Nullable Body describeEntry(
      ReplicaSnapshot snapshot, Id id, boolean verifiesRows) {
    RecordTable table = snapshot.getTable();
    int entryRow = snapshot.findRow(table.findRecord(id));
    List<byte[]> names = new ArrayList<>();
    int pathLength = -1;
    int row = entryRow;
    while (row != NONE && table.getType(row).isDiskEntry()) {
      if (verifiesRows) {
        table.verifyRow(row);
      }
      byte[] name = table.readData(row);
      names.add(name);
      pathLength += name.length + 1;
      if (name.length == 0 || pathLength > Body.MAX_DATA_BYTES) {
        return null;
      }
      row = snapshot.findRow(table.getParentRecord(row));
    }
    if (row == NONE || row == entryRow || table.getType(row) != RecordType.VOLUME) {
      return null;
    }
    return createAnchor(
        table.getRecordId(table.getRecord(row)),
        joinNames(names.reversed(), pathLength),
        table.readUnverifiedBody(entryRow),
        verifiesRows ? getContentVersion(table.readWinner(entryRow)) : Id.NONE);
  }

  static Body createAnchor(Id volume, byte[] path, Body entry, Id contentVersion) {
    return new Body(
        RecordType.PROPERTY,
        false,
        volume,
        path,
        entry.size(),
        entry.modifiedMillis(),
        Body.NO_DATE,
        contentVersion);
  }

  private static Id getContentVersion(Revision entry) {
    Body body = entry.body();
    boolean isLiveFile = !body.deleted() && body.type() != RecordType.DIRECTORY;
    return isLiveFile ? entry.contentVersion() : body.contentVersion();
  }

  static byte[] joinNames(List<byte[]> names, int pathLength) {
    byte[] path = new byte[pathLength];
    int length = 0;
    for (byte[] name : names) {
      if (length > 0) {
        path[length++] = '/';
      }
      System.arraycopy(name, 0, path, length, name.length);
      length += name.length;
    }
    return path;
  }
}

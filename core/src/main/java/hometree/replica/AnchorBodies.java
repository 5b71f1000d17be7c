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
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives the value of {@link Fields#ANCHOR} from the records of a snapshot. */
public final class AnchorBodies {
  private static final int MAX_CACHED_PATHS = 256;

  /** {@code prefix} is the path within {@code volume} with a trailing slash, or empty. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record DirectoryPath(Id volume, byte[] prefix) {
    private static final DirectoryPath NONE = new DirectoryPath(Id.NONE, new byte[0]);

    private @Nullable Body createAnchor(Body entry, Id contentVersion) {
      byte[] name = entry.data();
      if (volume.isNone()
          || name.length == 0
          || prefix.length + name.length > Body.MAX_DATA_BYTES) {
        return null;
      }
      byte[] path = Arrays.copyOf(prefix, prefix.length + name.length);
      System.arraycopy(name, 0, path, prefix.length, name.length);
      return AnchorBodies.createAnchor(volume, path, entry, contentVersion);
    }
  }

  private AnchorBodies() {}

  /**
   * Describes {@code id} from its own record and its ancestors, deleted or not. Returns null if one
   * of them is a bare tombstone, no volume contains it, or its path exceeds {@link
   * Body#MAX_DATA_BYTES}.
   */
  public static @Nullable Body describeEntry(ReplicaSnapshot snapshot, Id id) {
    int row = snapshot.findRow(snapshot.getTable().findRecord(id));
    if (!isDiskEntry(snapshot, row)) {
      return null;
    }
    Revision entry = snapshot.getTable().verifyRow(row);
    DirectoryPath directory = findPath(snapshot, snapshot.getTable().getParentRecord(row), true);
    return directory.createAnchor(entry.body(), getContentVersion(entry));
  }

  /**
   * As {@link #describeEntry}, but without the content version and without detecting damage.
   *
   * @param paths caches the paths of {@code snapshot} by the directory's record
   */
  static @Nullable Body predictAnchor(
      ReplicaSnapshot snapshot, Id id, Map<Integer, DirectoryPath> paths) {
    int row = snapshot.findRow(snapshot.getTable().findRecord(id));
    if (!isDiskEntry(snapshot, row)) {
      return null;
    }
    int parent = snapshot.getTable().getParentRecord(row);
    DirectoryPath directory = paths.get(parent);
    if (directory == null) {
      directory = findPath(snapshot, parent, false);
      if (paths.size() >= MAX_CACHED_PATHS) {
        paths.clear();
      }
      paths.put(parent, directory);
    }
    return directory.createAnchor(snapshot.getTable().readUnverifiedBody(row), Id.NONE);
  }

  private static DirectoryPath findPath(
      ReplicaSnapshot snapshot, int container, boolean verifiesRows) {
    RecordTable table = snapshot.getTable();
    List<byte[]> names = new ArrayList<>(List.of(new byte[0]));
    int pathLength = 0;
    int row = snapshot.findRow(container);
    while (isDiskEntry(snapshot, row)) {
      if (verifiesRows) {
        table.verifyRow(row);
      }
      byte[] name = table.readData(row);
      names.add(name);
      pathLength += name.length + 1;
      if (name.length == 0 || pathLength > Body.MAX_DATA_BYTES) {
        return DirectoryPath.NONE;
      }
      row = snapshot.findRow(table.getParentRecord(row));
    }
    return row == NONE || table.getType(row) != RecordType.VOLUME
        ? DirectoryPath.NONE
        : new DirectoryPath(
            table.getRecordId(table.getRecord(row)), joinNames(names.reversed(), pathLength));
  }

  private static boolean isDiskEntry(ReplicaSnapshot snapshot, int row) {
    return row != NONE && snapshot.getTable().getType(row).isDiskEntry();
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

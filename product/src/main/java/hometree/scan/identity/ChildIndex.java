package hometree.scan.identity;

import static hometree.store.index.RecordTable.NONE;

import hometree.scan.disk.FileName;
import hometree.store.index.ReplicaSnapshot;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/** Resolves names in one snapshot, reading each directory once, at 8 bytes for each child. */
final class ChildIndex {
  private static final int MAX_CACHED_CHILDREN = 1 << 18;

  private final ReplicaSnapshot snapshot;

  /** By directory: the hash of each child's name and its row, sorted. */
  private final Int2ObjectMap<long[]> childrenByDirectory = new Int2ObjectOpenHashMap<>();

  private int cachedChildCount;

  ChildIndex(ReplicaSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Returns the live row at {@code names} below the directory or volume {@code row}, or NONE. */
  int findDescendant(int row, List<FileName> names) {
    int descendant = row;
    for (int index = 0; index < names.size() && descendant != NONE; index++) {
      descendant = findChild(snapshot.getTable().getRecord(descendant), names.get(index));
    }
    return descendant;
  }

  private int findChild(int directory, FileName name) {
    long[] children = getChildren(directory);
    int position = Arrays.binarySearch(children, (long) name.hashCode() << 32);
    for (int index = position < 0 ? ~position : position;
        index < children.length && (int) (children[index] >> 32) == name.hashCode();
        index++) {
      int row = (int) children[index];
      if (Arrays.equals(snapshot.getTable().readData(row), name.bytes())) {
        return row;
      }
    }
    return NONE;
  }

  private long[] getChildren(int directory) {
    long[] children = childrenByDirectory.get(directory);
    if (children == null) {
      LongArrayList keys = new LongArrayList();
      snapshot.forEachChild(
          directory,
          row ->
              keys.add(
                  (long) new FileName(snapshot.getTable().readData(row)).hashCode() << 32 | row));
      children = keys.toLongArray();
      Arrays.sort(children);
      // One huge directory counts as half of the limit, so that its ancestors do not evict it.
      int weight = Math.min(children.length, MAX_CACHED_CHILDREN / 2);
      if (cachedChildCount + weight > MAX_CACHED_CHILDREN) {
        childrenByDirectory.clear();
        cachedChildCount = 0;
      }
      cachedChildCount += weight;
      childrenByDirectory.put(directory, children);
    }
    return children;
  }
}

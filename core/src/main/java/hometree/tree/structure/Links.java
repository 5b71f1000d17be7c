package hometree.tree.structure;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.Revision;
import hometree.tree.order.Bitmaps;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The link properties of one snapshot, the live ones by folder. Immutable. */
public final class Links {
  public static final Links EMPTY = new Links(Map.of(), Bitmaps.EMPTY);

  /** Folders share bitmaps, because deleted ones keep their links and are unlimited in number. */
  private static final int BUCKET_COUNT = 4096;

  private final Map<Integer, RoaringBitmap> rowsByBucket;
  private final RoaringBitmap removalRows;

  private Links(Map<Integer, RoaringBitmap> rowsByBucket, RoaringBitmap removalRows) {
    this.rowsByBucket = rowsByBucket;
    this.removalRows = removalRows;
  }

  /** Returns this instance if no link has changed. */
  public Links advance(ReplicaSnapshot snapshot, Changes changes) {
    if (changes.linkRows.isEmpty()) {
      return this;
    }
    RecordTable table = snapshot.getTable();
    Map<Integer, RoaringBitmap> changed = new HashMap<>();
    RoaringBitmap removals = removalRows.clone();
    for (int row : changes.linkRows) {
      int previous = table.getPreviousRow(row);
      if (previous != NONE && !table.isDeleted(previous)) {
        changed
            .computeIfAbsent(getBucket(getFolder(table, previous)), this::copyBucket)
            .remove(previous);
      } else if (previous != NONE) {
        removals.remove(previous);
      }
      if (table.isDeleted(row)) {
        removals.add(row);
      } else {
        changed.computeIfAbsent(getBucket(getFolder(table, row)), this::copyBucket).add(row);
      }
    }
    Map<Integer, RoaringBitmap> result = new HashMap<>(rowsByBucket);
    result.putAll(changed);
    result.values().removeIf(RoaringBitmap::isEmpty);
    return new Links(result, removals);
  }

  /** Returns the folder of the live link property {@code row}. */
  static Id getFolder(RecordTable table, int row) {
    return table.readWinner(row).body().parent();
  }

  /** Returns the rows of the live link properties into {@code folder}. */
  public IntStream streamRows(RecordTable table, Id folder) {
    return rowsByBucket.getOrDefault(getBucket(folder), Bitmaps.EMPTY).stream()
        .filter(row -> getFolder(table, row).equals(folder));
  }

  /** Returns the rows of the removed link properties into {@code folders}. */
  public IntStream streamRemovalRows(RecordTable table, Set<Id> folders) {
    Set<String> fields =
        folders.stream().map(folder -> Fields.LINK_PREFIX + folder).collect(Collectors.toSet());
    return removalRows.stream()
        .filter(row -> fields.contains(table.getField(table.getRecord(row))));
  }

  /** Returns the leaves of the live link properties into {@code folder}. */
  Stream<Revision> streamRevisions(RecordTable table, Id folder) {
    return streamRows(table, folder)
        .mapToObj(table::readLeaves)
        .flatMap(List::stream)
        .filter(leaf -> !leaf.body().deleted());
  }

  private RoaringBitmap copyBucket(int bucket) {
    return rowsByBucket.getOrDefault(bucket, Bitmaps.EMPTY).clone();
  }

  private static int getBucket(Id folder) {
    return Math.floorMod(HashCommon.mix(folder.stream()) + folder.sequence(), BUCKET_COUNT);
  }
}

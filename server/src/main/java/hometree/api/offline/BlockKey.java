package hometree.api.offline;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.tree.records.RecordView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Names a <i>block</i>: a fixed range of entry IDs, which is the same on every device. An old
 * household has thousands of short streams, so the first IDs of many streams share a block.
 *
 * @param stream 0 for a shared block
 * @param index of the range of sequence numbers; for a shared block, the high bits of its streams
 */
record BlockKey(long stream, int index) implements Comparable<BlockKey> {
  private static final int BLOCK_LENGTH = 8192;
  private static final int SHARED_LENGTH = 1024;
  private static final int SHARED_INDEX_BITS = 6;

  static BlockKey ofId(Id id) {
    return id.sequence() < SHARED_LENGTH
        ? new BlockKey(0, (int) (id.stream() >>> (Long.SIZE - SHARED_INDEX_BITS)))
        : new BlockKey(id.stream(), (int) (id.sequence() / BLOCK_LENGTH));
  }

  /** Returns the blocks that hold the IDs of {@code rows}. */
  static Set<BlockKey> collectKeys(RecordView view, RoaringBitmap rows) {
    Set<BlockKey> keys = new HashSet<>();
    int[] batch = new int[BLOCK_LENGTH];
    for (BatchIterator iterator = rows.getBatchIterator(); iterator.hasNext(); ) {
      int count = iterator.nextBatch(batch);
      for (Id id : view.getState().table.readRecordIds(Arrays.copyOf(batch, count))) {
        keys.add(ofId(id));
      }
    }
    return keys;
  }

  /** Returns the blocks, empty or not, that belong to one stream of {@code snapshot}. */
  static List<BlockKey> listUnsharedKeys(ReplicaSnapshot snapshot) {
    List<BlockKey> keys = new ArrayList<>();
    for (long stream : snapshot.findStreams(each -> snapshot.getSequence(each) >= SHARED_LENGTH)) {
      for (int index = 0; index <= snapshot.getSequence(stream) / BLOCK_LENGTH; index++) {
        keys.add(new BlockKey(stream, index));
      }
    }
    return keys;
  }

  /** Returns the key of the part that has the block's values and rows. */
  String formatPartKey() {
    return "block:" + this;
  }

  /** Returns the visible rows of this block in ascending order of ID, and fills {@code ids}. */
  int[] listRows(RecordView view, IdSet ids) {
    return listRows(view.getState().snapshot, view.getVisibleRows()::contains, ids);
  }

  int[] listRows(ReplicaSnapshot snapshot, IntPredicate isVisible, IdSet ids) {
    long start = stream == 0 ? 1 : Math.max(SHARED_LENGTH, (long) index * BLOCK_LENGTH);
    long end = stream == 0 ? SHARED_LENGTH : (index + 1L) * BLOCK_LENGTH;
    long[] streams =
        stream == 0
            ? snapshot.findStreams(other -> ofId(new Id(other, 1)).equals(this))
            : new long[] {stream};
    LongArrays.quickSort(streams, Long::compareUnsigned);
    IntArrayList rows = new IntArrayList(BLOCK_LENGTH);
    for (long each : streams) {
      long last = Math.min(end - 1, snapshot.getSequence(each));
      for (long sequence = start; sequence <= last; sequence++) {
        int row = snapshot.findRow(snapshot.getTable().findRecord(new Id(each, sequence)));
        if (row != RecordTable.NONE && isVisible.test(row)) {
          rows.add(row);
          ids.addId(each, sequence);
        }
      }
    }
    return rows.toIntArray();
  }

  @Override
  public int compareTo(BlockKey other) {
    return new Id(stream, index).compareTo(new Id(other.stream, other.index));
  }

  @Override
  public String toString() {
    return (stream == 0 ? "" : HexFormat.of().toHexDigits(stream)) + "." + index;
  }
}

package hometree.api.offline;

import hometree.tree.RecordSource;
import hometree.tree.column.ParallelBlocks;
import hometree.tree.records.RecordView;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The digests of the parts of one client's tree in one snapshot. It is only a cache: an index is
 * derived from an earlier one in time proportional to the blocks that have changed, or else from
 * the snapshot alone, with the same result. Immutable.
 */
final class PartIndex {
  private static final int BLOCKS_PER_TASK = 4;

  /**
   * @param values the result of {@link BlockEncoder}
   * @param rows the result of {@link BlockKey#listRows}, while the heap has room
   */
  record Block(Part values, BlockAnnotations annotations, SoftReference<int[]> rows) {
    int[] loadRows(BlockKey key, RecordView view) {
      return Objects.requireNonNullElseGet(rows.get(), () -> key.listRows(view));
    }
  }

  final RecordView view;
  final Part outline;

  /** No block is empty. */
  final SortedMap<BlockKey, Block> blocks = new TreeMap<>();

  PartIndex(RecordSource source, @Nullable PartIndex previous) {
    view = new RecordView(source, previous == null ? null : previous.view);
    outline =
        reusePart(previous == null ? null : previous.outline, OutlineEncoder.encodeOutline(view));
    RecordView.Difference difference = view.getDifference();
    if (previous == null || difference == null) {
      updateBlocks(new RecordView.Difference(view.getVisibleRows(), new RoaringBitmap()));
    } else {
      blocks.putAll(previous.blocks);
      updateBlocks(difference);
    }
  }

  /** An equal part keeps its frames. */
  private static Part reusePart(@Nullable Part old, byte[] bytes) {
    return old != null && Arrays.equals(old.bytes, bytes) ? old : new Part(bytes);
  }

  private void updateBlocks(RecordView.Difference difference) {
    Set<BlockKey> derivedKeys = BlockKey.collectKeys(view, difference.derivedRows());
    Set<BlockKey> keys = new TreeSet<>(derivedKeys);
    keys.addAll(BlockKey.collectKeys(view, difference.annotationRows()));
    List<BlockKey> orderedKeys = List.copyOf(keys);
    @Nullable Block[] updated = new Block[orderedKeys.size()];
    ParallelBlocks.processRange(
        view.getState().getColumns().getExecutor(),
        0,
        updated.length,
        BLOCKS_PER_TASK,
        () -> {
          BlockEncoder encoder = new BlockEncoder(view);
          return (from, to) -> {
            for (int index = from; index < to; index++) {
              BlockKey key = orderedKeys.get(index);
              updated[index] =
                  updateBlock(
                      key, derivedKeys.contains(key) ? encoder : null, difference.annotationRows());
            }
          };
        });
    for (int index = 0; index < updated.length; index++) {
      Block block = updated[index];
      blocks.compute(orderedKeys.get(index), (_, _) -> block);
    }
  }

  /** Returns null for an empty block. {@code encoder} is null if only annotations have changed. */
  private @Nullable Block updateBlock(
      BlockKey key, @Nullable BlockEncoder encoder, RoaringBitmap annotationRows) {
    Block old = blocks.get(key);
    if (encoder == null) {
      return old == null
          ? null
          : new Block(
              old.values(),
              old.annotations().advanceTo(view, old.loadRows(key, view), annotationRows),
              old.rows());
    }
    int[] rows = key.listRows(view);
    BlockAnnotations annotations = old == null ? BlockAnnotations.EMPTY : old.annotations();
    return rows.length == 0
        ? null
        : new Block(
            reusePart(old == null ? null : old.values(), encoder.encodeBlock(rows)),
            annotations.advanceTo(view, rows, annotationRows),
            new SoftReference<>(rows));
  }
}

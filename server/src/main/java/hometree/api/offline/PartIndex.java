package hometree.api.offline;

import hometree.tree.records.RecordSource;
import hometree.tree.records.RecordView;
import java.util.Arrays;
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
  /** {@code values} is the result of {@link BlockEncoder}. */
  record Block(Part values, BlockAnnotations annotations) {}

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
    BlockEncoder encoder = new BlockEncoder(view);
    for (BlockKey key : keys) {
      Block old = blocks.remove(key);
      int[] rows = key.listRows(view);
      if (rows.length > 0) {
        Part values =
            old == null || derivedKeys.contains(key)
                ? reusePart(old == null ? null : old.values(), encoder.encodeBlock(rows))
                : old.values();
        BlockAnnotations annotations = old == null ? BlockAnnotations.EMPTY : old.annotations();
        blocks.put(
            key, new Block(values, annotations.advanceTo(view, rows, difference.annotationRows())));
      }
    }
  }
}

package hometree.api.offline;

import hometree.api.offline.BlockDerivation.Block;
import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.SnapshotValues;
import hometree.tree.service.TreeIndex;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the blocks of the whole tree's {@link PartIndex} through an image or a compaction. One
 * value lists all blocks with their digests. A block's own value is read when a phone lacks it.
 */
final class StoredBlocks {
  private static final String LIST_KEY = "blocks";
  private static final String VALUES_PREFIX = "block ";

  private StoredBlocks() {}

  /** Derives and adds all blocks of {@code index}, which must be of the snapshot of the values. */
  static void writeBlocks(PartIndex index, SnapshotValues values, BooleanSupplier shouldStop) {
    ByteWriter list = new ByteWriter().writeString(index.folding.digest);
    for (LazyBlock lazyBlock : index.blocks.values()) {
      if (shouldStop.getAsBoolean()) {
        return;
      }
      Block block = lazyBlock.loadBlock();
      if (block != null) {
        Part part = block.values();
        if (!values.retainValue(VALUES_PREFIX + part.digest)) {
          values.putValue(VALUES_PREFIX + part.digest, part.loadBytes());
        }
        list.writeLong(lazyBlock.key.stream()).writeInt(lazyBlock.key.index());
        block.annotations().writeTo(list.writeString(part.digest), values.getSnapshot());
      }
    }
    values.putValue(LIST_KEY, list.toByteArray());
  }

  static boolean hasBlocks(SnapshotValues values) {
    return values.getKeys().contains(LIST_KEY);
  }

  /** Returns the index of the stored snapshot, or null if its values have no blocks. */
  static @Nullable PartIndex readIndex(TreeIndex.@Nullable StoredTree stored) {
    byte[] bytes = stored == null ? null : stored.values().findValue(LIST_KEY);
    if (stored == null || bytes == null) {
      return null;
    }
    SnapshotValues values = stored.values();
    SortedMap<BlockKey, Block> blocks = new TreeMap<>();
    ByteReader list = new ByteReader(bytes);
    Part folding = new Part(list.readString(), () -> FoldingTable.PART.loadBytes());
    while (list.hasRemaining()) {
      BlockKey key = new BlockKey(list.readLong(), list.readInt());
      String digest = list.readString();
      blocks.put(
          key,
          new Block(
              new Part(
                  digest, () -> Objects.requireNonNull(values.findValue(VALUES_PREFIX + digest))),
              BlockAnnotations.readFrom(list, values.getSnapshot()),
              new BlockRows(key, null)));
    }
    return PartIndex.ofBlocks(stored.source(), folding, blocks);
  }
}

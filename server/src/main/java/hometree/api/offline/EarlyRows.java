package hometree.api.offline;

import hometree.codec.ByteWriter;
import hometree.http.Json;
import hometree.tree.listing.TreeState;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The rows of one snapshot's blocks, without derived values. They need no rule, so a phone can
 * receive the blocks that it lacks entirely while a {@link PartIndex} is derived. Its next request
 * gets their values. Only for a client of the whole tree. Thread-safe.
 */
final class EarlyRows {
  /** {@code values} has only the IDs, and so differs from the block's real values. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Block(Part values, int[] rows) {}

  final TreeState state;
  private final Part context;
  private final Map<BlockKey, Block> blocksByKey = new ConcurrentHashMap<>();

  EarlyRows(TreeState state) {
    this.state = state;
    context = new Part(RowContext.encodeContext(state.getZone()));
  }

  /** Writes a partial response. */
  void writeNewBlocks(OutputStream output, DeltaRequest request) throws IOException {
    List<BlockKey> keys =
        BlockKey.listUnsharedKeys(state.snapshot).stream()
            .filter(key -> !request.digestsByKey().containsKey(key.formatPartKey()))
            .toList();
    DeltaStream stream = new DeltaStream(output, request);
    stream.writeHeader(
        state.snapshot.getVector(),
        context,
        FoldingTable.PART,
        keys.stream().map(BlockKey::formatPartKey).toList(),
        json -> json.writeBooleanField("partial", true));
    for (BlockKey key : keys) {
      Block block = blocksByKey.computeIfAbsent(key, this::readBlock);
      if (block.rows().length > 0) {
        SegmentSource source = SegmentEncoder.openRows(state, block::rows);
        stream.writeFrame(block.values().loadFrame(key.formatPartKey(), null, null, null, source));
      }
    }
    stream.writeTrailer(json -> Json.writeStrings(json, "removed_keys", List.of()));
  }

  private Block readBlock(BlockKey key) {
    IdSet ids = new IdSet();
    int[] rows = key.listRows(state.snapshot, state::isShown, ids);
    return new Block(new Part(ids.writeTo(new ByteWriter().writeVarint(0)).toByteArray()), rows);
  }
}

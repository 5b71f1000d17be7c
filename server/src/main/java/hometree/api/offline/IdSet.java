package hometree.api.offline;

import hometree.codec.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;

/** Collects the ascending IDs of one block. Not thread-safe. */
final class IdSet {
  private record StreamIds(long stream, long firstSequence, BitSet distances) {}

  private final List<StreamIds> streams = new ArrayList<>();
  private StreamIds last = new StreamIds(0, 0, new BitSet());
  private int count;

  void addId(long stream, long sequence) {
    if (stream != last.stream()) {
      last = new StreamIds(stream, sequence, new BitSet());
      streams.add(last);
    }
    last.distances().set((int) (sequence - last.firstSequence()));
    count++;
  }

  /** Writes each stream with its first sequence number and the set of the distances from that. */
  ByteWriter writeTo(ByteWriter output) {
    return output
        .writeVarint(count)
        .writeList(
            streams,
            (item, ids) ->
                item.writeString(HexFormat.of().toHexDigits(ids.stream()))
                    .writeVarint(ids.firstSequence())
                    .writeVarint(ids.distances().cardinality())
                    .writeBytes(BlockEncoder.encodeRuns(ids.distances())));
  }
}

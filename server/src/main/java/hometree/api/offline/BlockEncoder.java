package hometree.api.offline;

import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.tree.records.DerivedValues;
import hometree.tree.records.RecordView;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.roaringbitmap.RoaringBitmap;

/**
 * Encodes the derived values of one block: the checksum of its rows, the IDs of its live entries,
 * and named run-length columns in the order of those IDs. {@code web/offline/block-values.js} reads
 * them. Not thread-safe.
 */
final class BlockEncoder {
  private final RecordView view;
  private final DerivedValues values;

  BlockEncoder(RecordView view) {
    this.view = view;
    values = new DerivedValues(view);
  }

  /** {@code rows} is the result of {@link BlockKey#listRows}. */
  byte[] encodeBlock(int[] rows) {
    ByteWriter output = new ByteWriter();
    output.writeSignedVarint(SegmentEncoder.computeChecksum(view.getState(), rows));
    writeIds(output, view.getState().table.readRecordIds(rows));
    writeTexts(output, "device", rows, values::formatDevice);
    writeTexts(output, "copy count", rows, values::formatCopyCount);
    writeTexts(output, "copy directories", rows, values::formatCopyDirectories);
    writeTexts(output, "display name", rows, values::formatDisplayName);
    writeTexts(output, "inherited name", rows, values::formatInheritedName);
    RoaringBitmap blockRows = RoaringBitmap.bitmapOfUnordered(rows.clone());
    Int2IntOpenHashMap indexesByRow = new Int2IntOpenHashMap(rows.length);
    for (int index = 0; index < rows.length; index++) {
      indexesByRow.put(rows[index], index);
    }
    view.getRowSets()
        .forEach((name, members) -> {
          BitSet indexes = new BitSet();
          RoaringBitmap.and(members, blockRows)
              .forEach((int row) -> indexes.set(indexesByRow.get(row)));
          if (!indexes.isEmpty()) {
            output.writeString(name).writeBytes(encodeRuns(indexes));
          }
        });
    return output.toByteArray();
  }

  /** Writes each stream with its first sequence number and the set of the distances from that. */
  private static void writeIds(ByteWriter output, Id[] ids) {
    Map<Id, BitSet> distancesByFirstId = new LinkedHashMap<>();
    Id first = Id.NONE;
    BitSet distances = new BitSet();
    for (Id id : ids) {
      if (id.stream() != first.stream()) {
        first = id;
        distances = new BitSet();
        distancesByFirstId.put(id, distances);
      }
      distances.set((int) (id.sequence() - first.sequence()));
    }
    output.writeVarint(ids.length).writeVarint(distancesByFirstId.size());
    distancesByFirstId.forEach((id, set) ->
        output
            .writeString(HexFormat.of().toHexDigits(id.stream()))
            .writeVarint(id.sequence())
            .writeVarint(set.cardinality())
            .writeBytes(encodeRuns(set)));
  }

  /** Returns the length of each gap, and of the run that follows it. */
  private static byte[] encodeRuns(BitSet set) {
    ByteWriter runs = new ByteWriter();
    for (int end = 0, start; (start = set.nextSetBit(end)) >= 0; ) {
      runs.writeVarint(start - end);
      end = set.nextClearBit(start);
      runs.writeVarint(end - start);
    }
    return runs.toByteArray();
  }

  /** Writes the distinct texts, then each run's length and text index, unless all are empty. */
  private static void writeTexts(
      ByteWriter output, String name, int[] rows, IntFunction<String> formatValue) {
    String[] texts = new String[rows.length];
    Arrays.setAll(texts, index -> formatValue.apply(rows[index]));
    Map<String, Integer> indexesByText = new LinkedHashMap<>();
    ByteWriter runs = new ByteWriter();
    for (int start = 0, end = 1; start < texts.length; end++) {
      if (end == texts.length || !texts[end].equals(texts[start])) {
        runs.writeVarint(end - start);
        runs.writeVarint(indexesByText.computeIfAbsent(texts[start], _ -> indexesByText.size()));
        start = end;
      }
    }
    if (!indexesByText.keySet().equals(Set.of(""))) {
      ByteWriter column =
          new ByteWriter().writeList(indexesByText.keySet(), ByteWriter::writeString);
      column.writeRaw(runs.getBuffer(), 0, runs.getLength());
      output.writeString(name).writeBytes(column.toByteArray());
    }
  }
}

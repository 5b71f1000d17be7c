package hometree.api.offline;

import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.tree.copies.CopyGroups;
import hometree.tree.listing.TreeState;
import hometree.tree.records.DerivedValues;
import hometree.tree.records.RecordView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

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
    TreeState state = view.getState();
    ByteWriter output =
        encodeIds(SegmentEncoder.computeChecksum(state, rows), state.table.readRecordIds(rows));
    RankTable ranks = new RankTable(rows);
    BitSet allRanks = new BitSet();
    allRanks.set(0, rows.length);
    BitSet groupedRanks = new BitSet();
    CopyGroups groups = state.getCopyGroups();
    for (int rank = 0; rank < rows.length && !groups.isEmpty(); rank++) {
      groupedRanks.set(rank, groups.isGrouped(rows[rank]));
    }
    BitSet namedRanks = ranks.findRanks(view.getNamedRows());
    writeTexts(output, "device", rows, allRanks, values::formatDevice);
    writeTexts(output, "copy count", rows, groupedRanks, values::formatCopyCount);
    writeTexts(output, "copy directories", rows, groupedRanks, values::formatCopyDirectories);
    writeTexts(output, "copy group", rows, groupedRanks, values::formatCopyGroup);
    if (view.isScoped()) {
      writeTexts(output, "visible ancestor", rows, allRanks, values::formatVisibleAncestor);
    }
    writeTexts(output, "display name", rows, namedRanks, values::formatDisplayName);
    writeTexts(output, "inherited name", rows, namedRanks, values::formatInheritedName);
    view.getRowSets()
        .forEach((name, members) -> {
          BitSet memberRanks = ranks.findRanks(members);
          if (!memberRanks.isEmpty()) {
            output.writeString(name).writeBytes(encodeRuns(memberRanks));
          }
        });
    return output.toByteArray();
  }

  /**
   * Writes {@code checksum}, and each stream of the ascending {@code ids} with its first sequence
   * number and the set of the distances from that.
   */
  static ByteWriter encodeIds(int checksum, Id[] ids) {
    ByteWriter output = new ByteWriter().writeSignedVarint(checksum);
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
    return output;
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

  /**
   * Writes the distinct texts, then each run's length and text index, unless all are empty. Only
   * {@code ranks} can have a text.
   */
  private static void writeTexts(
      ByteWriter output, String name, int[] rows, BitSet ranks, IntFunction<String> formatValue) {
    if (ranks.isEmpty()) {
      return;
    }
    String[] texts = new String[rows.length];
    Arrays.setAll(texts, rank -> ranks.get(rank) ? formatValue.apply(rows[rank]) : "");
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

package hometree.api.offline;

import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.tree.copies.CopyGroups;
import hometree.tree.listing.TreeState;
import hometree.tree.records.DerivedValues;
import hometree.tree.records.RecordView;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Encodes the derived values of one block: a hash of its revisions, the IDs of its live entries,
 * and named run-length columns in the order of those IDs. {@code web/offline/block-values.js} reads
 * them. Not thread-safe.
 */
final class BlockEncoder {
  private static final int HASH_MULTIPLIER = 0x9E3779B1;

  private final RecordView view;
  private final DerivedValues values;

  BlockEncoder(RecordView view) {
    this.view = view;
    values = new DerivedValues(view);
  }

  /** {@code rows} and {@code ids} are the results of {@link BlockKey#listRows}. */
  byte[] encodeBlock(int[] rows, IdSet ids, RankTable ranks) {
    TreeState state = view.getState();
    ByteWriter output = ids.writeTo(new ByteWriter().writeSignedVarint(hashRevisions(rows)));
    BitSet groupedRanks = new BitSet();
    CopyGroups groups = state.getCopyGroups();
    for (int rank = 0; rank < rows.length && !groups.isEmpty(); rank++) {
      groupedRanks.set(rank, groups.isGrouped(rows[rank]));
    }
    BitSet namedRanks = ranks.findRanks(view.getNamedRows());
    writeTexts(output, "device", values.formatDevices(rows));
    writeTexts(output, "copy count", rows, groupedRanks, values::formatCopyCount);
    writeTexts(output, "copy directories", rows, groupedRanks, values::formatCopyDirectories);
    writeTexts(output, "copy group", rows, groupedRanks, values::formatCopyGroup);
    if (view.isScoped()) {
      BitSet allRanks = new BitSet();
      allRanks.set(0, rows.length);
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

  static int mixHash(int hash, int value) {
    int product = (hash ^ value) * HASH_MULTIPLIER;
    return product ^ (product >>> 15);
  }

  /** Makes the block's digest depend on the versions of its rows. */
  private int hashRevisions(int[] rows) {
    int sum = 0;
    for (Id revision : view.getState().table.readRevisionIds(rows)) {
      sum += mixHash(mixHash(0, Long.hashCode(revision.stream())), (int) revision.sequence());
    }
    return sum;
  }

  /** Returns the length of each gap, and of the run that follows it. */
  static byte[] encodeRuns(BitSet set) {
    ByteWriter runs = new ByteWriter();
    for (int end = 0, start; (start = set.nextSetBit(end)) >= 0; ) {
      runs.writeVarint(start - end);
      end = set.nextClearBit(start);
      runs.writeVarint(end - start);
    }
    return runs.toByteArray();
  }

  /** Only {@code ranks} can have a text. */
  private static void writeTexts(
      ByteWriter output, String name, int[] rows, BitSet ranks, IntFunction<String> formatValue) {
    if (!ranks.isEmpty()) {
      String[] texts = new String[rows.length];
      Arrays.setAll(texts, rank -> ranks.get(rank) ? formatValue.apply(rows[rank]) : "");
      writeTexts(output, name, texts);
    }
  }

  /** Writes the distinct texts, then each run's length and text index, unless all are empty. */
  private static void writeTexts(ByteWriter output, String name, String[] texts) {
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

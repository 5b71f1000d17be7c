package hometree.api.offline;

import hometree.codec.ByteWriter;
import hometree.model.Id;
import hometree.tree.copies.CopyGroups;
import hometree.tree.records.DerivedValues;
import hometree.tree.records.RecordView;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Encodes the derived values of one block: a hash of its revisions, the IDs of its live entries,
 * and named run-length columns in the order of those IDs. {@code web/offline/block-values.js} reads
 * them. Not thread-safe.
 */
final class BlockEncoder {
  private static final int HASH_MULTIPLIER = 0x9E3779B1;
  private static final int MAX_UNPADDED_TEXTS = 32;
  private static final int PAGE_RANKS = 256;

  private final RecordView view;
  private final DerivedValues values;

  BlockEncoder(RecordView view) {
    this.view = view;
    values = new DerivedValues(view);
  }

  /** {@code rows} and {@code ids} are the results of {@link BlockKey#listRows}. */
  byte[] encodeBlock(int[] rows, IdSet ids, RankTable ranks) {
    ByteWriter output = ids.writeTo(new ByteWriter().writeSignedVarint(hashRevisions(rows)));
    BitSet namedRanks = ranks.findRanks(view.getNamedRows());
    writeTexts(output, "device", values.formatDevices(rows));
    writeCopies(output, rows);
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

  /** Takes a row's three values together, because they follow the same links. */
  private void writeCopies(ByteWriter output, int[] rows) {
    CopyGroups groups = view.getState().getCopyGroups();
    if (groups.isEmpty()) {
      return;
    }
    String[] counts = new String[rows.length];
    String[] directories = new String[rows.length];
    String[] positions = new String[rows.length];
    for (int rank = 0; rank < rows.length; rank++) {
      boolean isGrouped = groups.isGrouped(rows[rank]);
      counts[rank] = isGrouped ? values.formatCopyCount(rows[rank]) : "";
      directories[rank] = isGrouped ? values.formatCopyDirectories(rows[rank]) : "";
      positions[rank] = isGrouped ? values.formatCopyGroup(rows[rank]) : "";
    }
    writeTexts(output, "copy count", counts);
    writeTexts(output, "copy directories", directories);
    writeTexts(output, "copy group", positions);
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

  /** Writes a list of texts, then each run's length and text index, unless all are empty. */
  private static void writeTexts(ByteWriter output, String name, String[] texts) {
    Map<String, Integer> firstRanks = new LinkedHashMap<>();
    IntArrayList starts = new IntArrayList();
    for (int rank = 0; rank < texts.length; rank++) {
      if (rank == 0 || !texts[rank].equals(texts[rank - 1])) {
        starts.add(rank);
        firstRanks.putIfAbsent(texts[rank], rank);
      }
    }
    if (firstRanks.keySet().equals(Set.of(""))) {
      return;
    }
    starts.add(texts.length);
    List<String> list =
        firstRanks.size() <= MAX_UNPADDED_TEXTS
            ? List.copyOf(firstRanks.keySet())
            : padTexts(firstRanks, texts.length);
    Map<String, Integer> indexesByText = new HashMap<>();
    for (int index = 0; index < list.size(); index++) {
      indexesByText.putIfAbsent(list.get(index), index);
    }
    ByteWriter column = new ByteWriter().writeList(list, ByteWriter::writeString);
    for (int run = 0; run + 1 < starts.size(); run++) {
      column.writeVarint(starts.getInt(run + 1) - starts.getInt(run));
      column.writeVarint(Objects.requireNonNull(indexesByText.get(texts[starts.getInt(run)])));
    }
    output.writeString(name).writeBytes(column.toByteArray());
  }

  /**
   * Lists the empty text, and then equally many for each page of ranks. A new text thus changes the
   * indexes of only its page, which keeps a {@link BytePatch} short.
   */
  private static List<String> padTexts(Map<String, Integer> firstRanks, int rankCount) {
    List<List<String>> pages =
        Stream.<List<String>>generate(ArrayList::new)
            .limit(Math.ceilDiv(rankCount, PAGE_RANKS))
            .toList();
    firstRanks.forEach((text, rank) -> {
      if (!text.isEmpty()) {
        pages.get(rank / PAGE_RANKS).add(text);
      }
    });
    int capacity = HashCommon.nextPowerOfTwo(pages.stream().mapToInt(List::size).max().orElse(1));
    List<String> list = new ArrayList<>();
    for (int page = 0; page < pages.size(); page++) {
      if (!pages.get(page).isEmpty()) {
        list.addAll(Collections.nCopies(1 + page * capacity - list.size(), ""));
        list.addAll(pages.get(page));
      }
    }
    return list;
  }
}

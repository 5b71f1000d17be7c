package hometree.tree.records;

import hometree.index.RecordTable;
import hometree.model.RecordType;
import hometree.tree.column.Names;
import hometree.tree.copies.CopyGroups;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.TreeState;
import hometree.tree.order.Bitmaps;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * What a limited client needs to name its entries, and cannot derive because it depends on entries
 * outside its scope. Immutable.
 */
final class ScopeFacts {
  /** The rows whose names have a suffix in their directories. */
  final RoaringBitmap suffixedRows;

  /** The results of {@link ListedNames#hashStem} that several files of the scope have. */
  private final LongSet sharedStemHashes = new LongOpenHashSet();

  /** Only {@code changedRows} differ from the state of {@code old}, if both are given. */
  ScopeFacts(
      TreeState state,
      RoaringBitmap scopeRows,
      @Nullable ScopeFacts old,
      @Nullable RoaringBitmap changedRows) {
    if (old == null || changedRows == null) {
      suffixedRows = selectSuffixedRows(state, scopeRows);
    } else {
      RoaringBitmap siblings = addSiblings(state, changedRows);
      suffixedRows = RoaringBitmap.andNot(old.suffixedRows, siblings);
      suffixedRows.or(selectSuffixedRows(state, RoaringBitmap.and(siblings, scopeRows)));
    }
    addSharedStems(state, scopeRows);
  }

  boolean isSharedStem(long hash) {
    return sharedStemHashes.contains(hash);
  }

  boolean hasSameStems(ScopeFacts other) {
    return sharedStemHashes.equals(other.sharedStemHashes);
  }

  private static RoaringBitmap addSiblings(TreeState state, RoaringBitmap rows) {
    RoaringBitmap siblings = rows.clone();
    rows.stream()
        .filter(row -> state.table.getType(row) != RecordType.PROPERTY)
        .map(state.table::getParentRecord)
        .filter(parent -> parent != RecordTable.NONE)
        .distinct()
        .forEach(parent -> state.snapshot.forEachChild(parent, siblings::add));
    return siblings;
  }

  private static RoaringBitmap selectSuffixedRows(TreeState state, RoaringBitmap rows) {
    CanonicalPaths paths = new CanonicalPaths(state, rows.toArray());
    return RoaringBitmap.bitmapOf(
        rows.stream()
            .filter(row -> !paths.getName(row).equals(Names.decodeName(state.table.readData(row))))
            .toArray());
  }

  /** Only a stem of a file with copies is ever looked up. */
  private void addSharedStems(TreeState state, RoaringBitmap scopeRows) {
    CopyGroups groups = state.getCopyGroups();
    ListedNames names = new ListedNames(state);
    RoaringBitmap directories = new RoaringBitmap();
    LongSet seenHashes = new LongOpenHashSet();
    for (int row : groups.isEmpty() ? Bitmaps.EMPTY : scopeRows) {
      if (groups.isGrouped(row) && names.isPairable(row)) {
        int[] members = groups.getMembers(row);
        IntStream.of(members).map(state.table::getParentRecord).forEach(directories::add);
        IntStream.of(members)
            .mapToLong(copy -> names.hashStem(row, copy))
            .distinct()
            .filter(hash -> !seenHashes.add(hash))
            .forEach(sharedStemHashes::add);
      }
    }
    for (int row : directories.isEmpty() ? Bitmaps.EMPTY : scopeRows) {
      if (!groups.isGrouped(row)
          && directories.contains(state.table.getParentRecord(row))
          && names.isPairable(row)
          && seenHashes.contains(names.hashStem(row, row))) {
        sharedStemHashes.add(names.hashStem(row, row));
      }
    }
  }
}

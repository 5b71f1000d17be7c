package hometree.tree.listing;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.model.Id;
import hometree.tree.column.Names;
import hometree.tree.column.RowColumns;
import hometree.tree.name.EntryNames;
import hometree.tree.order.HashLookup;
import hometree.tree.order.RowOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Set;

/** Maps between the rows of one listing and their unique names. */
public final class ListingNames {
  private final Listing listing;
  private final TreeState state;
  private final RecordTable table;
  private final RowColumns columns;
  private final HashLookup lookup;
  private final Set<String> takenNames;

  /** Creates the mapping; {@code takenNames} are the folded names of the listing's subfolders. */
  ListingNames(Listing listing, Set<String> takenNames) {
    this.listing = listing;
    this.state = listing.state;
    this.table = state.table;
    this.columns = state.getColumnsFor(listing.getMembers(RowOrder.NAME));
    this.lookup = listing.createHashLookup();
    this.takenNames = takenNames;
  }

  /** Returns the unique name of each of the members {@code nameRows}. */
  public String[] getUniqueNames(int[] nameRows) {
    int[] peers = lookup.findPeers(nameRows);
    byte[][] names = table.readData(nameRows);
    return makeUnique(nameRows, names, findClashes(nameRows, names, peers));
  }

  /**
   * As {@link #getUniqueNames(int[])}, for the range {@code [from, to)} of {@code sortedRows}. That
   * is a part of the name order, in which clashes are adjacent, and includes the neighbors of the
   * range.
   */
  public String[] getUniqueNames(int[] sortedRows, int from, int to) {
    int[] nameRows = Arrays.copyOfRange(sortedRows, from, to);
    boolean[] clashes = new boolean[nameRows.length];
    for (int i = 0; i < nameRows.length; i++) {
      int index = from + i;
      clashes[i] =
          (index > 0 && isClash(nameRows[i], sortedRows[index - 1]))
              || (index + 1 < sortedRows.length && isClash(nameRows[i], sortedRows[index + 1]));
    }
    return makeUnique(nameRows, table.readData(nameRows), clashes);
  }

  /**
   * Returns the name row of the member called {@code name}, or NONE. A suffixed name finds its
   * entry whether or not that still clashes. Among clashing names, a unique exact spelling is
   * accepted.
   */
  int findNameRow(String name) {
    EntryNames.Suffix suffix = EntryNames.parseSuffix(name);
    if (suffix != null) {
      return findBySuffix(name, suffix);
    }
    String folded = Names.foldText(name);
    IntArrayList exact = new IntArrayList();
    IntArrayList inexact = new IntArrayList();
    lookup.forEachWithHash(
        Names.computeHash(name),
        row -> {
          String candidate = readName(row);
          if (Names.foldText(candidate).equals(folded)) {
            (candidate.equals(name) ? exact : inexact).add(row);
          }
          return exact.size() < 2;
        });
    IntArrayList best = exact.isEmpty() ? inexact : exact;
    return best.size() == 1 ? best.getInt(0) : NONE;
  }

  private int findBySuffix(String name, EntryNames.Suffix suffix) {
    for (long stream : state.snapshot.findStreams(suffix::matchesStream)) {
      Id id = new Id(stream, suffix.sequence());
      int row = state.snapshot.findRow(table.findRecord(id));
      if (row == NONE || !listing.rows.contains(row)) {
        continue;
      }
      int nameRow = listing.getNameRow(row);
      String baseName = readName(nameRow);
      if (EntryNames.isSuffixedForm(name, baseName, id)
          || (LivePhotos.hasPhotoExtension(baseName)
              && EntryNames.isPairSuffixedForm(name, baseName, id))) {
        return nameRow;
      }
      LivePhotos.Pair pair =
          new LivePhotos(listing, lookup, takenNames, baseName).findPair(nameRow);
      if (pair != null) {
        String videoName =
            EntryNames.appendPairSuffix(readName(pair.videoNameRow()), id, pair.video());
        if (Names.foldText(name).equals(Names.foldText(videoName))) {
          return pair.videoNameRow();
        }
      }
    }
    return NONE;
  }

  private boolean[] findClashes(int[] nameRows, byte[][] names, int[] peers) {
    IntArrayList existingPeers = new IntArrayList(peers);
    existingPeers.removeIf((int peer) -> peer == NONE);
    byte[][] peerNames = table.readData(existingPeers.toIntArray());
    boolean[] clashes = new boolean[nameRows.length];
    for (int i = 0, next = 0; i < nameRows.length; i++) {
      int row = nameRows[i];
      // Only a collision of the hashes of different names needs the search through all peers.
      clashes[i] =
          peers[i] != NONE
              && (isSameFolded(names[i], peerNames[next++])
                  || lookup.forEachWithHash(
                      columns.getNameHash(row), other -> other == row || !isClash(row, other)));
    }
    return clashes;
  }

  private boolean isClash(int nameRow, int otherNameRow) {
    return columns.getNameHash(nameRow) == columns.getNameHash(otherNameRow)
        && isSameFolded(table.readData(nameRow), table.readData(otherNameRow));
  }

  private static boolean isSameFolded(byte[] name, byte[] otherName) {
    return Arrays.equals(name, otherName)
        || Names.foldText(Names.decodeName(name))
            .equals(Names.foldText(Names.decodeName(otherName)));
  }

  private String[] makeUnique(int[] nameRows, byte[][] rawNames, boolean[] clashesWithMember) {
    Id[] ids = table.readRecordIds(state.displayNames.getEntryRows(state.snapshot, nameRows));
    String[] names = new String[nameRows.length];
    Arrays.setAll(names, i -> Names.decodeName(rawNames[i]));
    LivePhotos livePhotos = new LivePhotos(listing, lookup, takenNames, names);
    for (int i = 0; i < names.length; i++) {
      String name = names[i];
      boolean clashes =
          clashesWithMember[i]
              || (!takenNames.isEmpty() && takenNames.contains(Names.foldText(name)));
      LivePhotos.Pair pair = livePhotos.findPair(nameRows[i]);
      if (pair == null) {
        names[i] = EntryNames.getUniqueName(name, ids[i], clashes);
      } else if (pair.clashes() || EntryNames.requiresSuffix(name)) {
        names[i] = EntryNames.appendPairSuffix(name, pair.photo(), pair.video());
      }
    }
    return names;
  }

  private String readName(int nameRow) {
    return Names.decodeName(table.readData(nameRow));
  }
}

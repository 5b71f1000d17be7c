package hometree.tree.records;

import hometree.tree.column.Names;
import hometree.tree.listing.LivePhotos;
import hometree.tree.listing.TreeState;

/** Reads the names under which folders list rows, and what they mean for {@link LivePhotos}. */
record ListedNames(TreeState state) {
  String readName(int row) {
    return Names.decodeName(
        state.table.readData(state.displayNames.getNameRow(state.snapshot, row)));
  }

  boolean isPairable(int row) {
    return state.displayNames.getRenamedRows().contains(row)
        ? LivePhotos.hasPairableExtension(readName(row))
        : LivePhotos.isPairableCode(state.getColumns().getExtensionCode(row));
  }

  /** Hashes the stem of the name of {@code row} with the directory of {@code copy}. */
  long hashStem(int row, int copy) {
    String name = readName(row);
    byte[] stem = Names.foldToBytes(name.substring(0, Names.findExtensionDot(name)));
    return Names.computeLongHash(stem, 0, stem.length) + state.table.getParentRecord(copy);
  }
}

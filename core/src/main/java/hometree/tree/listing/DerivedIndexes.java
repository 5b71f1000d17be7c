package hometree.tree.listing;

import hometree.index.RecordTable;
import hometree.index.RowMapping;
import hometree.tree.clutter.Classification;
import hometree.tree.clutter.ClutterIndex;
import hometree.tree.derived.DerivedIndex;
import hometree.tree.derived.IndexSource;
import hometree.tree.usage.PossibleLinkIndex;
import hometree.tree.usage.PossibleLinks;
import hometree.tree.usage.StorageRows;
import hometree.tree.usage.SubtreeSumIndex;
import hometree.tree.usage.SubtreeSums;

/** The {@link DerivedIndex}es of one table. */
record DerivedIndexes(
    DerivedIndex<Classification> clutter,
    DerivedIndex<SubtreeSums> sums,
    DerivedIndex<PossibleLinks> links,
    StorageRows storageRows) {
  DerivedIndexes(RecordTable table) {
    this(
        new DerivedIndex<>(table, new ClutterIndex()),
        new DerivedIndex<>(table, new SubtreeSumIndex()),
        new DerivedIndex<>(table, new PossibleLinkIndex()),
        new StorageRows(table));
  }

  /** See {@link DerivedIndex#adoptValue}. */
  void adoptValues(DerivedIndexes predecessor, IndexSource source, RowMapping mapping) {
    clutter.adoptValue(predecessor.clutter, source, mapping);
    sums.adoptValue(predecessor.sums, source, mapping);
    links.adoptValue(predecessor.links, source, mapping);
  }
}

package hometree.tree.service;

import hometree.index.SnapshotValues;
import hometree.tree.RecordSource;
import java.util.function.BooleanSupplier;

/** Adds what a higher layer derives from the whole tree to the values of an image or compaction. */
@FunctionalInterface
public interface ValueWriter {
  /**
   * Adds values until {@code shouldStop}.
   *
   * @param source the tree of the snapshot of {@code values}, none of which may have row numbers
   * @param shouldStop is asked between steps, and may throw to abandon the work
   */
  void writeValues(RecordSource source, SnapshotValues values, BooleanSupplier shouldStop);
}

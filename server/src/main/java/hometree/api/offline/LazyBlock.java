package hometree.api.offline;

import hometree.api.offline.BlockDerivation.Block;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A block that the first thread that needs it derives. A failure is not retained. Thread-safe. */
final class LazyBlock {
  /** Whether a previous version exists, and the values may differ from it. */
  final boolean hasOutdatedValues;

  /** Whether a previous version exists, and the annotations may differ from it. */
  final boolean hasOutdatedAnnotations;

  /** Null once {@link #block} is derived, which releases the view and the previous version. */
  private volatile @Nullable Supplier<@Nullable Block> derivation;

  private volatile @Nullable Block block;

  LazyBlock(
      boolean hasOutdatedValues,
      boolean hasOutdatedAnnotations,
      Supplier<@Nullable Block> derivation) {
    this.hasOutdatedValues = hasOutdatedValues;
    this.hasOutdatedAnnotations = hasOutdatedAnnotations;
    this.derivation = derivation;
  }

  boolean isDerived() {
    return derivation == null;
  }

  /** Returns null for an empty block. A second caller waits for the first. */
  synchronized @Nullable Block loadBlock() {
    Supplier<@Nullable Block> pending = derivation;
    if (pending != null) {
      block = pending.get();
      derivation = null;
    }
    return block;
  }
}

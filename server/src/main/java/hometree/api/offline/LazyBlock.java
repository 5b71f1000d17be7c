package hometree.api.offline;

import hometree.api.offline.BlockDerivation.Block;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A block that the first thread that needs it derives. A failure is not retained. Thread-safe. */
final class LazyBlock {
  final BlockKey key;

  /** Held while a request encodes the frames. It only spreads the work among requests. */
  final Lock encodingLock = new ReentrantLock();

  /** Whether a previous version exists, and the values may differ from it. */
  final boolean hasOutdatedValues;

  /** Whether a previous version exists, and the annotations may differ from it. */
  final boolean hasOutdatedAnnotations;

  /** Null once {@link #block} is derived, which releases the view and the previous version. */
  private volatile @Nullable Supplier<@Nullable Block> derivation;

  private volatile @Nullable Block block;

  LazyBlock(
      BlockKey key,
      boolean hasOutdatedValues,
      boolean hasOutdatedAnnotations,
      Supplier<@Nullable Block> derivation) {
    this.key = key;
    this.hasOutdatedValues = hasOutdatedValues;
    this.hasOutdatedAnnotations = hasOutdatedAnnotations;
    this.derivation = derivation;
  }

  LazyBlock(BlockKey key, Block block) {
    this(key, false, false, () -> block);
    loadBlock();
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

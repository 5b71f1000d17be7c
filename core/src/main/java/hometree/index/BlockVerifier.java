package hometree.index;

import org.jspecify.annotations.Nullable;

/**
 * The damage state of a catalog and the tables that share it. Their memory is divided into blocks
 * with checksums, and a task verifies exactly the blocks that it reads: see {@link ReadEpochs}.
 *
 * <p>A failed check throws nothing, since any read can cause one: whoever passes a result on calls
 * {@link #requireIntact} first. So does each step of a walk that only intact data would end. See
 * {@code journal/index-integrity.md}. Thread-safe.
 */
public final class BlockVerifier {
  static final int BLOCK_SHIFT = 10;
  static final int BLOCK_BYTES = 1 << BLOCK_SHIFT;

  private volatile @Nullable String damage;

  /** Throws {@link DamagedIndexException} if a check has failed, on any thread. */
  public void requireIntact() {
    String detail = damage;
    if (detail != null) {
      throw new DamagedIndexException(detail);
    }
  }

  /**
   * Returns {@code next}, the link of {@code current} in a chain that leads to older rows, records
   * or entries. Every walk of such a chain therefore ends.
   *
   * @throws DamagedIndexException unless {@code next} is less than {@code current}
   */
  public int requireEarlier(int next, int current) {
    if (next >= current) {
      throw reportDamage("element " + current + " of a chain links to the later element " + next);
    }
    return next;
  }

  /** Records the damage, and returns the exception to throw. */
  DamagedIndexException reportDamage(String detail) {
    recordDamage(detail);
    return new DamagedIndexException(detail);
  }

  boolean isDamaged() {
    return damage != null;
  }

  void recordDamage(String detail) {
    damage = detail;
  }
}

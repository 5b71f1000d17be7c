package hometree.scan.commit;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;

/**
 * A filter for the identities that were added more than once. It has false positives, but no false
 * negatives, and costs a small part of a lookup in each volume's index. Not thread-safe.
 */
final class RepeatedIdentities {
  private static final int BITS_PER_IDENTITY = 8;

  /** Two bit sets of 4 MB. */
  private static final int MAX_BIT_COUNT = 1 << 25;

  private final int mask;
  private final BitSet seenHashes;
  private final BitSet repeatedHashes;

  RepeatedIdentities(long expectedCount) {
    int bitCount =
        HashCommon.nextPowerOfTwo(Math.clamp(BITS_PER_IDENTITY * expectedCount, 64, MAX_BIT_COUNT));
    mask = bitCount - 1;
    seenHashes = new BitSet(bitCount);
    repeatedHashes = new BitSet(bitCount);
  }

  void addIdentity(long identity) {
    int hash = hashIdentity(identity);
    (seenHashes.get(hash) ? repeatedHashes : seenHashes).set(hash);
  }

  boolean mayBeRepeated(long identity) {
    return repeatedHashes.get(hashIdentity(identity));
  }

  private int hashIdentity(long identity) {
    return (int) HashCommon.mix(identity) & mask;
  }
}

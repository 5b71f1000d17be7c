package hometree.api.offline;

import hometree.runtime.ResourceBudget;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of the parts that were sent last, by digest, so that a phone which holds one receives
 * only a {@link BytePatch}. Most are still the current parts, and take no more memory. Thread-safe.
 */
final class PatchBases {
  static final PatchBases PROCESS =
      new PatchBases(Math.min(ResourceBudget.PROCESS.getHeapBytes() / 32, 64 << 20));

  /** A patch of fewer bytes would save little more than its base's digest takes. */
  private static final int MIN_BYTES = 256;

  /** A part that a phone holds. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Base(String digest, byte[] bytes) {}

  private final long capacityBytes;

  /** In the order of eviction. */
  private final SequencedMap<String, Base> basesByDigest = new LinkedHashMap<>();

  private long usedBytes;

  private PatchBases(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns the base of a part that is being replaced, which is then evicted before the others. */
  synchronized @Nullable Base findReplacedBase(@Nullable String digest) {
    Base base = basesByDigest.get(digest);
    if (base != null) {
      basesByDigest.putFirst(base.digest(), base);
    }
    return base;
  }

  synchronized void addBase(String digest, byte[] bytes) {
    if (bytes.length >= MIN_BYTES
        && basesByDigest.putLast(digest, new Base(digest, bytes)) == null) {
      usedBytes += bytes.length;
    }
    while (usedBytes > capacityBytes) {
      usedBytes -= basesByDigest.pollFirstEntry().getValue().bytes().length;
    }
  }
}

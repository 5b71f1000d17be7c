package hometree.api.offline;

import hometree.runtime.ResourceBudget;
import java.lang.ref.SoftReference;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of the parts that were sent last, by digest, so that a phone which holds one receives
 * only a {@link BytePatch}. They are kept while the heap has room. Thread-safe.
 */
final class PatchBases {
  static final PatchBases PROCESS =
      new PatchBases(
          Math.min(ResourceBudget.PROCESS.getHeapBytes() / 6, 128 << 20),
          Math.min(ResourceBudget.PROCESS.getHeapBytes() / 32, 32 << 20));

  /** A patch of fewer bytes would save little more than its base's digest takes. */
  private static final int MIN_BYTES = 256;

  /** A part that a phone holds. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Base(String digest, byte[] bytes) {}

  private record Entry(int length, SoftReference<byte[]> bytes) {}

  /** Entries by digest, of which the oldest is evicted first. */
  private static final class Generation {
    final SequencedMap<String, Entry> entries = new LinkedHashMap<>();
    private final long capacityBytes;
    private long usedBytes;

    Generation(long capacityBytes) {
      this.capacityBytes = capacityBytes;
    }

    void addEntry(String digest, Entry entry) {
      usedBytes += entries.putLast(digest, entry) == null ? entry.length() : 0;
      while (usedBytes > capacityBytes) {
        usedBytes -= entries.pollFirstEntry().getValue().length();
      }
    }

    @Nullable Entry removeEntry(String digest) {
      Entry entry = entries.remove(digest);
      usedBytes -= entry == null ? 0 : entry.length();
      return entry;
    }
  }

  /** Mostly the bytes of the index's own parts, which take no more memory. */
  private final Generation current;

  /** Those that a phone has replaced, and that other phones may still hold. */
  private final Generation replaced;

  PatchBases(long currentCapacityBytes, long replacedCapacityBytes) {
    current = new Generation(currentCapacityBytes);
    replaced = new Generation(replacedCapacityBytes);
  }

  /** Returns the base of a part that is being replaced. */
  synchronized @Nullable Base findReplacedBase(@Nullable String digest) {
    if (digest == null) {
      return null;
    }
    Entry entry = current.removeEntry(digest);
    if (entry != null) {
      replaced.addEntry(digest, entry);
    } else {
      entry = replaced.entries.get(digest);
    }
    byte[] bytes = entry == null ? null : entry.bytes().get();
    return bytes == null ? null : new Base(digest, bytes);
  }

  synchronized void addBase(String digest, byte[] bytes) {
    if (bytes.length >= MIN_BYTES) {
      current.addEntry(digest, new Entry(bytes.length, new SoftReference<>(bytes)));
    }
  }
}

package hometree.scan.identity;

import hometree.index.IntColumn;
import hometree.index.RecordTable;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A multimap whose entries take 12 bytes each, outside the heap. Keys are reduced to 32 bits, so
 * callers verify the values that they get. Thread-safe.
 */
final class HashMultimap {
  private static final int BUCKET_COUNT = 1 << 16;

  /** Per bucket: its newest entry. Entries are numbered from 1. */
  private final int[] newestEntries = new int[BUCKET_COUNT];

  private final IntColumn hashes;
  private final IntColumn values;
  private final IntColumn olderEntries;
  private int entryCount;

  HashMultimap(RecordTable columnSource) {
    hashes = columnSource.createIntColumn();
    values = columnSource.createIntColumn();
    olderEntries = columnSource.createIntColumn();
  }

  synchronized void addValue(long key, int value) {
    int hash = hashKey(key);
    entryCount++;
    hashes.set(entryCount, hash);
    values.set(entryCount, value);
    olderEntries.set(entryCount, newestEntries[hash & (BUCKET_COUNT - 1)]);
    newestEntries[hash & (BUCKET_COUNT - 1)] = entryCount;
  }

  /** Returns the distinct values of {@code key} in ascending order. */
  synchronized RoaringBitmap findValues(long key) {
    int hash = hashKey(key);
    RoaringBitmap found = new RoaringBitmap();
    for (int entry = newestEntries[hash & (BUCKET_COUNT - 1)];
        entry != 0;
        entry = olderEntries.get(entry)) {
      if (hashes.get(entry) == hash) {
        found.add(values.get(entry));
      }
    }
    return found;
  }

  /**
   * Returns the values of {@code key}, newest first, and reads each only when it is consumed. Not
   * thread-safe.
   */
  IntStream streamNewestValues(long key) {
    int hash = hashKey(key);
    return IntStream.iterate(
            newestEntries[hash & (BUCKET_COUNT - 1)], entry -> entry != 0, olderEntries::get)
        .filter(entry -> hashes.get(entry) == hash)
        .map(values::get);
  }

  /** Removes all entries, in time proportional to their number, and keeps their memory. */
  synchronized void clear() {
    for (; entryCount > 0; entryCount--) {
      newestEntries[hashes.get(entryCount) & (BUCKET_COUNT - 1)] = 0;
    }
  }

  private static int hashKey(long key) {
    return (int) HashCommon.murmurHash3(key);
  }
}

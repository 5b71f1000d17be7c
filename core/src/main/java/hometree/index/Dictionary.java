package hometree.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers strings densely. Every distinct tag is one, so they are stored off the heap, behind small
 * caches. One thread adds; any thread reads.
 */
final class Dictionary {
  private record Entry(int index, String value) {}

  /** A string that was not among the first {@code indexedCount}. */
  private record AbsentEntry(int indexedCount, String value) {}

  /** Open addressing, at most half full. */
  private record HashTable(LinkArray indexes, int mask) {}

  private static final int CACHE_MASK = (1 << 11) - 1;
  private static final int INITIAL_SLOT_COUNT = 16;

  final BlobColumn values;
  private final PageAllocator allocator;
  private final BlockVerifier verifier;

  // Races are harmless because the elements are immutable.
  private final @Nullable Entry[] cacheByIndex = new Entry[CACHE_MASK + 1];
  private final @Nullable Entry[] cacheByHash = new Entry[CACHE_MASK + 1];

  private final @Nullable AbsentEntry[] absentCache = new AbsentEntry[CACHE_MASK + 1];
  private volatile HashTable table;
  private volatile int size;

  /** The number of strings that {@link #table} holds. */
  private volatile int indexedCount;

  Dictionary(PageAllocator allocator, BlockVerifier verifier) {
    this.allocator = allocator;
    this.verifier = verifier;
    values = new BlobColumn(allocator, verifier);
    table = new HashTable(new LinkArray(allocator, verifier), INITIAL_SLOT_COUNT - 1);
  }

  /** Returns the index of {@code value}, or {@link RecordTable#NONE}. */
  int findIndex(String value) {
    int cacheSlot = value.hashCode() & CACHE_MASK;
    Entry cached = cacheByHash[cacheSlot];
    if (cached != null && cached.value.equals(value)) {
      return cached.index;
    }
    int count = indexedCount;
    AbsentEntry absent = absentCache[cacheSlot];
    if (absent != null && absent.indexedCount == count && absent.value.equals(value)) {
      return RecordTable.NONE;
    }
    byte[] bytes = value.getBytes(UTF_8);
    HashTable current = table;
    int firstSlot = hashBytes(bytes);
    for (int slot = firstSlot; ; slot = advanceProbe(current, slot, firstSlot)) {
      int index = current.indexes.get(slot & current.mask);
      if (index == RecordTable.NONE) {
        absentCache[cacheSlot] = new AbsentEntry(count, value);
        return index;
      }
      if (Arrays.equals(bytes, values.read(index))) {
        cacheByHash[cacheSlot] = new Entry(index, value);
        return index;
      }
    }
  }

  /** Returns a string equal to {@code value} that {@link #findIndex} may find by its identity. */
  String findCachedInstance(String value) {
    Entry cached = cacheByHash[value.hashCode() & CACHE_MASK];
    return cached != null && cached.value.equals(value) ? cached.value : value;
  }

  int getSize() {
    return size;
  }

  String get(int index) {
    Entry entry = cacheByIndex[index & CACHE_MASK];
    if (entry == null || entry.index != index) {
      entry = new Entry(index, new String(values.read(index), UTF_8));
      cacheByIndex[index & CACHE_MASK] = entry;
    }
    return entry.value;
  }

  /** Adds {@code value}, which must be new, and returns its index. */
  int add(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    int index = size;
    values.appendValue(bytes);
    size = index + 1;
    if (2 * index > table.mask) {
      rebuildTable();
    } else {
      insertIndex(table, bytes, index);
    }
    indexedCount = size;
    return index;
  }

  /** Writes the strings, and returns their hash table for the {@link LinkLog}. */
  LinkLog.Source writeTo(ImageWriter image) {
    int count = indexedCount;
    HashTable current = table;
    image.fields.writeVarint(count).writeVarint(current.mask);
    values.writeTo(image, count);
    // No probe sequence passes the slot of a later string.
    return new LinkLog.Source(current.indexes, count, _ -> RecordTable.NONE);
  }

  /** Fills this empty dictionary, except for the hash table that it returns. */
  LinkLog.Source readFrom(ImageReader image) {
    size = image.fields.readCount(Integer.MAX_VALUE);
    indexedCount = size;
    table = new HashTable(table.indexes, image.fields.readCount(Integer.MAX_VALUE));
    values.readFrom(image, size);
    return new LinkLog.Source(table.indexes, size, _ -> RecordTable.NONE);
  }

  LinkArray getHashTable() {
    return table.indexes;
  }

  private void rebuildTable() {
    int slotCount = Math.max(INITIAL_SLOT_COUNT, 4 * Integer.highestOneBit(size));
    HashTable rebuilt = new HashTable(new LinkArray(allocator, verifier), slotCount - 1);
    for (int index = 0; index < size; index++) {
      insertIndex(rebuilt, values.read(index), index);
    }
    table = rebuilt;
  }

  private void insertIndex(HashTable target, byte[] value, int index) {
    int firstSlot = hashBytes(value);
    int slot = firstSlot;
    while (target.indexes.get(slot & target.mask) != RecordTable.NONE) {
      slot = advanceProbe(target, slot, firstSlot);
    }
    target.indexes.set(slot & target.mask, index);
  }

  /** Returns the slot after {@code slot}. Only a damaged table has no empty one. */
  private int advanceProbe(HashTable probed, int slot, int firstSlot) {
    if (slot - firstSlot == probed.mask) {
      throw verifier.reportDamage("the hash table of a dictionary has no empty slot");
    }
    return slot + 1;
  }

  private static int hashBytes(byte[] value) {
    return HashCommon.murmurHash3(RevisionHashes.hashBytes(value));
  }
}

package hometree.store;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.store.KeyValueStore.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes one copy of a {@link MirroredKeyValueStore} equal to the other, by writing what differs.
 * Each copy stores the <i>version</i> of its last write, and equal versions imply equal entries.
 */
final class StoreCopier {
  /** The version of a copy that holds only a part of the differences. */
  static final long INCOMPLETE_VERSION = -1;

  private static final byte[] VERSION_KEY = KeySpace.VERSION.startKey().toByteArray();
  private static final byte[] EMPTY_KEY = {};
  private static final int MAX_PAGE_BYTES = 2 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private final KeyValueStore target;
  private final Map<byte[], byte[]> sourcePage = new TreeMap<>(Arrays::compareUnsigned);
  private final List<Mutation> differences = new ArrayList<>();
  private byte[] pageStartKey = EMPTY_KEY;
  private long pageByteCount;
  private long differenceByteCount;

  private StoreCopier(KeyValueStore target) {
    this.target = target;
  }

  /** Returns 0 for a store that has never been mirrored. */
  static long readVersion(KeyValueStore store) {
    byte[] value = store.get(VERSION_KEY);
    return value == null ? 0 : new ByteReader(value).readLong();
  }

  static Mutation encodeVersion(long version) {
    return new Mutation(VERSION_KEY, new ByteWriter().writeLong(version).toByteArray());
  }

  /** Returns once {@code target} durably equals {@code source}. Neither may change meanwhile. */
  static void copyDifferences(KeyValueStore source, KeyValueStore target) {
    StoreCopier copier = new StoreCopier(target);
    source.scan(EMPTY_KEY, copier::addSourceEntry);
    copier.comparePage(null);
    copier.writeDifferences(readVersion(source));
  }

  private boolean addSourceEntry(byte[] key, byte[] value) {
    if (pageByteCount >= MAX_PAGE_BYTES) {
      comparePage(key);
      pageStartKey = key;
      pageByteCount = 0;
    }
    sourcePage.put(key, value);
    pageByteCount += ENTRY_OVERHEAD_BYTES + value.length;
    return true;
  }

  /** Compares the keys before {@code endKey}, or all remaining keys if it is null. */
  private void comparePage(byte @Nullable [] endKey) {
    target.scan(
        EMPTY_KEY,
        pageStartKey,
        (key, value) -> {
          if (endKey != null && Arrays.compareUnsigned(key, endKey) >= 0) {
            return false;
          }
          byte[] expected = sourcePage.remove(key);
          if (!Arrays.equals(expected, value)) {
            addDifference(key, expected);
          }
          return true;
        });
    sourcePage.forEach(this::addDifference);
    sourcePage.clear();
  }

  private void addDifference(byte[] key, byte @Nullable [] value) {
    if (differenceByteCount >= MAX_PAGE_BYTES) {
      writeDifferences(INCOMPLETE_VERSION);
    }
    differences.add(new Mutation(key, value));
    differenceByteCount += ENTRY_OVERHEAD_BYTES + (value == null ? 0 : value.length);
  }

  /** {@code version} comes last, so it overrides the source's version among the differences. */
  private void writeDifferences(long version) {
    differences.add(encodeVersion(version));
    target.write(differences, version != INCOMPLETE_VERSION);
    differences.clear();
    differenceByteCount = 0;
  }
}

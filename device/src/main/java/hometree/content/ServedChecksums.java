package hometree.content;

import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.model.Id;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The chunk checksums of the content that this process has read last from its volumes. They reveal
 * a write that changes no timestamp, such as one through a mapping on tmpfs. Thread-safe.
 */
final class ServedChecksums {
  private static final int CHUNKS_PER_BLOCK = 1024;

  /** Approximates the key, the map's entry and the array's header. */
  private static final int BLOCK_OVERHEAD_BYTES = 128;

  private record BlockKey(Id version, int blockIndex) {}

  private final long capacityBytes;

  /** Least recently used first. A chunk that has not been read has 0. */
  private final SequencedMap<BlockKey, int[]> blocks = new LinkedHashMap<>();

  /** The versions that were hashed, and have lost no block since. */
  private final Set<Id> hashedVersions = new HashSet<>();

  private long usedBytes;

  ServedChecksums(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Records {@code run}, or returns false if an earlier read of {@code key} had other bytes. */
  synchronized boolean tryAddRun(ContentKey key, ChunkRun run) {
    int chunkIndex = ChunkRun.countChunks(run.position());
    for (int checksum : run.checksums()) {
      int[] block = getBlock(key, chunkIndex / CHUNKS_PER_BLOCK);
      int offset = chunkIndex++ % CHUNKS_PER_BLOCK;
      if (block[offset] != 0 && block[offset] != checksum) {
        return false;
      }
      block[offset] = checksum;
    }
    while (usedBytes > capacityBytes) {
      Map.Entry<BlockKey, int[]> evicted = blocks.pollFirstEntry();
      usedBytes -= countBytes(evicted.getValue());
      hashedVersions.remove(evicted.getKey().version());
    }
    return true;
  }

  /** Records that the checksums of {@code key} are those of the bytes that have its digest. */
  synchronized void markHashed(ContentKey key) {
    if (blocks.containsKey(new BlockKey(key.version(), 0))) { // It is the first to be evicted.
      hashedVersions.add(key.version());
    }
  }

  synchronized boolean isHashed(ContentKey key) {
    return hashedVersions.contains(key.version());
  }

  private int[] getBlock(ContentKey key, int blockIndex) {
    BlockKey blockKey = new BlockKey(key.version(), blockIndex);
    int[] block = blocks.get(blockKey);
    if (block == null) {
      int remainingChunkCount = ChunkRun.countChunks(key.size()) - blockIndex * CHUNKS_PER_BLOCK;
      block = new int[Math.min(remainingChunkCount, CHUNKS_PER_BLOCK)];
      usedBytes += countBytes(block);
    }
    blocks.putLast(blockKey, block);
    return block;
  }

  private static long countBytes(int[] block) {
    return BLOCK_OVERHEAD_BYTES + (long) Integer.BYTES * block.length;
  }
}

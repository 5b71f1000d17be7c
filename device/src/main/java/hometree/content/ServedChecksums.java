package hometree.content;

import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.model.Id;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * The chunk checksums of the content that this process has read last from its volumes. They reveal
 * a write that changes no timestamp, such as one through a mapping on tmpfs. Thread-safe.
 */
final class ServedChecksums {
  private static final int CHUNKS_PER_BLOCK = 1024;

  /** Approximates the key, the map's entry and the array's header. */
  private static final int BLOCK_OVERHEAD_BYTES = 128;

  private record BlockKey(Id version, int blockIndex) {}

  /** The hash of the checksums of a block from {@code startOffset} on, all of which were read. */
  private record BlockSummary(int startOffset, int hash) {
    static BlockSummary summarizeSuffix(int[] block, int minimumOffset) {
      int offset = block.length;
      int hash = 0;
      while (offset > minimumOffset && block[offset - 1] != 0) {
        hash = 31 * hash + block[--offset];
      }
      return new BlockSummary(offset, hash);
    }

    boolean isContradictedBy(int[] block) {
      BlockSummary other = summarizeSuffix(block, startOffset);
      return other.startOffset == startOffset && other.hash != hash;
    }
  }

  private final long capacityBytes;

  /** The evicted blocks, oldest first, for files whose checksums exceed the capacity. */
  private final SequencedMap<BlockKey, BlockSummary> summaries = new LinkedHashMap<>();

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
      int blockIndex = chunkIndex / CHUNKS_PER_BLOCK;
      int[] block = getBlock(key, blockIndex);
      int offset = chunkIndex++ % CHUNKS_PER_BLOCK;
      if (block[offset] != 0 && block[offset] != checksum) {
        return false;
      }
      block[offset] = checksum;
      BlockSummary summary =
          offset == block.length - 1
              ? summaries.get(new BlockKey(key.version(), blockIndex))
              : null;
      if (summary != null && summary.isContradictedBy(block)) {
        return false;
      }
    }
    while (usedBytes > capacityBytes) {
      Map.Entry<BlockKey, int[]> evicted = blocks.pollFirstEntry();
      usedBytes -= countBytes(evicted.getValue());
      hashedVersions.remove(evicted.getKey().version());
      BlockSummary summary = BlockSummary.summarizeSuffix(evicted.getValue(), 0);
      summaries.merge(
          evicted.getKey(),
          summary,
          BinaryOperator.minBy(Comparator.comparingInt(BlockSummary::startOffset)));
      if (summaries.size() > capacityBytes / BLOCK_OVERHEAD_BYTES) {
        summaries.pollFirstEntry();
      }
    }
    return true;
  }

  /** Returns whether a further read of the chunk at {@code position} would be compared. */
  synchronized boolean wasRead(ContentKey key, long position) {
    int chunkIndex = ChunkRun.countChunks(position);
    int offset = chunkIndex % CHUNKS_PER_BLOCK;
    BlockKey blockKey = new BlockKey(key.version(), chunkIndex / CHUNKS_PER_BLOCK);
    int[] block = blocks.get(blockKey);
    BlockSummary summary = summaries.get(blockKey);
    return (block != null && block[offset] != 0)
        || (summary != null && offset >= summary.startOffset());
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

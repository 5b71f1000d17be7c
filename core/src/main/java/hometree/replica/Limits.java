package hometree.replica;

/**
 * The sizes at which replication splits, batches and compacts. The simulator shrinks them, so that
 * a few changes exercise every path.
 *
 * @param batchChanges the most changes in a batch
 * @param commitChanges the changes after which a group commit is closed
 * @param bulkChanges the backlog from which a stream counts as bulk traffic
 * @param chunkRevisions the revisions after which a checkpoint chunk is closed
 * @param minCheckpointLogBytes the least log growth that causes a checkpoint
 * @param maxLogBytes the log size at which it is trimmed even though a member lacks part of it
 * @param maxLogStreams the number of streams in the log that has the same effect, or causes a
 *     checkpoint: a peer requests each stream separately
 * @param minGarbageRows the least number of replaced rows that causes a compaction of a busy index
 * @param transferWindowChunks the most chunks that a state transfer has requested and not received
 * @param transferIntervalMillis the time over which a state transfer measures its source's rate
 */
public record Limits(
    int batchChanges,
    int commitChanges,
    int bulkChanges,
    int chunkRevisions,
    long minCheckpointLogBytes,
    long maxLogBytes,
    int maxLogStreams,
    int minGarbageRows,
    int transferWindowChunks,
    long transferIntervalMillis) {
  public static final Limits DEFAULT =
      new Limits(4096, 16_384, 1024, 8192, 1 << 20, 32 << 20, 1024, 100_000, 16, 2000);

  /** Returns the size from which a commit separates its inherited values, at about 50 bytes. */
  int getMinStrippedChanges() {
    return bulkChanges / 32;
  }
}

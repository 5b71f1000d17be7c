package hometree.content;

import hometree.content.cache.ChunkRun;
import java.util.function.LongPredicate;

/**
 * Detects a torn read of a file whose writes may change no timestamp, by reading a range a second
 * time before its last chunk is returned. The owner fails any read whose checksums differ from
 * earlier ones. All first reads precede all second reads, so if they agree, the file held those
 * bytes at one instant. Not thread-safe.
 *
 * <p>A client would time out during one long second pass. So each chunk of the range's <i>tail</i>
 * waits for the second read of its own slice of the range.
 */
final class RereadingReader implements ChunkReader {
  /** One run waits for at most 64 MiB of second reads. */
  private static final int CHUNKS_PER_SLICE = 256;

  private final ChunkReader source;
  private final long startPosition;
  private final long endPosition;
  private final long tailPosition;
  private final LongPredicate wasRead;

  /** Every chunk from this position to {@link #endPosition} has had its first read. */
  private long firstReadPosition;

  /**
   * Takes ownership of {@code source}.
   *
   * @param startPosition the aligned start of the range
   * @param endPosition the aligned end of the range, or the size of the file
   * @param wasRead tests whether the chunk at a position has had a first read
   */
  RereadingReader(ChunkReader source, long startPosition, long endPosition, LongPredicate wasRead) {
    this.source = source;
    this.startPosition = startPosition;
    this.endPosition = endPosition;
    this.wasRead = wasRead;
    long tailBytes = Math.ceilDiv(endPosition - startPosition, CHUNKS_PER_SLICE);
    tailPosition = ChunkRun.alignUp(endPosition) - ChunkRun.alignUp(tailBytes);
    firstReadPosition = endPosition;
  }

  @Override
  public ChunkRun read(long position, long end) {
    ChunkRun run = source.read(position, end);
    verifyRun(run);
    return run;
  }

  /** Performs the reads that must succeed before {@code run} may be returned to a client. */
  void verifyRun(ChunkRun run) {
    long runEnd = Math.min(run.getEnd(), endPosition);
    if (runEnd <= tailPosition) {
      return;
    }
    if (runEnd < firstReadPosition) {
      readChunks(runEnd, firstReadPosition, _ -> true);
      // A client that starts inside the tail skips the slices of the earlier tail chunks.
      readChunks(run.position(), runEnd, _ -> true);
      firstReadPosition = runEnd;
    }
    readChunks(findSlicePosition(run.position()), findSlicePosition(runEnd), wasRead);
  }

  @Override
  public int getPermissions() {
    return source.getPermissions();
  }

  @Override
  public boolean mayHideWrites() {
    return true;
  }

  @Override
  public void close() {
    source.close();
  }

  /** Returns the start of the slice that the chunk at {@code position} waits for. */
  private long findSlicePosition(long position) {
    long tailOffset = Math.max(0, ChunkRun.alignUp(position) - tailPosition);
    return Math.min(endPosition, startPosition + tailOffset * CHUNKS_PER_SLICE);
  }

  private void readChunks(long fromPosition, long toPosition, LongPredicate isNeeded) {
    for (long position = fromPosition; position < toPosition; ) {
      position =
          isNeeded.test(position)
              ? source.read(position, ChunkRun.alignUp(toPosition)).getEnd()
              : position + ChunkRun.CHUNK_BYTES;
    }
  }
}

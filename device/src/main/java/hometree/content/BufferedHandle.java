package hometree.content;

import hometree.content.cache.ChunkRun;
import hometree.model.HometreeException;
import hometree.model.Revision;
import hometree.runtime.BytePool;
import hometree.runtime.HeapShare;
import hometree.runtime.ResourceBudget;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns reads at any position into runs of chunks, and names the file's path in errors. */
final class BufferedHandle implements ContentHandle {
  /** A mount's parallel reads arrive out of order by less than this. */
  private static final long SEQUENTIAL_DISTANCE_BYTES = 1 << 20;

  private static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(1);

  private final int maxRunBytes;
  private final BytePool.Reservation reservation;
  private final Revision revision;
  private final ChunkReader reader;
  private final @Nullable String path;
  private @Nullable ChunkRun latestRun;
  private @Nullable ChunkRun previousRun;
  private long previousReadEnd;
  private long sequentialBytes;
  private boolean closed;

  /** Takes ownership of {@code file}. Without {@code path}, errors state only their cause. */
  BufferedHandle(OpenedFile file, @Nullable String path) {
    this.revision = file.revision();
    this.reader = file.reader();
    this.path = path;
    // Stalled clients keep their runs, so once half of the pool is taken, new handles get one
    // chunk.
    BytePool pool = ResourceBudget.PROCESS.getPool(HeapShare.CONTENT);
    boolean isScarce = pool.getAvailableBytes() < pool.getCapacityBytes() / 2;
    maxRunBytes = isScarce ? ChunkRun.CHUNK_BYTES : ChunkRun.MAX_BYTES;
    try {
      reservation = pool.reserveBytes(Math.min(2L * maxRunBytes, getSize()), RESERVATION_TIMEOUT);
    } catch (HometreeException e) {
      reader.close();
      throw e;
    }
  }

  /** Returns {@code error} with the path in front of its cause. */
  static HometreeException addPath(String path, HometreeException error) {
    return new HometreeException(
        error.getCode(), "cannot read " + path + ": " + error.getMessage(), error);
  }

  @Override
  public int getPermissions() {
    return reader.getPermissions();
  }

  @Override
  public boolean mayHideWrites() {
    return reader.mayHideWrites();
  }

  @Override
  public Revision getRevision() {
    return revision;
  }

  @Override
  public synchronized int read(long position, byte[] target, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, target.length);
    int count = (int) clampLength(position, length);
    boolean sequential = Math.abs(position - previousReadEnd) <= SEQUENTIAL_DISTANCE_BYTES;
    sequentialBytes = sequential ? sequentialBytes : 0;
    // Reading ahead by as much as was consumed wastes at most half when the caller stops early.
    long end = position + count + Math.min(sequentialBytes, ReadWindow.MAX_BYTES);
    for (int done = 0; done < count; ) {
      ChunkRun run = loadRun(position + done, end);
      int start = (int) (position + done - run.position());
      int copied = Math.min(count - done, run.data().length - start);
      System.arraycopy(run.data(), start, target, offset + done, copied);
      done += copied;
    }
    previousReadEnd = position + count;
    sequentialBytes += count;
    return count;
  }

  @Override
  public void transferTo(long position, long length, OutputStream output) throws IOException {
    long end = position + clampLength(position, length);
    // The owner verifies a read that reaches the last chunk, but cannot know any other end.
    RereadingReader verifier =
        mayHideWrites() && ChunkRun.alignUp(end) < getSize()
            ? new RereadingReader(
                reader, ChunkRun.alignDown(position), ChunkRun.alignUp(end), _ -> true)
            : null;
    for (long next = position; next < end; ) {
      ChunkRun run = loadRun(next, end);
      if (verifier != null) {
        verifyRun(verifier, run);
      }
      int count = (int) (Math.min(end, run.getEnd()) - next);
      output.write(run.data(), (int) (next - run.position()), count);
      next += count;
    }
  }

  /** Loads the chunk at {@code position}, so that a failure surfaces before a byte is sent. */
  void prefetch(long position) {
    if (clampLength(position, 1) > 0) {
      loadRun(position, position + 1);
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      reservation.close();
      reader.close();
    }
  }

  private synchronized void verifyRun(RereadingReader verifier, ChunkRun run) {
    try {
      verifier.verifyRun(run);
    } catch (HometreeException e) {
      throw path == null ? e : addPath(path, e);
    }
  }

  private long clampLength(long position, long length) {
    if (position < 0 || length < 0) {
      throw new IllegalArgumentException("negative position " + position + " or length " + length);
    }
    return Math.clamp(getSize() - position, 0, length);
  }

  private synchronized ChunkRun loadRun(long position, long end) {
    if (closed) {
      throw new IllegalStateException("the handle of revision " + revision.id() + " is closed");
    }
    if (latestRun != null && latestRun.contains(position)) {
      return latestRun;
    }
    if (previousRun != null && previousRun.contains(position)) {
      return previousRun;
    }
    try {
      long start = ChunkRun.alignDown(position);
      // A reader's read-ahead arrives in runs of any length up to the maximum.
      long limit = maxRunBytes < ChunkRun.MAX_BYTES ? start + maxRunBytes : end;
      ChunkRun run = reader.read(start, ChunkRun.alignUp(Math.min(limit, getSize())));
      previousRun = latestRun;
      latestRun = run;
      return run;
    } catch (HometreeException e) {
      throw path == null ? e : addPath(path, e);
    }
  }
}

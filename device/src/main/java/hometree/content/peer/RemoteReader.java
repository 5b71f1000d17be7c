package hometree.content.peer;

import hometree.content.ChunkReader;
import hometree.content.Deadline;
import hometree.content.ListedFile;
import hometree.content.ReadDeadline;
import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.content.peer.ConnectionPool.Response;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads one content version through the cache. When its source fails, it continues from any device
 * that has exactly that version.
 */
final class RemoteReader implements ChunkReader {
  /** A read that follows its open later than this starts a deadline of its own. */
  private static final Duration MAX_FIRST_READ_DELAY = Duration.ofSeconds(1);

  /** The response that has opened the file, and the deadline of that open. */
  record Source(Response response, ReadDeadline deadline) {}

  private final RemoteFiles remoteFiles;
  private final ConnectionPool pool;
  private final ListedFile file;
  private final ContentKey key;
  private final int permissions;
  private final boolean isConfirmedByOwner;
  private final @Nullable CacheLease lease;
  private @Nullable PeerConnection connection;

  /** False once the owner is unreachable, because the cache is then served unconfirmed. */
  private boolean mayHideWrites;

  /** Null after the first read. */
  private @Nullable Source opening;

  private final Deadline firstReadDeadline = Deadline.after(MAX_FIRST_READ_DELAY);

  /** Takes ownership of {@code lease}, and of the connection of {@code source}. */
  RemoteReader(
      RemoteFiles remoteFiles,
      ConnectionPool pool,
      ListedFile file,
      int permissions,
      boolean isConfirmedByOwner,
      boolean mayHideWrites,
      @Nullable CacheLease lease,
      @Nullable Source source) {
    this.remoteFiles = remoteFiles;
    this.pool = pool;
    this.file = file;
    this.key = file.getKey();
    this.permissions = permissions;
    this.isConfirmedByOwner = isConfirmedByOwner;
    this.mayHideWrites = mayHideWrites;
    this.lease = lease;
    opening = source;
    connection = source == null ? null : source.response().connection();
  }

  @Override
  public boolean isConfirmedByOwner() {
    return isConfirmedByOwner;
  }

  @Override
  public ChunkRun read(long position, long end) {
    Source source = opening;
    opening = null;
    ChunkRun firstRun = source == null ? null : source.response().firstRun();
    if (firstRun != null && firstRun.contains(position)) {
      storeRun(firstRun);
      return releaseAfterLastRun(firstRun);
    }
    ReadDeadline deadline =
        source == null || firstReadDeadline.hasPassed()
            ? ReadDeadline.startNow()
            : source.deadline();
    if (lease == null) {
      return fetchRun(position, end, deadline);
    }
    ChunkRun cached = lease.read(position, end);
    if (cached != null) {
      if (mayHideWrites) {
        verifyCachedRun(cached);
      }
      return cached;
    }
    long nextCached = ChunkRun.alignUp(lease.findCached(position + ChunkRun.CHUNK_BYTES));
    return fetchRun(position, Math.min(end, nextCached), deadline);
  }

  @Override
  public int getPermissions() {
    return permissions;
  }

  @Override
  public boolean mayHideWrites() {
    return mayHideWrites;
  }

  @Override
  public byte @Nullable [] hashUnconfirmedBytes() {
    if (isConfirmedByOwner) {
      return null;
    }
    return lease == null
        ? computeDigest(key.size())
        : lease.computeDigestIfAbsent(() -> computeDigest(key.size()));
  }

  @Override
  public void close() {
    releaseConnection();
    if (lease != null) {
      lease.close();
    }
  }

  private void verifyCachedRun(ChunkRun run) {
    try {
      remoteFiles
          .startSearch(file, ReadDeadline.startNow())
          .fetchResult(PeerRequest.ofVerifyChunks(key, run));
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.OWNER_UNREACHABLE) {
        remoteFiles.recordFailure(file, e);
        throw e;
      }
      mayHideWrites = false;
    }
  }

  private ChunkRun fetchRun(long position, long end, ReadDeadline deadline) {
    try {
      return releaseAfterLastRun(fetchFromAnySource(position, end, deadline));
    } catch (HometreeException e) {
      remoteFiles.recordFailure(file, e);
      throw e;
    }
  }

  private ChunkRun fetchFromAnySource(long position, long end, ReadDeadline deadline) {
    SourceSearch search = remoteFiles.startSearch(file, deadline);
    PeerConnection current = connection;
    if (current != null && current.isSuperseded()) {
      current.close();
    } else if (current != null) {
      try {
        IdleTimeout timeout = pool.createFallbackTimeout(current.getDevice(), deadline);
        return current.read(key, position, end, timeout, this::storeRun);
      } catch (IOException | HometreeException e) {
        current.abortTransfer(e);
        connection = null;
        search.recordTransferFailure(current.getDevice(), e);
      }
    }
    connection = null;
    PeerRequest request = PeerRequest.ofOpenExact(key, deadline.getBusyDeadline());
    Response response = Objects.requireNonNull(search.findSource(request, position, () -> false));
    connection = response.connection();
    ChunkRun run = Objects.requireNonNull(response.firstRun());
    storeRun(run);
    return run;
  }

  private ChunkRun releaseAfterLastRun(ChunkRun run) {
    if (run.getEnd() == key.size()) {
      releaseConnection();
    }
    return run;
  }

  private void storeRun(ChunkRun run) {
    if (lease != null && run.data().length > 0) {
      lease.write(run);
    }
  }

  private void releaseConnection() {
    if (connection != null) {
      pool.releaseConnection(connection);
      connection = null;
    }
  }
}

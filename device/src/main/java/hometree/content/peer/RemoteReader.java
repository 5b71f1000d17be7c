package hometree.content.peer;

import hometree.content.ChunkReader;
import hometree.content.ListedFile;
import hometree.content.ReadDeadline;
import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads one content version through the cache. When its source fails, it continues from any device
 * that has exactly that version.
 */
final class RemoteReader implements ChunkReader {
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

  /** How long it took to find the device that has opened the file. The first fetch counts it. */
  private Duration holderSearchTime;

  /** Takes ownership of {@code lease} and of {@code connection}, on which the file is open. */
  RemoteReader(
      RemoteFiles remoteFiles,
      ConnectionPool pool,
      ListedFile file,
      int permissions,
      boolean isConfirmedByOwner,
      boolean mayHideWrites,
      @Nullable CacheLease lease,
      @Nullable PeerConnection connection,
      Duration holderSearchTime) {
    this.holderSearchTime = holderSearchTime;
    this.remoteFiles = remoteFiles;
    this.pool = pool;
    this.file = file;
    this.key = file.getKey();
    this.permissions = permissions;
    this.isConfirmedByOwner = isConfirmedByOwner;
    this.mayHideWrites = mayHideWrites;
    this.lease = lease;
    this.connection = connection;
  }

  @Override
  public boolean isConfirmedByOwner() {
    return isConfirmedByOwner;
  }

  @Override
  public ChunkRun read(long position, long end) {
    if (lease == null) {
      return fetchRun(position, end);
    }
    ChunkRun cached = lease.read(position, end);
    if (cached != null) {
      if (mayHideWrites) {
        verifyCachedRun(cached);
      }
      return cached;
    }
    long nextCached = ChunkRun.alignUp(lease.findCached(position + ChunkRun.CHUNK_BYTES));
    return fetchRun(position, Math.min(end, nextCached));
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

  private ChunkRun fetchRun(long position, long end) {
    ReadDeadline deadline = ReadDeadline.resumeAfter(holderSearchTime);
    holderSearchTime = Duration.ZERO;
    try {
      return fetchFromAnySource(position, end, deadline);
    } catch (HometreeException e) {
      remoteFiles.recordFailure(file, e);
      throw e;
    }
  }

  private ChunkRun fetchFromAnySource(long position, long end, ReadDeadline deadline) {
    SourceSearch search = remoteFiles.startSearch(file, deadline);
    if (connection != null && connection.isSuperseded()) {
      connection.close();
      connection = null;
    }
    while (true) {
      PeerConnection source = connection != null ? connection : connect(search, deadline);
      connection = source;
      try {
        IdleTimeout timeout = pool.createFallbackTimeout(source.getDevice(), deadline);
        ChunkRun run =
            source.read(
                key,
                position,
                end,
                timeout,
                search.getStreamSilenceLimit(source.getDevice()),
                deadline.getBusyDeadline(),
                this::storeRun);
        if (run.getEnd() == key.size()) {
          releaseConnection();
        }
        return run;
      } catch (IOException | HometreeException e) {
        if (e instanceof SocketTimeoutException) {
          source.reportStall();
        }
        source.close();
        connection = null;
        search.recordTransferFailure(source.getDevice(), e);
      }
    }
  }

  private PeerConnection connect(SourceSearch search, ReadDeadline deadline) {
    PeerRequest request = PeerRequest.ofOpenExact(key, deadline.getBusyDeadline());
    return Objects.requireNonNull(search.findSource(request, () -> false)).connection();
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

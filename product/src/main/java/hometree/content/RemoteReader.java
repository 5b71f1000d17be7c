package hometree.content;

import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one content version through the cache. When its source fails, it continues from any device
 * that has exactly that version.
 */
final class RemoteReader implements ChunkReader {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteReader.class);

  private final RemoteFiles remoteFiles;
  private final ConnectionPool pool;
  private final ListedFile file;
  private final ContentKey key;
  private final int permissions;
  private final @Nullable CacheLease lease;
  private @Nullable PeerConnection connection;

  /** Takes ownership of {@code lease} and of {@code connection}, on which the file is open. */
  RemoteReader(
      RemoteFiles remoteFiles,
      ConnectionPool pool,
      ListedFile file,
      int permissions,
      @Nullable CacheLease lease,
      @Nullable PeerConnection connection) {
    this.remoteFiles = remoteFiles;
    this.pool = pool;
    this.file = file;
    this.key = file.getKey();
    this.permissions = permissions;
    this.lease = lease;
    this.connection = connection;
  }

  @Override
  public ChunkRun read(long position, long end) {
    if (lease == null) {
      return fetchRun(position, end);
    }
    ChunkRun cached = lease.read(position, end);
    if (cached != null) {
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
  public void close() {
    releaseConnection();
    if (lease != null) {
      lease.close();
    }
  }

  private ChunkRun fetchRun(long position, long end) {
    Deadline deadline = Deadline.after(Protocol.BUSY_TIMEOUT);
    SourceSearch search = remoteFiles.startSearch(file);
    boolean reconnected = false;
    boolean isTimeout = false;
    while (true) {
      PeerConnection source =
          connection != null ? connection : connect(search, isTimeout, deadline);
      connection = source;
      try {
        ChunkRun run =
            source.read(
                key, position, end, pool.startWait(source.getDevice()), deadline, this::storeRun);
        if (run.getEnd() == key.size()) {
          releaseConnection();
        }
        return run;
      } catch (IOException | HometreeException e) {
        LOG.debug("reading {} from device {} failed: {}", key, source.getDevice(), e.toString());
        source.close();
        connection = null;
        if (e instanceof HometreeException refusal
            && refusal.getCode() != ErrorCode.OWNER_UNREACHABLE) {
          throw refusal;
        }
        // Neither a stall nor a stream that was closed while this handle was idle says anything
        // about the device. The search finds out whether it is silent.
        isTimeout = e instanceof SocketTimeoutException;
        if (deadline.hasPassed() || (reconnected && !isTimeout)) {
          search.excludeDevice(source.getDevice());
        }
        reconnected |= !isTimeout;
      }
    }
  }

  /** With {@code followsTimeout}, no time is left to ask the owner before the others. */
  private PeerConnection connect(SourceSearch search, boolean followsTimeout, Deadline deadline) {
    PeerRequest request = PeerRequest.ofOpenExact(key, deadline);
    try {
      ConnectionPool.Response response = followsTimeout ? null : search.tryOwner(request);
      return (response != null ? response : search.askAllDevices(request)).connection();
    } catch (HometreeException e) {
      remoteFiles.recordFailure(file, e);
      throw e;
    }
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

package hometree.content;

import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentKey;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.HashSet;
import java.util.Set;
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
  private final @Nullable CacheLease lease;
  private @Nullable PeerConnection connection;

  /** Takes ownership of {@code lease} and of {@code connection}, on which the file is open. */
  RemoteReader(
      RemoteFiles remoteFiles,
      ConnectionPool pool,
      ListedFile file,
      @Nullable CacheLease lease,
      @Nullable PeerConnection connection) {
    this.remoteFiles = remoteFiles;
    this.pool = pool;
    this.file = file;
    this.key = file.getKey();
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
  public void close() {
    releaseConnection();
    if (lease != null) {
      lease.close();
    }
  }

  private ChunkRun fetchRun(long position, long end) {
    Deadline deadline = Deadline.after(Protocol.REFUSAL_TIMEOUT);
    Deadline retryDeadline = Deadline.after(Protocol.BUSY_TIMEOUT);
    Set<DeviceId> failedDevices = new HashSet<>();
    boolean reconnected = false;
    while (true) {
      PeerConnection source =
          connection != null ? connection : remoteFiles.connect(file, failedDevices, deadline);
      connection = source;
      try {
        ChunkRun run =
            source.read(key, position, end, pool.startWait(source.getDevice()), this::storeRun);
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
        boolean isTimeout = e instanceof SocketTimeoutException;
        if (retryDeadline.hasPassed() || (reconnected && !isTimeout)) {
          failedDevices.add(source.getDevice());
        }
        reconnected |= !isTimeout;
        if (isTimeout) {
          connection = remoteFiles.findHolder(file, failedDevices, deadline, null);
        }
      }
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

package hometree.content;

import hometree.content.ConnectionPool.Response;
import hometree.content.cache.CacheLease;
import hometree.content.cache.ChunkRun;
import hometree.content.cache.ContentCache;
import hometree.content.cache.ContentKey;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Revision;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens files that are not on an attached volume: from the owner, the cache or a holder. */
final class RemoteFiles {
  /** The least time that holders get to answer. */
  private static final Duration SEARCH_TIMEOUT =
      Protocol.REFUSAL_TIMEOUT.minus(Protocol.SILENCE_TIMEOUT);

  /** Requested together with the open, so that a small file takes one round trip. */
  private static final int FIRST_READ_BYTES = 2 * ChunkRun.CHUNK_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(RemoteFiles.class);

  private final ConnectionPool pool;
  private final ContentCache cache;
  private final Reachability reachability;
  private final RecentRefusals recentRefusals;

  RemoteFiles(
      ConnectionPool pool,
      ContentCache cache,
      Reachability reachability,
      RecentRefusals recentRefusals) {
    this.pool = pool;
    this.cache = cache;
    this.reachability = reachability;
    this.recentRefusals = recentRefusals;
  }

  /** Opens the owner's current revision or, if the owner is unreachable, the listed one. */
  OpenedFile openNewest(ListedFile file, long firstPosition) {
    Deadline deadline = Deadline.after(Protocol.REFUSAL_TIMEOUT);
    ContentKey key = file.getKey();
    long readStart = ChunkRun.alignDown(Math.min(firstPosition, key.size()));
    long readEnd =
        cache.getStoredBytes(key) > 0
            ? readStart
            : ChunkRun.alignUp(Math.min(readStart + FIRST_READ_BYTES, key.size()));
    DeviceId owner = file.volume().host();
    HometreeException refusal = recentRefusals.findRefusal(key.file());
    if (refusal != null && !pool.isResponsive(owner)) {
      throw refusal;
    }
    PeerRequest request = PeerRequest.ofOpenNewest(file.revision(), readStart, readEnd);
    String ownerRefusal = null;
    try {
      return openFromOwner(file, pool.send(request, pool.startWait(owner)));
    } catch (IOException e) {
      LOG.debug("the owner of {} is unreachable: {}", key, e.toString());
    } catch (HometreeException e) {
      rethrowUnlessUnreachable(e);
      ownerRefusal = e.getMessage();
    }
    OpenedFile cached = openCached(file);
    if (cached != null) {
      return cached;
    }
    Response response = searchDevices(file, request, Set.of(), deadline, ownerRefusal);
    return response.connection().getDevice().equals(owner)
        ? openFromOwner(file, response)
        : createOpenedFile(file, cache.acquireLease(key), response.connection());
  }

  /** Opens the revision of {@code file} if all of its bytes are cached, or else returns null. */
  @Nullable OpenedFile openCached(ListedFile file) {
    CacheLease lease = cache.acquireCompleteLease(file.getKey());
    return lease == null ? null : createOpenedFile(file, lease, null);
  }

  /** Returns a connection on which the content version of {@code file} is open. */
  PeerConnection connect(ListedFile file, Set<DeviceId> excludedDevices, Deadline deadline) {
    DeviceId owner = file.volume().host();
    String ownerRefusal = null;
    if (!excludedDevices.contains(owner)) {
      try {
        return pool.send(PeerRequest.ofOpenExact(file.getKey()), pool.startWait(owner))
            .connection();
      } catch (IOException e) {
        LOG.debug("the owner of {} is unreachable: {}", file.getKey(), e.toString());
      } catch (HometreeException e) {
        rethrowUnlessUnreachable(e);
        ownerRefusal = e.getMessage();
      }
    }
    return findHolder(file, excludedDevices, deadline, ownerRefusal);
  }

  private OpenedFile openFromOwner(ListedFile listed, Response response) {
    PeerConnection connection = response.connection();
    try {
      Revision revision = Protocol.decodeRevision(listed.getKey().file(), response.result());
      ListedFile current = new ListedFile(revision, listed.volumeId(), listed.volume());
      CacheLease lease = cache.acquireLease(current.getKey());
      if (lease != null && lease.isComplete()) {
        pool.releaseConnection(connection);
        return createOpenedFile(current, lease, null);
      }
      return createOpenedFile(current, lease, connection);
    } catch (RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /** Like {@link #connect}, but asks the owner and all other connected devices at once. */
  PeerConnection findHolder(
      ListedFile file,
      Set<DeviceId> excludedDevices,
      Deadline deadline,
      @Nullable String ownerRefusal) {
    PeerRequest request = PeerRequest.ofOpenExact(file.getKey());
    try {
      return searchDevices(file, request, excludedDevices, deadline, ownerRefusal).connection();
    } catch (HometreeException e) {
      if (e.getCode() == ErrorCode.OWNER_UNREACHABLE) {
        recentRefusals.addRefusal(file.getKey().file(), e);
      }
      throw e;
    }
  }

  /**
   * Includes an owner that has timed out but not refused, because a new stream ends a stall that
   * TCP's retransmission backoff would prolong.
   */
  private Response searchDevices(
      ListedFile file,
      PeerRequest ownerRequest,
      Set<DeviceId> excludedDevices,
      Deadline deadline,
      @Nullable String ownerRefusal) {
    HolderSearch search = new HolderSearch(pool, deadline.extendTo(SEARCH_TIMEOUT));
    for (DeviceId device : reachability.listConnectedDevices()) {
      if (excludedDevices.contains(device)) {
        continue;
      }
      if (!device.equals(file.volume().host())) {
        search.askHolder(device, file.getKey());
      } else if (ownerRefusal == null) {
        search.askOwner(device, ownerRequest);
      }
    }
    Response response = search.awaitResponse();
    if (response == null) {
      throw reachability.createRefusal(file, ownerRefusal);
    }
    return response;
  }

  private OpenedFile createOpenedFile(
      ListedFile file, @Nullable CacheLease lease, @Nullable PeerConnection connection) {
    return new OpenedFile(file.revision(), new RemoteReader(this, pool, file, lease, connection));
  }

  private static void rethrowUnlessUnreachable(HometreeException error) {
    if (error.getCode() != ErrorCode.OWNER_UNREACHABLE) {
      throw error;
    }
  }
}

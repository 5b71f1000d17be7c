package hometree.content;

import hometree.content.ConnectionPool.Response;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a device that serves one file. It is created when a read starts to wait, and silent devices
 * are given up {@link Protocol#REFUSAL_TIMEOUT} after that. Not thread-safe.
 */
final class SourceSearch {
  /** The least time that holders get to answer. */
  private static final Duration HOLDER_TIMEOUT =
      Protocol.REFUSAL_TIMEOUT.minus(Protocol.SILENCE_TIMEOUT);

  private static final Logger LOG = LoggerFactory.getLogger(SourceSearch.class);

  private final ConnectionPool pool;
  private final Reachability reachability;
  private final ListedFile file;
  private final Deadline refusalDeadline = Deadline.after(Protocol.REFUSAL_TIMEOUT);
  private final Set<DeviceId> excludedDevices = new HashSet<>();
  private @Nullable String ownerRefusal;

  SourceSearch(ConnectionPool pool, Reachability reachability, ListedFile file) {
    this.pool = pool;
    this.reachability = reachability;
    this.file = file;
  }

  void excludeDevice(DeviceId device) {
    excludedDevices.add(device);
  }

  /**
   * Returns the owner's response, or null if it is silent, excluded or lacks the volume.
   *
   * @throws HometreeException if it answers that the file has changed or is gone
   */
  @Nullable Response tryOwner(PeerRequest request) {
    DeviceId owner = file.volume().host();
    try {
      return excludedDevices.contains(owner) ? null : pool.send(request, pool.startWait(owner));
    } catch (IOException e) {
      LOG.debug("the owner of {} is unreachable: {}", file.getKey(), e.toString());
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.OWNER_UNREACHABLE) {
        throw e;
      }
      ownerRefusal = e.getMessage();
      excludeDevice(owner);
    }
    return null;
  }

  /**
   * Asks the connected devices at once. That includes an owner that has only timed out, because a
   * new stream ends a stall that TCP's retransmission backoff would prolong.
   *
   * @throws HometreeException that names the needed device or drive, if none serves the file
   */
  Response askAllDevices(PeerRequest ownerRequest) {
    HolderSearch search = new HolderSearch(pool, refusalDeadline.extendTo(HOLDER_TIMEOUT));
    for (DeviceId device : reachability.listConnectedDevices()) {
      if (excludedDevices.contains(device)) {
        continue;
      }
      if (device.equals(file.volume().host())) {
        search.askOwner(device, ownerRequest);
      } else {
        search.askHolder(device, file.getKey());
      }
    }
    Response response = search.awaitResponse();
    if (response == null) {
      throw reachability.createRefusal(file, ownerRefusal);
    }
    return response;
  }
}

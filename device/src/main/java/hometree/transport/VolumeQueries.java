package hometree.transport;

import hometree.content.VolumeReport;
import hometree.model.DeviceId;
import hometree.model.HometreeException;
import hometree.transport.route.Route;
import hometree.transport.route.RouteMessage.VolumeQuery;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks members for their {@link VolumeReport} over the links that exist anyway, so that a listing
 * opens no connection. Thread-safe, and no method blocks.
 */
final class VolumeQueries {
  private static final Logger LOG = LoggerFactory.getLogger(VolumeQueries.class);

  private final DeviceId localDevice;
  private final Peers peers;
  private final Function<DeviceId, List<Route>> rankRoutes;
  private final Supplier<VolumeReport> localReport;
  private final Map<DeviceId, Consumer<VolumeReport>> listeners = new ConcurrentHashMap<>();

  VolumeQueries(
      DeviceId localDevice,
      Peers peers,
      Function<DeviceId, List<Route>> rankRoutes,
      Supplier<VolumeReport> localReport) {
    this.localDevice = localDevice;
    this.peers = peers;
    this.rankRoutes = rankRoutes;
    this.localReport = localReport;
  }

  /** See {@link hometree.content.ContentPeers#requestVolumeReport}. */
  void requestReport(DeviceId device, Consumer<VolumeReport> listener) {
    listeners.put(device, listener);
    boolean hasLink = peers.getPeer(device).isConnected();
    // The path of any route but a chain is the device's own link.
    Route route =
        rankRoutes.apply(device).stream()
            .filter(candidate -> hasLink || candidate instanceof Route.Chain)
            .findFirst()
            .orElse(Route.DIRECT);
    List<DeviceId> path = Route.createPath(localDevice, route, device);
    peers.getPeer(path.get(1)).sendMessage(new VolumeQuery(path, System.nanoTime(), null));
  }

  /** Forwards, answers or delivers {@code query}, which has arrived from {@code neighbor}. */
  void handleQuery(Peer neighbor, VolumeQuery query) {
    List<DeviceId> remaining = Route.findRemainingPath(query.path(), neighbor.getId(), localDevice);
    VolumeReport report = query.report();
    if (remaining == null) {
      return;
    }
    if (!remaining.isEmpty()) {
      peers.findPeer(remaining.getFirst()).ifPresent(next -> next.sendMessage(query));
    } else if (report == null) {
      answerQuery(neighbor, query);
    } else {
      DeviceId device = query.path().getFirst();
      Consumer<VolumeReport> listener = listeners.get(device);
      if (listener != null && System.nanoTime() - query.sentNanos() >= 0) {
        peers.getPeer(device).recordReply(query.sentNanos());
        listener.accept(report);
      }
    }
  }

  private void answerQuery(Peer neighbor, VolumeQuery query) {
    try {
      neighbor.sendMessage(
          new VolumeQuery(query.path().reversed(), query.sentNanos(), localReport.get()));
    } catch (HometreeException e) {
      LOG.debug(
          "cannot report the volumes to device {}: {}", query.path().getFirst(), e.toString());
    }
  }
}

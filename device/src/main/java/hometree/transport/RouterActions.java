package hometree.transport;

import hometree.model.DeviceId;
import hometree.transport.membership.PeerDirectory;
import hometree.transport.relay.RelayPool;
import hometree.transport.route.Route;
import hometree.transport.route.RouteMessage;
import hometree.transport.route.Router;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/** Carries out a {@link Router}'s decisions on real links and relays. */
record RouterActions(
    Peers peers,
    PeerDirectory directory,
    RelayPool relays,
    Executor executor,
    BiConsumer<Peer, Route.Relayed> relayedLinkDialer)
    implements Router.Network {
  @Override
  public void sendMessage(DeviceId neighbor, RouteMessage message) {
    peers.getPeer(neighbor).sendMessage(message);
  }

  @Override
  public void sendRelayedProbe(Route.Relayed relay, DeviceId device, long sentNanos) {
    relays.sendProbe(relay, device, sentNanos);
  }

  @Override
  public void handleReply(DeviceId device, long sentNanos) {
    peers.getPeer(device).recordProbeReply(sentNanos);
  }

  @Override
  public void handleUnreachable(DeviceId device) {
    peers.getPeer(device).clearDialable();
    executor.execute(() -> directory.recordSeen(device));
  }

  @Override
  public void dialRelayedLink(DeviceId device, Route.Relayed relay) {
    executor.execute(() -> relayedLinkDialer.accept(peers.getPeer(device), relay));
  }

  @Override
  public void closeRelayedLink(DeviceId neighbor) {
    peers.getPeer(neighbor).listLinks().stream()
        .filter(link -> !link.isDirect() && !link.isBypass())
        .forEach(link -> link.close("another link leads to this device"));
  }
}

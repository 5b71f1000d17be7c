package hometree.transport;

import hometree.model.DeviceId;
import hometree.transport.membership.PeerDirectory;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link Peer} of each device, created on first use. Thread-safe. */
final class Peers {
  private final PeerDirectory directory;
  private final Map<DeviceId, Peer> peers = new ConcurrentHashMap<>();

  Peers(PeerDirectory directory) {
    this.directory = directory;
  }

  Peer getPeer(DeviceId device) {
    Peer peer = peers.get(device);
    return peer != null ? peer : peers.computeIfAbsent(device, _ -> new Peer(device, directory));
  }

  Optional<Peer> findPeer(DeviceId device) {
    return Optional.ofNullable(peers.get(device));
  }

  Collection<Peer> getPeers() {
    return peers.values();
  }
}

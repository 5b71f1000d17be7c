package hometree.harness.client;

import java.util.List;

/** The documented fields of {@code GET /v1/status}. */
public record DeviceStatus(
    String state,
    long fileCount,
    String treeDigest,
    boolean scanning,
    boolean comparing,
    List<Peer> peers) {

  /** The link to one other member. */
  public record Peer(String name, boolean connected, long bytesSent, long bytesReceived) {}

  public boolean isReady() {
    return state.equals("ready");
  }

  public long countConnectedPeers() {
    return peers.stream().filter(Peer::connected).count();
  }

  public long sumBytesSent() {
    return peers.stream().mapToLong(Peer::bytesSent).sum();
  }

  public long sumBytesReceived() {
    return peers.stream().mapToLong(Peer::bytesReceived).sum();
  }
}

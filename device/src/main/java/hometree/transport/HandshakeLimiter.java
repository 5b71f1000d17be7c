package hometree.transport;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import hometree.transport.channel.MeteredSocket;
import java.net.InetAddress;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Bounds the inbound handshakes, so that one host cannot block those of others. Thread-safe. */
final class HandshakeLimiter {
  static final int MAX_HANDSHAKE_COUNT = 128;

  private final Set<MeteredSocket> sockets = new LinkedHashSet<>();

  /** Above the limit, closes the oldest socket of the address that has the most. */
  synchronized void addSocket(MeteredSocket socket) {
    sockets.add(socket);
    if (sockets.size() > MAX_HANDSHAKE_COUNT) {
      Map<InetAddress, Long> counts =
          sockets.stream().collect(groupingBy(MeteredSocket::getInetAddress, counting()));
      Long maxCount = Collections.max(counts.values());
      MeteredSocket evicted =
          sockets.stream()
              .filter(other -> maxCount.equals(counts.get(other.getInetAddress())))
              .findFirst()
              .orElseThrow();
      sockets.remove(evicted);
      evicted.close();
    }
  }

  synchronized void removeSocket(MeteredSocket socket) {
    sockets.remove(socket);
  }
}

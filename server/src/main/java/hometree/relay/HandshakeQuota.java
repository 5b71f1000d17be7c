package hometree.relay;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** Counts the connections that have not authenticated, in all and per source. Thread-safe. */
final class HandshakeQuota {
  /** A household's devices share one address, and each may open dozens of streams at once. */
  static final int MAX_COUNT_PER_SOURCE = 256;

  /** One customer has at least the IPv6 addresses that share these first bytes. */
  private static final int MAX_SOURCE_BYTES = 8;

  private final int maxCount;
  private final Map<ByteBuffer, Integer> countsBySource = new HashMap<>();
  private int count;

  HandshakeQuota(int maxCount) {
    this.maxCount = maxCount;
  }

  synchronized boolean tryAcquire(InetAddress host) {
    if (count >= maxCount
        || countsBySource.getOrDefault(getSource(host), 0) >= MAX_COUNT_PER_SOURCE) {
      return false;
    }
    count++;
    countsBySource.merge(getSource(host), 1, Integer::sum);
    return true;
  }

  synchronized void release(InetAddress host) {
    count--;
    countsBySource.computeIfPresent(getSource(host), (_, held) -> held == 1 ? null : held - 1);
  }

  private static ByteBuffer getSource(InetAddress host) {
    byte[] bytes = host.getAddress();
    return ByteBuffer.wrap(bytes, 0, Math.min(bytes.length, MAX_SOURCE_BYTES));
  }
}

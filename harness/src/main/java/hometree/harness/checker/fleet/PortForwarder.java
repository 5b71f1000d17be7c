package hometree.harness.checker.fleet;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * Connects a private network namespace to another machine's ports, through Unix sockets, so that no
 * host's network changes. It uses platform threads, which the checker's work cannot delay.
 */
final class PortForwarder {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int BACKLOG = 4096;

  private PortForwarder() {}

  /** Outside the namespace: forwards the sockets in {@code directory} to {@code host}. */
  static void startOuterHalf(Path directory, String host, List<Integer> ports) throws IOException {
    for (int port : ports) {
      startForwarding(
          ServerSocketChannel.open(StandardProtocolFamily.UNIX)
              .bind(getSocketAddress(directory, port), BACKLOG),
          new InetSocketAddress(host, port));
    }
  }

  /** Inside the namespace: forwards the ports of {@code host} to those sockets. */
  static void startInnerHalf(Path directory, String host, List<Integer> ports) throws IOException {
    for (int port : ports) {
      startForwarding(
          ServerSocketChannel.open().bind(new InetSocketAddress(host, port), BACKLOG),
          getSocketAddress(directory, port));
    }
  }

  private static SocketAddress getSocketAddress(Path directory, int port) {
    return UnixDomainSocketAddress.of(directory.resolve(Integer.toString(port)));
  }

  private static void startForwarding(ServerSocketChannel listener, SocketAddress target) {
    startThread(() -> {
      try {
        while (true) {
          SocketChannel inbound = listener.accept();
          startThread(() -> forwardConnection(inbound, target));
        }
      } catch (IOException e) {
        System.err.println("no longer forwarding to " + target + ": " + e);
      }
    });
  }

  private static void forwardConnection(SocketChannel inbound, SocketAddress target) {
    try (inbound;
        SocketChannel outbound = SocketChannel.open(target)) {
      (target instanceof InetSocketAddress ? outbound : inbound)
          .setOption(StandardSocketOptions.TCP_NODELAY, true);
      startThread(() -> copyBytes(outbound, inbound));
      copyBytes(inbound, outbound);
    } catch (IOException _) {
      // The target is down, which the client learns from the end of its connection.
    }
  }

  private static void copyBytes(SocketChannel source, SocketChannel target) {
    try (source;
        target) {
      for (ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES); source.read(buffer) >= 0; ) {
        target.write(buffer.flip());
        buffer.compact();
      }
    } catch (IOException _) {
      // Closing both connections passes the failure on.
    }
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().daemon().start(task);
  }
}

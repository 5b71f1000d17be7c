package hometree.harness.process;

import hometree.harness.HarnessException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Chooses the ports on which devices listen for peers. A device keeps its port across restarts,
 * because without discovery its peers know no other address. The range is below the usual ranges of
 * ephemeral ports, which start at 16,000 or above, so no outgoing connection takes the port of a
 * stopped device.
 */
final class PeerPorts {
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_LIMIT = 16_000;
  private static final int MAX_ATTEMPTS = 1_000;

  /** A device binds its port for UDP too, so a reservation holds the UDP port this far below. */
  private static final int RESERVATION_OFFSET = PORT_LIMIT - FIRST_PORT;

  /** Each socket keeps any harness process from assigning its port again. */
  private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

  private PeerPorts() {}

  /** Returns the port stored in {@code portFile}, first storing a free one if there is no file. */
  static synchronized int loadOrAssignPort(Path portFile) {
    try {
      if (!Files.exists(portFile)) {
        Files.writeString(portFile, Integer.toString(findFreePort()));
      }
      int port = Integer.parseInt(Files.readString(portFile).strip());
      // A new port is reserved already, and a stored one must be used in any case.
      tryReservePort(port);
      return port;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static int findFreePort() throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, PORT_LIMIT);
      if (tryReservePort(port) && isFree(port)) {
        return port;
      }
    }
    throw new HarnessException("no free port between " + FIRST_PORT + " and " + PORT_LIMIT);
  }

  private static boolean tryReservePort(int port) throws IOException {
    try {
      return RESERVATIONS.add(
          new DatagramSocket(port - RESERVATION_OFFSET, InetAddress.getLoopbackAddress()));
    } catch (BindException e) {
      return false;
    }
  }

  private static boolean isFree(int port) throws IOException {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (BindException e) {
      return false;
    }
  }
}

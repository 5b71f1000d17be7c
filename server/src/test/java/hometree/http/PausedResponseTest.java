package hometree.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.api.TestDevice;
import hometree.node.Node;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client that stops reading a file for longer than the listener's idle timeout. */
class PausedResponseTest {
  private static final String PATH = "/Devices/nas/disk/video";
  private static final int FILE_BYTES = 32 << 20;

  @Test
  void pausedClientReceivesTheWholeFile(@TempDir Path directory) throws Exception {
    Path disk = Files.createDirectory(directory.resolve("disk"));
    Files.write(disk.resolve("video"), new byte[FILE_BYTES]);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    Server server = new Server();
    ServerConnector connector = new ServerConnector(server, 0, 1);
    connector.setHost(loopback.getHostAddress());
    connector.setIdleTimeout(2000);
    server.addConnector(connector);
    try (TestDevice device = TestDevice.createHousehold(directory.resolve("home"), "nas")) {
      device.addVolume(disk, "disk");
      server.setHandler(createHandler(device.node(), directory));
      server.start();
      try (Socket player = new Socket(loopback, connector.getLocalPort())) {
        player.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
        assertThat(player.getInputStream().read()).isEqualTo('H');
        for (int timeoutCount = 0; timeoutCount < 2; timeoutCount++) {
          try (Socket idle = new Socket(loopback, connector.getLocalPort())) {
            assertThat(idle.getInputStream().read()).isEqualTo(-1);
          }
        }

        assertThat(player.getInputStream().transferTo(OutputStream.nullOutputStream()))
            .isGreaterThan(FILE_BYTES);
      }
    } finally {
      server.stop();
    }
  }

  private static Handler createHandler(Node node, Path spoolDirectory) {
    return new Handler.Abstract() {
      @Override
      public boolean handle(Request request, Response response, Callback callback)
          throws Exception {
        Query query = new Query(null, List.of());
        try (Exchange exchange =
            new Exchange(
                request, response, "/", query, Grant.UNLIMITED, () -> "", spoolDirectory)) {
          new ContentSender(node.getContentService(), exchange.createReadAuthorizer(node))
              .sendFile(exchange, node.getTree().getView().resolve(PATH), PATH, null, false);
        }
        callback.succeeded();
        return true;
      }
    };
  }
}

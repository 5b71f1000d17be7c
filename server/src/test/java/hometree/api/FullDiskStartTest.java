package hometree.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.node.Node;
import hometree.testing.Namespaces;
import hometree.transport.TransportOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullDiskStartTest {
  private static final int DISK_BYTES = 8 << 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsRepeatedlyOnAFullDisk(boolean isUpgrade, @TempDir Path mountPoint) throws Exception {
    Namespaces.assumeSupported();
    String script = "mount -t tmpfs -o size=" + DISK_BYTES + " tmpfs \"$0\" && exec \"$@\"";
    Process process =
        Namespaces.startJava(
            List.of("unshare", "-rm", "sh", "-c", script, mountPoint.toString()),
            Scenario.class,
            mountPoint.toString(),
            String.valueOf(isUpgrade));
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Runs where a small file system is mounted at its argument. */
  static final class Scenario {
    void main(String[] arguments) throws IOException {
      Path home = Path.of(arguments[0], "home");
      Node.init(home, "laptop");
      for (int round = 0; round < 4; round++) {
        try (Node node = Node.start(home, TransportOptions.ofLoopback());
            ApiServer server =
                ApiServer.start(node, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
          assertThat(Files.readString(home.resolve(ApiServer.ADDRESS_FILE)))
              .contains(server.getUrl())
              .endsWith("}");
          assertThat(node.getTree().getView().find("/Devices/laptop")).isNotNull();
        }
        if (round == 0 && Boolean.parseBoolean(arguments[1])) {
          Files.writeString(home.resolve("format"), "hometree state 1\n");
          Files.delete(home.resolve("reserve"));
        }
        Path filler = Path.of(arguments[0], "filler" + round);
        assertThatThrownBy(() -> Files.write(filler, new byte[DISK_BYTES]))
            .isInstanceOf(IOException.class);
      }
    }
  }
}

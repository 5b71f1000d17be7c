package hometree.node;

import static hometree.node.TestHousehold.writeMarker;
import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.model.HometreeException;
import hometree.testing.Namespaces;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskRestrictionTest {
  private static final int DISK_BYTES = 16 << 20;

  @Test
  void retirementsAndAPauseTakeEffectOnAFullDisk(@TempDir Path root) throws Exception {
    Namespaces.assumeSupported();
    Path mountPoint = Files.createDirectory(root.resolve("nas"));
    String script = "mount -t tmpfs -o size=" + DISK_BYTES + " tmpfs \"$0\" && exec \"$@\"";
    Process process =
        Namespaces.startJava(
            List.of("unshare", "-rm", "sh", "-c", script, mountPoint.toString()),
            Scenario.class,
            root.toString());
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Runs where a small file system is mounted at "nas" below its argument. */
  static final class Scenario {
    void main(String[] arguments) {
      try (TestHousehold household = new TestHousehold(Path.of(arguments[0]))) {
        Node desktop = household.startFounder("desktop");
        household.startMember(desktop, "laptop");
        household.startMember(desktop, "tablet");
        Node nas = household.startMember(desktop, "nas");
        waitUntil("all peers are connected", () -> listConnectedPeers(nas).size() == 3);
        Path filler = household.getHome("nas").resolve("filler");
        assertThatThrownBy(() -> Files.write(filler, new byte[DISK_BYTES]))
            .isInstanceOf(IOException.class);
        assertThatThrownBy(
                () -> IntStream.range(0, 100_000).forEach(index -> writeMarker(nas, "m" + index)))
            .isInstanceOf(HometreeException.class);

        desktop.retireDevice("laptop");
        waitUntil("the NAS refuses the laptop", () -> !listConnectedPeers(nas).contains("laptop"));
        assertThat(nas.retireDevice("tablet").retired()).isTrue();
        waitUntil(
            "the desktop has recorded both retirements",
            () -> desktop.getReplica().getSnapshot().getHousehold().retiredDevices().size() == 2);
        nas.setPaused(true);
        assertThat(listConnectedPeers(nas)).isEmpty();

        nas.close();
        Node restarted = household.start("nas");
        assertThat(restarted.getStatus().paused()).isTrue();
        assertThat(restarted.listDevices()).filteredOn(DeviceStatus::retired).hasSize(2);
        restarted.setPaused(false);
        restarted.close();
        assertThat(household.start("nas").getStatus().paused()).isFalse();
      }
    }

    private static List<String> listConnectedPeers(Node node) {
      return node.listDevices().stream()
          .filter(DeviceStatus::connected)
          .map(DeviceStatus::name)
          .toList();
    }
  }
}

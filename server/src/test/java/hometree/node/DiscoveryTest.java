package hometree.node;

import static hometree.node.TestHousehold.hasMarker;
import static hometree.node.TestHousehold.writeMarker;
import static hometree.testing.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.testing.Namespaces;
import hometree.testing.RequiresPrograms;
import hometree.transport.TransportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two devices in two network namespaces, joined by a veth pair and nothing else. */
@RequiresPrograms("ip")
class DiscoveryTest {
  /** For how long a new JmDNS responder sends by itself. */
  private static final Duration INITIAL_ANNOUNCEMENTS = Duration.ofSeconds(8);

  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void returningLaptopFindsThePeerWhenNoKnownAddressWorks(@TempDir Path root) throws Exception {
    Namespaces.assumeSupported();
    try (TestHousehold household = new TestHousehold(root)) {
      household.startMember(household.startFounder("nas"), "laptop");
    }
    Process nasHost = startHost(List.of("unshare", "-rn"));
    Process laptopHost = startHost(enter(nasHost, "unshare", "-n"));
    runScript(nasHost, "ip link add lan type veth peer name lan netns " + laptopHost.pid());
    assignAddress(nasHost, "192.0.2.1");
    assignAddress(laptopHost, "192.0.2.2");
    startDevice(nasHost, root.resolve("nas"), "ready", "first", "second");
    Process laptop = startDevice(laptopHost, root.resolve("laptop"), "first", "ready");
    waitUntil("the first edit arrives", () -> Files.exists(root.resolve("nas-received-first")));

    // The running device is renumbered too, or the laptop would dial its remembered address.
    laptop.destroyForcibly().waitFor();
    assignAddress(nasHost, "198.51.100.7");
    assignAddress(laptopHost, "198.51.100.8");
    startDevice(laptopHost, root.resolve("laptop"), "second", "ready");
    waitUntil("the second edit arrives", () -> Files.exists(root.resolve("nas-received-second")));
  }

  @Test
  void devicesMeetWhenPacketsPassOnlyAfterTheirAnnouncements(@TempDir Path root) throws Exception {
    Namespaces.assumeSupported();
    try (TestHousehold household = new TestHousehold(root)) {
      household.startMember(household.startFounder("nas"), "laptop");
    }
    Process nasHost = startHost(List.of("unshare", "-rn"));
    Process laptopHost = startHost(enter(nasHost, "unshare", "-n"));
    runScript(nasHost, "ip link add lan type veth peer name lan netns " + laptopHost.pid());
    runScript(nasHost, "tc qdisc add dev lan root pfifo limit 0");
    runScript(laptopHost, "tc qdisc add dev lan root pfifo limit 0");
    assignAddress(nasHost, "192.0.2.1");
    assignAddress(laptopHost, "192.0.2.2");
    startDevice(nasHost, root.resolve("nas"), "ready", "ready", "first");
    startDevice(laptopHost, root.resolve("laptop"), "first", "first");
    waitUntil(
        "both devices run",
        () ->
            Files.exists(root.resolve("nas-received-ready"))
                && Files.exists(root.resolve("laptop-received-first")));
    Thread.sleep(INITIAL_ANNOUNCEMENTS);
    assertThat(root.resolve("nas-received-first")).doesNotExist();

    runScript(nasHost, "tc qdisc del dev lan root");
    runScript(laptopHost, "tc qdisc del dev lan root");
    waitUntil("the edit arrives", () -> Files.exists(root.resolve("nas-received-first")));
  }

  /** Starts a process that holds a namespace, and returns once the namespace exists. */
  private Process startHost(List<String> prefix) throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(List.of("sh", "-c", "ip link set lo up && echo && exec cat"));
    Process process = new ProcessBuilder(command).start();
    processes.add(process);
    assertThat(process.getInputStream().read()).as("the namespace starts").isEqualTo('\n');
    return process;
  }

  private Process startDevice(Process host, Path home, String... markers) throws IOException {
    Process process =
        Namespaces.startJava(enter(host), Device.class, home.toString(), String.join(",", markers));
    processes.add(process);
    return process;
  }

  private static void assignAddress(Process host, String address) throws Exception {
    runScript(
        host, "ip addr flush lan && ip addr add " + address + "/24 dev lan && ip link set lan up");
  }

  private static void runScript(Process host, String script) throws Exception {
    Process process =
        new ProcessBuilder(enter(host, "sh", "-c", script)).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private static List<String> enter(Process host, String... command) {
    List<String> entered =
        new ArrayList<>(
            List.of("nsenter", "-U", "-n", "--preserve-credentials", "-t", "" + host.pid()));
    entered.addAll(List.of(command));
    return entered;
  }

  /** Writes the first marker, then creates a file as each further one arrives. */
  static final class Device {
    void main(String[] arguments) throws IOException {
      List<String> markers = List.of(arguments[1].split(",", -1));
      TransportOptions options =
          TransportOptions.parse(TransportOptions.DEFAULT_LISTEN, List.of(), true);
      try (Node node = Node.start(Path.of(arguments[0]), options)) {
        node.getSessionGate().awaitReadable(null, false);
        writeMarker(node, markers.getFirst());
        for (String marker : markers.subList(1, markers.size())) {
          waitUntil(marker + " arrives", () -> hasMarker(node, marker));
          Files.writeString(Path.of(arguments[0] + "-received-" + marker), "");
        }
        System.in.readAllBytes();
      }
    }
  }
}

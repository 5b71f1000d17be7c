package hometree.harness.bench.phones;

import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.process.ChildProcesses;
import hometree.harness.process.NamespaceNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Gives each phone a network namespace, with a link to this process's private one that limits the
 * rate, delays packets and loses some.
 */
final class PhoneNetwork {
  static final String NAS_ADDRESS = "198.18.0.1";
  static final String DESKTOP_ADDRESS = "198.18.0.254";

  private final PhoneSettings settings;
  private final Path socketDirectory = Directories.createTemporary("hometree-links-");

  /** A phone's end of its link. */
  record Link(long holderProcessId) {
    List<String> getCommandPrefix() {
      return List.of("nsenter", "--net", "--target", Long.toString(holderProcessId));
    }

    void setConnected(boolean isConnected) {
      runScript(
          String.join(" ", getCommandPrefix())
              + " ip link set lan "
              + (isConnected ? "up" : "down"));
    }

    /** Counts whole Ethernet frames. */
    long readReceivedBytes() {
      try {
        return Files.readAllLines(Path.of("/proc/" + holderProcessId + "/net/dev")).stream()
            .map(line -> line.strip().split("[: ]+", -1))
            .filter(fields -> fields[0].equals("lan"))
            .mapToLong(fields -> Long.parseLong(fields[1]))
            .sum();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  PhoneNetwork(PhoneSettings settings) {
    if (!NamespaceNetwork.isInPrivateNamespace()) {
      throw new HarnessException("the harness does not run in a private network namespace");
    }
    this.settings = settings;
    ChildProcesses.deleteAtExit(socketDirectory);
    runScript(
        """
        ip link set lo up
        ip link add home address 02:00:00:00:00:01 up type bridge
        ip address add %s/24 dev home
        ip address add %s/24 dev home
        """
            .formatted(NAS_ADDRESS, DESKTOP_ADDRESS));
  }

  /** Connects the phone {@code index}, from 0. */
  Link addLink(int index) {
    // The namespace lives until cat reads the end of its input, which is when this JVM exits.
    Process holder = ChildProcesses.startProcess(new ProcessBuilder("unshare", "--net", "cat"));
    Concurrency.waitUntil(
        "the network namespace of phone " + index,
        Duration.ofSeconds(10),
        () -> holder.info().command().orElse("").endsWith("cat"));
    runScript(
        """
        ip link add link%1$d up type bridge
        ip link add phone%1$d up master link%1$d type veth peer name lan netns %2$d
        nsenter --net --target %2$d sh -ec 'ip address add 198.18.0.%3$d/24 dev lan; ip link set lan up; ip link set lo up'
        ip tuntap add near%1$d mode tap
        ip tuntap add far%1$d mode tap
        ip link set near%1$d up master link%1$d
        ip link set far%1$d up master home
        for name in phone%1$d near%1$d; do
          tc qdisc add dev $name root tbf rate %4$dmbit burst %5$d latency 50ms
        done
        """
            .formatted(
                index,
                holder.pid(),
                index + 2,
                settings.megabitsPerSecond,
                settings.megabitsPerSecond * 250 + 16_384));
    Path socket = socketDirectory.resolve("switch" + index);
    startProgram("vde_switch", "--hub", "--tap", "near" + index, "--sock", "" + socket);
    Concurrency.waitUntil(
        "the switch of phone " + index,
        Duration.ofSeconds(10),
        () -> Files.exists(socket.resolve("ctl")));
    startProgram(
        "wirefilter",
        "-v",
        socket + ":tap://far" + index,
        "-d",
        settings.roundTripMillis / 2.0 + "+" + settings.roundTripMillis / 10.0,
        "-l",
        Double.toString(settings.lossPercent));
    return new Link(holder.pid());
  }

  private static void startProgram(String... command) {
    ChildProcesses.startProcess(
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT));
  }

  private static void runScript(String script) {
    ChildProcesses.runCommand(new ProcessBuilder("sh", "-ec", script)).requireSuccess();
  }
}

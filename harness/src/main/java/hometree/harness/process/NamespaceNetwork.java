package hometree.harness.process;

import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Gives each device its own Linux network namespace, so that the kernel can limit its link.
 *
 * <p>The harness runs in a private namespace too, which holds two bridges: one for peer traffic,
 * which is shaped, and one for API requests, which is not. Both use addresses in 127.0.0.0/8,
 * because the API binds only to those. The host's network is never changed, and the namespaces
 * vanish with their processes.
 */
public final class NamespaceNetwork {
  private static final String OUTER_NAMESPACE_VARIABLE = "HOMETREE_OUTER_NETWORK_NAMESPACE";
  private static final List<String> UNSHARE = List.of("unshare", "--map-root-user", "--net");
  private static final String CONFIGURE_LOOPBACK =
      """
      echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet
      ip link set dev lo up
      ip address delete 127.0.0.1/8 dev lo
      ip address add 127.0.0.1/24 dev lo
      """;

  private record Host(int number, Process namespaceHolder) {}

  private final Map<String, Host> hosts = new ConcurrentHashMap<>();

  /** Creates the bridges. Requires {@link #isInPrivateNamespace}. */
  public NamespaceNetwork() {
    if (!isInPrivateNamespace()) {
      throw new HarnessException("the harness does not run in a private network namespace");
    }
    runScript(
        List.of(),
        CONFIGURE_LOOPBACK
            + """
            ip link add name peers address 02:00:00:00:00:01 up type bridge
            ip link add name apis address 02:00:00:00:00:02 up type bridge
            ip address add %s/16 scope global dev apis
            ip address add %s/16 scope global dev peers
            """
                .formatted(getApiHost(0), getPeerHost(0)));
  }

  /** Returns whether this user may create network namespaces with traffic shaping. */
  public static boolean isSupported() {
    String probe = "tc qdisc add dev lo root tbf rate 1mbit burst 8k latency 1ms";
    String command = String.join(" ", UNSHARE) + " " + probe;
    return ChildProcesses.runCommand(new ProcessBuilder("sh", "-c", command)).exitCode() == 0;
  }

  /** Returns whether {@link #runInPrivateNamespace} started this process. */
  public static boolean isInPrivateNamespace() {
    String outer = System.getenv(OUTER_NAMESPACE_VARIABLE);
    return outer != null && outer.startsWith("net:") && !outer.equals(readNamespace("self"));
  }

  /** Runs {@code ./hometree arguments} in a new network namespace and returns its exit code. */
  public static int runInPrivateNamespace(List<String> arguments) throws IOException {
    return runInNamespaces(UNSHARE, arguments);
  }

  /** As {@link #runInPrivateNamespace}, also with private mounts of disks. Needs root. */
  public static int runWithPrivateMounts(List<String> arguments) throws IOException {
    return runInNamespaces(List.of("unshare", "--net", "--mount"), arguments);
  }

  private static int runInNamespaces(List<String> prefix, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>(prefix);
    command.add(ProductLauncher.findHarnessScript().toString());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    builder.environment().put(OUTER_NAMESPACE_VARIABLE, readNamespace("self"));
    // Not through ChildProcesses, whose SIGKILL would keep the child from stopping its devices.
    Process child = builder.start();
    Runnable stopChild =
        () -> {
          child.destroy();
          child.onExit().join();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stopChild));
    return child.onExit().join().exitValue();
  }

  /** Returns the API address of host {@code number}; it is also valid on plain Linux loopback. */
  public static String getApiHost(int number) {
    return "127.78." + number / 250 + "." + (number % 250 + 1);
  }

  /** Returns the peer address of host {@code number}; it is also valid on plain Linux loopback. */
  public static String getPeerHost(int number) {
    return "127.77." + number / 250 + "." + (number % 250 + 1);
  }

  /** Creates host {@code number}, from 1, and returns the command prefix that enters it. */
  public List<String> addHost(String deviceName, int number) {
    // The namespace lives until cat reads the end of its input, which is when this JVM exits.
    Process holder = ChildProcesses.startProcess(new ProcessBuilder("unshare", "--net", "cat"));
    Concurrency.waitUntil(
        () -> "the network namespace of " + deviceName,
        Duration.ofSeconds(10),
        Duration.ofMillis(1),
        () -> !readNamespace(Long.toString(holder.pid())).equals(readNamespace("self")));
    Host host = new Host(number, holder);
    runScript(
        List.of(),
        """
        ip link add name peer%1$d up master peers type veth peer name peer netns %2$d
        ip link add name api%1$d up master apis type veth peer name api netns %2$d
        """
            .formatted(number, holder.pid()));
    runScript(
        createPrefix(host),
        CONFIGURE_LOOPBACK
            + """
            ip address add %s/16 scope global dev peer
            ip address add %s/16 scope global dev api
            ip link set dev peer up
            ip link set dev api up
            """
                .formatted(getPeerHost(number), getApiHost(number)));
    hosts.put(deviceName, host);
    return createPrefix(host);
  }

  /** Limits the peer traffic of a device in each direction; 0 removes the limit. */
  public void limitLink(String deviceName, int megabitsPerSecond) {
    Host host = getHost(deviceName);
    // The bucket holds 2 ms of traffic, and at least 16 KiB.
    String discipline =
        megabitsPerSecond == 0
            ? "pfifo limit 10000"
            : "tbf rate %dmbit burst %d latency 20ms"
                .formatted(megabitsPerSecond, Math.max(16_384, megabitsPerSecond * 250));
    runScript(List.of(), "tc qdisc replace dev peer" + host.number() + " root " + discipline);
    runScript(createPrefix(host), "tc qdisc replace dev peer root " + discipline);
  }

  /** Discards a device's outgoing peer packets, except those to the TCP {@code ports}. */
  public void restrictPorts(String deviceName, List<Integer> ports) {
    String allowedPorts = ports.stream().map(String::valueOf).collect(Collectors.joining(", "));
    runScript(
        createPrefix(getHost(deviceName)),
        """
        nft add table ip firewall
        nft 'add chain ip firewall output { type filter hook output priority 0; }'
        nft 'add rule ip firewall output oifname peer tcp dport { %s } accept'
        nft add rule ip firewall output oifname peer drop
        """
            .formatted(allowedPorts));
  }

  /** Discards or passes all peer packets of a device, whose interface stays up. */
  public void setConnected(String deviceName, boolean isConnected) {
    String bridge = isConnected ? "master peers" : "nomaster";
    runScript(List.of(), "ip link set dev peer" + getHost(deviceName).number() + " " + bridge);
  }

  private Host getHost(String deviceName) {
    Host host = hosts.get(deviceName);
    if (host == null) {
      throw new HarnessException("device " + deviceName + " has no network namespace");
    }
    return host;
  }

  private static List<String> createPrefix(Host host) {
    return List.of("nsenter", "--net", "--target", Long.toString(host.namespaceHolder().pid()));
  }

  private static void runScript(List<String> prefix, String script) {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(List.of("sh", "-ec", script));
    ChildProcesses.runCommand(new ProcessBuilder(command)).requireSuccess();
  }

  private static String readNamespace(String process) {
    try {
      return Files.readSymbolicLink(Path.of("/proc", process, "ns/net")).toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

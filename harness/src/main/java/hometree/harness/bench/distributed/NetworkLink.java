package hometree.harness.bench.distributed;

import hometree.harness.process.ChildProcesses;

/** Interrupts this machine's network interface with {@code ip} and {@code tc}. */
final class NetworkLink {
  // TCP treats a local drop as congestion and does not back off, so the packets are instead
  // delivered to an interface that has no address.
  private static final String DISCARD_PACKETS =
      """
      tc qdisc add dev "$0" clsact
      for direction in ingress egress; do
        tc filter add dev "$0" $direction protocol ip u32 match u32 0 0 \
          action mirred egress redirect dev bench-sink
      done
      """;
  private static final String CREATE_SINK =
      """
      ip link show bench-sink || ip link add bench-sink type veth peer name bench-sink-peer
      for name in bench-sink bench-sink-peer; do
        ip link set dev $name addrgenmode none
        ip link set dev $name up
      done
      """;

  private final String interfaceName;

  /** Creates the sink in advance, so that a silent outage causes no link event. */
  NetworkLink(String interfaceName) {
    this.interfaceName = interfaceName;
    runScript(CREATE_SINK);
  }

  void startOutage(Outage outage) {
    runScript(outage == Outage.INTERFACE ? "ip link set dev \"$0\" down" : DISCARD_PACKETS);
  }

  void endOutage(Outage outage) {
    runScript(
        outage == Outage.INTERFACE
            ? "ip link set dev \"$0\" up"
            : "tc qdisc del dev \"$0\" clsact");
  }

  private void runScript(String script) {
    ChildProcesses.runCommand(new ProcessBuilder("sh", "-ec", script, interfaceName))
        .requireSuccess();
  }
}

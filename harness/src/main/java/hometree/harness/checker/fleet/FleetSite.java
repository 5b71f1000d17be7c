package hometree.harness.checker.fleet;

import hometree.harness.process.ChildProcesses;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.NamespaceNetwork;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the households of a fleet share. Devices at home listen on the loopback interface of the
 * harness's namespace. Thread-safe.
 *
 * @param startPermits one for each process that may be starting
 */
record FleetSite(
    Path directory,
    CoreShares cores,
    NamespaceNetwork network,
    Coordinator relays,
    Semaphore startPermits,
    AtomicInteger hostCount) {

  /** Confines this process to its share of {@code cores}. */
  static FleetSite start(
      Path directory, CoreShares cores, NamespaceNetwork network, Coordinator relays) {
    cores.confineProcess();
    limitNotificationQueues();
    return new FleetSite(
        directory,
        cores,
        network,
        relays,
        new Semaphore(cores.others().size(), true),
        new AtomicInteger());
  }

  /**
   * A device takes two inotify instances and a fanotify group, of which a user has few. This lowers
   * the limits of the private user namespace, so that the user's other programs keep theirs.
   */
  private static void limitNotificationQueues() {
    String script =
        """
        echo $(($(cat /proc/sys/fs/inotify/max_user_instances) * 3 / 4)) > /proc/sys/user/max_inotify_instances
        echo 0 > /proc/sys/user/max_fanotify_groups
        """;
    ChildProcesses.runCommand(new ProcessBuilder("sh", "-ec", script)).requireSuccess();
  }

  /** Returns {@code spec} in a namespace of its own, from which only the relays can be reached. */
  DeviceSpec addAwayHost(String name, DeviceSpec spec) {
    int number = hostCount.incrementAndGet();
    DeviceSpec awaySpec =
        spec.withCommandPrefix(network.addHost(name, number))
            .withHosts(NamespaceNetwork.getApiHost(number), spec.peerHost());
    network.restrictPorts(name, relays.listRelayPorts());
    return awaySpec;
  }

  /** Runs {@code start} once fewer processes than cores are starting. */
  void runInWave(Runnable start) {
    startPermits.acquireUninterruptibly();
    try {
      start.run();
    } finally {
      startPermits.release();
    }
  }
}

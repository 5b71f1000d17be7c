package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Json;
import hometree.harness.client.ApiClient;
import hometree.harness.client.Endpoint;
import hometree.harness.process.DeviceSpec;
import hometree.harness.process.NamespaceNetwork;
import hometree.harness.process.ProcessUsage;
import hometree.harness.process.RelayProcess;
import hometree.relay.RelayHome;
import hometree.transport.address.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** The relays that all households share, which is all that a fleet of one part needs. */
final class FleetRelays implements Coordinator {
  /** These ports are below those of the devices. */
  private static final int FIRST_METRICS_PORT = 9_900;

  private static final Duration RATE_INTERVAL = Duration.ofMillis(500);

  private final List<RelayProcess> relays;
  private final Map<RelayProcess, Process> runningRelays = new ConcurrentHashMap<>();

  /** Starts a relay on each of the {@code ports} of {@code host}. */
  FleetRelays(Path directory, List<Integer> cores, String host, List<Integer> ports) {
    relays =
        IntStream.rangeClosed(1, FleetPlan.RELAY_COUNT)
            .mapToObj(number ->
                new RelayProcess(
                    DeviceSpec.ofName("relay-" + number)
                        .withHosts("127.0.0.1", host)
                        .withCommandPrefix(CoreShares.createPrefix(cores)),
                    directory.resolve("relay-" + number),
                    ports.get(number - 1)))
            .toList();
    startStoppedRelays();
  }

  @Override
  public List<Integer> listRelayPorts() {
    return relays.stream().map(RelayProcess::getPort).toList();
  }

  /** As {@code relay invite} without a JVM, for the address that the devices' namespace has. */
  @Override
  public synchronized List<String> inviteHousehold() {
    List<String> urls = new ArrayList<>();
    try {
      for (RelayProcess relay : relays) {
        urls.add(
            new RelayHome(relay.getHomeDirectory())
                .createInvitation(new Address(NamespaceNetwork.getPeerHost(0), relay.getPort()))
                .encode());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return urls;
  }

  @Override
  public void startStoppedRelays() {
    Concurrency.runInParallel(
        relays.stream().filter(relay -> !runningRelays.containsKey(relay)).toList(),
        relay -> runningRelays.put(relay, relay.start("--metrics", getMetricsAddress(relay))));
  }

  @Override
  public JsonNode killBusiestRelay() {
    List<RelayProcess> running = List.copyOf(runningRelays.keySet());
    List<Double> startBytes = Concurrency.mapInParallel(running, this::readForwardedBytes);
    Concurrency.sleep(RATE_INTERVAL);
    List<Double> endBytes = Concurrency.mapInParallel(running, this::readForwardedBytes);
    int busiest =
        IntStream.range(0, running.size())
            .boxed()
            .max(Comparator.comparingDouble(index -> endBytes.get(index) - startBytes.get(index)))
            .orElseThrow();
    RelayProcess victim = running.get(busiest);
    double byteCount = endBytes.get(busiest) - startBytes.get(busiest);
    ObjectNode description =
        describeRelay(victim)
            .put("megabits_per_second", Math.round(byteCount * 8 / 1e3 / RATE_INTERVAL.toMillis()));
    runningRelays.remove(victim);
    victim.kill();
    return description;
  }

  @Override
  public JsonNode describeRelays() {
    return Json.toTree(
        relays.stream().filter(runningRelays::containsKey).map(this::describeRelay).toList());
  }

  @Override
  public List<JsonNode> gatherValues(List<JsonNode> values) {
    return values;
  }

  private ObjectNode describeRelay(RelayProcess relay) {
    ObjectNode description = Json.createObject().put("relay", relays.indexOf(relay) + 1);
    readMetrics(relay)
        .forEach((name, value) -> {
          if (value > 0) {
            description.put(name, Math.round(value));
          }
        });
    Process process = Objects.requireNonNull(runningRelays.get(relay));
    return description.put("cpu_seconds", ProcessUsage.readCpuTime(process.pid()).toMillis() / 1e3);
  }

  private double readForwardedBytes(RelayProcess relay) {
    return Objects.requireNonNull(readMetrics(relay).get("forwarded_bytes_total"));
  }

  private Map<String, Double> readMetrics(RelayProcess relay) {
    Map<String, Double> values = new TreeMap<>();
    new ApiClient(() -> new Endpoint("http://" + getMetricsAddress(relay), "none"))
        .sendGet("/metrics")
        .requireSuccess()
        .getText()
        .lines()
        .filter(line -> line.startsWith("hometree_relay_"))
        .map(line -> line.substring("hometree_relay_".length()).split(" ", 2))
        .forEach(fields -> values.put(fields[0], Double.valueOf(fields[1])));
    return values;
  }

  private String getMetricsAddress(RelayProcess relay) {
    return "127.0.0.1:" + (FIRST_METRICS_PORT + relays.indexOf(relay));
  }
}

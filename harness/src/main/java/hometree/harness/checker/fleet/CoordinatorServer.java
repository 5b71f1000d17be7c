package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Json;
import hometree.harness.process.ProcessUsage;
import hometree.transport.address.Address;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the relays of a fleet that spans machines, keeps its parts in step, and joins their results.
 * It authenticates nobody. Thread-safe.
 */
final class CoordinatorServer {
  private static final Duration RUN_TIMEOUT = Duration.ofMinutes(30);

  enum Operation {
    INVITE,
    START_RELAYS,
    KILL_RELAY,
    DESCRIBE_RELAYS,
    GATHER,
    FINISH
  }

  record Request(Operation operation, List<JsonNode> values) {}

  /** An operation that waits for every part that is still running. */
  private static final class Step {
    final List<JsonNode> values = new ArrayList<>();
    final CompletableFuture<List<JsonNode>> arrivals = new CompletableFuture<>();
    final CompletableFuture<JsonNode> answer;
    int arrivalCount;

    Step(Function<List<JsonNode>, JsonNode> action) {
      answer = arrivals.thenApply(action);
    }
  }

  private final Address address;
  private final int partCount;
  private final FleetRelays relays;
  private final List<JsonNode> results = new ArrayList<>();
  private final CountDownLatch runningParts;
  private @Nullable Step step;

  /** Starts the relays, on the ports that follow that of {@code address}. */
  CoordinatorServer(Address address, int partCount, Path directory) {
    this.address = address;
    this.partCount = partCount;
    runningParts = new CountDownLatch(partCount);
    relays =
        new FleetRelays(
            directory,
            ProcessUsage.listAllowedCpus(),
            address.host(),
            listRelayPorts(address.port()));
  }

  static List<Integer> listRelayPorts(int coordinatorPort) {
    return IntStream.rangeClosed(1, FleetPlan.RELAY_COUNT)
        .mapToObj(number -> coordinatorPort + number)
        .toList();
  }

  static void writeMessage(Socket socket, byte[] message) throws IOException {
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(message.length);
    output.write(message);
  }

  static byte[] readMessage(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    return input.readNBytes(input.readInt());
  }

  /** Returns the result of the whole fleet, once every part has reported its own. */
  ObjectNode serveParts() throws IOException, InterruptedException {
    try (ServerSocket listener =
        new ServerSocket(address.port(), 1024, InetAddress.getByName(address.host()))) {
      Thread.startVirtualThread(() -> acceptRequests(listener));
      System.err.printf("waiting for %d parts at %s%n", partCount, address);
      var _ = runningParts.await(RUN_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
    return joinResults();
  }

  private void acceptRequests(ServerSocket listener) {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.startVirtualThread(() -> serveRequest(socket));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        System.err.println("no longer listening: " + e.getMessage());
      }
    }
  }

  private void serveRequest(Socket socket) {
    try (socket) {
      Request request = Json.decode(readMessage(socket), Request.class);
      writeMessage(socket, Json.encode(answerRequest(request)));
      if (request.operation() == Operation.FINISH) {
        runningParts.countDown();
      }
    } catch (IOException e) {
      System.err.println("a request has failed: " + e);
    }
  }

  private JsonNode answerRequest(Request request) {
    return switch (request.operation()) {
      case INVITE -> Json.toTree(relays.inviteHousehold());
      case DESCRIBE_RELAYS -> relays.describeRelays();
      case GATHER -> joinStep(request, Json::toTree).join();
      case KILL_RELAY -> joinStep(request, _ -> relays.killBusiestRelay()).join();
      case START_RELAYS ->
          joinStep(
                  request,
                  _ -> {
                    relays.startStoppedRelays();
                    return NullNode.getInstance();
                  })
              .join();
      case FINISH -> addResult(request.values().getFirst());
    };
  }

  private synchronized CompletableFuture<JsonNode> joinStep(
      Request request, Function<List<JsonNode>, JsonNode> action) {
    Step current = step != null ? step : new Step(action);
    step = current;
    current.values.addAll(request.values());
    current.arrivalCount++;
    runStepIfComplete();
    return current.answer;
  }

  /** A part that has failed reports early, and the others go on without it. */
  private synchronized JsonNode addResult(JsonNode result) {
    results.add(result);
    runStepIfComplete();
    return NullNode.getInstance();
  }

  private void runStepIfComplete() {
    Step current = step;
    if (current != null && current.arrivalCount >= partCount - results.size()) {
      step = null;
      current.arrivals.complete(current.values);
    }
  }

  private synchronized ObjectNode joinResults() {
    results.sort(Comparator.comparingInt(result -> result.path("part").asInt()));
    ObjectNode joined = Json.createObject();
    joined.set("parts", Json.toTree(results));
    ObjectNode counts = joined.putObject("checked");
    ArrayNode violations = joined.putArray("violations");
    for (JsonNode result : results) {
      result
          .path("checked")
          .forEachEntry(
              (name, count) -> counts.put(name, counts.path(name).asLong() + count.asLong()));
      result.path("violations").forEach(violations::add);
    }
    List<Integer> parts = results.stream().map(result -> result.path("part").asInt()).toList();
    if (!parts.equals(IntStream.range(0, partCount).boxed().toList())) {
      violations.add(
          "expected the results of %d parts, got those of %s".formatted(partCount, parts));
    }
    return joined;
  }
}

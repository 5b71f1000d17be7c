package hometree.harness.bench.distributed;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.bench.household.BenchHousehold;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A driver's requests to the {@link CoordinatorServer}, each on a new connection. */
final class CoordinatorClient {
  private static final int CLOCK_SAMPLE_COUNT = 20;

  private final InetSocketAddress address;
  private final int deviceCount;

  /** The coordinator's clock minus this machine's. */
  private long clockOffsetMillis;

  CoordinatorClient(InetSocketAddress address, int deviceCount) {
    this.address = address;
    this.deviceCount = deviceCount;
  }

  /** Waits for the coordinator, and takes the clock offset from the shortest round trip. */
  void synchronizeClock() {
    Concurrency.waitUntil(
        "the coordinator at " + address, BenchHousehold.TIMEOUT, this::trySampleClock);
  }

  private boolean trySampleClock() {
    long shortestMillis = Long.MAX_VALUE;
    for (int index = 0; index < CLOCK_SAMPLE_COUNT; index++) {
      try (Socket socket = openSocket()) {
        long sentMillis = System.currentTimeMillis();
        writeRequest(socket, createRequest("clock"));
        byte[] response = socket.getInputStream().readAllBytes();
        long roundTripMillis = System.currentTimeMillis() - sentMillis;
        if (roundTripMillis < shortestMillis) {
          shortestMillis = roundTripMillis;
          clockOffsetMillis = Json.decode(response, Long.class) - sentMillis - roundTripMillis / 2;
        }
      } catch (IOException e) {
        return false;
      }
    }
    return true;
  }

  long getCoordinatorMillis() {
    return System.currentTimeMillis() + clockOffsetMillis;
  }

  Instant toLocalTime(long coordinatorMillis) {
    return Instant.ofEpochMilli(coordinatorMillis - clockOffsetMillis);
  }

  String requestInvitation() {
    return Json.decode(sendRequest(createRequest("invitation")), String.class);
  }

  /** Waits until all drivers have given a value for {@code barrierName}, and returns the values. */
  List<JsonNode> gatherValues(String barrierName, Object value) {
    return gatherValues(barrierName, value, deviceCount);
  }

  List<JsonNode> gatherValues(String barrierName, Object value, int partyCount) {
    ObjectNode request = createRequest("barrier").put("name", barrierName);
    request.put("party_count", partyCount).set("value", Json.toTree(value));
    JsonNode response = Json.decode(sendRequest(request), JsonNode.class);
    if (!response.isArray()) {
      throw new HarnessException("the run was aborted: " + response.path("error").asText());
    }
    List<JsonNode> values = new ArrayList<>();
    response.forEach(values::add);
    return values;
  }

  /** Returns the seconds to connect and download {@code byteCount} bytes. */
  double measureCopy(long byteCount) {
    Stopwatch stopwatch = new Stopwatch();
    try (Socket socket = openSocket()) {
      writeRequest(socket, createRequest("copy").put("byte_count", byteCount));
      long receivedCount = socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      if (receivedCount != byteCount) {
        throw new HarnessException("copied " + receivedCount + " of " + byteCount + " bytes");
      }
      return stopwatch.getSeconds();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes every incomplete barrier fail with {@code message}. */
  void abortRun(String message) {
    sendRequest(createRequest("abort").put("error", message));
  }

  private byte[] sendRequest(JsonNode request) {
    try (Socket socket = openSocket()) {
      writeRequest(socket, request);
      return socket.getInputStream().readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("no response from the coordinator at " + address, e);
    }
  }

  private Socket openSocket() throws IOException {
    return new Socket(address.getAddress(), address.getPort());
  }

  private static void writeRequest(Socket socket, JsonNode request) throws IOException {
    socket.getOutputStream().write(Json.encode(request));
    socket.shutdownOutput();
  }

  private static ObjectNode createRequest(String type) {
    return Json.createObject().put("type", type);
  }
}

package hometree.harness.checker.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import hometree.harness.checker.history.Event.Failure;
import hometree.harness.checker.history.Event.Read;
import hometree.harness.checker.history.History;
import hometree.harness.checker.history.Recorder;
import hometree.harness.client.ApiClient;
import hometree.harness.client.Endpoint;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.DeviceSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The failures that are recorded when a mock device refuses a range without If-Range. */
class ReadClientTest {
  private static final ContentFile FILE = new ContentFile(0, 0);
  private static final ReadClient.Range RANGE = new ReadClient.Range(100, 50, "");

  /** Stands for a refusal in a list of served versions. */
  private static final int REFUSAL = -1;

  @Test
  void refusalOfAFirstRangeNeedsAFaultOrARewrite(@TempDir Path directory) throws IOException {
    assertThat(recordFailureCodes(directory, List.of(REFUSAL, 1)))
        .containsExactly("revision_changed");
  }

  @Test
  void refusalOfAnUnchangedFileIsAViolation(@TempDir Path directory) throws IOException {
    assertThat(recordFailureCodes(directory, List.of(1, REFUSAL, 1)))
        .containsExactly("unchanged_file_refused");
  }

  @Test
  void refusalOfAChangedFileIsNoFailure(@TempDir Path directory) throws IOException {
    assertThat(recordFailureCodes(directory, List.of(1, REFUSAL, 2, REFUSAL, 3))).isEmpty();
  }

  /** Reads {@link #RANGE} until the mock has served all of {@code versions}. */
  private static List<String> recordFailureCodes(Path directory, List<Integer> versions)
      throws IOException {
    Queue<Integer> remainingVersions = new ConcurrentLinkedQueue<>(versions);
    Path historyFile = directory.resolve("history.jsonl");
    HttpServer server = startServer(remainingVersions);
    try (Recorder recorder = new Recorder(historyFile)) {
      Endpoint endpoint =
          new Endpoint("http://127.0.0.1:" + server.getAddress().getPort(), "token");
      CheckedDevice device =
          new CheckedDevice(
              0,
              new Plan(1, 3, 1, 0, Plan.DEFAULT_NOTE_BYTES),
              new DeviceProcess(DeviceSpec.ofName("d0"), directory, 0),
              new ApiClient(() -> endpoint),
              recorder);
      ReadClient reader = new ReadClient(device, new Random(1));
      versions.stream()
          .filter(version -> version != REFUSAL)
          .forEach(version -> assertThat(reader.readFile(FILE, RANGE, false)).isEqualTo(version));
    } finally {
      server.stop(0);
    }
    History history = History.readFiles(List.of(historyFile));
    assertThat(history.listEvents(Read.class)).extracting(Read::mismatch).containsOnly("");
    return history.listEvents(Failure.class).stream().map(Failure::code).toList();
  }

  private static HttpServer startServer(Queue<Integer> versions) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/v1/stat",
        exchange -> {
          exchange.getResponseHeaders().set(ApiClient.SESSION_HEADER, "session");
          sendJson(exchange, 200, "{\"modified\":\"" + FILE.getModifiedTime(0) + "\"}");
        });
    server.createContext("/v1/content", exchange -> sendRange(exchange, versions.remove()));
    server.start();
    return server;
  }

  private static void sendRange(HttpExchange exchange, int version) throws IOException {
    if (version == REFUSAL) {
      sendJson(exchange, 409, "{\"code\":\"revision_changed\",\"detail\":\"send If-Range\"}");
      return;
    }
    exchange.getResponseHeaders().set("ETag", "\"" + version + "\"");
    exchange.getResponseHeaders().set("Content-Range", "bytes 100-149/" + FILE.getSize(version));
    exchange.getResponseHeaders().set("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT");
    sendBody(exchange, 206, Arrays.copyOfRange(FILE.generateBytes(version), 100, 150));
  }

  private static void sendJson(HttpExchange exchange, int status, String json) throws IOException {
    sendBody(exchange, status, json.getBytes(UTF_8));
  }

  private static void sendBody(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}

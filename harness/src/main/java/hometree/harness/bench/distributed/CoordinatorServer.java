package hometree.harness.bench.distributed;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs in the NAS's driver and answers each {@link CoordinatorClient}, without authentication. */
final class CoordinatorServer implements AutoCloseable {
  private static final int BUFFER_SIZE = 65_536;

  private final ServerSocket listener = new ServerSocket();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final Supplier<String> invitations;
  private final Map<String, List<JsonNode>> valuesByBarrier = new HashMap<>();
  private @Nullable String failure;

  CoordinatorServer(InetSocketAddress address, Supplier<String> invitations) throws IOException {
    this.invitations = invitations;
    listener.bind(address);
    executor.execute(this::acceptConnections);
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        executor.execute(() -> answerRequest(socket));
      }
    } catch (IOException e) {
      abortRun("the coordinator stopped: " + e.getMessage());
    }
  }

  private void answerRequest(Socket socket) {
    try (socket) {
      JsonNode request = Json.decode(socket.getInputStream().readAllBytes(), JsonNode.class);
      OutputStream output = socket.getOutputStream();
      switch (request.path("type").asText()) {
        case "clock" -> output.write(Json.encode(System.currentTimeMillis()));
        case "invitation" -> output.write(Json.encode(invitations.get()));
        case "barrier" -> output.write(Json.encode(waitAtBarrier(request)));
        case "copy" -> writeZeros(output, request.path("byte_count").asLong());
        default -> abortRun(request.path("error").asText());
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      abortRun("a request to the coordinator failed: " + e);
    }
  }

  private synchronized Object waitAtBarrier(JsonNode request) throws InterruptedException {
    List<JsonNode> values =
        valuesByBarrier.computeIfAbsent(request.path("name").asText(), _ -> new ArrayList<>());
    values.add(request.path("value"));
    notifyAll();
    while (values.size() < request.path("party_count").asInt()) {
      if (failure != null) {
        return Map.of("error", failure);
      }
      wait();
    }
    return List.copyOf(values);
  }

  private synchronized void abortRun(String message) {
    if (failure == null) {
      failure = message;
    }
    notifyAll();
  }

  private static void writeZeros(OutputStream output, long byteCount) throws IOException {
    byte[] buffer = new byte[BUFFER_SIZE];
    for (long remaining = byteCount; remaining > 0; remaining -= buffer.length) {
      output.write(buffer, 0, (int) Math.min(remaining, buffer.length));
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.close();
  }
}

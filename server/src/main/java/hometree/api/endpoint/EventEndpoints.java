package hometree.api.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Route;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.Node;
import hometree.node.SessionGate;
import hometree.tree.TreeView;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Server-sent change events. An event describes the current state and nothing is queued, so a slow
 * client gets fewer events and delays nobody.
 */
public final class EventEndpoints implements Endpoints {
  /** Each stream holds a server thread. */
  public static final int MAX_STREAMS = 64;

  private static final Duration MIN_EVENT_INTERVAL = Duration.ofMillis(50);

  /** A write is the only way to learn that the client has gone. */
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(5);

  private final Node node;
  private final ChangeSignal changes;
  private final Semaphore streamPermits = new Semaphore(MAX_STREAMS);

  public EventEndpoints(Node node, ChangeSignal changes) {
    this.node = node;
    this.changes = changes;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(Route.of("GET", "/v1/events", this::sendEvents).withoutSessionCheck());
  }

  private void sendEvents(Exchange exchange) throws IOException {
    if (!streamPermits.tryAcquire()) {
      throw new HometreeException(
          ErrorCode.TOO_MANY_REQUESTS,
          MAX_STREAMS + " event streams are open; close one and retry");
    }
    try {
      OutputStream body = exchange.openBody(200, "text/event-stream");
      EventCoalescer coalescer = new EventCoalescer(node.getTree(), System::nanoTime);
      long knownCount = -1;
      while (!exchange.isHead() && !changes.isClosed()) {
        long changeCount =
            changes.awaitChange(
                knownCount,
                coalescer.hasPendingResults() ? EventCoalescer.QUIET_PERIOD : HEARTBEAT_INTERVAL);
        boolean isDue =
            coalescer.shouldSendEvent(node.getReplica().getSnapshot(), changeCount != knownCount);
        body.write((isDue ? formatEvent(exchange) : ":\n\n").getBytes(UTF_8));
        knownCount = changeCount;
        Thread.sleep(MIN_EVENT_INTERVAL);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      streamPermits.release();
    }
  }

  private String formatEvent(Exchange exchange) {
    TreeView view = node.getTree().getView();
    String session = node.getSessionGate().issueToken(exchange.findHeader(SessionGate.HEADER));
    byte[] data =
        Json.encodeObject(json -> {
          if (!exchange.getGrant().isScoped()) {
            json.writeNumberField("file_count", view.getFileCount());
          }
          json.writeStringField("tree_digest", view.getSnapshot().getDigest());
          json.writeStringField("session", session);
        });
    return "event: change\ndata: " + new String(data, UTF_8) + "\n\n";
  }
}

package hometree.api.offline;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.http.JsonObject;
import hometree.http.Route;
import hometree.model.VersionVector;
import hometree.node.Node;
import hometree.node.SessionGate;
import hometree.store.DirectoryTrees;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Brings a phone's stored tree up to date. The request says what the phone holds, so the device
 * keeps nothing for each phone and writes nothing to its disk.
 */
public final class DeltaEndpoints implements Endpoints {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(10);

  private final Node node;
  private final PartIndexCache indexes;

  public DeltaEndpoints(Node node, PartIndexCache indexes) {
    this.node = node;
    this.indexes = indexes;
    try {
      DirectoryTrees.deleteRecursively(node.getStateDirectory().getPath().resolve("phone-chunks"));
    } catch (IOException _) {
      // Only earlier releases have this cache. The next start deletes what remains.
    }
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(Route.of("POST", "/v1/offline/delta", this::sendDelta));
  }

  /**
   * Lets a peer's backlog arrive first. A delta of a part of it would touch the same blocks as the
   * next one. A long crawl is urgent only for its first seconds, which bounds the wait.
   */
  private void awaitBacklog() {
    while (node.isReceivingBacklog()
        && node.getScheduler().getLoad().hasNewBacklog()
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(BACKLOG_POLL_INTERVAL.toNanos());
    }
  }

  private void sendDelta(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("vectors", "parts", "token", "receipts", "accepts_partial");
    DeltaRequest request = DeltaRequest.parseJson(body);
    // The stored tree may be newer than the session, whose token is in the request's header.
    node.getSessionGate().awaitReadable(body.findString("token"), /* allowStale= */ false);
    awaitBacklog();
    EarlyRows rows =
        body.getBoolean("accepts_partial", false)
            ? indexes.startDerivation(exchange.getGrant())
            : null;
    if (rows == null) {
      writeDelta(exchange, body, request);
    } else {
      OutputStream output = openBody(exchange);
      rows.writeNewBlocks(output, request);
      output.close();
    }
  }

  private void writeDelta(Exchange exchange, JsonObject body, DeltaRequest request)
      throws IOException {
    Grant grant = exchange.getGrant();
    // Issued before the snapshot is taken, unlike the token in the response's header.
    String sessionToken = node.getSessionGate().issueToken(exchange.findHeader(SessionGate.HEADER));
    PartIndex index = indexes.loadIndex(grant);
    index.startWorkers();
    VersionVector held = ReceiptEndpoints.findHeldChanges(index.view.getState().snapshot, body);
    DeltaWriter writer = new DeltaWriter(index, request);
    String deviceName = node.getStatus().name();
    OutputStream output = openBody(exchange);
    writer.writeDelta(
        output,
        json -> {
          json.writeStringField("session_token", sessionToken);
          ReceiptEndpoints.writeVector(json, "held", held);
          json.writeStringField("device_name", deviceName);
          json.writeBooleanField("read_only", grant.isReadOnly());
          json.writeBooleanField("scoped", grant.isScoped());
        });
    output.close();
  }

  /** The caller must not close the result after a failure, which would be thrown again. */
  private static OutputStream openBody(Exchange exchange) throws IOException {
    exchange.getResponseHeaders().put("Content-Encoding", "deflate");
    return new BufferedOutputStream(
        exchange.openBody(HttpStatus.OK_200, "application/octet-stream"), BUFFER_BYTES);
  }
}

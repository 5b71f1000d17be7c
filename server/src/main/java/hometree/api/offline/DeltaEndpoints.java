package hometree.api.offline;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Grant;
import hometree.http.JsonObject;
import hometree.http.Route;
import hometree.index.ReplicaSnapshot;
import hometree.model.VersionVector;
import hometree.node.Node;
import hometree.node.SessionGate;
import hometree.store.DirectoryTrees;
import hometree.tree.TreeReader;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * Brings a phone's stored tree up to date. The request says what the phone holds, so the device
 * keeps nothing for each phone and writes nothing to its disk.
 */
public final class DeltaEndpoints implements Endpoints {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final int MAX_UNAWAITED_CHANGES = 1000;
  private static final Duration BACKLOG_POLL_INTERVAL = Duration.ofMillis(20);

  /** The latest index of the clients that are limited to the same folders. */
  private static final class IndexCache {
    private final AtomicReference<@Nullable PartIndex> latest = new AtomicReference<>();

    /**
     * Returns an index that is at least as new as {@code required}. The requests that have waited
     * for one derivation therefore share the next one.
     */
    synchronized PartIndex loadIndex(ReplicaSnapshot required, Supplier<TreeReader> openView) {
      PartIndex index = latest.get();
      if (index == null
          || !index.view.getState().table.equals(required.getTable())
          || index.view.getState().getRowCount() < required.getRowCount()
          || !index.view.getState().snapshot.covers(required.getVector())) {
        index = new PartIndex(openView.get().getRecordSource(), index);
        latest.set(index);
      }
      return index;
    }

    /** Releases a table that the one of {@code snapshot} has replaced. Returns at once. */
    void releaseReplacedTable(ReplicaSnapshot snapshot) {
      latest.updateAndGet(index ->
          index != null && index.view.getState().table.equals(snapshot.getTable()) ? index : null);
    }
  }

  private final Node node;
  private final Map<List<String>, IndexCache> cachesByFolderIds = new ConcurrentHashMap<>();

  public DeltaEndpoints(Node node) {
    this.node = node;
    node.getReplica()
        .addListener(snapshot ->
            cachesByFolderIds.values().forEach(cache -> cache.releaseReplacedTable(snapshot)));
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
    while (node.getSyncStatus().missingChanges() > MAX_UNAWAITED_CHANGES
        && node.getScheduler().getLoad().hasUrgentBacklog()
        && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(BACKLOG_POLL_INTERVAL.toNanos());
    }
  }

  private void sendDelta(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("vectors", "parts", "token", "receipts");
    DeltaRequest request = DeltaRequest.parseJson(body);
    // The stored tree may be newer than the session, whose token is in the request's header.
    node.getSessionGate().awaitReadable(body.findString("token"), /* allowStale= */ false);
    awaitBacklog();
    Grant grant = exchange.getGrant();
    // Issued before the snapshot is taken, unlike the token in the response's header.
    String sessionToken = node.getSessionGate().issueToken(exchange.findHeader(SessionGate.HEADER));
    PartIndex index =
        cachesByFolderIds
            .computeIfAbsent(grant.folderIds(), _ -> new IndexCache())
            .loadIndex(node.getReplica().getSnapshot(), () -> exchange.openTree(node.getTree()));
    VersionVector held = ReceiptEndpoints.findHeldChanges(index.view.getState().snapshot, body);
    DeltaWriter writer = new DeltaWriter(index, request);
    String deviceName = node.getStatus().name();
    exchange.getResponseHeaders().put("Content-Encoding", "deflate");
    // After a failure, closing would throw the same exception again.
    OutputStream output =
        new BufferedOutputStream(
            exchange.openBody(HttpStatus.OK_200, "application/octet-stream"), BUFFER_BYTES);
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
}

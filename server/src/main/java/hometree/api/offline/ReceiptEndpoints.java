package hometree.api.offline;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Route;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.VersionVector;
import hometree.node.Node;
import hometree.node.SessionGate;
import hometree.node.SessionTokens;
import hometree.replica.Replica;
import hometree.sync.SyncStatus;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells a client which of its edits, and of the changes that it has seen, the household holds. */
public final class ReceiptEndpoints implements Endpoints {
  private final SessionGate sessions;
  private final Replica replica;
  private final Supplier<SyncStatus> getSyncStatus;

  public ReceiptEndpoints(Node node) {
    this.sessions = node.getSessionGate();
    this.replica = node.getReplica();
    this.getSyncStatus = node::getSyncStatus;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("POST", "/v1/offline/receipts", this::sendReceipts).withDeferredSessionCheck(),
        Route.of("GET", "/v1/offline/session", this::sendSessionState).withDeferredSessionCheck());
  }

  /** Returns, for the stream of each of the body's {@code receipts}, how much of it is held. */
  static VersionVector findHeldChanges(ReplicaSnapshot snapshot, JsonObject body) {
    return VersionVector.of(
        DeliveryEndpoints.parseIds(body, "receipts").stream()
            .filter(id -> snapshot.getSequence(id.stream()) > 0)
            .map(id ->
                new Id(id.stream(), Math.min(id.sequence(), snapshot.getSequence(id.stream()))))
            .toList());
  }

  /** Returns a token that covers the session and the client's stored tree. */
  static @Nullable String findSeenToken(Exchange exchange, JsonObject body) {
    String sessionToken = exchange.findHeader(SessionGate.HEADER);
    String treeToken = body.findString("tree_token");
    if (sessionToken == null || sessionToken.isBlank()) {
      return treeToken;
    }
    return treeToken == null ? sessionToken : SessionTokens.joinTokens(sessionToken, treeToken);
  }

  static void writeVector(JsonGenerator json, String name, VersionVector vector)
      throws IOException {
    Json.writeStrings(json, name, vector.getEntries().stream().map(Id::toString).toList());
  }

  private void sendSessionState(Exchange exchange) throws IOException {
    sessions.awaitConfirmedState();
    boolean isLost = sessions.namesLostChange(exchange.findHeader(SessionGate.HEADER));
    exchange.sendJson(json -> json.writeBooleanField("lost", isLost));
  }

  private void sendReceipts(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("receipts", "tree_token");
    sessions.awaitConfirmedState();
    boolean isBehind = !sessions.coversToken(findSeenToken(exchange, body));
    VersionVector held = findHeldChanges(replica.getSnapshot(), body);
    VersionVector replicated = isBehind ? VersionVector.EMPTY : sessions.computeReplicated(held);
    Collection<SyncStatus.Peer> peers = getSyncStatus.get().peers().values();
    boolean isIsolated = !peers.isEmpty() && peers.stream().noneMatch(SyncStatus.Peer::isConnected);
    exchange.sendJson(json -> {
      json.writeBooleanField("can_replicate", !isBehind && !isIsolated);
      writeVector(json, "held", held);
      writeVector(json, "replicated", replicated);
    });
  }
}

package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Route;
import hometree.node.DeviceStatus;
import hometree.node.Node;
import hometree.node.SessionGate;
import hometree.sync.SyncStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Manages the household's devices and this device's synchronization. */
public final class DeviceEndpoints implements Endpoints {
  private static final int MAX_INVITATION_SECONDS = (int) Duration.ofDays(7).toSeconds();

  private final Node node;

  public DeviceEndpoints(Node node) {
    this.node = node;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/devices", this::sendDevices).withoutSessionCheck(),
        createOwnerRoute("/v1/devices/retire", this::retireDevice).withParameters("device"),
        createOwnerRoute("/v1/invitations", this::createInvitation)
            .withParameters("expires_in_seconds"),
        createOwnerRoute("/v1/sync/pause", exchange -> setPaused(exchange, true))
            .withoutSessionCheck(),
        createOwnerRoute("/v1/sync/resume", exchange -> setPaused(exchange, false))
            .withoutSessionCheck(),
        createOwnerRoute("/v1/sync/check", this::checkSync),
        createOwnerRoute("/v1/sync/accept-stale", this::acceptStale).withoutSessionCheck());
  }

  static void writeDevice(JsonGenerator json, DeviceStatus device) throws IOException {
    json.writeStringField("id", device.id().toString());
    json.writeStringField("name", device.name());
    json.writeBooleanField("self", device.local());
    json.writeBooleanField("retired", device.retired());
    json.writeBooleanField("connected", device.connected());
    json.writeStringField("route", device.route());
    Json.writeStrings(json, "added_addresses", device.addedAddresses());
    json.writeBooleanField("cloned", device.cloned());
    Json.writeStrings(json, "addresses", device.addresses());
    json.writeNumberField("bytes_sent", device.bytesSent());
    json.writeNumberField("bytes_received", device.bytesReceived());
    Json.writeText(json, "last_seen", device.lastSeen());
    json.writeNumberField("changes_ahead", device.changesAhead());
    json.writeNumberField("changes_behind", device.changesBehind());
    json.writeNumberField("clock_skew_millis", device.clockSkewMillis());
    json.writeStringField("last_error", device.lastError());
  }

  private static Route createOwnerRoute(String path, Route.Handler handler) {
    return Route.of("POST", path, handler).withRequiredRole(Route.Role.OWNER);
  }

  private void sendDevices(Exchange exchange) throws IOException {
    exchange.sendJson(json ->
        Json.writeObjects(json, "devices", node.listDevices(), DeviceEndpoints::writeDevice));
  }

  private void retireDevice(Exchange exchange) throws IOException {
    DeviceStatus device = node.retireDevice(exchange.getQuery().requireString("device"));
    exchange.sendJson(json -> writeDevice(json, device));
  }

  private void createInvitation(Exchange exchange) throws IOException {
    int defaultSeconds = (int) Node.DEFAULT_INVITATION_LIFETIME.toSeconds();
    int seconds =
        exchange.getQuery().getInt("expires_in_seconds", 1, MAX_INVITATION_SECONDS, defaultSeconds);
    String code = node.createInvitation(Duration.ofSeconds(seconds));
    exchange.sendJson(json -> {
      json.writeStringField("code", code);
      json.writeNumberField("expires_in_seconds", seconds);
    });
  }

  private void setPaused(Exchange exchange, boolean paused) throws IOException {
    node.setPaused(paused);
    exchange.sendSuccess();
  }

  private void checkSync(Exchange exchange) throws IOException {
    SyncStatus status = node.probePeers();
    List<SyncStatus.Peer> peers =
        status.peers().values().stream().filter(SyncStatus.Peer::isConnected).toList();
    exchange.sendJson(json -> {
      json.writeNumberField("connected_peers", peers.size());
      json.writeNumberField(
          "changes_to_exchange",
          status.missingChanges() + peers.stream().mapToLong(SyncStatus.Peer::changesBehind).sum());
    });
  }

  private void acceptStale(Exchange exchange) throws IOException {
    node.acceptStale(exchange.findHeader(SessionGate.HEADER));
    exchange.sendSuccess();
  }
}

package hometree.api.endpoint;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.JsonObject;
import hometree.http.Route;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.RecoveryService;
import java.io.IOException;
import java.util.List;

/** Manages the recovery key, and expels stolen devices. A recovering device answers too. */
public final class RecoveryEndpoints implements Endpoints {
  private static final int MAX_DEVICE_COUNT = 1000;

  private final RecoveryService recovery;

  public RecoveryEndpoints(RecoveryService recovery) {
    this.recovery = recovery;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        createRoute("GET", "/v1/recovery-key", this::sendKeyState),
        createRoute("PUT", "/v1/recovery-key", this::installKey),
        createRoute("POST", "/v1/recovery-key/generate", RecoveryEndpoints::generateKey),
        createRoute("POST", "/v1/recovery-key/confirm", this::confirmKey),
        createRoute("POST", "/v1/devices/expel", this::expelDevices),
        createRoute("POST", "/v1/devices/reinstate", this::reinstateDevice));
  }

  private static Route createRoute(String method, String path, Route.Handler handler) {
    return Route.of(method, path, handler).withRequiredRole(Route.Role.OWNER).withoutSessionCheck();
  }

  private static void generateKey(Exchange exchange) throws IOException {
    exchange.sendJson(json -> json.writeStringField("key", RecoveryService.generateKey()));
  }

  private void installKey(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("key", "old_key");
    recovery.installKey(body.requireString("key"), body.findString("old_key"));
    sendKeyState(exchange);
  }

  private void confirmKey(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("fingerprint", "old_key");
    String fingerprint = body.findString("fingerprint");
    recovery.confirmKey(
        fingerprint == null ? null : DeviceId.parse(fingerprint.strip()),
        body.findString("old_key"));
    sendKeyState(exchange);
  }

  private void sendKeyState(Exchange exchange) throws IOException {
    exchange.sendJson(json -> {
      Json.writeText(json, "fingerprint", recovery.findTrustedKey());
      Json.writeObjects(
          json,
          "announced",
          recovery.listAnnouncements(),
          (item, announcement) -> {
            item.writeStringField("fingerprint", announcement.fingerprint().toString());
            item.writeStringField("device", announcement.announcer());
            item.writeBooleanField("device_retired", announcement.isAnnouncerRetired());
          });
    });
  }

  private void expelDevices(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("devices", "key");
    List<String> names = body.requireStrings("devices", MAX_DEVICE_COUNT);
    if (names.isEmpty()) {
      throw new HometreeException(ErrorCode.INVALID_REQUEST, "\"devices\" must name a device");
    }
    sendOutcome(exchange, recovery.expelDevices(names, body.findString("key")));
  }

  private void reinstateDevice(Exchange exchange) throws IOException {
    JsonObject body = exchange.readJson("device", "key");
    sendOutcome(
        exchange, recovery.reinstateDevice(body.requireString("device"), body.findString("key")));
  }

  private static void sendOutcome(Exchange exchange, RecoveryService.Outcome outcome)
      throws IOException {
    exchange.sendJson(json -> {
      Json.writeObjects(json, "reinstated", outcome.reinstated(), DeviceEndpoints::writeDevice);
      Json.writeObjects(json, "active", outcome.active(), DeviceEndpoints::writeDevice);
    });
  }
}

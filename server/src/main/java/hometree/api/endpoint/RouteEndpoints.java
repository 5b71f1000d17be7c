package hometree.api.endpoint;

import com.fasterxml.jackson.core.JsonGenerator;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Route;
import hometree.node.RouteSettings;
import hometree.transport.address.Address;
import hometree.transport.address.RelayUrl;
import hometree.transport.relay.RelayPool.RelayStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;

/** Manages the household's relays, and the addresses that people give for devices. */
public record RouteEndpoints(RouteSettings settings) implements Endpoints {
  private static final String ADDRESSES_PATH = "/v1/devices/addresses";
  private static final String RELAYS_PATH = "/v1/relays";

  /** They skip the session check, because a device may need a route to catch up. */
  @Override
  public List<Route> getRoutes() {
    return List.of(
        createRoute("PUT", ADDRESSES_PATH, exchange -> editAddress(exchange, settings::addAddress))
            .withParameters("device", "address"),
        createRoute(
                "DELETE",
                ADDRESSES_PATH,
                exchange -> editAddress(exchange, settings::removeAddress))
            .withParameters("device", "address"),
        createRoute("GET", RELAYS_PATH, this::sendRelays),
        createRoute("PUT", RELAYS_PATH, this::addRelay).withParameters("url"),
        createRoute("DELETE", RELAYS_PATH, this::removeRelay).withParameters("url"));
  }

  private static Route createRoute(String method, String path, Route.Handler handler) {
    return Route.of(method, path, handler).withRequiredRole(Route.Role.OWNER).withoutSessionCheck();
  }

  private static void editAddress(Exchange exchange, BiConsumer<String, Address> edit)
      throws IOException {
    edit.accept(
        exchange.getQuery().requireString("device"),
        Address.parse(exchange.getQuery().requireString("address")));
    exchange.sendSuccess();
  }

  private void sendRelays(Exchange exchange) throws IOException {
    exchange.sendJson(json ->
        Json.writeObjects(json, "relays", settings.listRelays(), RouteEndpoints::writeRelay));
  }

  private static void writeRelay(JsonGenerator json, RelayStatus relay) throws IOException {
    json.writeStringField("url", relay.url().encode());
    json.writeStringField("address", relay.url().address().toString());
    json.writeStringField("state", relay.state().name().toLowerCase(Locale.ROOT));
    json.writeNumberField("device_count", relay.deviceCount());
    json.writeStringField("last_error", relay.lastError());
  }

  private void addRelay(Exchange exchange) throws IOException {
    settings.addRelay(RelayUrl.parse(exchange.getQuery().requireString("url")));
    exchange.sendSuccess();
  }

  private void removeRelay(Exchange exchange) throws IOException {
    settings.removeRelay(exchange.getQuery().requireString("url"));
    exchange.sendSuccess();
  }
}

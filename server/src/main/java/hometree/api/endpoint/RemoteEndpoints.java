package hometree.api.endpoint;

import hometree.content.MeteredLink;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Route;
import hometree.transport.address.MappingScope;
import hometree.transport.mapping.PortMapping;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** This device's settings for use away from home: port mapping and metered links. */
public record RemoteEndpoints(PortMapping mapping, MeteredLink meteredLink) implements Endpoints {
  private static final String REMOTE_PATH = "/v1/remote";
  private static final String METERED_PATH = "/v1/sync/metered";

  @Override
  public List<Route> getRoutes() {
    return Stream.of(
            Route.of("GET", REMOTE_PATH, this::sendMapping),
            Route.of("PUT", REMOTE_PATH, this::enableMapping).withParameters("phones"),
            Route.of("DELETE", REMOTE_PATH, exchange -> setScope(exchange, MappingScope.OFF)),
            Route.of("GET", METERED_PATH, this::sendMetered),
            Route.of("PUT", METERED_PATH, this::setMetered).withParameters("mode"))
        .map(route -> route.withRequiredRole(Route.Role.OWNER).withoutSessionCheck())
        .toList();
  }

  private void enableMapping(Exchange exchange) throws IOException {
    setScope(
        exchange,
        exchange.getQuery().getBoolean("phones")
            ? MappingScope.PEERS_AND_PHONES
            : MappingScope.PEERS);
  }

  private void setScope(Exchange exchange, MappingScope scope) throws IOException {
    mapping.setScope(scope);
    sendMapping(exchange);
  }

  private void sendMapping(Exchange exchange) throws IOException {
    PortMapping.Status status = mapping.getStatus();
    exchange.sendJson(json -> {
      json.writeBooleanField("enabled", status.scope() != MappingScope.OFF);
      json.writeBooleanField("phones", status.scope() == MappingScope.PEERS_AND_PHONES);
      json.writeStringField("state", status.state().name().toLowerCase(Locale.ROOT));
      Json.writeText(json, "address", status.address());
      json.writeObjectField("phone_port", status.phonePort() == 0 ? null : status.phonePort());
      json.writeStringField("error", status.error());
    });
  }

  private void setMetered(Exchange exchange) throws IOException {
    meteredLink.setMode(MeteredLink.Mode.parse(exchange.getQuery().requireString("mode")));
    sendMetered(exchange);
  }

  private void sendMetered(Exchange exchange) throws IOException {
    exchange.sendJson(json -> {
      json.writeStringField("mode", meteredLink.getMode().getLabel());
      json.writeBooleanField("metered", meteredLink.isMetered());
    });
  }
}

package hometree.api.endpoint;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Json;
import hometree.http.Query;
import hometree.http.Route;
import hometree.http.Timestamps;
import hometree.http.UploadAccess;
import hometree.http.UploadAccess.Target;
import hometree.node.Node;
import hometree.upload.Operation;
import hometree.upload.Outcome;
import hometree.upload.Version;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Lists, restores and deletes the versions of replaced and deleted uploads. */
public final class VersionEndpoints implements Endpoints {
  private static final int PAGE_SIZE = Operation.ListVersions.MAX_LIMIT - 1;

  private final Node node;

  public VersionEndpoints(Node node) {
    this.node = node;
  }

  @Override
  public List<Route> getRoutes() {
    return Stream.of(
            Route.of("GET", "/v1/versions", this::sendVersions).withParameters("path", "cursor"),
            Route.of("POST", "/v1/versions/restore", this::restoreVersion)
                .withParameters("path", "version"),
            Route.of("DELETE", "/v1/versions", this::deleteVersion)
                .withParameters("path", "version"))
        .map(route -> route.withRequiredRole(Route.Role.OWNER))
        .toList();
  }

  private void sendVersions(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    UploadAccess access = new UploadAccess(node, exchange);
    Target target = access.resolveTarget(query.requireString("path"));
    int offset = query.getInt("cursor", 0, Integer.MAX_VALUE - PAGE_SIZE, 0);
    List<Version> versions =
        access
            .execute(target, new Operation.ListVersions(target.path(), offset, PAGE_SIZE + 1))
            .versions();
    exchange.sendJson(json -> {
      Json.writeObjects(
          json,
          "entries",
          versions.subList(0, Math.min(versions.size(), PAGE_SIZE)),
          (item, version) -> {
            item.writeStringField("version", version.id());
            item.writeStringField("path", access.formatPath(target, version.path()));
            item.writeNumberField("size", version.size());
            item.writeStringField("modified", Timestamps.formatInstant(version.modifiedMillis()));
            item.writeStringField("replaced", Timestamps.formatInstant(version.replacedMillis()));
          });
      Json.writeText(json, "next_cursor", versions.size() > PAGE_SIZE ? offset + PAGE_SIZE : null);
    });
  }

  private void restoreVersion(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    UploadAccess access = new UploadAccess(node, exchange);
    Target target = access.resolveTarget(query.requireString("path"));
    List<Outcome> restored =
        access
            .execute(
                target, new Operation.RestoreVersion(target.path(), query.requireString("version")))
            .outcomes();
    exchange.sendJson(json -> json.writeNumberField("file_count", restored.size()));
  }

  private void deleteVersion(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    UploadAccess access = new UploadAccess(node, exchange);
    Target target = access.resolveTarget(query.requireString("path"));
    access.execute(
        target, new Operation.DeleteVersion(target.path(), query.requireString("version")));
    exchange.sendSuccess();
  }
}

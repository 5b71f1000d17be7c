package hometree.api.endpoint;

import hometree.content.ContentService;
import hometree.content.ContentSettings;
import hometree.content.DerivedData;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.Query;
import hometree.http.Route;
import hometree.media.thumbnail.ThumbnailSize;
import hometree.model.HometreeException;
import hometree.node.Node;
import hometree.tree.Entry;
import hometree.tree.rule.ByteSizes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;

/** Serves thumbnails and this device's cache settings. */
public final class CacheEndpoints implements Endpoints {
  private final Node node;
  private final ContentService content;

  public CacheEndpoints(Node node) {
    this.node = node;
    this.content = node.getContentService();
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/v1/thumbnail", this::sendThumbnail).withParameters("path", "id", "size"),
        Route.of("GET", "/v1/cache", this::sendSettings).withoutSessionCheck(),
        Route.of("PUT", "/v1/cache", this::changeSettings)
            .withParameters("size", "pin_budget")
            .withRequiredRole(Route.Role.OWNER)
            .withoutSessionCheck());
  }

  private void sendThumbnail(Exchange exchange) throws IOException {
    Entry entry =
        TreeEndpoints.resolveEntry(exchange.openTree(node.getTree()), exchange.getQuery());
    String path =
        Objects.requireNonNullElse(
            entry.path(), exchange.getQuery().getString("path", entry.name()));
    String size = exchange.getQuery().getChoice("size", "thumbnail", "preview");
    DerivedData thumbnail;
    try {
      thumbnail =
          content.getThumbnail(
              entry.recordId(), path, ThumbnailSize.valueOf(size.toUpperCase(Locale.ROOT)));
    } catch (HometreeException e) {
      throw exchange.getGrant().redactReadFailure(entry, path, e);
    }
    exchange.createReadAuthorizer(node).authorizeVersion(entry, thumbnail.contentVersion());
    // Unlike the content version, the hash also changes when the renderer improves.
    String entityTag =
        "W/\""
            + thumbnail.contentVersion()
            + "-"
            + Integer.toHexString(Arrays.hashCode(thumbnail.bytes()))
            + "\"";
    exchange.getResponseHeaders().put(HttpHeader.ETAG, entityTag);
    exchange.getResponseHeaders().put(HttpHeader.CACHE_CONTROL, "private, no-cache");
    if (entityTag.equals(exchange.findHeader("If-None-Match"))) {
      exchange.setStatus(HttpStatus.NOT_MODIFIED_304);
    } else {
      exchange.sendBytes("image/jpeg", thumbnail.bytes());
    }
  }

  private void changeSettings(Exchange exchange) throws IOException {
    Query query = exchange.getQuery();
    ContentSettings settings = content.getSettings();
    String size = query.findString("size");
    String budget = query.findString("pin_budget");
    content.setSettings(
        new ContentSettings(
            size == null ? settings.cacheBytes() : ByteSizes.parseSize("cache size", size),
            budget == null ? settings.pinBudgetBytes() : parseBudget(budget)));
    sendSettings(exchange);
  }

  private static long parseBudget(String text) {
    return text.strip().equalsIgnoreCase("none")
        ? ContentSettings.UNLIMITED
        : ByteSizes.parseSize("pin budget", text);
  }

  private void sendSettings(Exchange exchange) throws IOException {
    ContentSettings settings = content.getSettings();
    exchange.sendJson(json -> {
      json.writeNumberField("size", settings.cacheBytes());
      json.writeNumberField("used_bytes", content.getCache().getUsedBytes());
      json.writeNumberField("free_disk_bytes", content.getCache().getFreeDiskBytes());
      if (settings.pinBudgetBytes() == ContentSettings.UNLIMITED) {
        json.writeNullField("pin_budget");
      } else {
        json.writeNumberField("pin_budget", settings.pinBudgetBytes());
      }
    });
  }
}

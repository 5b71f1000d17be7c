package hometree.api.offline;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.api.endpoint.ResourceEndpoints;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.MediaTypes;
import hometree.http.Route;
import hometree.model.Sha256;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.eclipse.jetty.util.resource.ResourceFactory;
import org.jspecify.annotations.Nullable;

/**
 * Serves the service worker as one module, with the digest of the page's files, so that browsers
 * install each release as a whole, and lets a revoked page clear its browser's HTTP cache.
 */
public final class ServiceWorkerEndpoints implements Endpoints {
  private static final String FILE_NAME = "service-worker.js";
  private static final String PLACEHOLDER = "RELEASE_VERSION = \"\"";

  private byte @Nullable [] script;

  @Override
  public List<Route> getRoutes() {
    return List.of(
        Route.of("GET", "/" + FILE_NAME, this::sendScript)
            .withRequiredRole(Route.Role.ANONYMOUS)
            .withoutSessionCheck(),
        Route.of("DELETE", "/v1/offline/http-cache", ServiceWorkerEndpoints::clearHttpCache)
            .withRequiredRole(Route.Role.ANONYMOUS)
            .withoutSessionCheck());
  }

  /** This is not a header of the 401 itself, because a browser may delay the response for long. */
  private static void clearHttpCache(Exchange exchange) throws IOException {
    exchange.getResponseHeaders().put("Clear-Site-Data", "\"cache\"");
    exchange.sendJson(_ -> {});
  }

  private void sendScript(Exchange exchange) throws IOException {
    // It forwards requests to the other members, whose origins change while it is installed.
    exchange
        .getResponseHeaders()
        .put(
            "Content-Security-Policy",
            "default-src 'none'; script-src 'self'; connect-src 'self' https:");
    exchange.sendBytes(MediaTypes.getMediaType(FILE_NAME), loadScript());
  }

  private synchronized byte[] loadScript() throws IOException {
    if (script == null) {
      URL url = Objects.requireNonNull(getClass().getResource("/hometree/web/" + FILE_NAME));
      try (ResourceFactory.Closeable resources = ResourceFactory.closeable()) {
        script = expandScript(resources.newResource(url).getPath());
      }
    }
    return script;
  }

  private static byte[] expandScript(Path template) throws IOException {
    Path directory = Objects.requireNonNull(template.getParent());
    MessageDigest digest = Sha256.createDigest();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
        digest.update(Files.readAllBytes(file));
      }
    }
    String version = HexFormat.of().formatHex(digest.digest());
    return ResourceEndpoints.bundlePageScript(FILE_NAME)
        .replace(PLACEHOLDER, "RELEASE_VERSION = \"" + version + '"')
        .getBytes(UTF_8);
  }
}

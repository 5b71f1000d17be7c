package hometree.api.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.MediaTypes;
import hometree.http.Route;
import hometree.http.RouteTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;

/** Serves the web page, the sign-in page and the OpenAPI file. They hold no user data. */
public final class ResourceEndpoints implements Endpoints {
  /** No inline code, no outside resource, and no string that is parsed as markup by a script. */
  private static final String PAGE_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob: data:;"
          + " media-src 'self' blob:; connect-src 'self'; frame-src 'self'; font-src 'self';"
          + " manifest-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  /** A file name with an extension. No segment can be "..", be encoded or name a directory. */
  private static final Pattern FILE_PATH = Pattern.compile("(/[\\w-]{1,64}){1,8}(\\.[\\w-]+){1,3}");

  private static final String PAGE_DIRECTORY = "/hometree/web";

  private final Map<String, byte[]> bundlesByPath = new ConcurrentHashMap<>();
  private final String startPage;

  /** {@code startPage} is the file of the web page that "/" serves. */
  public ResourceEndpoints(String startPage) {
    this.startPage = startPage;
  }

  @Override
  public List<Route> getRoutes() {
    return List.of(
        createRoute("/*", exchange -> sendPageFile(exchange, PAGE_DIRECTORY)),
        createRoute("/login/*", exchange -> sendPageFile(exchange, "/hometree/api"))
            .withParameters("code"),
        createRoute(
            "/v1/openapi.yaml",
            exchange -> sendResource(exchange, "/hometree/api/openapi.yaml", "application/yaml")));
  }

  /** Returns the page's script {@code path} with all its imports. */
  public static String bundlePageScript(String path) {
    return PageBundler.bundleScript(path, ResourceEndpoints::readPageSource);
  }

  private static Route createRoute(String path, Route.Handler handler) {
    return Route.of("GET", path, handler)
        .withRequiredRole(Route.Role.ANONYMOUS)
        .withoutSessionCheck();
  }

  private void sendPageFile(Exchange exchange, String directory) throws IOException {
    String path =
        exchange.getPath().equals("/")
            ? "/" + startPage
            : exchange.getPath() + (exchange.getPath().endsWith("/") ? "index.html" : "");
    if (!FILE_PATH.matcher(path).matches()) {
      throw RouteTable.createNotFound(exchange.getPath());
    }
    exchange.getResponseHeaders().put("Content-Security-Policy", PAGE_POLICY);
    exchange.getResponseHeaders().put("Cross-Origin-Opener-Policy", "same-origin");
    sendResource(exchange, directory + path, MediaTypes.getMediaType(path));
  }

  private void sendResource(Exchange exchange, String name, String type) throws IOException {
    byte[] body =
        switch (name) {
          case PAGE_DIRECTORY + "/main.js" -> loadBundle("main.js", PageBundler::bundleScript);
          case PAGE_DIRECTORY + "/main.css" ->
              loadBundle("main.css", PageBundler::bundleStyleSheet);
          default -> readResource(name, exchange.getPath());
        };
    String entityTag = '"' + UUID.nameUUIDFromBytes(body).toString() + '"';
    // Revalidated at every load, so that a page never mixes the modules of two releases.
    exchange.getResponseHeaders().put("Cache-Control", "no-cache");
    exchange.getResponseHeaders().put("ETag", entityTag);
    if (entityTag.equals(exchange.findHeader("If-None-Match"))) {
      exchange.setStatus(HttpStatus.NOT_MODIFIED_304);
    } else {
      exchange.sendBytes(type, body);
    }
  }

  private byte[] loadBundle(
      String path, BiFunction<String, UnaryOperator<String>, String> createBundle) {
    return bundlesByPath.computeIfAbsent(
        path, _ -> createBundle.apply(path, ResourceEndpoints::readPageSource).getBytes(UTF_8));
  }

  private static String readPageSource(String path) {
    return new String(readResource(PAGE_DIRECTORY + "/" + path, "/" + path), UTF_8);
  }

  private static byte[] readResource(String name, String requestPath) {
    try (InputStream resource = ResourceEndpoints.class.getResourceAsStream(name)) {
      if (resource == null) {
        throw RouteTable.createNotFound(requestPath);
      }
      return resource.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package hometree.webdav;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.http.ContentSender;
import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.PercentEncoding;
import hometree.http.Route;
import hometree.http.RouteTable;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.tree.Entry;
import hometree.tree.EntryType;
import hometree.tree.TreeReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Serves the tree at {@code /dav/}. Symbolic links are left out: WebDAV cannot represent them, and
 * a client that copies a directory would fail on each.
 */
public final class WebDavEndpoints implements Endpoints {
  static final String PREFIX = "/dav";
  static final String READ_METHODS = "GET, HEAD, OPTIONS, PROPFIND";
  public static final String ROUTE_PATH = PREFIX + "/*";
  private static final String XML_TYPE = "application/xml; charset=utf-8";
  private static final String FINITE_DEPTH_ERROR =
      "<?xml version=\"1.0\" encoding=\"utf-8\"?><error xmlns=\"DAV:\"><propfind-finite-depth/></error>";

  @FunctionalInterface
  private interface ChildWriter {
    void writeChildren(MultistatusWriter writer) throws XMLStreamException, IOException;
  }

  private final Node node;

  public WebDavEndpoints(Node node) {
    this.node = node;
  }

  @Override
  public List<Route> getRoutes() {
    return Stream.of(
            Route.of("OPTIONS", ROUTE_PATH, WebDavEndpoints::sendOptions).withoutSessionCheck(),
            Route.of("PROPFIND", ROUTE_PATH, this::sendProperties),
            Route.of("GET", ROUTE_PATH, this::sendContent).withParameters("revision"),
            // Explorer probes the server's root before it mounts a path below it.
            Route.of("OPTIONS", "/*", WebDavEndpoints::sendServerOptions).withoutSessionCheck(),
            Route.of("PROPFIND", "/*", this::sendServerProperties))
        .map(route -> route.withRequiredRole(Route.Role.READER))
        .toList();
  }

  private static void sendServerOptions(Exchange exchange) {
    requireServerRoot(exchange);
    sendOptions(exchange);
  }

  /** Describes the server's root as a collection whose only member is the share. */
  private void sendServerProperties(Exchange exchange) throws IOException {
    requireServerRoot(exchange);
    PropertyRequest request = readRequest(exchange);
    Entry root = exchange.openTree(node.getTree()).resolve("/");
    sendMultistatus(exchange, request, "", root, writer -> writer.writeResource(PREFIX, root));
  }

  private static void requireServerRoot(Exchange exchange) {
    if (!exchange.getPath().equals("/")) {
      throw RouteTable.createNotFound(exchange.getPath());
    }
  }

  private static void sendOptions(Exchange exchange) {
    // Class 1 has no locks, which makes Finder mount the tree read-only.
    exchange
        .getResponseHeaders()
        .put("DAV", "1")
        .put(
            "Allow",
            READ_METHODS
                + (exchange.getGrant().upload() == null
                    ? ""
                    : ", " + WebDavWriteEndpoints.WRITE_METHODS));
    exchange.setStatus(HttpStatus.OK_200);
  }

  private void sendContent(Exchange exchange) throws IOException {
    String path = formatTreePath(decodeSegments(exchange.getPath()));
    Entry entry = resolveResource(exchange.openTree(node.getTree()), path);
    if (entry.isDirectory()) {
      exchange.sendBytes(
          "text/plain; charset=utf-8", "Open this address in a WebDAV client.\n".getBytes(UTF_8));
    } else {
      String revision = exchange.getQuery().findString("revision");
      new ContentSender(node.getContentService(), exchange.createReadAuthorizer(node))
          .sendFile(exchange, entry, path, revision == null ? null : Id.parse(revision), false);
    }
  }

  private void sendProperties(Exchange exchange) throws IOException {
    PropertyRequest request = readRequest(exchange);
    List<String> segments = decodeSegments(exchange.getPath());
    String path = formatTreePath(segments);
    TreeReader view = exchange.openTree(node.getTree());
    String href =
        segments.stream()
            .map(segment -> "/" + PercentEncoding.encodeSegment(segment))
            .collect(Collectors.joining("", PREFIX, ""));
    Entry entry = resolveResource(view, path);
    if (entry.isDirectory() && "1".equals(exchange.findHeader("Depth"))) {
      exchange.reserveListing(view, path);
    }
    sendMultistatus(
        exchange,
        request,
        href,
        entry,
        writer -> {
          for (Iterator<Entry> children = view.iterate(path, 0); children.hasNext(); ) {
            Entry child = children.next();
            if (child.type() != EntryType.SYMLINK) {
              writer.writeResource(href + "/" + PercentEncoding.encodeSegment(child.name()), child);
            }
          }
        });
  }

  private static PropertyRequest readRequest(Exchange exchange) throws IOException {
    return PropertyRequest.parseBody(exchange.readBody(PropertyRequest.MAX_BYTES));
  }

  private static void sendMultistatus(
      Exchange exchange, PropertyRequest request, String href, Entry entry, ChildWriter children)
      throws IOException {
    String depth = entry.isDirectory() ? exchange.findHeader("Depth") : "0";
    if (depth == null || depth.equalsIgnoreCase("infinity")) {
      exchange
          .openBody(HttpStatus.FORBIDDEN_403, XML_TYPE)
          .write(FINITE_DEPTH_ERROR.getBytes(UTF_8));
      return;
    }
    if (!depth.equals("0") && !depth.equals("1")) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST, "Depth is \"" + depth + "\"; expected 0 or 1");
    }
    try {
      MultistatusWriter writer =
          new MultistatusWriter(exchange.openBody(HttpStatus.MULTI_STATUS_207, XML_TYPE), request);
      writer.writeResource(href, entry);
      if (depth.equals("1")) {
        children.writeChildren(writer);
      }
      writer.finishDocument();
    } catch (XMLStreamException e) {
      throw new IllegalStateException("cannot write the multistatus document", e);
    }
  }

  private static Entry resolveResource(TreeReader view, String path) {
    Entry entry = view.find(path);
    if (entry == null || entry.type() == EntryType.SYMLINK) {
      throw new HometreeException(ErrorCode.NOT_FOUND, "there is no file or directory " + path);
    }
    return entry;
  }

  static List<String> decodeSegments(String encodedPath) {
    return Arrays.stream(encodedPath.substring(PREFIX.length()).split("/", -1))
        .filter(segment -> !segment.isEmpty())
        .map(PercentEncoding::decodeSegment)
        .toList();
  }

  static String formatTreePath(List<String> segments) {
    return "/" + String.join("/", segments);
  }
}

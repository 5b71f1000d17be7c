package hometree.webdav;

import hometree.http.Endpoints;
import hometree.http.Exchange;
import hometree.http.HeaderException;
import hometree.http.Json;
import hometree.http.Route;
import hometree.http.UploadAccess;
import hometree.http.UploadAccess.Target;
import hometree.http.VerifiedBodies;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.node.Node;
import hometree.scan.disk.VolumePath;
import hometree.tree.Entry;
import hometree.upload.FileOffer;
import hometree.upload.Operation;
import hometree.upload.Operation.OnConflict;
import hometree.upload.Outcome;
import hometree.upload.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpStatus;

/** The methods of RFC 4918 that change files, for clients that may upload, and form uploads. */
public final class WebDavWriteEndpoints implements Endpoints {
  static final String WRITE_METHODS = "PUT, POST, MKCOL, MOVE, COPY, DELETE";

  /** A form with a digest waits on this device's disk, since its files are stored one by one. */
  private static final long MAX_VERIFIED_FORM_BYTES = 4L << 30;

  private final Node node;

  public WebDavWriteEndpoints(Node node) {
    this.node = node;
  }

  @Override
  public List<Route> getRoutes() {
    String path = WebDavEndpoints.ROUTE_PATH;
    return Stream.of(
            Route.of("PUT", path, this::putFile),
            Route.of("POST", path, this::receiveForm),
            Route.of("MKCOL", path, this::createCollection),
            Route.of("MOVE", path, exchange -> transferEntry(exchange, /* isMove= */ true)),
            Route.of("COPY", path, exchange -> transferEntry(exchange, /* isMove= */ false)),
            Route.of("DELETE", path, this::deleteEntry))
        .map(route -> route.withRequiredRole(Route.Role.READER))
        .toList();
  }

  private void putFile(Exchange exchange) throws IOException {
    UploadAccess access = new UploadAccess(node, exchange);
    String path = getTreePath(exchange);
    Target target = resolveTarget(exchange, access, path);
    Entry existing = access.getView().find(path);
    boolean isForm = FormParts.isForm(exchange.findHeader("Content-Type"));
    if (existing != null && existing.isDirectory()) {
      if (!isForm) {
        throw refuseMethod(path + " is a directory; add the file's name to the address");
      }
      receiveForm(exchange);
      return;
    }
    if (isForm || exchange.findHeader("Content-Range") != null) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "the body of a PUT is the whole file; send a form to its directory, and no Content-Range");
    }
    Long modifiedMillis = WriteHeaders.parseMtime(exchange.findHeader("X-OC-Mtime"));
    FileOffer file =
        new FileOffer(
            UploadAccess.applySpelling(target, path),
            Math.min(getStatedLength(exchange), FileOffer.MAX_SIZE),
            modifiedMillis == null ? System.currentTimeMillis() : modifiedMillis,
            null);
    Operation write =
        new Operation.Write(
            file,
            WriteConditions.forbidsExisting(exchange) ? OnConflict.REFUSE : OnConflict.REPLACE,
            Operation.Write.WHOLE_FILE,
            WriteConditions.checkConditions(exchange, existing));
    InputStream body =
        VerifiedBodies.verifyBody(exchange::findListHeader, exchange.openRequestBody());
    Reply reply = access.execute(target, write, body);
    if (exchange.findHeader("X-OC-Mtime") != null) {
      // An app takes the upload for failed without this, also if its own value was invalid.
      exchange.getResponseHeaders().put("X-OC-MTime", "accepted");
    }
    sendStatus(exchange, reply);
  }

  /** Adds each file of a form to a directory, as {@code put} does. */
  private void receiveForm(Exchange exchange) throws IOException {
    UploadAccess access = new UploadAccess(node, exchange);
    Target directory = resolveTarget(exchange, access, getTreePath(exchange));
    FormParts parts = new FormParts(exchange.findHeader("Content-Type"), openForm(exchange));
    List<String> paths = new ArrayList<>();
    for (String name; (name = parts.readNextFileName()) != null; ) {
      Target target = directory.resolve(name);
      FileOffer file =
          new FileOffer(target.path(), FileOffer.UNKNOWN_SIZE, System.currentTimeMillis(), null);
      Operation write =
          new Operation.Write(file, OnConflict.ADD_SUFFIX, Operation.Write.WHOLE_FILE, Id.NONE);
      Outcome outcome = access.execute(target, write, parts.openFile()).outcomes().getFirst();
      paths.add(access.formatListedPath(target, outcome));
    }
    if (paths.isEmpty()) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST, "the form has no file; give one of its fields the type File");
    }
    exchange.sendJson(json -> Json.writeStrings(json, "paths", paths));
  }

  private static InputStream openForm(Exchange exchange) throws IOException {
    InputStream body =
        VerifiedBodies.verifyBody(exchange::findListHeader, exchange.openRequestBody());
    if (!VerifiedBodies.hasStatement(exchange::findListHeader)) {
      return body;
    }
    InputStream verified =
        getStatedLength(exchange) > MAX_VERIFIED_FORM_BYTES
            ? null
            : exchange.receiveRequestBody(body, MAX_VERIFIED_FORM_BYTES);
    if (verified == null || body.read() >= 0) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "a form with a digest has at most %d bytes; send each file with PUT"
              .formatted(MAX_VERIFIED_FORM_BYTES));
    }
    return verified;
  }

  private static long getStatedLength(Exchange exchange) {
    return exchange.getRequestLength() >= 0
        ? exchange.getRequestLength()
        : VerifiedBodies.parseExpectedLength(exchange::findListHeader);
  }

  private void createCollection(Exchange exchange) throws IOException {
    UploadAccess access = new UploadAccess(node, exchange);
    String path = getTreePath(exchange);
    // Apps create each ancestor of their directory, and take 405 to mean that it exists.
    if (access.getView().find(path) != null) {
      throw refuseMethod(path + " already exists");
    }
    Target target = resolveTarget(exchange, access, path);
    if (exchange.openRequestBody().read() >= 0) {
      throw new HometreeException(ErrorCode.UNSUPPORTED_MEDIA, "MKCOL takes no body");
    }
    try {
      sendStatus(
          exchange, access.execute(target, new Operation.CreateDirectory(target.path(), false)));
    } catch (HometreeException e) {
      throw e.getCode() == ErrorCode.ALREADY_EXISTS ? refuseMethod(path + " already exists") : e;
    }
  }

  private void transferEntry(Exchange exchange, boolean isMove) throws IOException {
    UploadAccess access = new UploadAccess(node, exchange);
    String sourcePath = getTreePath(exchange);
    Target source = resolveTarget(exchange, access, sourcePath);
    Id version = WriteConditions.checkConditions(exchange, access.getView().find(sourcePath));
    List<String> names = WriteHeaders.parseDestination(exchange.findHeader("Destination"));
    String targetPath = WebDavEndpoints.formatTreePath(names);
    Target target = access.resolveTarget(targetPath);
    if (!target.uploader().equals(source.uploader())) {
      throw new HometreeException(
          ErrorCode.FORBIDDEN,
          "the destination is on another volume; upload the file there instead");
    }
    VolumePath path = UploadAccess.applySpelling(target, targetPath);
    if (target.equals(source) && !path.isRoot()) {
      // The tree finds the source under every spelling of its name.
      path = new Target(source.uploader(), path.getParent()).resolve(names.getLast()).path();
    }
    boolean replaces = !"F".equalsIgnoreCase(exchange.findHeader("Overwrite"));
    Operation operation =
        isMove
            ? new Operation.Move(source.path(), path, replaces, version)
            : new Operation.Copy(
                source.path(), path, replaces, !"0".equals(exchange.findHeader("Depth")), version);
    sendStatus(exchange, access.execute(source, operation));
  }

  private void deleteEntry(Exchange exchange) throws IOException {
    UploadAccess access = new UploadAccess(node, exchange);
    String path = getTreePath(exchange);
    Target target = resolveTarget(exchange, access, path);
    Id version = WriteConditions.checkConditions(exchange, access.getView().find(path));
    sendStatus(
        exchange,
        access.execute(
            target,
            new Operation.Delete(
                target.path(), UploadAccess.applySpelling(target, path), version)));
  }

  /**
   * A client that can write nowhere, or that is the owner, gets the answer of a read-only share.
   */
  private static Target resolveTarget(Exchange exchange, UploadAccess access, String path) {
    var grant = exchange.getGrant().upload();
    if ((grant == null || grant.directoryId().isNone()) && access.findTarget(path) == null) {
      throw refuseMethod(access.describeRefusal(path));
    }
    return access.resolveTarget(path);
  }

  private static String getTreePath(Exchange exchange) {
    if (exchange.hasFragment()) {
      throw new HometreeException(
          ErrorCode.INVALID_PATH, "the address has a fragment; write a literal # as %23");
    }
    return WebDavEndpoints.formatTreePath(WebDavEndpoints.decodeSegments(exchange.getPath()));
  }

  private static void sendStatus(Exchange exchange, Reply reply) {
    exchange.setStatus(
        reply.outcomes().getFirst().status() == Outcome.Status.CREATED
            ? HttpStatus.CREATED_201
            : HttpStatus.NO_CONTENT_204);
  }

  private static HometreeException refuseMethod(String message) {
    return new HeaderException(
        ErrorCode.METHOD_NOT_ALLOWED, message, "Allow", WebDavEndpoints.READ_METHODS);
  }
}

package hometree.http;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.Node;
import hometree.node.SessionGate;
import hometree.runtime.BytePool.Reservation;
import hometree.tree.PageRequest;
import hometree.tree.TreeReader;
import hometree.tree.service.Tree;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.AbstractEndPoint;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** One authorized request and its response, with blocking I/O. Used by one thread. */
public final class Exchange implements AutoCloseable {
  public static final int MAX_BODY_BYTES = 16 << 20;

  /** The request attribute that holds the token of the credential that authorized it. */
  public static final String TOKEN_ATTRIBUTE = "hometree.token";

  /** Covers a body, its parsed form and the changes that it makes. */
  private static final int HEAP_BYTES_PER_BODY_BYTE = 16;

  /** A shorter body needs neither a temporary file nor a reservation. */
  private static final int BODY_PREFIX_BYTES = 4096;

  private static final int HEAP_BYTES_PER_PAGE_ENTRY = 512;

  /** Covers a batch of entries, the rows that follow it, and the text that is being sent. */
  private static final int HEAP_BYTES_PER_LISTING = 512 << 10;

  private final Request request;
  private final Response response;
  private final String path;
  private final Query query;
  private final Grant grant;
  private final Supplier<String> sessionSupplier;
  private final List<Reservation> reservations = new ArrayList<>();
  private final List<BulkIdleTimeout> bulkTimeouts = new ArrayList<>();
  private final Path spoolDirectory;
  private @Nullable BodySpool spool;

  /**
   * @param path the percent-encoded path that selected the route
   * @param sessionSupplier called once the answer has been computed, so that the token covers it
   */
  public Exchange(
      Request request,
      Response response,
      String path,
      Query query,
      Grant grant,
      Supplier<String> sessionSupplier,
      Path spoolDirectory) {
    this.spoolDirectory = spoolDirectory;
    this.request = request;
    this.response = response;
    this.path = path;
    this.query = query;
    this.grant = grant;
    this.sessionSupplier = sessionSupplier;
  }

  /** Returns the path, still percent-encoded. */
  public String getPath() {
    return path;
  }

  /** Returns whether the target had a "#", which is not part of {@link #getPath}. */
  public boolean hasFragment() {
    return request.getHttpURI().getFragment() != null;
  }

  public Query getQuery() {
    return query;
  }

  /** Returns the token of the client, also if it has sent a cookie; null on an anonymous route. */
  public @Nullable String findClientToken() {
    return (String) request.getAttribute(TOKEN_ATTRIBUTE);
  }

  public Grant getGrant() {
    return grant;
  }

  /** Returns the part of the newest snapshot of {@code tree} that the client may see. */
  public TreeReader openTree(Tree tree) {
    return grant.isScoped() ? tree.getScopedView(grant.folderIds()) : tree.getView();
  }

  /** Returns the check that a file is still in the client's folders after a change of content. */
  public ReadAuthorizer createReadAuthorizer(Node node) {
    return (file, contentVersion) -> {
      if (grant.isScoped() && !contentVersion.equals(file.contentVersion())) {
        // The bytes can overtake the records that have moved the file out of the folders.
        node.getSessionGate().awaitRevision(contentVersion);
        openTree(node.getTree()).resolveId(file.id());
      }
    };
  }

  /** Returns the {@link System#nanoTime} at which the server began to receive the request. */
  long getArrivalNanos() {
    return request.getBeginNanoTime();
  }

  public ConnectionMetaData getConnection() {
    return request.getConnectionMetaData();
  }

  public boolean isHead() {
    return request.getMethod().equals("HEAD");
  }

  /** Returns whether the request arrived over TLS. */
  public boolean isSecure() {
    return request.getConnectionMetaData().isSecure();
  }

  public @Nullable String findHeader(String name) {
    return request.getHeaders().get(name);
  }

  /** Returns the values of all lines of the list header {@code name}, joined by commas. */
  public @Nullable String findListHeader(String name) {
    List<String> values = request.getHeaders().getValuesList(name);
    return values.isEmpty() ? null : String.join(",", values);
  }

  public HttpFields.Mutable getResponseHeaders() {
    return response.getHeaders();
  }

  /** Returns whether the response headers have been sent. */
  public boolean isCommitted() {
    return response.isCommitted();
  }

  /**
   * Waits until the request body has ended or exceeded {@code maxBytes}, and returns what has
   * arrived.
   */
  public InputStream receiveRequestBody(long maxBytes) throws IOException {
    return receiveRequestBody(Request.asInputStream(request), maxBytes);
  }

  /** As {@link #receiveRequestBody(long)}, for a {@code body} that wraps the request's. */
  public InputStream receiveRequestBody(InputStream body, long maxBytes) throws IOException {
    spool = new BodySpool(spoolDirectory);
    spool.receiveBody(body, maxBytes);
    return spool.openBody();
  }

  /** Returns false if the client has closed its connection. Discards the request body. */
  public boolean isClientConnected() {
    return createClientConnection().isConnected();
  }

  ClientConnection createClientConnection() {
    return new ClientConnection(request, response);
  }

  /** Returns the request body as it arrives. It fails if the client sends less than it stated. */
  public InputStream openRequestBody() {
    return Request.asInputStream(request);
  }

  /** Returns the request's Content-Length, or -1. */
  public long getRequestLength() {
    return request.getLength();
  }

  /** Reserves the heap for a page of {@code entryCount} entries until the response ends. */
  public void reservePage(int entryCount) {
    long byteCount = (long) entryCount * HEAP_BYTES_PER_PAGE_ENTRY + BufferedBody.MAX_BUFFER_BYTES;
    if (entryCount <= PageRequest.DEFAULT_LIMIT) {
      reservations.add(RequestMemory.PROCESS.reserveBytes(byteCount));
    } else {
      holdBulkReservations(RequestMemory.PROCESS.reserveLargePage(byteCount));
    }
  }

  /**
   * Reserves the heap for a response with all entries of the directory {@code path}, until it ends.
   */
  public void reserveListing(TreeReader view, String path) {
    int entryCount = view.countEntries(path);
    if (entryCount <= PageRequest.MAX_LIMIT) {
      reservePage(Math.min(entryCount, PageRequest.DEFAULT_LIMIT));
    } else {
      // Ordering the next rows takes a bit for each row of the index.
      holdBulkReservations(
          RequestMemory.PROCESS.reserveListing(
              HEAP_BYTES_PER_LISTING + view.getSnapshot().getRowCount() / Byte.SIZE));
    }
  }

  /** Reads the request body, and refuses one longer than {@code maxBytes}. */
  public byte[] readBody(int maxBytes) throws IOException {
    if (request.getLength() <= maxBytes) {
      InputStream input = Request.asInputStream(request);
      byte[] prefix = input.readNBytes(BODY_PREFIX_BYTES);
      byte[] body =
          prefix.length < BODY_PREFIX_BYTES
              ? prefix
              : readLargeBody(
                  new SequenceInputStream(new ByteArrayInputStream(prefix), input), maxBytes);
      if (body != null && body.length <= maxBytes) {
        return body;
      }
    }
    throw new HometreeException(
        ErrorCode.LIMIT_EXCEEDED,
        "the request body is longer than " + maxBytes + " bytes; split the request");
  }

  /** Reads the request body as an object that has no member other than {@code memberNames}. */
  public JsonObject readJson(String... memberNames) throws IOException {
    return Json.parseObject(readBody(MAX_BODY_BYTES), "the request body").restrictTo(memberNames);
  }

  /** Sends 200 with an object. If {@code writer} throws, the response is unsent or aborted. */
  public void sendJson(Json.MemberWriter writer) throws IOException {
    sendJson(writer, 0);
  }

  /** As {@link #sendJson(Json.MemberWriter)}, for an object of about {@code expectedBytes}. */
  public void sendJson(Json.MemberWriter writer, int expectedBytes) throws IOException {
    BufferedBody body = new BufferedBody(this, "application/json", expectedBytes);
    Json.writeObject(writer, body);
    body.finishBody();
  }

  /** Sends 200 with an empty object. */
  public void sendSuccess() throws IOException {
    sendJson(_ -> {});
  }

  /** Sends 200 with {@code body} in one write. */
  public void sendBytes(String contentType, byte[] body) throws IOException {
    sendBuffer(contentType, ByteBuffer.wrap(body));
  }

  void sendBuffer(String contentType, ByteBuffer body) throws IOException {
    setStatus(HttpStatus.OK_200);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
    response.getHeaders().put(HttpHeader.CONTENT_LENGTH, body.remaining());
    Content.Sink.write(response, true, body);
  }

  /** Sets the status and the session. The response has no body unless one is written later. */
  public void setStatus(int status) {
    response.setStatus(status);
    response.getHeaders().put(SessionGate.HEADER, sessionSupplier.get());
  }

  /**
   * Returns an unbuffered stream for the body; its first write sends the headers. Closing it has no
   * effect: the response ends when the handler returns, and is aborted if the handler throws, so a
   * client never mistakes a partial body for a complete one.
   */
  public OutputStream openBody(int status, String contentType) {
    setStatus(status);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, contentType);
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        Content.Sink.write(response, false, ByteBuffer.wrap(bytes, offset, length));
      }
    };
  }

  /** Releases the reserved heap and the stored request body. */
  @Override
  public void close() throws IOException {
    bulkTimeouts.reversed().forEach(BulkIdleTimeout::close);
    reservations.forEach(Reservation::close);
    if (spool != null) {
      spool.close();
    }
  }

  /** Returns null or more than {@code maxBytes} if {@code input} is longer than that. */
  private byte @Nullable [] readLargeBody(InputStream input, int maxBytes) throws IOException {
    spool = new BodySpool(spoolDirectory);
    long length;
    InputStream body;
    try {
      length = spool.receiveBody(input, maxBytes);
      if (length > maxBytes) {
        return null;
      }
      body = spool.openBody();
    } catch (HometreeException diskFailure) {
      // Reads and revocations must work on a full disk. The idle timeout bounds a stalled client.
      length = request.getLength() < 0 ? maxBytes + 1L : request.getLength();
      body = new SequenceInputStream(spool.openBody(), input);
    }
    holdBulkReservations(RequestMemory.PROCESS.reserveBody(length * HEAP_BYTES_PER_BODY_BYTE));
    return body.readNBytes((int) length);
  }

  private void holdBulkReservations(List<Reservation> bulkReservations) {
    reservations.addAll(bulkReservations);
    AbstractEndPoint socket = getSocket();
    socket.notIdle(); // The wait for the reservations is not the client's idle time.
    bulkTimeouts.add(
        BulkIdleTimeout.start(socket, bulkReservations, request.getComponents().getScheduler()));
  }

  /** Replaces the listener's idle timeout by {@code timeout} until the response ends. */
  void setIdleTimeout(Duration timeout) {
    ConnectionMetaData connection = request.getConnectionMetaData();
    AbstractEndPoint socket = getSocket();
    socket.notIdle(); // The handler's own waits are not the client's idle time.
    socket.setIdleTimeout(timeout.toMillis());
    Request.addCompletionListener(
        request, _ -> socket.setIdleTimeout(connection.getConnector().getIdleTimeout()));
  }

  private AbstractEndPoint getSocket() {
    EndPoint endPoint = request.getConnectionMetaData().getConnection().getEndPoint();
    return (AbstractEndPoint) (endPoint instanceof EndPoint.Wrapper tls ? tls.unwrap() : endPoint);
  }
}

package hometree.harness.client;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.Concurrency;
import hometree.harness.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, thread-safe client of one device. It sends no session token unless one is set with
 * {@link #withHeader}.
 *
 * <p>Every method throws {@link UncheckedIOException} when no complete response arrives; the
 * outcome of a write is then unknown. The typed methods throw {@link ApiException} on an error
 * status, while {@link #sendRequest} returns it.
 */
public final class ApiClient {
  public static final String SESSION_HEADER = "Hometree-Session";
  private static final int MAX_EDITS_PER_REQUEST = 10_000;
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);

  /** Shared, because each instance has a selector thread and a pool. */
  private static final HttpClient HTTP_CLIENT =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  private final @Nullable SocketPool socketPool;
  private final Supplier<Endpoint> endpoint;
  private final Duration timeout;
  private final Map<String, String> headers;

  /** {@code endpoint} is read for each request, so the client survives a restart of the device. */
  public ApiClient(Supplier<Endpoint> endpoint) {
    this(null, endpoint, DEFAULT_TIMEOUT, Map.of());
  }

  private ApiClient(
      @Nullable SocketPool socketPool,
      Supplier<Endpoint> endpoint,
      Duration timeout,
      Map<String, String> headers) {
    this.socketPool = socketPool;
    this.endpoint = endpoint;
    this.timeout = timeout;
    this.headers = headers;
  }

  /** Returns a client for timed requests, which adds the least latency; see {@link SocketPool}. */
  public ApiClient withSocketPool() {
    return new ApiClient(new SocketPool(), endpoint, timeout, headers);
  }

  public ApiClient withTimeout(Duration newTimeout) {
    return new ApiClient(socketPool, endpoint, newTimeout, headers);
  }

  /** Returns a client that sends this header with every request. */
  public ApiClient withHeader(String name, String value) {
    Map<String, String> newHeaders = new HashMap<>(headers);
    newHeaders.put(name, value);
    return new ApiClient(socketPool, endpoint, timeout, newHeaders);
  }

  /** Percent-encodes a query parameter. */
  public static String encodeParameter(String value) {
    return URLEncoder.encode(value, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** Sends {@code body} as JSON to {@code target}, an encoded path with its query string. */
  public ApiResponse sendRequest(String method, String target, @Nullable Object body) {
    if (socketPool == null) {
      HttpResponse<byte[]> response = sendRequest(method, target, body, BodyHandlers.ofByteArray());
      return new ApiResponse(
          method + " " + response.uri(),
          response.statusCode(),
          response.headers(),
          response.body());
    }
    Endpoint current = endpoint.get();
    try {
      return socketPool.sendRequest(
          current, method, target, createHeaders(current, body), encodeBody(body), timeout);
    } catch (IOException e) {
      throw wrapFailure(method + " " + current.url() + target, e);
    }
  }

  /** Sends a request whose response body {@code handler} consumes. */
  public <T> HttpResponse<T> sendRequest(
      String method, String target, @Nullable Object body, BodyHandler<T> handler) {
    Endpoint current = endpoint.get();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(current.url()).resolve(target))
            .timeout(timeout)
            .method(method, BodyPublishers.ofByteArray(encodeBody(body)));
    createHeaders(current, body).forEach(request::setHeader);
    try {
      return HTTP_CLIENT.send(request.build(), handler);
    } catch (IOException e) {
      throw wrapFailure(method + " " + current.url() + target, e);
    } catch (InterruptedException e) {
      throw Concurrency.restoreInterrupt(e);
    }
  }

  private Map<String, String> createHeaders(Endpoint current, @Nullable Object body) {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.putIfAbsent("Authorization", "Bearer " + current.token());
    if (body != null) {
      allHeaders.putIfAbsent("Content-Type", "application/json");
    }
    return allHeaders;
  }

  private static byte[] encodeBody(@Nullable Object body) {
    return body == null ? new byte[0] : Json.encode(body);
  }

  private static UncheckedIOException wrapFailure(String request, IOException cause) {
    return new UncheckedIOException(request + " failed: " + cause, cause);
  }

  public ApiResponse sendGet(String target) {
    return sendRequest("GET", target, null);
  }

  public DeviceStatus getStatus() {
    return sendGet("/v1/status").requireSuccess().parseAs(DeviceStatus.class);
  }

  public Page getPage(PageQuery query) {
    return sendGet(query.toRequestTarget()).requireSuccess().parseAs(Page.class);
  }

  /** Follows the cursors of {@code query} to the last page, with pages of the maximum size. */
  public void forEachEntry(PageQuery query, Consumer<Entry> action) {
    String cursor = null;
    do {
      Page page = getPage(query.withLimit(PageQuery.MAX_LIMIT).withCursor(cursor));
      page.entries().forEach(action);
      cursor = page.nextCursor();
    } while (cursor != null);
  }

  /** Returns the entries of all pages of {@code query}. */
  public List<Entry> listEntries(PageQuery query) {
    List<Entry> entries = new ArrayList<>();
    forEachEntry(query, entries::add);
    return entries;
  }

  /** Returns the response of any status, so that callers can test whether a path exists. */
  public ApiResponse requestStat(String path) {
    return sendGet("/v1/stat?path=" + encodeParameter(path));
  }

  public JsonNode statPath(String path) {
    return requestStat(path).requireSuccess().parseJson();
  }

  public JsonNode statId(String id) {
    return sendGet("/v1/stat?id=" + encodeParameter(id)).requireSuccess().parseJson();
  }

  public String getFileId(String path) {
    return statPath(path).path("id").asText();
  }

  /** Returns the response of any status, so that callers can check refusals. */
  public ApiResponse requestContent(String path) {
    return sendGet("/v1/content?path=" + encodeParameter(path));
  }

  /** Applies {@code edits} in order, in as many requests as the size limit requires. */
  public void applyEdits(List<Edit> edits) {
    for (int start = 0; start < edits.size(); start += MAX_EDITS_PER_REQUEST) {
      int end = Math.min(edits.size(), start + MAX_EDITS_PER_REQUEST);
      sendRequest("POST", "/v1/edits", Map.of("edits", edits.subList(start, end))).requireSuccess();
    }
  }

  public void applyEdit(Edit edit) {
    applyEdits(List.of(edit));
  }

  /** Creates or replaces the virtual folder at {@code path}. */
  public void putFolder(String path, String rule, String... groupBy) {
    Object body =
        groupBy.length == 0
            ? Map.of("rule", rule)
            : Map.of("rule", rule, "group_by", List.of(groupBy));
    sendRequest("PUT", "/v1/folders?path=" + encodeParameter(path), body).requireSuccess();
  }

  public void deleteFolder(String path) {
    sendRequest("DELETE", "/v1/folders?path=" + encodeParameter(path), null).requireSuccess();
  }

  /** Adds a volume; its scan continues in the background. */
  public void addVolume(Path directory, String name) {
    Object body = Map.of("path", directory.toAbsolutePath().toString(), "name", name);
    sendRequest("POST", "/v1/volumes", body).requireSuccess();
  }

  public void rescanVolumes() {
    sendRequest("POST", "/v1/volumes/rescan", null).requireSuccess();
  }

  public void pauseSync() {
    sendRequest("POST", "/v1/sync/pause", null).requireSuccess();
  }

  public void resumeSync() {
    sendRequest("POST", "/v1/sync/resume", null).requireSuccess();
  }
}

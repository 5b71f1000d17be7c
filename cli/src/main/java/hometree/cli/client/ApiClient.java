package hometree.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Logging;
import hometree.node.SessionGate;
import hometree.node.StateDirectory;
import hometree.node.StateLock;
import hometree.replica.Futures;
import hometree.runtime.SpooledList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Calls the HTTP API of the device that runs on a state directory, and carries the session token
 * from each response to the next request. Thread-safe. Failures are {@link CommandException}s.
 *
 * <p>Uses {@link HttpURLConnection}, which starts 400 ms sooner than {@code java.net.http}.
 */
public final class ApiClient {
  /** Small enough that the first lines appear at once and a page dies in the young generation. */
  private static final int PAGE_SIZE = 2_000;

  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final Pattern URL_PATTERN = Pattern.compile("http://.+:([1-9][0-9]{0,4})");

  static {
    // The JDK would silently repeat a POST whose response was lost.
    System.setProperty("sun.net.http.retryPost", "false");
    // The mount's parallel lookups would open a new connection beyond the fifth.
    System.setProperty("http.maxConnections", String.valueOf(DownloadWindow.MAX_COUNT));
  }

  /** {@code processToken} authorizes requests, and expires with the process of the device. */
  private record Endpoint(String url, String token, String processToken) {}

  private final Path home;
  private final boolean allowStale;
  private volatile Endpoint endpoint;
  private volatile @Nullable String sessionToken;
  private volatile Consumer<String> ruleWarningListener = _ -> {};

  private ApiClient(Path home, @Nullable String sessionToken, boolean allowStale) {
    this.home = home;
    this.sessionToken = sessionToken;
    this.allowStale = allowStale;
    this.endpoint = readEndpoint();
  }

  public static ApiClient create(Path home, @Nullable String sessionToken, boolean allowStale) {
    return new ApiClient(home, sessionToken, allowStale);
  }

  /**
   * Initializes the libraries of a request on another thread, while the caller parses its
   * arguments. The first URL opens every jar, in search of a protocol handler.
   */
  public static void startInitialization() {
    Thread.ofPlatform()
        .daemon()
        .name("client-initialization")
        .start(() -> {
          try {
            var _ = URI.create("http://127.0.0.1").toURL();
            Json.parseJson(new ByteArrayInputStream(new byte[] {'0'}));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Passes the {@code rule_warnings} of each later response document to {@code listener}. */
  public void setRuleWarningListener(Consumer<String> listener) {
    ruleWarningListener = listener;
  }

  public String getUrl() {
    return endpoint.url();
  }

  public String getToken() {
    return endpoint.token();
  }

  public @Nullable String getSessionToken() {
    return sessionToken;
  }

  /** Sends {@code request} and returns the response document. */
  public JsonNode sendRequest(ApiRequest request) {
    JsonNode document = sendRequest(request, Json::parseTree);
    document.path("rule_warnings").forEach(warning -> ruleWarningListener.accept(warning.asText()));
    return document;
  }

  /** Sends {@code request} and returns what {@code decoder} reads from the response document. */
  <T> T sendRequest(ApiRequest request, Json.Decoder<T> decoder) {
    try (InputStream input = openResponse(request).getInputStream()) {
      return Json.decodeJson(input, decoder);
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /** Returns the details of the entry at {@code path}. */
  public JsonNode statEntry(String path) {
    return sendRequest(ApiRequest.get("/v1/stat").withPath(path));
  }

  /** As {@link #statEntry}, but refuses an entry without a record, such as a folder's month. */
  public JsonNode statRecordedEntry(String path) {
    JsonNode entry = statEntry(path);
    if (entry.path("revision").isNull()) {
      throw new CommandException(
          "cannot edit %s: it only groups other entries; name one of those"
              .formatted(Entries.normalizePath(path)));
    }
    return entry;
  }

  /**
   * Passes each page, up to {@code maxEntryCount} entries in all, to {@code pageConsumer}. The next
   * page is fetched while the consumer runs.
   */
  public void forEachPage(ApiRequest request, long maxEntryCount, Consumer<JsonNode> pageConsumer) {
    long remainingCount = maxEntryCount;
    JsonNode page = sendRequest(selectPage(request, null, remainingCount));
    while (true) {
      remainingCount -= page.path("entries").size();
      String cursor = page.path("next_cursor").textValue();
      if (cursor == null || remainingCount <= 0) {
        pageConsumer.accept(page);
        return;
      }
      ApiRequest nextRequest = selectPage(request, cursor, remainingCount);
      CompletableFuture<JsonNode> nextPage =
          CompletableFuture.supplyAsync(() -> sendRequest(nextRequest));
      pageConsumer.accept(page);
      page = Futures.awaitResult(nextPage);
    }
  }

  private static ApiRequest selectPage(
      ApiRequest request, @Nullable String cursor, long remainingCount) {
    return request
        .withParameter("limit", Math.min(remainingCount, PAGE_SIZE))
        .withParameter("cursor", cursor);
  }

  /** Passes every entry of a paged listing to {@code entryConsumer}. */
  public void forEachEntry(ApiRequest request, Consumer<JsonNode> entryConsumer) {
    forEachPage(request, Long.MAX_VALUE, page -> page.path("entries").forEach(entryConsumer));
  }

  /** Returns the entries of a paged listing, so that a slow consumer needs no cursor. */
  public SpooledList<JsonNode> fetchEntries(ApiRequest request) {
    SpooledList<JsonNode> entries = new SpooledList<>(Json.SPOOL_CODEC);
    forEachEntry(request, entries::add);
    return entries;
  }

  /** Sends {@code request} and returns the successful response, whose body the caller closes. */
  public HttpURLConnection openResponse(ApiRequest request) {

    Endpoint usedEndpoint = readEndpoint();
    try {
      return exchange(usedEndpoint, request);
    } catch (ConnectException e) {
      // A restarted device has written its new address. The request was not delivered.
      endpoint = readEndpoint();
      if (endpoint.equals(usedEndpoint)) {
        throw createNotRunningFailure();
      }
      return openResponse(request);
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  private HttpURLConnection exchange(Endpoint target, ApiRequest request) throws IOException {
    if (allowStale) {
      request.withParameter("allow_stale", true);
    }
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create(target.url() + request.getTarget()).toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestMethod(request.getMethod());
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setReadTimeout((int) request.getReadTimeout().toMillis());
    connection.setRequestProperty("Authorization", "Bearer " + target.processToken());
    request.getHeaders().forEach(connection::setRequestProperty);
    String requestToken = sessionToken;
    if (requestToken != null) {
      connection.setRequestProperty(SessionGate.HEADER, requestToken);
    }
    int status =
        request.getReadTimeout().isZero()
            ? awaitStatusWhileAlive(connection, request)
            : awaitStatus(connection, request);
    if (status == HttpURLConnection.HTTP_UNAUTHORIZED) {
      // The token is outdated, or another program has taken the port.
      throw new ConnectException("the token was refused");
    }
    String responseToken = connection.getHeaderField(SessionGate.HEADER);
    if (responseToken != null) {
      sessionToken = responseToken;
    }
    if (status / 100 != 2) {
      throw readProblem(connection, status);
    }
    return connection;
  }

  private int awaitStatusWhileAlive(HttpURLConnection connection, ApiRequest request)
      throws IOException {
    // Another client, so that a late reply does not replace the session token of this one.
    LivenessMonitor monitor =
        new LivenessMonitor(
            connection, () -> create(home, null, false).sendRequest(ApiRequest.get("/v1/status")));
    try (monitor) {
      return awaitStatus(connection, request);
    } catch (IOException e) {
      throw monitor.hasTimedOut() ? new SocketTimeoutException("no reply to /v1/status") : e;
    }
  }

  /** Sends the body of {@code request}, and returns the response's HTTP status code. */
  private static int awaitStatus(HttpURLConnection connection, ApiRequest request)
      throws IOException {
    JsonNode body = request.getBody();
    if (body != null) {
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/json");
      try (OutputStream output = connection.getOutputStream()) {
        output.write(Json.formatJson(body).getBytes(UTF_8));
      }
    }
    ApiRequest.Content content = request.getContent();
    if (content != null) {
      sendContent(connection, content);
    }
    return connection.getResponseCode();
  }

  private static void sendContent(HttpURLConnection connection, ApiRequest.Content content)
      throws IOException {
    connection.setDoOutput(true);
    connection.setRequestProperty("Content-Type", "application/octet-stream");
    connection.setFixedLengthStreamingMode(content.length());
    try (OutputStream output = connection.getOutputStream()) {
      content.writer().writeContent(output);
    }
  }

  private CommandException readProblem(HttpURLConnection connection, int status)
      throws IOException {
    String fallback = "%s answered with HTTP status %d".formatted(getUrl(), status);
    try (InputStream input = connection.getErrorStream()) {
      if (input == null || !String.valueOf(connection.getContentType()).contains("json")) {
        return new CommandException(fallback);
      }
      JsonNode problem = Json.parseJson(input);
      return CommandException.ofProblem(
          problem.path("code").asText(), problem.path("detail").asText(fallback));
    }
  }

  /** Fails unless the device is bound to the port, which any local user may bind after a crash. */
  private Endpoint readEndpoint() {
    Path file = home.resolve("api.json");
    try (InputStream input = Files.newInputStream(file)) {
      JsonNode document = Json.parseJson(input);
      String url = document.path("url").asText();
      Matcher urlMatcher = URL_PATTERN.matcher(url);
      if (!urlMatcher.matches()) {
        throw new CommandException(file + " has no \"url\": restart \"hometree serve\"");
      }
      if (!StateLock.isPortLocked(home, Integer.parseInt(urlMatcher.group(1)))) {
        throw createNotRunningFailure();
      }
      String token = document.path("token").asText();
      // A device that was started before an upgrade has no process token.
      return new Endpoint(url, token, document.path("process_token").asText(token));
    } catch (NoSuchFileException e) {
      throw createNotRunningFailure();
    } catch (IOException e) {
      throw new CommandException("cannot read " + file + ": " + Formats.formatIoFailure(e), e);
    }
  }

  private CommandException createNotRunningFailure() {
    return new CommandException(
        StateDirectory.isInitialized(home)
            ? "the device in %s is not running: start it with \"hometree serve\"".formatted(home)
            : home
                + " holds no device: run \"hometree init --name NAME\" or \"hometree join CODE"
                + " --name NAME\", then \"hometree serve\"; or name another directory with --home");
  }

  private CommandException createFailure(IOException cause) {
    String failureDescription =
        cause instanceof SocketTimeoutException
            ? "did not answer in time"
            : "closed the connection (" + Formats.formatIoFailure(cause) + ")";
    return new CommandException(
        "the device at %s %s: see the logs in %s"
            .formatted(getUrl(), failureDescription, home.resolve(Logging.DIRECTORY_NAME)),
        cause);
  }
}

package hometree.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Builds one request for {@link ApiClient}. */
public final class ApiRequest {
  /** Long enough for a disk to spin up; short enough to report a frozen device. */
  private static final Duration DEFAULT_READ_TIMEOUT = Duration.ofSeconds(60);

  /** Writes a binary body. */
  @FunctionalInterface
  public interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  record Content(long length, ContentWriter writer) {}

  private final String method;
  private final String endpoint;
  private final Map<String, String> parameters = new LinkedHashMap<>();
  private final Map<String, String> headers = new LinkedHashMap<>();
  private @Nullable JsonNode body;
  private @Nullable Content content;
  private Duration readTimeout;

  public ApiRequest(String method, String endpoint) {
    this.method = method;
    this.endpoint = endpoint;
    readTimeout = waitsForBulkWork() ? Duration.ZERO : DEFAULT_READ_TIMEOUT;
  }

  /** A change of a volume or a backup is answered after a rescan, a plan or a pass over copies. */
  private boolean waitsForBulkWork() {
    return !method.equals("GET")
        && (endpoint.startsWith("/v1/volumes") || endpoint.startsWith("/v1/backups"));
  }

  public static ApiRequest get(String endpoint) {
    return new ApiRequest("GET", endpoint);
  }

  public static ApiRequest post(String endpoint) {
    return new ApiRequest("POST", endpoint);
  }

  /** Sets a query parameter, or removes it if {@code value} is null. */
  public ApiRequest withParameter(String name, @Nullable Object value) {
    if (value == null) {
      parameters.remove(name);
    } else {
      parameters.put(name, value.toString());
    }
    return this;
  }

  /** Sets the {@code path} parameter to a path in the tree, as the user typed it. */
  public ApiRequest withPath(String path) {
    return withParameter("path", Entries.normalizePath(path));
  }

  ApiRequest withHeader(String name, String value) {
    headers.put(name, value);
    return this;
  }

  public ApiRequest withBody(JsonNode body) {
    this.body = body;
    return this;
  }

  /** Makes the content of {@code file} the body. */
  public ApiRequest withUpload(Path file) throws IOException {
    return withContent(Files.size(file), output -> Files.copy(file, output));
  }

  /** Makes the {@code length} bytes that {@code writer} writes the body. */
  public ApiRequest withContent(long length, ContentWriter writer) {
    content = new Content(length, writer);
    return this;
  }

  /** Sets the longest silence to accept; zero, for work whose duration depends on the data. */
  public ApiRequest withReadTimeout(Duration readTimeout) {
    this.readTimeout = readTimeout;
    return this;
  }

  String getMethod() {
    return method;
  }

  /** Returns the endpoint with the encoded query. */
  String getTarget() {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    parameters.forEach((name, value) -> query.add(name + "=" + URLEncoder.encode(value, UTF_8)));
    return endpoint + query;
  }

  Map<String, String> getHeaders() {
    return headers;
  }

  @Nullable JsonNode getBody() {
    return body;
  }

  @Nullable Content getContent() {
    return content;
  }

  Duration getReadTimeout() {
    return readTimeout;
  }
}

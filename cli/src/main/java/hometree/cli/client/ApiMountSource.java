package hometree.cli.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import hometree.cli.output.CommandException;
import hometree.http.Timestamps;
import hometree.model.ErrorCode;
import hometree.mount.MountSource;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a mount from the HTTP API, so that the mount shares the device's read path and session
 * guarantee, and survives its restart. Symbolic links are left out, since their targets are
 * unknown.
 */
public final class ApiMountSource implements MountSource {
  /** A frozen device must not hang the programs that use the mount. */
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(3);

  /** File managers poll the size of every mount, and a total visits every file. */
  private static final Duration TOTAL_REFRESH_INTERVAL = Duration.ofMinutes(1);

  private final ApiClient client;
  private final OpenResponses responses = new OpenResponses();
  private final AtomicLong totalDueNanos = new AtomicLong(System.nanoTime());
  private volatile long totalBytes;

  public ApiMountSource(ApiClient client) {
    this.client = client;
  }

  @Override
  public @Nullable Entry findEntry(String path) {
    try {
      ApiRequest request =
          ApiRequest.get("/v1/stat").withPath(path).withReadTimeout(LOOKUP_TIMEOUT);
      return client.sendRequest(request, ApiMountSource::parseEntry).orElse(null);
    } catch (CommandException e) {
      if (isAbsence(e)) {
        return null;
      }
      throw e;
    }
  }

  @Override
  public @Nullable String findPath(String id) {
    try {
      ApiRequest request =
          ApiRequest.get("/v1/stat").withParameter("id", id).withReadTimeout(LOOKUP_TIMEOUT);
      return client.sendRequest(request).path("path").textValue();
    } catch (CommandException e) {
      if (isAbsence(e)) {
        return null;
      }
      throw e;
    }
  }

  @Override
  public Page listEntries(String path, @Nullable String cursor, int maxEntryCount) {
    return client.sendRequest(
        Entries.createListRequest(path)
            .withParameter("limit", maxEntryCount)
            .withParameter("cursor", cursor),
        ApiMountSource::parsePage);
  }

  @Override
  public List<Entry> listEntriesFrom(String path, long offset, int maxEntryCount) {
    ApiRequest request =
        Entries.createListRequest(path)
            .withParameter("limit", maxEntryCount)
            .withParameter("offset", offset);
    try {
      return client.sendRequest(request, ApiMountSource::parsePage).entries();
    } catch (CommandException e) {
      if (isAbsence(e)) {
        return List.of();
      }
      throw e;
    }
  }

  private static boolean isAbsence(CommandException failure) {
    return failure.hasCode(ErrorCode.NOT_FOUND)
        || failure.hasCode(ErrorCode.INVALID_PATH)
        || failure.hasCode(ErrorCode.NOT_A_DIRECTORY);
  }

  @Override
  public OpenFile openFile(String path, Entry entry) {
    return responses.addFile(
        new RemoteFile(
            client, ApiRequest.get("/v1/content").withParameter("id", entry.id()), path));
  }

  @Override
  public @Nullable String getSessionToken() {
    return client.getSessionToken();
  }

  @Override
  public long getTotalBytes() {
    long nowNanos = System.nanoTime();
    long dueNanos = totalDueNanos.get();
    if (nowNanos - dueNanos >= 0
        && totalDueNanos.compareAndSet(dueNanos, nowNanos + TOTAL_REFRESH_INTERVAL.toNanos())) {
      try {
        ApiRequest request =
            ApiRequest.get("/v1/du").withPath("/Devices").withReadTimeout(LOOKUP_TIMEOUT);
        totalBytes = client.sendRequest(request).path("byte_count").asLong();
      } catch (CommandException e) {
        // The last total stays, because a stopped device must not make "df" fail.
      }
    }
    return totalBytes;
  }

  @Override
  public boolean isFileChange(RuntimeException failure) {
    return failure instanceof CommandException problem
        && (problem.hasCode(ErrorCode.REVISION_CHANGED) || problem.hasCode(ErrorCode.NOT_FOUND));
  }

  /** Builds no JSON tree, whose garbage would pause the listing. */
  private static Page parsePage(JsonParser parser) throws IOException {
    List<Entry> entries = new ArrayList<>();
    String nextCursor = null;
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      parser.nextToken();
      switch (field) {
        case "entries" -> {
          while (parser.nextToken() == JsonToken.START_OBJECT) {
            parseEntry(parser).ifPresent(entries::add);
          }
        }
        case "next_cursor" -> nextCursor = parser.getValueAsString();
        default -> parser.skipChildren();
      }
    }
    return new Page(entries, nextCursor);
  }

  private static Optional<Entry> parseEntry(JsonParser parser) throws IOException {
    String id = "";
    String name = "";
    String type = "";
    long size = 0;
    String modified = null;
    for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
      parser.nextToken();
      switch (field) {
        case "id" -> id = parser.getText();
        case "name" -> name = parser.getText();
        case "type" -> type = parser.getText();
        case "size" -> size = parser.getValueAsLong();
        case "modified" -> modified = parser.getValueAsString();
        default -> parser.skipChildren();
      }
    }
    Instant modifiedTime = modified == null ? Instant.EPOCH : Timestamps.parseInstant(modified);
    return type.equals("symlink")
        ? Optional.empty()
        : Optional.of(new Entry(id, name, type.equals("directory"), size, modifiedTime));
  }
}

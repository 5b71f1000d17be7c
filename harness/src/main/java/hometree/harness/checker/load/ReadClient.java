package hometree.harness.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.harness.checker.history.Event;
import hometree.harness.checker.history.Event.Failure;
import hometree.harness.checker.history.Event.Read;
import hometree.harness.client.ApiClient;
import hometree.harness.client.ApiResponse;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;

/** Reads content files, whole or in ranges, and compares every byte that arrives. */
final class ReadClient {
  /** A request; {@code length} is 0 for the whole file and {@code ifRange} may be empty. */
  private record Range(int offset, int length, String ifRange) {}

  private final CheckedDevice device;
  private final Random random;
  private final Map<ContentFile, String> lastEntityTags = new HashMap<>();

  ReadClient(CheckedDevice device, Random random) {
    this.device = device;
    this.random = random;
  }

  /** Returns whether any bytes arrived. */
  boolean readRandomFile() {
    ContentFile file =
        new ContentFile(
            random.nextInt(device.plan.deviceCount()), random.nextInt(Plan.CONTENT_FILE_COUNT));
    int offset = random.nextInt(file.getSize(0) - ContentFile.MIN_RANGE_BYTES);
    int length = random.nextInt(ContentFile.MIN_RANGE_BYTES, file.getSize(0) - offset + 1);
    Range range =
        switch (random.nextInt(3)) {
          case 0 -> new Range(0, 0, "");
          case 1 -> new Range(offset, length, "");
          default -> new Range(offset, length, lastEntityTags.getOrDefault(file, ""));
        };
    return readFile(file, range, random.nextInt(4) == 0) != ContentFile.UNKNOWN_VERSION;
  }

  /** Returns the version that was read, or {@link ContentFile#UNKNOWN_VERSION}. */
  int readWholeFile(ContentFile file) {
    return readFile(file, new Range(0, 0, ""), false);
  }

  private int readFile(ContentFile file, Range range, boolean usesWebDav) {
    String path = Plan.CONTENT_FOLDER + "/" + file.getName();
    ApiResponse details =
        device.tryRequests(
            "stat", false, () -> device.getClient().requestStat(path).requireSuccess());
    if (details == null) {
      return ContentFile.UNKNOWN_VERSION;
    }
    // The device would take a range for the resumption of the same program's earlier download.
    ApiClient client =
        device
            .getClient(CheckedDevice.getToken(details))
            .withHeader("User-Agent", "checker-" + Event.getCurrentMicros());
    if (range.length() > 0) {
      client =
          client.withHeader(
              "Range", "bytes=" + range.offset() + "-" + (range.offset() + range.length() - 1));
    }
    if (!range.ifRange().isEmpty()) {
      client = client.withHeader("If-Range", range.ifRange());
    }
    int incarnation = device.getIncarnation();
    long startMicros = Event.getCurrentMicros();
    Download download = Download.fetch(client, (usesWebDav ? "/dav" : "/v1/content?path=") + path);
    long endMicros = Event.getCurrentMicros();
    String code = download.findFailureCode();
    if (code != null) {
      device.recorder.recordEvent(
          new Failure(
              device.index,
              device.confirmIncarnation(incarnation),
              download.hasContent() ? "transfer" : "read",
              false,
              code,
              path + ": " + download.describeFailure(),
              file.owner(),
              download.hasContent() ? download.getBody().length : 0,
              startMicros,
              Math.max(startMicros, download.getProgressMicros()),
              endMicros));
    }
    if (!download.hasContent()
        || (code != null && download.getBody().length < ContentFile.MIN_RANGE_BYTES)) {
      return ContentFile.UNKNOWN_VERSION;
    }
    byte[] body = download.getBody();
    int offset = download.isPartial() ? range.offset() : 0;
    int version = file.findVersion(body, offset);
    String entityTag = download.getHeader("ETag");
    lastEntityTags.put(file, entityTag);
    JsonNode listed = details.parseJson();
    device.recorder.recordEvent(
        new Read(
            device.index,
            file.owner(),
            file.index(),
            listed.path("revision").asText(),
            ContentFile.parseVersion(Instant.parse(listed.path("modified").asText())),
            download.getHeader("Hometree-Revision"),
            entityTag,
            version,
            body.length,
            describeMismatch(file, version, range, download),
            startMicros,
            download.getFirstByteMicros(),
            endMicros));
    return code == null ? version : ContentFile.UNKNOWN_VERSION;
  }

  private static String describeMismatch(
      ContentFile file, int version, Range range, Download download) {
    if (version == ContentFile.UNKNOWN_VERSION) {
      return "the first bytes belong to no version";
    }
    byte[] expected = file.generateBytes(version);
    boolean isRangeExpected =
        range.length() > 0
            && (range.ifRange().isEmpty() || range.ifRange().equals(download.getHeader("ETag")));
    if (download.isPartial() != isRangeExpected) {
      return "the status does not fit " + range;
    }
    if (isRangeExpected) {
      int end = range.offset() + range.length();
      if (!download
          .getHeader("Content-Range")
          .equals("bytes %d-%d/%d".formatted(range.offset(), end - 1, expected.length))) {
        return "Content-Range is " + download.getHeader("Content-Range") + " for " + range;
      }
      expected = Arrays.copyOfRange(expected, range.offset(), end);
    }
    int position = Arrays.mismatch(expected, download.getBody());
    boolean isReportedTruncation =
        download.findFailureCode() != null && position == download.getBody().length;
    if (position >= 0 && !isReportedTruncation) {
      return "byte " + position + " of the body differs";
    }
    Instant modified =
        ZonedDateTime.parse(
                download.getHeader("Last-Modified"), DateTimeFormatter.RFC_1123_DATE_TIME)
            .toInstant();
    // An overwritten file has the time of the write until its mtime is set back.
    return file.isOverwritten() || modified.equals(file.getModifiedTime(version))
        ? ""
        : "Last-Modified is " + modified;
  }
}

package hometree.harness.checker.load;

import com.fasterxml.jackson.databind.JsonNode;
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
  record Range(int offset, int length, String ifRange) {}

  /** With more, the device's table of 1,024 responses may evict a model's last one. */
  private static final int MAX_REMEMBERED_MODEL_COUNT = 250;

  /** A failure code that no fault explains. */
  private static final String UNCHANGED_FILE_REFUSED = "unchanged_file_refused";

  private final CheckedDevice device;
  private final Random random;
  private final Map<ContentFile, String> lastEntityTags = new HashMap<>();
  private final Map<String, ResumptionModel> modelsByUrl = new HashMap<>();
  private int modelCount;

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

  int readFile(ContentFile file, Range range, boolean usesWebDav) {
    String path = Plan.CONTENT_FOLDER + "/" + file.getName();
    ApiResponse details =
        device.tryRequests(
            "stat", false, () -> device.getClient().requestStat(path).requireSuccess());
    if (details == null) {
      return ContentFile.UNKNOWN_VERSION;
    }
    ApiClient client = device.getClient(CheckedDevice.getToken(details));
    if (range.length() > 0) {
      client =
          client.withHeader(
              "Range", "bytes=" + range.offset() + "-" + (range.offset() + range.length() - 1));
    }
    if (!range.ifRange().isEmpty()) {
      client = client.withHeader("If-Range", range.ifRange());
    }
    int incarnation = device.getIncarnation();
    String url = (usesWebDav ? "/dav" : "/v1/content?path=") + path;
    ResumptionModel model = modelsByUrl.containsKey(url) ? modelsByUrl.get(url) : replaceModel(url);
    Download download = Download.fetch(client.withHeader("User-Agent", model.userAgent), url);
    boolean mayResume = range.length() > 0 && range.ifRange().isEmpty();
    if (mayResume && ResumptionModel.isRefusal(download)) {
      // Another User-Agent must get the range, and its entity tag shows whether the file changed.
      Download refusal = download;
      ResumptionModel refusedModel = model;
      model = replaceModel(url);
      download = Download.fetch(client.withHeader("User-Agent", model.userAgent), url);
      if (!refusedModel.allowsRefusal(download.getHeader("ETag"))) {
        recordFailure(file, path, refusal, UNCHANGED_FILE_REFUSED, incarnation);
      } else if (!refusedModel.hasResponses()) {
        recordFailure(file, path, refusal, "revision_changed", incarnation);
      }
    }
    boolean isSpliced =
        mayResume
            && range.offset() > 0
            && modelCount <= MAX_REMEMBERED_MODEL_COUNT
            && model.requiresRefusal(download.getHeader("ETag"), device.getIncarnation());
    if (range.ifRange().isEmpty()) {
      model.addResponse(download, incarnation);
    }
    String code = download.findFailureCode();
    if (code != null) {
      recordFailure(file, path, download, code, incarnation);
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
            isSpliced
                ? "a range without If-Range follows a response of another version"
                : describeMismatch(file, version, range, download),
            download.getStartMicros(),
            download.getFirstByteMicros(),
            download.getEndMicros()));
    return code == null ? version : ContentFile.UNKNOWN_VERSION;
  }

  private ResumptionModel replaceModel(String url) {
    ResumptionModel model = new ResumptionModel();
    modelsByUrl.put(url, model);
    modelCount++;
    return model;
  }

  private void recordFailure(
      ContentFile file, String path, Download download, String code, int incarnation) {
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
            download.getStartMicros(),
            Math.max(download.getStartMicros(), download.getProgressMicros()),
            download.getEndMicros()));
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

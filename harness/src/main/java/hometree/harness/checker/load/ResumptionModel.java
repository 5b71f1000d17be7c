package hometree.harness.checker.load;

import hometree.harness.checker.history.Event;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/**
 * The responses that one {@code User-Agent} got for one URL without {@code If-Range}, which decide
 * whether the device may or must refuse its next such range.
 */
final class ResumptionModel {
  final String userAgent = "checker-" + UUID.randomUUID();

  private final Set<String> entityTags = new HashSet<>();
  private String lastEntityTag = "";
  private int lastIncarnation = Event.UNKNOWN_INCARNATION;

  /** A request without content may have started a response of any version. */
  private boolean hasUnknownResponse;

  static boolean isRefusal(Download download) {
    return "revision_changed".equals(download.findFailureCode())
        && download.describeFailure().contains("send If-Range");
  }

  boolean hasResponses() {
    return !entityTags.isEmpty();
  }

  void addResponse(Download download, int incarnation) {
    hasUnknownResponse |= !download.hasContent();
    lastEntityTag = download.getHeader("ETag");
    lastIncarnation = incarnation;
    entityTags.add(lastEntityTag);
  }

  /**
   * Returns false if all responses had the current {@code entityTag}. A first request may be
   * refused, because {@code HttpClient} silently repeats one whose connection closed without a
   * response.
   */
  boolean allowsRefusal(String entityTag) {
    return hasUnknownResponse || !entityTags.equals(Set.of(entityTag));
  }

  boolean requiresRefusal(String entityTag, int incarnation) {
    return !hasUnknownResponse
        && incarnation == lastIncarnation
        && !entityTag.equals(lastEntityTag);
  }
}

package hometree.webdav;

import hometree.http.ContentSender;
import hometree.http.Exchange;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.tree.Entry;
import hometree.upload.Operation;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpDateTime;
import org.jspecify.annotations.Nullable;

/** Evaluates the preconditions of RFC 9110 for a write. The host then holds it to the result. */
final class WriteConditions {
  private WriteConditions() {}

  /** Returns whether the request may only create its file. */
  static boolean forbidsExisting(Exchange exchange) {
    return "*".equals(exchange.findHeader("If-None-Match"));
  }

  /**
   * Throws {@code PRECONDITION_FAILED} unless {@code existing} meets the request's conditions, and
   * returns the version that the host must still have; see {@link Operation#ANY_VERSION}.
   */
  static Id checkConditions(Exchange exchange, @Nullable Entry existing) {
    String ifMatch = exchange.findListHeader("If-Match");
    if (existing == null) {
      requireCondition("If-Match", ifMatch == null);
      return Id.NONE;
    }
    Id version = Id.NONE;
    String tag = ContentSender.formatEntityTag(existing.contentVersion());
    String date = exchange.findHeader("If-Unmodified-Since");
    long limitMillis = date == null ? -1 : HttpDateTime.parseToEpoch(date);
    if (ifMatch != null) {
      requireCondition("If-Match", containsTag(ifMatch, tag));
      version = ifMatch.strip().equals("*") ? Operation.ANY_VERSION : existing.contentVersion();
    } else if (limitMillis != -1) {
      requireCondition(
          "If-Unmodified-Since",
          Math.floorDiv(existing.modifiedMillis(), 1000) <= limitMillis / 1000);
      version = existing.contentVersion();
    }
    String ifNoneMatch = exchange.findListHeader("If-None-Match");
    if (ifNoneMatch != null) {
      requireCondition("If-None-Match", !containsTag(ifNoneMatch, tag));
      version = existing.contentVersion();
    }
    return version;
  }

  private static boolean containsTag(String tags, String tag) {
    return Stream.of(tags.split(",", -1))
        .map(String::strip)
        .anyMatch(item -> item.equals("*") || item.endsWith(tag));
  }

  private static void requireCondition(String header, boolean isMet) {
    if (!isMet) {
      throw new HometreeException(
          ErrorCode.PRECONDITION_FAILED, "the file does not meet the request's " + header);
    }
  }
}

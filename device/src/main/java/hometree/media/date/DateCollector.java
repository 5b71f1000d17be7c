package hometree.media.date;

import hometree.model.HouseholdZone;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Keeps the valid date with the best {@link Evidence}; among equals, the first one. */
final class DateCollector {
  private static final String TIME =
      "(?<hour>\\d\\d?):(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:\\.\\d+)?)?(?<utc>Z| GMT)?";

  /** EXIF and ISO 8601; C's {@code ctime}, which AVI uses; and RFC 1123, which PNG uses. */
  private static final List<Pattern> FORMATS =
      List.of(
          Pattern.compile(
              "(?<year>\\d{4})(?:[-:/.] ?(?<month>\\d\\d?)(?:[-:/.] ?(?<day>\\d\\d?)(?:[T :/]+"
                  + TIME
                  + ")?)?)?(?!\\d)"),
          Pattern.compile("\\w{3} (?<month>\\w{3}) +(?<day>\\d\\d?) " + TIME + " (?<year>\\d{4})"),
          Pattern.compile(
              "(?:\\w{3},? )?(?<day>\\d\\d?) (?<month>\\w{3}) (?<year>\\d{4}) " + TIME));

  private static final List<String> MONTH_NAMES =
      List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

  /** An unset text field reads as the year 0. The first photograph dates from 1826. */
  private static final int MIN_YEAR = 1826;

  /** An unset binary field reads as the start of 1601, 1904 or 1970. */
  private static final long MIN_EPOCH_SECONDS = 86_400;

  static final long QUICKTIME_EPOCH_SECONDS =
      Instant.parse("1904-01-01T00:00:00Z").getEpochSecond();

  private static final long MAX_EPOCH_SECONDS =
      Instant.parse("9999-12-31T00:00:00Z").getEpochSecond();

  private final HouseholdZone zone;
  private @Nullable CaptureDate best;

  /** Converts UTC times to local time in {@code zone}. */
  DateCollector(HouseholdZone zone) {
    this.zone = zone;
  }

  @Nullable CaptureDate findBest() {
    return best;
  }

  /** Returns whether a date with {@code evidence} would replace the current one. */
  boolean accepts(Evidence evidence) {
    return best == null || evidence.compareTo(best.evidence()) < 0;
  }

  void addLocalTime(Evidence evidence, LocalDateTime time) {
    if (accepts(evidence) && time.getYear() >= MIN_YEAR) {
      best = new CaptureDate(time, evidence);
    }
  }

  void addUtcTime(Evidence evidence, long epochSeconds) {
    // No video container or camera's file name is older than 1970, but a scanned photo is.
    boolean mayPrecedeEpoch =
        evidence.compareTo(Evidence.OTHER_SIDECAR) <= 0 && epochSeconds != QUICKTIME_EPOCH_SECONDS;
    long distanceSeconds = mayPrecedeEpoch ? Math.abs(epochSeconds) : epochSeconds;
    if (distanceSeconds >= MIN_EPOCH_SECONDS && distanceSeconds <= MAX_EPOCH_SECONDS) {
      addLocalTime(evidence, zone.toLocalTime(Instant.ofEpochSecond(epochSeconds)));
    }
  }

  /**
   * Adds the date at the start of {@code text}. A time with a numeric offset is local as written.
   * Omitted fields, as in XMP's {@code 1985-06}, take their lowest value.
   */
  void addText(Evidence evidence, @Nullable String text) {
    if (text == null || !accepts(evidence)) {
      return;
    }
    for (Pattern format : FORMATS) {
      Matcher match = format.matcher(text.trim());
      if (match.lookingAt()) {
        addMatch(evidence, match, parseField(match, "hour", 0), match.group("utc") != null);
        return;
      }
    }
  }

  /** Adds the groups year, month, day, minute and second of {@code match}, if they form a date. */
  void addMatch(Evidence evidence, Matcher match, int hour, boolean isUtc) {
    LocalDateTime time;
    try {
      time =
          LocalDateTime.of(
              parseField(match, "year", 0),
              parseField(match, "month", 1),
              parseField(match, "day", 1),
              hour,
              parseField(match, "minute", 0),
              parseField(match, "second", 0));
    } catch (DateTimeException | NumberFormatException e) {
      return;
    }
    if (isUtc) {
      addUtcTime(evidence, time.toEpochSecond(ZoneOffset.UTC));
    } else {
      addLocalTime(evidence, time);
    }
  }

  static int parseField(Matcher match, String group, int defaultValue) {
    String text = match.namedGroups().containsKey(group) ? match.group(group) : null;
    if (text == null) {
      return defaultValue;
    }
    int monthIndex =
        Character.isDigit(text.charAt(0)) ? -1 : MONTH_NAMES.indexOf(text.toLowerCase(Locale.ROOT));
    return monthIndex < 0 ? Integer.parseInt(text) : monthIndex + 1;
  }
}

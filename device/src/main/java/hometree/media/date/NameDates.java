package hometree.media.date;

import java.text.Normalizer;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the dates that cameras, messengers and screenshot tools put into file names. */
final class NameDates {
  /**
   * A year, month and day with one separator throughout, then optionally a word such as "at" and a
   * time. It starts a word or follows a word of letters, so it is never the middle of a hash.
   */
  private static final Pattern DATE =
      Pattern.compile(
          "(?<![\\p{L}\\d])\\p{L}*+(?<year>(?:19|20)\\d\\d)(?<separator>[-_. ]?)(?<month>\\d\\d)"
              + "\\k<separator>(?<day>\\d\\d)"
              + "(?:(?<infix>[-_T ,]{0,3}|(?: \\p{L}{1,5}(?:\\.|\\(s\\))?){1,2} | (?:[上下]午|午[前後]))"
              + "(?<hour>[01]\\d|2[0-3]|\\d(?=[-.:]))[-_.:h ]?(?<minute>[0-5]\\d)[-_.:m ]?"
              + "(?<second>[0-5]\\d)\\d{0,3}(?!\\d)"
              // Before a capital letter, "am" is the German preposition.
              + "(?:(?! am \\p{Lu})\\h?(?<meridiem>[AaPp])(?:\\.\\h?)?[Mm](?![\\p{IsLatin}\\d]))?"
              + "|(?![\\p{L}\\d]))");

  /** Korean, Chinese and Japanese put AM and PM before the time. */
  private static final Map<String, Integer> OFFSET_HOURS_BY_MERIDIEM =
      Map.of("오전", 0, "오후", 12, "上午", 0, "下午", 12, "午前", 0, "午後", 12);

  private static final String MONTH_NAME =
      "(?=(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
          + "|sept?|september|oct(?:ober)?|(?:nov|dec)(?:ember)?)\\P{L})(?<month>\\p{L}{3})\\p{L}*+\\.?";

  /**
   * Days that end with the year. Two numbers count only if their order is evident: from dots, or
   * because one is above 12.
   */
  private static final List<Pattern> YEAR_LAST_DAYS =
      Stream.of(
              "(?<day>\\d\\d?)(?:st|nd|rd|th)?[-_ ]" + MONTH_NAME + ",?[-_ ]",
              MONTH_NAME + "[-_ ](?<day>\\d\\d?)(?:st|nd|rd|th)?,?[-_ ]",
              "(?<day>\\d\\d)\\.(?<month>\\d\\d)\\.",
              "(?<day>1[3-9]|[23]\\d)[-_](?<month>\\d\\d?)[-_]",
              "(?<month>\\d\\d?)[-_.](?<day>1[3-9]|[23]\\d)[-_.]")
          .map(day -> "(?<![\\p{L}\\d]|\\d[-.])" + day + "(?<year>(?:19|20)\\d\\d)(?![\\p{L}\\d])")
          .map(regex -> Pattern.compile(regex, Pattern.CASE_INSENSITIVE))
          .toList();

  private static final Pattern EPOCH_MILLIS =
      Pattern.compile("(?<![\\p{L}\\d])\\p{L}*+(1[3-9]\\d{8})\\d{3}(?![\\p{L}\\d])");

  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** Google's Pixel camera names files in UTC. */
  private static final String UTC_PREFIX = "PXL_";

  private NameDates() {}

  static void collectDates(String name, DateCollector dates) {
    String text = UUID.matcher(name).replaceAll("");
    Matcher date = DATE.matcher(text);
    while (date.find()) {
      int hour = DateCollector.parseField(date, "hour", 0);
      String meridiem = date.group("meridiem");
      if (meridiem != null && hour <= 12) {
        hour = hour % 12 + (meridiem.equalsIgnoreCase("p") ? 12 : 0);
      } else if (date.group("infix") != null) {
        Integer offsetHours =
            OFFSET_HOURS_BY_MERIDIEM.get(
                Normalizer.normalize(date.group("infix").strip(), Normalizer.Form.NFC));
        hour = offsetHours == null ? hour : hour % 12 + offsetHours;
      }
      boolean hasTime = date.group("hour") != null;
      Evidence evidence = hasTime ? Evidence.NAME_TIME : Evidence.NAME_DAY;
      dates.addMatch(evidence, date, hour, hasTime && name.startsWith(UTC_PREFIX));
    }
    for (Pattern pattern : YEAR_LAST_DAYS) {
      Matcher day = pattern.matcher(text);
      if (dates.accepts(Evidence.NAME_DAY) && day.find()) {
        dates.addMatch(Evidence.NAME_DAY, day, 0, false);
      }
    }
    Matcher millis = EPOCH_MILLIS.matcher(text);
    if (millis.find()) {
      // Messengers name a file after the time of its download, which is weak evidence.
      dates.addUtcTime(Evidence.NAME_DAY, Long.parseLong(millis.group(1)));
    }
  }
}

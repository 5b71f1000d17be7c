package hometree.media.date;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Erases a video's title, comment, cover art and similar tags, whose dates are not capture dates.
 */
final class FreeTextTags {
  private static final String MOVIE_TYPES =
      "\\xa9(?:cmt|nam|des|inf|alb|ART|lyr|cpy|too|swr|enc|gen|wrt|com|grp|aut|key)"
          + "|desc|ldes|titl|dscp|cprt|keyw|aART|tvsh|tven|tvnn|auth|gnre|albm|perf|chpl|covr";

  /** An entry of QuickTime's {@code keys} box. Its 1-based index is the type of its value's box. */
  private static final Pattern MOVIE_KEY =
      Pattern.compile("\\x00{3}[^\\x00]mdta(?<name>[ -~]{1,247})");

  private static final Pattern FREE_TEXT_KEY =
      Pattern.compile(
          "(?i)(?:comment|title|description|synopsis|information|displayname|album|artist"
              + "|copyright|keywords|software|encoder|author|genre|composer|grouping|lyrics|show"
              + "|episode_id|network)$");

  private static final int MAX_KEY_COUNT = 255;

  private static final Pattern RIFF_TAG =
      Pattern.compile("I(?:CMT|NAM|SBJ|PRD|ART|COP|KEY|SFT)(?<size>..\\x00\\x00)", Pattern.DOTALL);

  private FreeTextTags() {}

  /** Returns {@code boxes}, the Latin-1 bytes of an MP4 metadata box, with those tags zeroed. */
  static String eraseMovieTags(String boxes) {
    StringJoiner types =
        new StringJoiner("|", "(?<size>\\x00\\x00..|\\x00...(?=covr))(?:", ")").add(MOVIE_TYPES);
    Matcher key = MOVIE_KEY.matcher(boxes);
    for (int index = 1; index <= MAX_KEY_COUNT && key.find(); index++) {
      if (FREE_TEXT_KEY.matcher(key.group("name")).find()) {
        types.add("\\x00{3}\\x%02x(?=.{4}data)".formatted(index));
      }
    }
    Pattern header = Pattern.compile(types.toString(), Pattern.DOTALL);
    return eraseTags(boxes, header, ByteOrder.BIG_ENDIAN, true);
  }

  /** Returns {@code chunks}, the Latin-1 bytes of an AVI header, with those tags zeroed. */
  static String eraseRiffTags(String chunks) {
    return eraseTags(chunks, RIFF_TAG, ByteOrder.LITTLE_ENDIAN, false);
  }

  private static String eraseTags(
      String text, Pattern header, ByteOrder order, boolean sizeIncludesHeader) {
    ByteBuffer bytes = ByteBuffer.wrap(text.getBytes(ISO_8859_1)).order(order);
    char[] erased = text.toCharArray();
    Matcher tag = header.matcher(text);
    int position = 0;
    while (tag.find(position)) {
      int end = (sizeIncludesHeader ? tag.start() : tag.end()) + bytes.getInt(tag.start("size"));
      position = Math.clamp(end, tag.end(), erased.length);
      Arrays.fill(erased, tag.end(), position, '\0');
    }
    return new String(erased);
  }
}

package hometree.cli.command;

import java.util.List;
import java.util.regex.Pattern;

/** Reads tags as people type them. The page's {@code tag-text.js} does the same. */
final class TagText {
  /** A comma between digits, and a "#" that starts no word, are part of a tag. */
  private static final Pattern SEPARATOR =
      Pattern.compile("(?<!\\d),|,(?!\\d)|(?<=^|[\\s,])#(?=\\p{L})");

  private TagText() {}

  /** Returns the tags in {@code text}, such as "sea, family" or "#sunset #beach". */
  static List<String> parseTags(String text) {
    return SEPARATOR
        .splitAsStream(text)
        .map(String::strip)
        .filter(tag -> !tag.isEmpty())
        .distinct()
        .toList();
  }
}

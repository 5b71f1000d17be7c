package hometree.tree.rule;

import static java.util.stream.Collectors.joining;

import hometree.tree.column.Kind;
import hometree.tree.column.Names;
import hometree.tree.rule.Expression.Literal;
import hometree.tree.rule.Expression.Pattern;
import hometree.tree.rule.Expression.Term;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Parses one value of a key that takes text. */
final class TextValueParser {
  private static final String KINDS =
      Arrays.stream(Kind.values()).map(Kind::getWireName).collect(joining(", "));

  private TextValueParser() {}

  static Term parseValue(RuleScanner scanner, Key key) {
    int start = scanner.getPosition();
    String expectation =
        switch (key) {
          case KIND -> "one of the kinds " + KINDS;
          case HIDDEN -> "true or false";
          case SHOW -> "copies or directories";
          case MATCH -> "exact";
          case CLUTTER -> "include, exclude or only";
          case UNDER -> "a path that starts with /Devices";
          default -> "a value for " + key.getText();
        };
    String glob = scanner.readGlob(key, expectation);
    String text = Names.foldText(Glob.unescapeText(glob));
    Term term =
        switch (key) {
          case KIND -> createKind(text);
          case HIDDEN -> createHidden(text);
          case SHOW ->
              text.equals("copies") || text.equals("directories") ? new Literal(key, text) : null;
          case MATCH -> text.equals(expectation) ? new Literal(key, text) : null;
          case CLUTTER ->
              Arrays.stream(ClutterMode.values()).anyMatch(mode -> mode.getText().equals(text))
                  ? new Literal(key, text)
                  : null;
          case UNDER -> createUnder(Glob.unescapeText(glob));
          case EXT -> createExtension(Glob.normalizePattern(glob));
          case PATH, NOTE, TEXT -> createSubstring(key, glob);
          default -> new Pattern(key, Glob.normalizePattern(glob));
        };
    if (term == null) {
      throw scanner.createError(start, expectation);
    }
    return term;
  }

  static Term createSubstring(Key key, String glob) {
    return new Pattern(key, Glob.normalizePattern("*" + glob + "*"));
  }

  private static @Nullable Term createKind(String text) {
    for (Kind kind : Kind.values()) {
      if (text.equals(kind.getWireName()) || text.equals(kind.getWireName() + "s")) {
        return new Literal(Key.KIND, kind.getWireName());
      }
    }
    return null;
  }

  private static @Nullable Term createHidden(String text) {
    return switch (text) {
      case "true", "yes" -> new Literal(Key.HIDDEN, "true");
      case "false", "no" -> new Literal(Key.HIDDEN, "false");
      default -> null;
    };
  }

  /** Keeps the spelling, which selects among directories whose names differ only in case. */
  private static @Nullable Term createUnder(String text) {
    String path =
        Arrays.stream(text.split("/"))
            .filter(segment -> !segment.isEmpty())
            .collect(joining("/", "/", ""));
    if (text.startsWith("/") && path.equals("/")) {
      return new Literal(Key.UNDER, "/devices");
    }
    return Names.foldText(path + "/").startsWith("/devices/") ? new Literal(Key.UNDER, path) : null;
  }

  /**
   * Accepts {@code .jpg} and {@code *.jpg}, and makes a pattern of {@code tar.gz} or {@code doc*}.
   */
  private static Term createExtension(String glob) {
    String suffix = glob.replaceFirst("^(?:\\*?\\.)+", "");
    boolean isPlain = !suffix.contains("*") && !suffix.contains("?") && !suffix.contains("\\");
    return isPlain && Names.getExtension("a." + suffix).equals(suffix)
        ? new Literal(Key.EXT, suffix)
        : new Pattern(Key.EXT, suffix);
  }
}

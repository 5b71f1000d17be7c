package hometree.tree.rule;

import static hometree.tree.rule.RuleScanner.compilePattern;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes a rule that is one file name or path, in which operators are ordinary text. */
final class PastedName {
  /** One line that ends with an extension, and starts with neither "-." nor a quote. */
  private static final Pattern FILE_NAME =
      compilePattern("(?!-\\.)[^*\"\\p{Cntrl}][^*\\p{Cntrl}]{0,400}\\.\\d?[a-z][a-z0-9]{0,6}");

  /** A long extension, or the number of a split archive. */
  private static final Pattern UNCOMMON_FILE_NAME =
      compilePattern("[^*\"/\\p{Cntrl}]{1,255}\\.(?:[a-z][a-z0-9]{7,}|\\d{3})");

  private static final Pattern ANY_NAME = compilePattern("[^*\"/\\p{Cntrl}]{1,255}");

  /** As in "Note: call back.txt", which is no term. */
  private static final Pattern HEADING = Pattern.compile("\\p{Lu}\\p{Ll}+: ");

  /** A path on a local disk, and the suffix that makes a clashing name unique. */
  private static final Pattern DECORATION =
      compilePattern("^(?:~?/(?!devices/).*/|[a-z]:(?=\\\\).*\\\\)|~[0-9a-z]{7,}(?=\\.\\w+$)");

  /** An absolute path as "Copy as path" or a drop on a terminal quotes it. */
  private static final Pattern QUOTED_PATH = compilePattern("([\"'])((?:/|[a-z]:\\\\)[^\"]*)\\1");

  private static final Pattern FILE_URL = compilePattern("file://(?!.*%(?![0-9a-f]{2}))(/\\S+)");

  private PastedName() {}

  /**
   * Returns the search for the name in {@code text}, or null if it is none or has a {@code term}.
   */
  static @Nullable Expression createExpression(String text, Pattern term) {
    String name = decodePath(text.strip());
    if (!FILE_NAME.matcher(name).matches() || containsTerm(name, term)) {
      return null;
    }
    return CanonicalForm.createOr(
        List.of(createTerm(name), createTerm(DECORATION.matcher(name).replaceAll(""))));
  }

  /**
   * Returns the search for exactly the name {@code text} if it has an uncommon extension and no
   * {@code term}, or else null.
   */
  static @Nullable Expression createExactExpression(String text, Pattern term) {
    return createNameTerm(text, UNCOMMON_FILE_NAME, term);
  }

  /** As {@link #createExactExpression}, for a name with any extension or none. */
  static @Nullable Expression createAnyNameExpression(String text, Pattern term) {
    return createNameTerm(text, ANY_NAME, term);
  }

  private static @Nullable Expression createNameTerm(
      String text, Pattern namePattern, Pattern term) {
    String name = text.strip();
    return namePattern.matcher(name).matches() && !containsTerm(name, term)
        ? new Expression.Pattern(Key.NAME, Glob.normalizePattern(Glob.escapeText(name)))
        : null;
  }

  private static boolean containsTerm(String name, Pattern term) {
    return term.matcher(HEADING.matcher(name).replaceAll(" ")).find();
  }

  /** Returns whether {@code text} has parts that the name on disk may lack. */
  static boolean isDecorated(String text) {
    return DECORATION.matcher(decodePath(text.strip())).find();
  }

  /** Removes the quotes, shell escapes or URL encoding of an absolute path. */
  private static String decodePath(String text) {
    Matcher quoted = QUOTED_PATH.matcher(text);
    if (quoted.matches()) {
      return quoted.group(2);
    }
    Matcher url = FILE_URL.matcher(text);
    if (url.matches()) {
      return URLDecoder.decode(url.group(1).replace("+", "%2B"), UTF_8);
    }
    return text.startsWith("/") ? text.replaceAll("\\\\([ \\p{Punct}])", "$1") : text;
  }

  private static Expression createTerm(String name) {
    return TextValueParser.createSubstring(Key.TEXT, Glob.escapeText(name));
  }
}

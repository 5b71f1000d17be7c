package hometree.tree.rule;

import static java.util.stream.Collectors.joining;

import hometree.index.RecordTable;
import hometree.tree.rule.Expression.Literal;
import hometree.tree.rule.Expression.Pattern;
import hometree.tree.rule.Expression.Range;
import hometree.tree.rule.Expression.Term;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Explains the terms of a valid rule that select nothing in a household. These are warnings, not
 * errors, because a stored rule must stay valid while devices, directories and tags come and go.
 *
 * @param pathTest whether the tree has an entry at a path
 */
public record RuleDiagnostics(
    List<String> deviceNames,
    List<String> volumeNames,
    Predicate<String> pathTest,
    RecordTable table) {
  /** A rule that looks like a file name is one, although it may have a misspelled key. */
  private static final java.util.regex.Pattern UNKNOWN_KEY =
      java.util.regex.Pattern.compile("(?<![^*\\s])[a-z]{2,}:(?=\\S)");

  /** Returns one line per name in {@code rule}, negated or not, that the household lacks. */
  public List<String> describeUnknownNames(Rule rule) {
    Glob.Matching matching = rule.matchesExactly() ? Glob.Matching.EXACT : Glob.Matching.FOLDED;
    List<Term> terms = rule.getExpression().streamTerms().distinct().toList();
    List<Term> knownTerms = terms.stream().filter(term -> isKnown(term, matching)).toList();
    return terms.stream()
        .filter(term -> knownTerms.stream().noneMatch(known -> areReadingsOfOneName(term, known)))
        .map(this::describeUnknownName)
        .toList();
  }

  /** As {@link #describeUnknownNames}, but only for the paths that fail {@code pathTest}. */
  public static List<String> describeUnknownPaths(Rule rule, Predicate<String> pathTest) {
    return rule.getExpression()
        .streamTerms()
        .distinct()
        .filter(term ->
            term instanceof Literal(Key key, String path)
                && key == Key.UNDER
                && !pathTest.test(path))
        .map(RuleDiagnostics::describeUnknownPath)
        .toList();
  }

  private static String describeUnknownPath(Term term) {
    return CanonicalForm.formatExpression(term)
        + " names no directory: write a whole path without wildcards, or use path: for a part";
  }

  /** Returns one line per term of {@code rule} that is stricter than it may look. */
  public static List<String> explainEmptyResult(Rule rule) {
    Expression expression = rule.getTypedExpression();
    return expression
        .streamTerms()
        .distinct()
        .filter(term -> expression.containsPositiveTerm(term::equals))
        .flatMap(term -> Stream.ofNullable(explainStrictTerm(term)))
        .toList();
  }

  private static @Nullable String explainStrictTerm(Term term) {
    String text = CanonicalForm.formatExpression(term);
    Matcher unknownKey = UNKNOWN_KEY.matcher(term instanceof Pattern pattern ? pattern.glob() : "");
    return switch (term) {
      case Pattern(Key key, String _)
          when (key == Key.TEXT || key == Key.NAME) && unknownKey.find() ->
          "\"%s\" was searched as a part of a name: for a term, write %s"
              .formatted(unknownKey.group(), RuleParser.KEY_CHOICES);
      case Pattern(Key key, String glob) when key == Key.NAME && !glob.contains("*") ->
          "%s matches only a whole name with its extension: for a part of a name, write %s"
              .formatted(
                  text, CanonicalForm.formatExpression(TextValueParser.createSubstring(key, glob)));
      case Pattern(Key key, String glob) when key == Key.PATH && glob.contains("\\\\") ->
          "path: separates directories with \"/\", not with \"\\\"";
      case Range(Key key, long min, long max) when key == Key.SIZE && min == max && min > 0 ->
          text + " matches exactly that many bytes: write a comparison such as size:>5MB";
      default -> null;
    };
  }

  private boolean isKnown(Term term, Glob.Matching matching) {
    return switch (term) {
      case Pattern(Key key, String glob) when key == Key.DEVICE || key == Key.VOLUME ->
          getNames(key).stream().anyMatch(new Glob(glob, matching)::matchesText);
      case Pattern(Key key, String pattern) when key == Key.TAG -> {
        Glob glob = new Glob(pattern, matching);
        yield table.streamFields().anyMatch(field -> PropertyFilter.matchesTag(glob, field));
      }
      case Literal(Key key, String path) when key == Key.UNDER -> pathTest.test(path);
      default -> true;
    };
  }

  /** The parser reads {@code tag:Italy 2019} both as the tag "Italy" and as "Italy 2019". */
  private static boolean areReadingsOfOneName(Term first, Term second) {
    return first.equals(second)
        || (first instanceof Pattern(Key key, String a)
            && second instanceof Pattern(Key otherKey, String b)
            && key == otherKey
            && (a.startsWith(b + " ") || b.startsWith(a + " ")));
  }

  private String describeUnknownName(Term term) {
    String text = CanonicalForm.formatExpression(term);
    return switch (term.key()) {
      case UNDER -> describeUnknownPath(term);
      case TAG -> text + " names no tag: write a whole tag, or * for the rest of it";
      default ->
          "%s names no %s: the household has %s"
              .formatted(text, term.key().getText(), formatNames(getNames(term.key())));
    };
  }

  private List<String> getNames(Key key) {
    return key == Key.DEVICE ? deviceNames : volumeNames;
  }

  private static String formatNames(List<String> names) {
    return names.isEmpty() ? "none" : names.stream().distinct().sorted().collect(joining(", "));
  }
}

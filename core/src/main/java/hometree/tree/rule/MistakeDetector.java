package hometree.tree.rule;

import static hometree.tree.rule.RuleScanner.SPACE;
import static hometree.tree.rule.RuleScanner.TOKEN_END;
import static hometree.tree.rule.RuleScanner.compilePattern;
import static java.util.stream.Collectors.joining;

import hometree.tree.column.Kind;
import hometree.tree.rule.Expression.Range;
import hometree.tree.rule.Expression.Term;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Refuses text that is grammatical but cannot mean what its author intended. */
final class MistakeDetector {
  private static final Pattern NEGATION = compilePattern("[!-]");
  private static final Pattern UNKNOWN_KEY = compilePattern("[a-z_]+(?:!?=|[<>])");
  private static final Pattern COMPARISON = compilePattern("[<>≤≥=]");
  private static final Pattern NEGATING_WORD = compileWord("not|without|except");
  private static final Pattern RANGE_WORD =
      compilePattern(
          "(?:before|after|since|until|from|to|between)" + SPACE + "+(?:\\d|today|yesterday)");
  private static final Pattern FOREIGN_SEPARATOR = compilePattern("[\\p{L}\\p{N}_.*-]+[;|]");
  private static final Pattern FOREIGN_LIST = compilePattern("[\\[{<]|\\w+[+&]\\w");
  private static final Pattern ALTERNATION = compilePattern("[\\p{L}\\p{N}]+\\|");
  private static final Pattern EXTENSION_LIST =
      compilePattern("\\*?\\.\\w+[,;" + SPACE + "]+\\*?\\.\\w");
  private static final Pattern DETACHED_NEGATION =
      compilePattern("!" + SPACE + "|(?<=\\b(?:and|but) )not" + SPACE);
  private static final Pattern MONTH_NAME =
      compileWord(
          "january|february|march|april|may|june|july|august|september|october|november|december");
  private static final Pattern DATE = compileWord("(?:19|20)\\d\\d(?:-\\d\\d){0,2}");
  private static final Pattern CONNECTIVE =
      compilePattern("%1$s+(?:(?:or|and|[|&+]{1,2})%1$s+)?".formatted(SPACE));

  /** By key: the bare words that evidently are a further value of the preceding term. */
  private static final Map<Key, Pattern> FURTHER_VALUES =
      Map.of(
          Key.KIND,
          compileWord(
              Stream.of(Kind.values())
                  .map(kind -> kind.getWireName() + "s?")
                  .collect(joining("|"))),
          Key.EXT,
          compileWord(
              Stream.of(Kind.values())
                  .flatMap(kind -> kind.getExtensions().stream())
                  .collect(joining("|", "\\.?(?:", ")"))),
          Key.TAKEN,
          DATE,
          Key.MODIFIED,
          DATE,
          Key.RATING,
          compileWord("[0-5]"));

  private static final Set<Key> FREE_TEXT_KEYS = Set.of(Key.NAME, Key.TEXT, Key.PATH, Key.NOTE);
  private static final Set<Key> LABEL_KEYS = Set.of(Key.NAME, Key.TAG, Key.DEVICE, Key.VOLUME);
  private static final Set<Key> SINGLE_VALUED_KEYS =
      Set.of(Key.KIND, Key.EXT, Key.HIDDEN, Key.CLUTTER, Key.DEVICE, Key.VOLUME);

  private static final String NEGATION_EXPECTATION =
      "\"-\" directly before a term to exclude, or the word in quotes";

  private final RuleScanner scanner;

  MistakeDetector(RuleScanner scanner) {
    this.scanner = scanner;
  }

  /** Checks the bare word at the scanner's position. */
  void checkWord(boolean ruleHasKeys) {
    refuseIfAt(UNKNOWN_KEY, RuleParser.KEY_EXPECTATION);
    refuseIfAt(COMPARISON, "a key before the comparison, as in size:>10MB, or text in quotes");
    refuseIfAt(ALTERNATION, "OR between alternatives, or text in quotes");
    refuseIfAt(EXTENSION_LIST, "a list of extensions such as ext:pdf,docx");
    refuseIfAt(DETACHED_NEGATION, NEGATION_EXPECTATION);
    if (ruleHasKeys) {
      refuseIfAt(NEGATING_WORD, NEGATION_EXPECTATION);
      refuseIfAt(
          RANGE_WORD, "a term such as taken:<2020 or taken:2018..2020, or the word in quotes");
    }
  }

  /** Checks the value of {@code key} at the scanner's position. */
  void checkValue(Key key) {
    if (!FREE_TEXT_KEYS.contains(key)) {
      refuseIfAt(NEGATION, "a value (to exclude one, write -" + key.getText() + ":VALUE)");
    }
    if (key == Key.EXT || LABEL_KEYS.contains(key)) {
      refuseIfAt(
          key == Key.EXT ? FOREIGN_LIST : FOREIGN_SEPARATOR,
          "commas between values, or one value in quotes");
    }
  }

  /** Checks the text that follows a term of {@code key}. */
  void checkFollowingWord(Key key) {
    Pattern value = FURTHER_VALUES.get(key);
    int index = scanner.findEnd(CONNECTIVE);
    if (value == null || index < 0) {
      return;
    }
    refuseIf(
        scanner.isAt(value, index),
        index,
        "commas between the values of " + key.getText() + ", or a search word in quotes");
    refuseIf(
        value.equals(DATE) && scanner.isAt(MONTH_NAME, index),
        index,
        "a month as part of the date, as in 2019-06, or a search word in quotes");
  }

  /** Checks that {@code operand}, which starts at {@code index}, can hold with {@code others}. */
  void checkConjunct(Expression operand, int index, List<Expression> others) {
    if (operand instanceof Term term) {
      refuseIf(
          others.stream().anyMatch(other -> areDisjoint(term, other)),
          index,
          "OR or one list of values, because no file matches both terms of "
              + term.key().getText());
    }
  }

  private static boolean areDisjoint(Term term, Expression other) {
    if (!(other instanceof Term otherTerm) || otherTerm.key() != term.key() || term.equals(other)) {
      return false;
    }
    if (term instanceof Range first && other instanceof Range second) {
      return first.max() < second.min() || second.max() < first.min();
    }
    return SINGLE_VALUED_KEYS.contains(term.key())
        && !overlapsOtherValues(term)
        && !overlapsOtherValues(otherTerm);
  }

  private static boolean overlapsOtherValues(Term term) {
    return term instanceof Expression.Pattern(Key key, String glob)
        && (key == Key.EXT || glob.contains("*") || glob.contains("?"));
  }

  private void refuseIfAt(Pattern mistake, String expectation) {
    refuseIf(scanner.isAt(mistake), scanner.getPosition(), expectation);
  }

  private void refuseIf(boolean isMistake, int index, String expectation) {
    if (isMistake && scanner.infersIntent()) {
      throw scanner.createError(index, expectation);
    }
  }

  private static Pattern compileWord(String regex) {
    return compilePattern("(?:" + regex + ")" + TOKEN_END);
  }
}

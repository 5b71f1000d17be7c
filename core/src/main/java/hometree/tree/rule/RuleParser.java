package hometree.tree.rule;

import static hometree.tree.rule.RuleScanner.DOUBLE_QUOTES;
import static hometree.tree.rule.RuleScanner.SPACE;
import static hometree.tree.rule.RuleScanner.compilePattern;
import static java.util.stream.Collectors.joining;

import hometree.model.HometreeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * A recursive-descent parser of this grammar.
 *
 * <pre>
 * rule        = conjunction { "OR" conjunction }
 * conjunction = operand { [ "AND" ] operand }
 * operand     = ( "-" | "!" | "NOT" ) operand | "(" rule ")" | key ":" value { "," value } | text
 * </pre>
 */
final class RuleParser {
  private static final String KEYWORD_END = "(?=" + SPACE + "|[()" + DOUBLE_QUOTES + "]|\\z)";
  private static final String KEYS =
      Arrays.stream(Key.values()).map(Key::getText).sorted().collect(joining("|"));
  private static final Pattern OR = compilePattern("(?:or|\\|\\|?)" + KEYWORD_END);
  private static final Pattern AND = compilePattern("(?:and|&&)" + KEYWORD_END);

  /** Only upper case: "not" is too common in names, and would silently invert the next word. */
  private static final Pattern NOT = Pattern.compile("[-−–—]|NOT" + KEYWORD_END + SPACE + "*");

  private static final Pattern INFORMAL_NOT = compilePattern("!(?![!)]|" + SPACE + "|\\z)");
  private static final Pattern INFORMAL_AND =
      compilePattern("[&+;]" + SPACE + "+(?=[^)" + SPACE + "])");
  private static final Pattern REQUIRED_MARK =
      compilePattern("\\+(?=[\\p{L}" + DOUBLE_QUOTES + "])");
  private static final Pattern LONE_DASH = compilePattern("[-−–—]+(?:" + SPACE + "+|\\z)");
  private static final Pattern INFORMAL_COMMA = compilePattern(";" + SPACE + "*|[|/]");
  private static final Pattern TAG_MARK = compilePattern("#\\p{L}");
  private static final Pattern UNQUOTED_TEXT = compilePattern("[^'‘’" + DOUBLE_QUOTES + "]");
  private static final Pattern ONE_SPACE = compilePattern(SPACE);
  private static final Pattern OPEN = compilePattern("\\(");
  private static final Pattern CLOSE = compilePattern("\\)");
  private static final Pattern COMMA = compilePattern(SPACE + "*," + SPACE + "*");
  private static final Pattern TERM_END = compilePattern("(?=" + SPACE + "|\\)|\\z)");
  private static final Pattern ANY_KEY = compilePattern("[a-z_]+:");

  /** These keys are common words, so they are keys only directly before a colon. */
  private static final String NO_COMMON_WORD = "(?!(?:clutter|match|show|text)[^:])";

  private static final Pattern KNOWN_KEY =
      compilePattern(
          NO_COMMON_WORD + "(" + KEYS + ")" + SPACE + "*(?:[:=]|(?=[<>≤≥]))" + SPACE + "*");
  private static final Pattern INFORMAL_KEY =
      compilePattern("(" + KEYS + ")" + SPACE + "*(?:(!=|<>|≠)|==|：)" + SPACE + "*");
  private static final Pattern KEYED_TERM =
      compilePattern("(?<![\\p{L}\\p{N}_])(?:" + KNOWN_KEY + "|" + INFORMAL_KEY + ")");
  private static final Pattern SEPARATOR_BEFORE_KEY =
      compilePattern(SPACE + "*[,;]" + SPACE + "*(?=-?" + KNOWN_KEY + ")");

  private static final Pattern PLAIN_WORD =
      compilePattern(
          SPACE
              + "(?!(?:or|and|not|without|except|but)\\b|"
              + KNOWN_KEY
              + "|"
              + INFORMAL_KEY
              + ")([\\p{L}\\p{N}]+)"
              + TERM_END);

  private static final Pattern UNQUOTED_LABEL =
      compilePattern("(?:tag|device|volume):" + SPACE + "*[\\p{L}\\p{N}]");
  private static final int MAX_LABEL_WORDS = 4;

  static final String KEY_CHOICES = "one of the keys " + KEYS.replace("|", ", ");
  static final String KEY_EXPECTATION = KEY_CHOICES + ", or text in quotes";
  private static final String OPERAND = "a word, a key:value term or \"(\"";

  private final RuleScanner scanner;
  private final MistakeDetector mistakes;
  private final boolean hasKeys;
  private int termCount;

  private RuleParser(String text, boolean infersIntent) {
    scanner = new RuleScanner(text, infersIntent);
    mistakes = new MistakeDetector(scanner);
    hasKeys = KEYED_TERM.matcher(text).find();
  }

  /**
   * Parses {@code text} with informal spellings. A file name finds that file, whatever it contains.
   */
  static Expression parseTypedRule(String text) {
    RuleParser parser = new RuleParser(text, true);
    Expression fileName = PastedName.createExpression(text, KEYED_TERM);
    if (fileName == null) {
      Expression exactName = PastedName.createExactExpression(text, KEYED_TERM);
      return exactName == null ? parser.parseRule() : parser.parseRuleOrName(exactName);
    }
    try {
      Expression expression = parser.parseRule();
      if (expression instanceof Expression.Not) {
        return fileName;
      }
      boolean mayMissFile =
          parser.hasKeys || expression.containsNegation() || PastedName.isDecorated(text);
      return mayMissFile ? CanonicalForm.createOr(List.of(expression, fileName)) : expression;
    } catch (HometreeException _) {
      return fileName;
    }
  }

  /** Makes {@code parsed} also match the name {@code text}, which its negation would exclude. */
  static Expression addExactName(Expression parsed, String text) {
    Expression exactName =
        parsed.containsNegation() ? PastedName.createAnyNameExpression(text, KEYED_TERM) : null;
    return exactName == null ? parsed : CanonicalForm.createOr(List.of(parsed, exactName));
  }

  /** Parses {@code text} by the grammar alone. */
  static Expression parseLiteralRule(String text) {
    return new RuleParser(text, false).parseRule();
  }

  /** Adds only the files with {@code exactName}, so a stored rule keeps excluding all others. */
  private Expression parseRuleOrName(Expression exactName) {
    try {
      Expression expression = parseRule();
      return hasKeys || expression.containsNegation()
          ? CanonicalForm.createOr(List.of(expression, exactName))
          : expression;
    } catch (HometreeException _) {
      return exactName;
    }
  }

  private Expression parseRule() {
    Expression expression = parseDisjunction(0);
    if (!scanner.isAtEnd()) {
      throw createError("a term, or an earlier \"(\" for this parenthesis");
    }
    List<Expression> conjuncts =
        expression instanceof Expression.And and ? and.operands() : List.of(expression);
    if (conjuncts.stream()
        .filter(each -> !(each instanceof Expression.Term))
        .anyMatch(each -> each.containsTerm(term -> term.key().isModifier()))) {
      throw scanner.createError(
          0,
          "show:, match: and clutter: outside every \"-\" and \"OR\", because they apply to the whole rule: write (a OR b) show:copies");
    }
    return expression;
  }

  private Expression parseDisjunction(int depth) {
    List<Expression> operands = new ArrayList<>();
    do {
      operands.add(parseConjunction(depth));
    } while (scanner.accept(OR) != null);
    return CanonicalForm.createOr(operands);
  }

  private Expression parseConjunction(int depth) {
    List<Expression> operands = new ArrayList<>();
    do {
      scanner.skipSpaces();
      int start = scanner.getPosition();
      Expression operand = parseOperand(depth);
      mistakes.checkConjunct(operand, start, operands);
      operands.add(operand);
      scanner.skipSpaces();
      // Among keys, a lone dash may be meant as a negation.
      if (!hasKeys) {
        scanner.acceptInformal(LONE_DASH);
      }
    } while (scanner.accept(AND) != null
        || scanner.acceptInformal(INFORMAL_AND)
        || !(scanner.isAtEnd() || scanner.isAt(CLOSE) || scanner.isAt(OR)));
    return CanonicalForm.createAnd(operands);
  }

  private Expression parseOperand(int depth) {
    boolean isNegated = false;
    scanner.acceptInformal(REQUIRED_MARK);
    while (scanner.accept(NOT) != null || scanner.acceptInformal(INFORMAL_NOT)) {
      isNegated = !isNegated;
      if (scanner.isAt(ONE_SPACE)) {
        throw createError("a term directly after \"-\" (put a literal dash in quotes)");
      }
    }
    boolean isUnquotedLabel = scanner.infersIntent() && scanner.isAt(UNQUOTED_LABEL);
    Expression operand = scanner.isAt(OPEN) ? parseGroup(depth + 1) : parseTerm();
    if (isNegated) {
      return CanonicalForm.createNot(operand);
    }
    return isUnquotedLabel && operand instanceof Expression.Pattern label
        ? parseLabelWords(label)
        : operand;
  }

  /** Gives {@code tag:Italy 2019} both of its meanings: a tag and a word, and one longer tag. */
  private Expression parseLabelWords(Expression.Pattern label) {
    Expression meanings = label;
    String glob = label.glob();
    for (int count = 1; count < MAX_LABEL_WORDS && scanner.isAt(PLAIN_WORD); count++) {
      scanner.skipSpaces();
      countTerm();
      mistakes.checkWord(true);
      String word = scanner.readGlob(null, OPERAND);
      glob = Glob.normalizePattern(glob + " " + word);
      meanings =
          CanonicalForm.createOr(
              List.of(
                  CanonicalForm.createAnd(
                      List.of(meanings, TextValueParser.createSubstring(Key.TEXT, word))),
                  new Expression.Pattern(label.key(), glob)));
    }
    return meanings;
  }

  private Expression parseGroup(int depth) {
    if (depth > Rule.MAX_DEPTH) {
      throw createError("at most " + Rule.MAX_DEPTH + " nested parentheses");
    }
    scanner.accept(OPEN);
    Expression group = parseDisjunction(depth);
    scanner.expect(CLOSE, "\")\"");
    return group;
  }

  private Expression parseTerm() {
    if (scanner.isAt(OR) || scanner.isAt(AND)) {
      throw createError(OPERAND + " (put a literal \"or\" or \"and\" in quotes)");
    }
    MatchResult informal = scanner.infersIntent() ? scanner.accept(INFORMAL_KEY) : null;
    if (informal != null) {
      Expression values = parseValues(findKey(informal.group(1)));
      return informal.group(2) == null ? values : CanonicalForm.createNot(values);
    }
    MatchResult keyMatch = scanner.accept(KNOWN_KEY);
    if (keyMatch != null) {
      return parseValues(findKey(keyMatch.group(1)));
    }
    if (scanner.isAt(ANY_KEY)) {
      throw createError(KEY_EXPECTATION);
    }
    countTerm();
    mistakes.checkWord(hasKeys);
    return parseWord();
  }

  private Expression parseWord() {
    boolean isTag = scanner.infersIntent() && scanner.isAt(TAG_MARK);
    boolean isUnquoted = scanner.isAt(UNQUOTED_TEXT);
    String glob = scanner.readGlob(null, OPERAND);
    if (!scanner.infersIntent()) {
      return TextValueParser.createSubstring(Key.TEXT, glob);
    }
    String word = isUnquoted ? glob.replaceFirst("(?<=[^,;!])[,;!]+$", "") : glob;
    List<Expression> meanings = new ArrayList<>();
    meanings.add(TextValueParser.createSubstring(Key.TEXT, word));
    if (word.contains("/")) {
      meanings.add(TextValueParser.createSubstring(Key.PATH, word));
    } else if (isTag) {
      meanings.add(new Expression.Pattern(Key.TAG, Glob.normalizePattern(word.substring(1))));
    }
    return CanonicalForm.createOr(meanings);
  }

  private Expression parseValues(Key key) {
    List<Expression> values = new ArrayList<>();
    do {
      countTerm();
      // "tag: kind:photo" lacks a value; it does not ask for the tag "kind:photo".
      if (scanner.infersIntent()
          && scanner.isAfterSpace()
          && (scanner.isAt(KNOWN_KEY) || scanner.isAt(OR))) {
        throw createError("a value for " + key.getText());
      }
      mistakes.checkValue(key);
      values.add(
          switch (key) {
            case SIZE, RATING, COPIES, MODIFIED, TAKEN -> RangeParser.parseValue(scanner, key);
            default -> TextValueParser.parseValue(scanner, key);
          });
      if (scanner.acceptInformal(SEPARATOR_BEFORE_KEY)) {
        return CanonicalForm.createOr(values);
      }
      // In "1,5MB" and "1,500KB" the comma is not meant as a list.
      if (key == Key.SIZE && scanner.isAt(COMMA)) {
        throw createError("a size without commas, such as 1.5MB or 1500KB");
      }
    } while (scanner.accept(COMMA) != null || scanner.acceptInformal(INFORMAL_COMMA));
    scanner.expect(TERM_END, "a space after the value (put a value with ( or \" in quotes)");
    mistakes.checkFollowingWord(key);
    return CanonicalForm.createOr(values);
  }

  private void countTerm() {
    if (++termCount > Rule.MAX_TERMS) {
      throw createError("at most " + Rule.MAX_TERMS + " terms");
    }
  }

  private static Key findKey(String text) {
    return Arrays.stream(Key.values())
        .filter(key -> key.getText().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow();
  }

  private RuntimeException createError(String expectation) {
    return scanner.createError(scanner.getPosition(), expectation);
  }
}

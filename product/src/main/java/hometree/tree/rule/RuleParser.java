package hometree.tree.rule;

import static hometree.tree.rule.RuleScanner.DOUBLE_QUOTES;
import static hometree.tree.rule.RuleScanner.SPACE;
import static hometree.tree.rule.RuleScanner.compilePattern;
import static java.util.stream.Collectors.joining;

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
 * operand     = ( "-" | "NOT" ) operand | "(" rule ")" | key ":" value { "," value } | text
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

  private static final Pattern ONE_SPACE = compilePattern(SPACE);
  private static final Pattern OPEN = compilePattern("\\(");
  private static final Pattern CLOSE = compilePattern("\\)");
  private static final Pattern COMMA = compilePattern(SPACE + "*," + SPACE + "*");
  private static final Pattern TERM_END = compilePattern("(?=" + SPACE + "|\\)|\\z)");
  private static final Pattern ANY_KEY = compilePattern("[a-z_]+:");
  private static final Pattern KNOWN_KEY =
      compilePattern("(" + KEYS + ")" + SPACE + "*(?:[:=]|(?=[<>≤≥]))" + SPACE + "*");
  private static final String OPERAND = "a word, a key:value term or \"(\"";

  private final RuleScanner scanner;
  private int termCount;

  private RuleParser(String text) {
    scanner = new RuleScanner(text);
  }

  static Expression parseRule(String text) {
    RuleParser parser = new RuleParser(text);
    Expression expression = parser.parseDisjunction(0);
    if (!parser.scanner.isAtEnd()) {
      throw parser.createError("a term, or an earlier \"(\" for this parenthesis");
    }
    List<Expression> conjuncts =
        expression instanceof Expression.And and ? and.operands() : List.of(expression);
    if (conjuncts.stream()
        .filter(each -> !(each instanceof Expression.Term))
        .anyMatch(each -> each.containsTerm(term -> term.key() == Key.SHOW))) {
      throw parser.scanner.createError(
          0, "show: outside every \"-\" and \"OR\", because it applies to the whole rule");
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
      operands.add(parseOperand(depth));
      scanner.skipSpaces();
    } while (scanner.accept(AND) != null
        || !(scanner.isAtEnd() || scanner.isAt(CLOSE) || scanner.isAt(OR)));
    return CanonicalForm.createAnd(operands);
  }

  private Expression parseOperand(int depth) {
    boolean isNegated = false;
    while (scanner.accept(NOT) != null) {
      isNegated = !isNegated;
      if (scanner.isAt(ONE_SPACE)) {
        throw createError("a term directly after \"-\" (put a literal dash in quotes)");
      }
    }
    Expression operand = scanner.isAt(OPEN) ? parseGroup(depth + 1) : parseTerm();
    return isNegated ? CanonicalForm.createNot(operand) : operand;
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
    MatchResult keyMatch = scanner.accept(KNOWN_KEY);
    if (keyMatch != null) {
      return parseValues(findKey(keyMatch.group(1)));
    }
    if (scanner.isAt(ANY_KEY)) {
      throw createError("one of the keys " + KEYS.replace("|", ", ") + ", or text in quotes");
    }
    countTerm();
    return TextValueParser.createSubstring(Key.NAME, scanner.readGlob(false, OPERAND));
  }

  private Expression parseValues(Key key) {
    List<Expression> values = new ArrayList<>();
    do {
      countTerm();
      // "tag: kind:photo" lacks a value; it does not ask for the tag "kind:photo".
      if (scanner.isAfterSpace() && (scanner.isAt(KNOWN_KEY) || scanner.isAt(OR))) {
        throw createError("a value for " + key.getText());
      }
      values.add(
          switch (key) {
            case SIZE, RATING, COPIES, MODIFIED, TAKEN -> RangeParser.parseValue(scanner, key);
            default -> TextValueParser.parseValue(scanner, key);
          });
      // In "1,5MB" and "1,500KB" the comma is not meant as a list.
      if (key == Key.SIZE && scanner.isAt(COMMA)) {
        throw createError("a size without commas, such as 1.5MB or 1500KB");
      }
    } while (scanner.accept(COMMA) != null);
    scanner.expect(TERM_END, "a space after the value (put a value with ( or \" in quotes)");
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

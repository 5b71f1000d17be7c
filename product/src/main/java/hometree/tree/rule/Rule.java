package hometree.tree.rule;

import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import java.util.function.Predicate;

/**
 * A parsed rule. Immutable. Rules are equal when they differ only in spelling: case, spacing,
 * units, the order or repetition of operands, and redundant parentheses.
 */
public final class Rule {
  /** The limit, in UTF-16 units, of the text of a rule and of its canonical form. */
  public static final int MAX_LENGTH = 4096;

  /** The limit of the number of terms; each value in a list counts. */
  public static final int MAX_TERMS = 256;

  /** The limit of nested parentheses. */
  public static final int MAX_DEPTH = 32;

  private final Expression expression;
  private final String canonicalText;

  private Rule(Expression expression) {
    this.expression = expression;
    this.canonicalText = requireLength(CanonicalForm.formatExpression(expression));
  }

  /**
   * Parses {@code text}.
   *
   * @throws HometreeException with {@link ErrorCode#INVALID_RULE}, the column and what was expected
   *     if {@code text} is blank, malformed or over a limit
   */
  public static Rule parse(String text) {
    return new Rule(RuleParser.parseRule(requireLength(text)));
  }

  /**
   * Returns whether a change of {@code dependency} can change the matches. Every rule depends on
   * {@link Dependency#PROPERTIES}, because of {@code hidden}, and on which volumes the tree shows.
   */
  public boolean dependsOn(Dependency dependency) {
    return switch (dependency) {
      case PROPERTIES -> true;
      case REFERENCE_DATE -> expression.containsTerm(term -> term instanceof Expression.Past);
      default -> expression.containsTerm(term -> term.key().dependsOn(dependency));
    };
  }

  /** Returns a test for the property fields whose change can alter whether a file matches. */
  public Predicate<String> createFieldTest() {
    boolean readsTags = hasKey(Key.TAG);
    boolean readsRating = hasKey(Key.RATING);
    boolean readsNote = hasKey(Key.NOTE);
    boolean readsDisplayName = hasKey(Key.NAME);
    return field ->
        field.equals(Fields.HIDDEN)
            || field.startsWith(Fields.EDGE_PREFIX)
            || (readsTags && field.startsWith(Fields.TAG_PREFIX))
            || (readsRating && field.equals(Fields.RATING))
            || (readsNote && field.equals(Fields.NOTE))
            || (readsDisplayName && field.equals(Fields.DISPLAY_NAME));
  }

  /** Returns whether every matching file is listed, instead of one per group of copies. */
  public boolean showsCopies() {
    return expression.containsTerm(new Expression.Literal(Key.SHOW, "copies")::equals);
  }

  private boolean hasKey(Key key) {
    return expression.containsTerm(term -> term.key() == key);
  }

  Expression getExpression() {
    return expression;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Rule rule && canonicalText.equals(rule.canonicalText);
  }

  @Override
  public int hashCode() {
    return canonicalText.hashCode();
  }

  /** Returns the canonical text, which parses to an equal rule. */
  @Override
  public String toString() {
    return canonicalText;
  }

  private static String requireLength(String text) {
    if (text.length() > MAX_LENGTH) {
      throw new RuleScanner(text).createError(MAX_LENGTH, "at most " + MAX_LENGTH + " characters");
    }
    return text;
  }
}

package hometree.tree.rule;

import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.tree.copies.BackupCopies;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A parsed rule. Immutable. Rules are equal when they differ only in spelling: case (except in
 * {@code under:}), spacing, units, the order or repetition of operands, and redundant parentheses.
 */
public final class Rule {
  /** The limit, in UTF-16 units, of the text of a rule. */
  public static final int MAX_LENGTH = 4096;

  /** The limit of the number of terms; each value in a list counts. */
  public static final int MAX_TERMS = 256;

  /** The limit of nested parentheses. */
  public static final int MAX_DEPTH = 32;

  /** The keys with which a search asks for directories too. */
  private static final Set<Key> DIRECTORY_KEYS = Set.of(Key.TEXT, Key.NAME, Key.TAG, Key.NOTE);

  /** No directory matches a term of these keys. */
  static final Set<Key> FILE_KEYS =
      Set.of(Key.KIND, Key.EXT, Key.SIZE, Key.MODIFIED, Key.TAKEN, Key.COPIES);

  private final Expression expression;

  /** {@link #expression} without the name that {@link #parseFilter} adds. */
  private final Expression typedExpression;

  private final boolean listsDirectories;
  private final boolean excludesByCopies;
  private final String canonicalText;
  private final List<Expression.Term> terms;

  /** Each update of a folder needs them again, but they may take far more memory than the rule. */
  private volatile SoftReference<Map<Expression.Pattern, Glob>> cachedGlobs =
      new SoftReference<>(null);

  private Rule(Expression expression, boolean listsDirectories) {
    this(expression, expression, listsDirectories, true);
  }

  private Rule(
      Expression expression,
      Expression typedExpression,
      boolean listsDirectories,
      boolean excludesByCopies) {
    this.typedExpression = typedExpression;
    this.excludesByCopies = excludesByCopies;
    this.listsDirectories = listsDirectories;
    this.expression = expression;
    this.canonicalText = CanonicalForm.formatExpression(expression);
    this.terms = expression.streamTerms().toList();
  }

  /**
   * Parses {@code text}.
   *
   * @throws HometreeException with {@link ErrorCode#INVALID_RULE}, the column and what was expected
   *     if {@code text} is blank, malformed, over a limit, or cannot mean what was intended
   */
  public static Rule parse(String text) {
    return new Rule(RuleParser.parseTypedRule(requireLength(text)), false);
  }

  /** As {@link #parse}, but no negation excludes an entry whose whole name is {@code text}. */
  public static Rule parseFilter(String text) {
    return parse(text).addExactName(text, false);
  }

  /**
   * As {@link #parseFilter}, but a rule that tests text and nothing that only files have, or that
   * has {@code show:directories}, matches directories too.
   */
  public static Rule parseSearch(String text) {
    Rule rule = parse(text);
    boolean listsDirectories =
        rule.containsTerm(new Expression.Literal(Key.SHOW, "directories")::equals)
            || (!rule.matchesExactly()
                && rule.expression.containsPositiveTerm(term -> DIRECTORY_KEYS.contains(term.key()))
                && !rule.containsTerm(term -> FILE_KEYS.contains(term.key())));
    return rule.addExactName(text, listsDirectories);
  }

  private Rule addExactName(String text, boolean matchesDirectories) {
    return new Rule(
        RuleParser.addExactName(expression, text), expression, matchesDirectories, true);
  }

  /**
   * As {@link #parseFilter}, for a folder's rule: text that it refuses is taken literally, as
   * version 0.1.0 did when it stored it.
   */
  public static Rule parseStored(String text) {
    try {
      return parseFilter(text);
    } catch (HometreeException _) {
      return new Rule(RuleParser.parseLiteralRule(requireLength(text)), false);
    }
  }

  /**
   * Returns whether a change of {@code dependency} can change the matches. Every rule depends on
   * {@link Dependency#PROPERTIES}, because of {@code hidden}, and on which volumes the tree shows.
   */
  public boolean dependsOn(Dependency dependency) {
    return switch (dependency) {
      case PROPERTIES -> true;
      case REFERENCE_DATE ->
          containsTerm(
              term -> term instanceof Expression.Past || term instanceof Expression.Calendar);
      case COPIES ->
          (hasKey(Key.TEXT) && expression.containsNegation())
              || containsTerm(this::testsOldestCopy)
              || containsTerm(term -> term.key().dependsOn(dependency));
      default -> containsTerm(term -> term.key().dependsOn(dependency));
    };
  }

  /** Returns a test for the property fields whose change can alter whether a file matches. */
  public Predicate<String> createFieldTest() {
    List<Glob> tagGlobs =
        terms.stream()
            .filter(term -> term.key() == Key.TAG || term.key() == Key.TEXT)
            .map(term -> getGlob((Expression.Pattern) term))
            .toList();
    boolean readsRating = hasKey(Key.RATING);
    boolean readsNote = hasKey(Key.NOTE) || hasKey(Key.TEXT);
    boolean readsDisplayName = hasKey(Key.NAME) || hasKey(Key.TEXT);
    boolean readsBackups = countsCopies();
    return field ->
        field.equals(Fields.HIDDEN)
            || (readsBackups && BackupCopies.isCountedField(field))
            || field.startsWith(Fields.EDGE_PREFIX)
            || tagGlobs.stream().anyMatch(glob -> PropertyFilter.matchesTag(glob, field))
            || (readsRating && field.equals(Fields.RATING))
            || (readsNote && field.equals(Fields.NOTE))
            || (readsDisplayName && field.equals(Fields.DISPLAY_NAME));
  }

  /** Returns whether every matching file is listed, instead of one per group of copies. */
  public boolean showsCopies() {
    return containsTerm(new Expression.Literal(Key.SHOW, "copies")::equals);
  }

  /**
   * Returns this rule, except that the annotations and mtimes of its copies do not exclude a file.
   */
  public Rule withoutCopyAnnotations() {
    return new Rule(expression, typedExpression, listsDirectories, false);
  }

  /**
   * If this rule counts copies and leaves out hidden files, returns the rule that matches those.
   */
  public @Nullable Rule findHiddenCopiesRule() {
    return hasKey(Key.COPIES) && !hasKey(Key.HIDDEN)
        ? new Rule(
            CanonicalForm.createAnd(
                List.of(expression, new Expression.Literal(Key.HIDDEN, "true"))),
            false)
        : null;
  }

  boolean excludesByCopies() {
    return excludesByCopies;
  }

  /** Returns whether {@code term} asks for recent changes, which making a copy is not. */
  boolean testsOldestCopy(Expression.Term term) {
    return term.key() == Key.MODIFIED
        && (term instanceof Expression.Past
            || (term instanceof Expression.Calendar period && !period.isPrevious()))
        && excludesByCopies
        && !showsCopies();
  }

  boolean matchesExactly() {
    return hasKey(Key.MATCH);
  }

  boolean listsDirectories() {
    return listsDirectories;
  }

  /** Returns whether a term tests the number of devices that hold a file. */
  public boolean countsCopies() {
    return hasKey(Key.COPIES);
  }

  /** Returns the compiled form of one of this rule's terms. */
  Glob getGlob(Expression.Pattern term) {
    Map<Expression.Pattern, Glob> globs = cachedGlobs.get();
    if (globs == null) {
      globs = new ConcurrentHashMap<>();
      cachedGlobs = new SoftReference<>(globs);
    }
    return globs.computeIfAbsent(term, _ -> FilterCompiler.createGlob(term, matchesExactly()));
  }

  boolean containsTerm(Predicate<Expression.Term> predicate) {
    for (Expression.Term term : terms) {
      if (predicate.test(term)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasKey(Key key) {
    return containsTerm(term -> term.key() == key);
  }

  /** Returns the canonical text without the name that {@link #parseFilter} adds. */
  public String formatTypedText() {
    return typedExpression.equals(expression)
        ? canonicalText
        : CanonicalForm.formatExpression(typedExpression);
  }

  Expression getTypedExpression() {
    return typedExpression;
  }

  Expression getExpression() {
    return expression;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Rule rule
        && canonicalText.equals(rule.canonicalText)
        && listsDirectories == rule.listsDirectories
        && excludesByCopies == rule.excludesByCopies;
  }

  @Override
  public int hashCode() {
    return canonicalText.hashCode();
  }

  /** Returns a text that only equal rules share. */
  public String formatIdentity() {
    return listsDirectories + " " + excludesByCopies + " " + canonicalText;
  }

  /** Returns the canonical text, from which the same method parses an equal rule. */
  @Override
  public String toString() {
    return canonicalText;
  }

  private static String requireLength(String text) {
    if (text.length() > MAX_LENGTH) {
      throw new RuleScanner(text, false)
          .createError(MAX_LENGTH, "at most " + MAX_LENGTH + " characters");
    }
    return text;
  }
}

package hometree.tree.rule;

import hometree.tree.column.Names;
import hometree.tree.order.SharedBitmaps;
import hometree.tree.rule.Expression.Literal;
import hometree.tree.rule.Expression.Pattern;
import hometree.tree.rule.Expression.Range;
import hometree.tree.rule.Expression.Term;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** What a rule does with the clutter that it matches: the value of its {@code clutter:} term. */
public enum ClutterMode {
  INCLUDE,
  EXCLUDE,
  ONLY;

  /** The keys with which people browse, as opposed to addressing files or auditing disks. */
  private static final Set<Key> BROWSING_KEYS = Set.of(Key.KIND, Key.TEXT, Key.TAKEN, Key.MODIFIED);

  /**
   * Returns the mode that {@code rule} states or implies.
   *
   * @param isClutterPath tests whether the entries below an absolute path are clutter
   * @param isClutterName tests whether the entries of every directory with a name are clutter
   */
  public static ClutterMode ofRule(
      Rule rule, Predicate<String> isClutterPath, Predicate<String> isClutterName) {
    Expression expression = rule.getExpression();
    for (ClutterMode mode : values()) {
      if (rule.containsTerm(new Literal(Key.CLUTTER, mode.getText())::equals)) {
        return mode;
      }
    }
    return expression.containsPositiveTerm(term -> BROWSING_KEYS.contains(term.key()))
            && !expression.requiresTerm(term -> asksForClutter(term, isClutterPath, isClutterName))
        ? EXCLUDE
        : INCLUDE;
  }

  /** Returns whether {@code rule} lists all of its matches, whichever entries are clutter. */
  public static boolean isAlwaysIncluded(Rule rule) {
    return ofRule(rule, _ -> false, _ -> false) == INCLUDE;
  }

  /** Returns the rows to list. The result may share containers with {@code matching}. */
  public RoaringBitmap selectRows(RoaringBitmap matching, RoaringBitmap clutter) {
    return switch (this) {
      case INCLUDE -> matching;
      case EXCLUDE -> SharedBitmaps.subtract(matching, clutter);
      case ONLY -> RoaringBitmap.and(matching, clutter);
    };
  }

  String getText() {
    return name().toLowerCase(Locale.ROOT);
  }

  private static boolean asksForClutter(
      Term term, Predicate<String> isClutterPath, Predicate<String> isClutterName) {
    return switch (term) {
      case Literal(Key key, String path) when key == Key.UNDER ->
          isClutterPath.test(Names.foldText(path));
      case Pattern(Key key, String glob) when key == Key.PATH ->
          Stream.of(glob.split("[/*]")).anyMatch(isClutterName);
      case Range range -> range.key() == Key.RATING && range.min() > 0;
      default -> term.key() == Key.TAG || term.key() == Key.NOTE;
    };
  }
}

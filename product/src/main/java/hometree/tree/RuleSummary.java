package hometree.tree;

/**
 * What explains the entries of a listing that has a rule.
 *
 * @param isRelative whether the rule counts from the household's reference date
 * @param clutterCount the number of matches that are left out as clutter, each copy counted
 */
public record RuleSummary(boolean isRelative, int clutterCount) {
  public static final RuleSummary EMPTY = new RuleSummary(false, 0);
}

package hometree.tree.rule;

import java.util.Set;

/**
 * The annotations of one file that must not make it match a rule.
 *
 * @param fields those whose values satisfy no term that counts for the file
 * @param replacedFields those among them that had another value; they satisfy every term that
 *     counts against the file
 * @param withheldFields those that every term treats as absent
 */
public record UntrustedFields(
    Set<String> fields, Set<String> replacedFields, Set<String> withheldFields) {
  static final UntrustedFields NONE = new UntrustedFields(Set.of(), Set.of(), Set.of());

  public static UntrustedFields ofWithheld(Set<String> fields) {
    return new UntrustedFields(fields, Set.of(), fields);
  }
}

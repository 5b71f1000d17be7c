package hometree.tree.rule;

import java.util.Set;

/**
 * The annotations of one file that must not make it match a rule.
 *
 * @param fields those whose values satisfy no term that counts for the file
 * @param replacedFields those among them that had another value; they satisfy every term that
 *     counts against the file
 */
public record UntrustedFields(Set<String> fields, Set<String> replacedFields) {
  static final UntrustedFields NONE = new UntrustedFields(Set.of(), Set.of());
}

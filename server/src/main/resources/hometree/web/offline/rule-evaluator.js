// Finds the results of a search in an edited tree, as the device's `FilterCompiler` and `ListingLoader`
// do. The device has decided what is hidden, clutter or a copy.
/** @import { EditedTree } from "./edited-tree.js" */
import { CopyGroups } from "./copy-groups.js";
import { intersectMask, listRows, subtractMask, uniteMask } from "./row-masks.js";
import { MaskSource } from "./rule-masks.js";
import { parseRule } from "./rule-parser.js";

const DIRECTORY_KEYS = ["text", "name", "tag", "note"];
const FILE_KEYS = ["kind", "ext", "size", "modified", "taken"];
const BROWSING_KEYS = ["kind", "text", "taken", "modified"];

/**
 * Resolves to the rows that a device would list. Rejects with an `UnsupportedRuleError`.
 * @param {EditedTree} edited
 * @param {string} text
 */
export async function findMatches(edited, text) {
  const { tree } = edited;
  const { expression, terms } = parseRule(text, tree.outline.reference_date);
  const findValue = (/** @type {string} */ key) => terms.find((term) => term.key === key)?.value;
  const hasPositiveKey = (/** @type {string[]} */ keys) =>
    terms.some(({ key, isPositive }) => isPositive && keys.includes(key));
  const isShown = (/** @type {string} */ value) =>
    terms.some((term) => term.key === "show" && term.value === value);
  const showsCopies = isShown("copies");
  const masks = new MaskSource(edited);
  const candidates = await masks.loadSet("searchable");
  const directories = await masks.loadSet("directories");
  const testsOnlyText =
    hasPositiveKey(DIRECTORY_KEYS) && !terms.some(({ key }) => FILE_KEYS.includes(key));
  if (!testsOnlyText && !isShown("directories")) subtractMask(candidates, directories);
  const isBrowsing = hasPositiveKey(BROWSING_KEYS) && !asksForClutter(expression);
  const clutterMode = findValue("clutter") ?? (isBrowsing ? "exclude" : "include");
  if (clutterMode !== "include") {
    const clutter = await masks.loadSet("clutter");
    (clutterMode === "only" ? intersectMask : subtractMask)(candidates, clutter);
  }
  const groups = await CopyGroups.load(tree);
  const evaluator = new RuleEvaluator(
    masks,
    tree.outline.scoped ? null : groups,
    showsCopies,
    directories,
  );
  const matches = await evaluator.selectRows(expression, candidates, false);
  if (!showsCopies) groups.retainPreferred(matches);
  return listRows(matches);
}

/**
 * Returns whether every match has a tag, a note or a rating.
 * @param {RuleExpression} expression
 * @returns {boolean}
 */
function asksForClutter(expression) {
  if ("key" in expression) {
    const { key, min = 0 } = expression;
    return key === "tag" || key === "note" || (key === "rating" && min > 0);
  }
  const { operator, operands } = expression;
  return operator !== "not" && operands[operator === "and" ? "some" : "every"](asksForClutter);
}

class RuleEvaluator {
  #masks;
  #groups;
  #showsCopies;
  #directories;

  /**
   * @param {MaskSource} masks
   * @param {CopyGroups | null} groups null if the copies of a file do not exclude it
   * @param {boolean} showsCopies
   * @param {Mask} directories
   */
  constructor(masks, groups, showsCopies, directories) {
    this.#directories = directories;
    this.#masks = masks;
    this.#groups = groups;
    this.#showsCopies = showsCopies;
  }

  /**
   * Resolves to a new mask of those of `candidates` that match.
   * @param {RuleExpression} expression
   * @param {Mask} candidates
   * @param {boolean} isExcluding whether a match counts against a file, and so against its copies
   * @returns {Promise<Mask>}
   */
  async selectRows(expression, candidates, isExcluding) {
    if ("key" in expression) {
      const mask = intersectMask(
        await this.#selectTerm(expression, candidates, isExcluding),
        candidates,
      );
      return FILE_KEYS.includes(expression.key) ? subtractMask(mask, this.#directories) : mask;
    }
    const { operator, operands } = expression;
    let remaining = candidates.slice();
    for (const operand of operands) {
      const matches = await this.selectRows(
        operand,
        remaining,
        isExcluding !== (operator === "not"),
      );
      remaining = operator === "and" ? matches : subtractMask(remaining, matches);
    }
    return operator === "or" ? subtractMask(candidates.slice(), remaining) : remaining;
  }

  /**
   * Resolves to a new mask, which may have rows that are no candidates.
   * @param {RuleTerm} term
   * @param {Mask} candidates
   * @param {boolean} isExcluding
   * @returns {Promise<Mask>}
   */
  async #selectTerm(term, candidates, isExcluding) {
    const masks = this.#masks;
    const { key, min = 0, max = 0 } = term;
    const selectAnnotated = async () => {
      const mask = await masks.selectAnnotated(term);
      if (isExcluding) this.#groups?.addCopies(mask);
      return mask;
    };
    if (key === "show" || key === "clutter") return candidates.slice();
    if (key === "rating" && min === 0) {
      const higher = { key, min: max + 1, max: Infinity };
      return subtractMask(
        candidates.slice(),
        await this.#selectTerm(higher, candidates, !isExcluding),
      );
    }
    if (key === "rating" || key === "tag" || key === "note") return selectAnnotated();
    if (key === "text") return uniteMask(await masks.selectWord(term), await selectAnnotated());
    if (key === "name" || key === "ext") return masks.selectName(term, candidates);
    if (key !== "modified" || !term.isRecent || this.#showsCopies || !this.#groups)
      return masks.selectNumber(term, candidates);
    // Making a copy is no recent change.
    const files = candidates.slice();
    this.#groups.addCopies(files);
    const recent = intersectMask(await masks.selectNumber(term, files), files);
    this.#groups.addCopies(subtractMask(files, recent));
    return subtractMask(recent, files);
  }
}

// Parses the rules that the page evaluates by itself: those of the device's `RuleParser` that have one
// evident meaning. It refuses the informal spellings, so that it never reads a rule differently.
import { foldCase } from "../core/paths.js";
import { parseRange } from "./rule-ranges.js";

const MAX_LENGTH = 1000;
const MAX_TERMS = 32;
const MAX_DEPTH = 8;
/** More would make a regular expression slow. */
const MAX_WILDCARDS = 4;
const MAX_LABEL_WORDS = 4;
const KINDS = ["photo", "video", "audio", "document", "archive", "code", "other"];
const RANGE_KEYS = ["size", "taken", "modified", "rating"];
const SINGLE_VALUED_KEYS = ["kind", "ext", "clutter"];
const MODIFIER_VALUES = new Map([
  ["show", ["copies", "directories"]],
  ["clutter", ["include", "exclude", "only"]],
]);
const TOKEN = /^ *(-?\(|\)|-?(?:[a-z]+:)?(?:"[^"]+"|[^ "()]+)(?= |\)|$))/i;
const WORD = /^(?!\.\.)[\p{L}\p{N}*?_.][\p{L}\p{M}\p{N}*?_.'’-]*$/u;
const QUOTED_TEXT = /^"([\p{L}\p{M}\p{N}*?_.'’,()&+ -]+)"$/u;
const EXTENSION = /^\*?\./;
/** Operators, and what the device's `MistakeDetector` takes for one. */
const OPERATOR_WORD = /^(or|and)$|^NOT$/;
const OPERATOR_WORD_BESIDE_KEYS =
  /^(not|without|except|but|before|after|since|until|till|through|from|to|between)\b/i;
/** By key, the start of a following word that the device may take for a further value or a unit. */
const FURTHER_VALUES = new Map([
  ["kind", new RegExp(`^(${KINDS.join("|")})`, "i")],
  ["ext", /^/],
  ["size", /^(\d|[kmgtp]?i?b?$|byte)/i],
  ["rating", /^(\d|star)/i],
  ["taken", /^(\d|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)/i],
  ["modified", /^(\d|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)/i],
]);
/** The device also searches for such a text as one file name. */
const FILE_NAME = /^[^*"][^*]*\.(\d?[a-z][a-z0-9]*|\d{3})$/i;

/** The page cannot evaluate a part of a rule; the message names it. */
export class UnsupportedRuleError extends Error {}

/**
 * @param {string} text
 * @param {string} referenceDate the household's, for relative dates
 * @returns {ParsedRule}
 */
export function parseRule(text, referenceDate) {
  const trimmed = text.replace(/^ +| +$/g, "");
  if (!trimmed || text.length > MAX_LENGTH) throw new UnsupportedRuleError("a rule of this length");
  const parser = new RuleParser(splitTokens(straightenQuotes(trimmed)), referenceDate);
  const expression = parser.parseRule();
  const terms = listTerms(expression);
  if (
    !parser.hasKeys &&
    FILE_NAME.test(trimmed) &&
    (/^-|[()]| -|~/.test(trimmed) || trimmed.length > 250)
  )
    throw new UnsupportedRuleError("a file name with operators");
  const isNegated = terms.some(({ isPositive }) => !isPositive);
  // No negation excludes the entry whose whole name is the rule.
  const hasExactName = isNegated && !parser.hasKeys && /^[^*"/]{1,255}$/.test(trimmed);
  if (hasExactName && trimmed.includes("?"))
    throw new UnsupportedRuleError('"?" beside a negation');
  /** @type {RuleExpression} */
  const exactName = { key: "name", pattern: trimmed };
  return {
    expression: hasExactName ? { operator: "or", operands: [expression, exactName] } : expression,
    terms,
  };
}

/**
 * @param {RuleExpression} expression
 * @returns {ParsedRule["terms"]}
 */
function listTerms(expression, isPositive = true) {
  return "operator" in expression
    ? expression.operands.flatMap((each) =>
        listTerms(each, isPositive && expression.operator !== "not"),
      )
    : [{ ...expression, isPositive }];
}

/**
 * Phones type curly quotes. Any quote closes one of those, but only a straight quote a straight one.
 * @param {string} text
 */
function straightenQuotes(text) {
  return text.replace(/"([^"]*)"|[“”„]([^"“”„]*)["“”„]/g, '"$1$2"');
}

/** @param {string} text */
function splitTokens(text) {
  const tokens = [];
  for (let rest = text; rest;) {
    const [match, token] = TOKEN.exec(rest) ?? [];
    if (!match || !token || (tokens.at(-1) === ")" && token !== ")" && match === token))
      throw new UnsupportedRuleError(rest.trim().split(" ")[0]);
    tokens.push(token);
    rest = rest.slice(match.length);
  }
  return tokens;
}

class RuleParser {
  #tokens;
  #referenceDate;
  #termCount = 0;

  /**
   * @param {string[]} tokens
   * @param {string} referenceDate
   */
  constructor(tokens, referenceDate) {
    this.#tokens = tokens;
    this.#referenceDate = referenceDate;
    this.hasKeys = tokens.some((token) => /^-?[a-z]+:/i.test(token));
  }

  parseRule() {
    const expression = this.#parseDisjunction(0);
    if (this.#tokens.length > 0) throw new UnsupportedRuleError(this.#tokens[0]);
    const isConjunction = "operator" in expression && expression.operator === "and";
    for (const each of isConjunction ? expression.operands : [expression]) {
      const modifier =
        "operator" in each && listTerms(each).find(({ key }) => MODIFIER_VALUES.has(key));
      if (modifier) throw new UnsupportedRuleError(`${modifier.key}: at this position`);
    }
    return expression;
  }

  /**
   * @param {number} depth
   * @returns {RuleExpression}
   */
  #parseDisjunction(depth) {
    const operands = [this.#parseConjunction(depth)];
    while (this.#acceptToken(/^or$/i)) operands.push(this.#parseConjunction(depth));
    return joinOperands("or", operands);
  }

  /** @param {number} depth */
  #parseConjunction(depth) {
    const operands = /** @type {RuleExpression[]} */ ([]);
    do {
      const operand = this.#parseOperand(depth);
      const rival = operands.find((other) => areDisjoint(operand, other));
      if (rival && "key" in rival) throw new UnsupportedRuleError(`two terms of ${rival.key}:`);
      operands.push(operand);
    } while (this.#acceptToken(/^and$/i) || !/^(or|\)|)$/i.test(this.#tokens[0] ?? ""));
    return joinOperands("and", operands);
  }

  /**
   * @param {number} depth
   * @returns {RuleExpression}
   */
  #parseOperand(depth) {
    const token = this.#tokens.shift() ?? "";
    const text = token.replace(/^-/, "");
    const operand = text === "(" ? this.#parseGroup(depth + 1) : this.#parseTerm(text);
    if (text === token)
      return /^tag:[^"*?_,][^,]*$/i.test(text) ? this.#addLabelWords(operand) : operand;
    // The device cancels a double negation, which changes how it treats the terms.
    if ("operator" in operand && operand.operator === "not") throw new UnsupportedRuleError("-(-");
    return { operator: "not", operands: [operand] };
  }

  /** @param {number} depth */
  #parseGroup(depth) {
    if (depth > MAX_DEPTH) throw new UnsupportedRuleError("so many parentheses");
    const group = this.#parseDisjunction(depth);
    if (!this.#acceptToken(/^\)$/)) throw new UnsupportedRuleError("an open parenthesis");
    return group;
  }

  /**
   * @param {string} token
   * @returns {RuleExpression}
   */
  #parseTerm(token) {
    const [, name, value = ""] = /^(?:([a-z]+):)?(.*)$/i.exec(token) ?? [];
    if (!name) return this.#parseWord(token);
    const key = name.toLowerCase();
    const values = value.startsWith('"') || key === "size" ? [value] : value.split(",");
    const terms = values.map((each) => this.#parseValue(key, each) ?? refuseText(token));
    const [next = "", afterNext = ""] = this.#tokens;
    const following = /^(or|and)$/i.test(next) ? afterNext : next;
    if (WORD.test(following) && FURTHER_VALUES.get(key)?.test(following))
      refuseText(`${token} ${following}`);
    return joinOperands("or", terms);
  }

  /** @param {string} token */
  #parseWord(token) {
    const isOperator =
      OPERATOR_WORD.test(token) ||
      /^(or|and|not)$/i.test(token) ||
      (this.hasKeys && OPERATOR_WORD_BESIDE_KEYS.test(token));
    const isExtensionList = EXTENSION.test(token) && EXTENSION.test(this.#tokens[0] ?? "");
    if (isOperator || isExtensionList) refuseText(token);
    return this.#parseValue("text", token) ?? refuseText(token);
  }

  /**
   * @param {string} key
   * @param {string} value
   * @returns {RuleTerm | null}
   */
  #parseValue(key, value) {
    if (++this.#termCount > MAX_TERMS) refuseText("so many terms");
    const folded = foldCase(value);
    if (RANGE_KEYS.includes(key)) {
      const range = parseRange(key, folded, this.#referenceDate);
      return range && { key, ...range };
    }
    if (key === "kind") {
      const kind = KINDS.find((each) => folded === each || folded === `${each}s`);
      return kind ? { key, value: kind } : null;
    }
    const extension = folded.replace(EXTENSION, "");
    if (key === "ext") return /^[a-z0-9]{1,8}$/.test(extension) ? { key, value: extension } : null;
    if (MODIFIER_VALUES.get(key)?.includes(folded)) return { key, value: folded };
    const text = WORD.test(value) ? value : QUOTED_TEXT.exec(value)?.[1];
    if (!text || text.split("*").length > MAX_WILDCARDS + 1) return null;
    if (key === "name" || key === "tag") return { key, pattern: text };
    return key === "text" || key === "note"
      ? { key, pattern: `*${text}*`.replace(/\*+/g, "*") }
      : null;
  }

  /**
   * Gives `tag:Italy 2019` both of its meanings: a tag and a word, and one longer tag.
   * @param {RuleExpression} label
   */
  #addLabelWords(label) {
    let [meanings, pattern] = [label, /** @type {RuleTerm} */ (label).pattern];
    for (let count = 1; count < MAX_LABEL_WORDS; count++) {
      const word = this.#acceptToken(/^(?!(or|and)$)[\p{L}\p{N}]+$/iu);
      if (!word) break;
      pattern += ` ${word}`;
      const both = joinOperands("and", [meanings, this.#parseWord(word)]);
      meanings = joinOperands("or", [both, { key: "tag", pattern }]);
    }
    return meanings;
  }

  /** @param {RegExp} pattern */
  #acceptToken(pattern) {
    return pattern.test(this.#tokens[0] ?? "") ? this.#tokens.shift() : undefined;
  }
}

/**
 * @param {"and" | "or"} operator
 * @param {RuleExpression[]} operands
 * @returns {RuleExpression}
 */
function joinOperands(operator, operands) {
  const distinct = [...new Map(operands.map((each) => [JSON.stringify(each), each])).values()];
  return distinct.length === 1 && distinct[0] ? distinct[0] : { operator, operands: distinct };
}

/**
 * The device refuses terms that no file can match together.
 * @param {RuleExpression} term
 * @param {RuleExpression} other
 */
function areDisjoint(term, other) {
  if (!("key" in term && "key" in other) || term.key !== other.key) return false;
  if (SINGLE_VALUED_KEYS.includes(term.key)) return term.value !== other.value;
  return (term.max ?? 0) < (other.min ?? 0) || (other.max ?? 0) < (term.min ?? 0);
}

/**
 * @param {string} text
 * @returns {never}
 */
function refuseText(text) {
  throw new UnsupportedRuleError(text);
}

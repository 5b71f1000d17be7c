// Translates the patterns of rules to regular expressions that match as the device's `Glob` does. They
// search texts in search form, each between two separators, so one pass covers thousands of names.
export const TEXT_END = "\0";
const PATTERN_SEPARATORS = /[ \t\r\n\-_,;:()[\]{}"!|]+/g;
const SEPARATOR = '[ \\t\\r\\n\\-_,;:()\\[\\]{}"!|.+]';
const WORD_NUMBER_BOUNDARY = /(?<=\p{L}{3}) ?(?=\d)|(?<=\d) ?(?=\p{L}{3})/gu;
/** Stands for zero or more separators, once a pattern's own have become spaces. */
const OPTIONAL_SEPARATOR = "\t";
const PHRASE = /^\* ?([\p{L}\d][\p{L}\d \t]*[\p{L}\d]) ?\*$/u;

/**
 * Returns an expression whose match includes a character of the text, or its closing separator.
 * @param {string} pattern in search form, without escapes
 * @param {boolean} matchesWords whether separators between words are interchangeable
 */
export function compilePattern(pattern, matchesWords) {
  if (!matchesWords) return new RegExp(translateGlob(pattern, false), "gu");
  const normalized = pattern
    .replace(PATTERN_SEPARATORS, " ")
    .replace(WORD_NUMBER_BOUNDARY, OPTIONAL_SEPARATOR);
  const [, phrase] = PHRASE.exec(normalized) ?? [];
  const alternative = phrase ? `|${translateCompound(phrase)}` : "";
  return new RegExp(translateGlob(normalized, true) + alternative, "gu");
}

/**
 * Returns whether one text in search form matches.
 * @param {RegExp} expression a result of `compilePattern`
 * @param {string} text
 */
export function matchesText(expression, text) {
  expression.lastIndex = 0;
  return expression.test(TEXT_END + text.replaceAll(TEXT_END, "\x01") + TEXT_END);
}

/**
 * @param {string} pattern
 * @param {boolean} matchesWords
 */
function translateGlob(pattern, matchesWords) {
  const translateCharacter = (/** @type {string} */ character) => {
    if (character === "?") return "[^\\0]";
    if (!matchesWords) return escapeCharacter(character);
    if (character === OPTIONAL_SEPARATOR) return `${SEPARATOR}*`;
    return character === " " ? `${SEPARATOR}+` : escapeCharacter(character);
  };
  const pieces = pattern.split("*").map((piece) => Array.from(piece, translateCharacter).join(""));
  const [start, end] = [pieces[0] || pieces.length === 1, pieces.at(-1) || pieces.length === 1];
  const body = pieces.filter(Boolean).join("[^\\0]*?");
  return `${start || !body ? "(?<=\\0)" : ""}${body || (start ? "" : "[^\\0]*")}${end || !body ? "\\0" : ""}`;
}

/**
 * Matches `phrase` as whole words, however they are separated. Two digits are never joined or split.
 * @param {string} phrase
 */
function translateCompound(phrase) {
  const characters = Array.from(phrase.replace(/(?<!\d)[ \t]|[ \t](?!\d)/g, ""));
  const isDigit = (/** @type {number} */ index) => /\d/.test(characters[index] ?? "");
  const body = characters.map((character, index) => {
    const gap = index > 0 && !(isDigit(index - 1) && isDigit(index)) ? `${SEPARATOR}*` : "";
    return character === " " ? `${SEPARATOR}+` : gap + escapeCharacter(character);
  });
  return `(?<=\\0|${SEPARATOR})${body.join("")}(?=\\0|${SEPARATOR})`;
}

/** @param {string} character */
function escapeCharacter(character) {
  return `\\u{${character.codePointAt(0)?.toString(16)}}`;
}

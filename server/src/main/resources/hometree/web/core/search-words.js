// Translates the plain words of the search box to a rule, so that a device and an offline phone both
// evaluate an ordinary rule. The rule matches whatever the words match as a rule, and more.
/** With more, the rule could exceed the terms that an offline phone evaluates. */
const MAX_WORD_COUNT = 8;
const TOKEN = /(?:"[^"]*"|\S)+/g;
const PLAIN_WORD = /^(?!.*\.\.)[\p{L}\p{N}][\p{L}\p{M}\p{N}'’.-]*$/u;
/** A tag, an excluded word, a quoted text, or a term with a key that may be inside of an OR. */
const TERM =
  /^(-?#|-)[\p{L}\p{N}][\p{L}\p{M}\p{N}_-]*$|^-?"[^"]+"$|^-?(?!match|show|clutter)[a-z]+:("[^"]+"|[^"()]*[^"()<>=.,])$/iu;
/** The next word may be the unit or the rest of its value. */
const OPEN_RANGE = /^-?(size|taken|modified):/i;
/** A value with spaces, or a word that the device either reads as an operator or refuses. */
const PHRASE_IN_TERMS =
  /[:,]['‘’“”„«»]|\d stars?\b|\bext:\S+ [a-z]{2,4}\b(?<!jan|feb|mar|apr|may|june?|july?|aug|sept?|oct|nov|dec|from|in)|\b(without|except)\b|\b(before|after|since|until|till|through|to|between) \d/i;
const LABEL_BEFORE_TOKEN = /(?<!\S)(tag|device|volume):[^"\s]+\s+[\p{L}\p{N}]+(?!\S)/iu;
/** The device also searches for such a text as one file name. */
const FILE_NAME_END = /(?<!:\S*)\.\w+\s*$/;
const OPERATOR = /^(or|and|not)$/i;
const YEAR = /^(19[5-9]\d|20\d\d)$/;
const NUMERIC_DATE = /^(\d{4})-(\d\d?)(?:-(\d\d?))?$/;
const MONTH_AND_YEAR = /^(\d\d?)\/(\d{4})$/;
const DAY = /^(\d\d?)(?:st|nd|rd|th)?$/;
const FILLER_WORDS = ["from", "in", "of", "on", "taken"];
const PICTURE_KINDS = "photo,video";
const KINDS_BY_WORD = new Map(
  Object.entries({
    photo: "photo",
    picture: "photo",
    video: "video",
    document: "document",
  }).flatMap(([word, kind]) =>
    [word, `${word}s`].map((each) => /** @type {const} */ ([each, kind])),
  ),
);

/** Lists every photo and video. */
export const PICTURES_RULE = `kind:${PICTURE_KINDS}`;

/**
 * @typedef {object} Search
 * @property {string} rule what to evaluate
 * @property {string} folderRule what to save: `rule` without the terms that only a search uses
 * @property {string[]} words those that are searched as text; empty if the text is a rule
 * @property {string} [addition] what `rule` finds besides `words`, such as "photos taken in 2016"
 * @property {boolean} isTimeline whether it asks for photos or videos
 */

/**
 * @param {string} text
 * @returns {Search}
 */
export function interpretSearch(text) {
  const tokens = text.match(TOKEN)?.map((token) => token.replace(/(?<!:.*),$/, "")) ?? [];
  const words = tokens.filter(isPlainWord);
  const terms = tokens.filter((token) => !isPlainWord(token));
  const isTimeline = text.trim() === PICTURES_RULE;
  const literal = { rule: text, folderRule: text, words: terms.length ? [] : words, isTimeline };
  if (words.length > MAX_WORD_COUNT || (terms.length > 0 && !areTermsIndependent(tokens)))
    return literal;
  const lowerCase = words.map((word) => word.toLowerCase());
  const date = findDate(lowerCase);
  const kindIndex = lowerCase.findIndex((word) => KINDS_BY_WORD.has(word));
  if (!date && kindIndex < 0) {
    const isPhrase = words.length > 1 && terms.length === 0 && !FILE_NAME_END.test(text);
    const rule = isPhrase ? words.map(buildWordTerm).join(" ") : text;
    return { ...literal, rule, folderRule: rule };
  }
  const isInterpreted = (/** @type {number} */ index) =>
    index === kindIndex ||
    FILLER_WORDS.includes(lowerCase[index] ?? "") ||
    (date !== null && index >= date.start && index < date.end);
  const hasKindTerm = kindIndex < 0 && terms.some((term) => /^(kind|ext):/i.test(term));
  const kinds = hasKindTerm ? "" : (KINDS_BY_WORD.get(lowerCase[kindIndex] ?? "") ?? PICTURE_KINDS);
  const asText = words.filter((_, index) => isInterpreted(index)).map(quoteWord);
  const asTerms = [kinds && `kind:${kinds}`, date && `taken:${date.text}`].filter(Boolean);
  const otherTerms = words.filter((_, index) => !isInterpreted(index)).map(buildWordTerm);
  const meanings = `(${asText.join(" ")} OR ${asTerms.join(" ")})`;
  const translation = [...otherTerms, meanings, ...terms].join(" ");
  const otherMeaning = findOtherMeaning(text.trim());
  const folderRule = otherMeaning ? `(${otherMeaning} OR ${translation})` : translation;
  const subject = `${kinds.replace(",", "s and ") || "file"}s`;
  return {
    rule: `${folderRule} show:directories`,
    folderRule,
    words: literal.words,
    addition: date ? `${subject} from ${formatPeriod(date.text)}` : subject,
    // "taxes 2016" is as likely to mean a document.
    isTimeline: !hasKindTerm && kinds !== "document" && (kindIndex >= 0 || otherTerms.length === 0),
  };
}

/**
 * As a rule, the words after a label may be a part of it, and no negation excludes a whole name.
 * @param {string} text
 */
function findOtherMeaning(text) {
  if (LABEL_BEFORE_TOKEN.test(text)) return text;
  return /(?<!\S)-/.test(text) && !/[:"]/.test(text) ? `name:"${text}"` : null;
}

/**
 * Returns whether the plain words among `tokens` can be translated without changing the others.
 * @param {string[]} tokens
 */
function areTermsIndependent(tokens) {
  return (
    ![FILE_NAME_END, PHRASE_IN_TERMS].some((pattern) => pattern.test(tokens.join(" "))) &&
    tokens.every(
      (token, index) =>
        isPlainWord(token) ||
        (TERM.test(token) && !(OPEN_RANGE.test(token) && isPlainWord(tokens[index + 1] ?? ""))),
    )
  );
}

/**
 * Returns whether `word` has no meaning of its own in a rule, or is a part of a date.
 * @param {string} word
 */
function isPlainWord(word) {
  if (PLAIN_WORD.test(word)) return !OPERATOR.test(word);
  return Boolean(
    findMonthNumber(word.toLowerCase()) ?? (MONTH_AND_YEAR.test(word) && parseDate([word])),
  );
}

/**
 * Formats a year, month or day in the browser's language.
 * @param {string} period such as 2016, 2016-07 or 2016-07-14
 */
export function formatPeriod(period) {
  const [, month, day] = period.split("-");
  return new Date(period).toLocaleDateString(undefined, {
    timeZone: "UTC",
    year: "numeric",
    month: month ? "long" : undefined,
    day: day ? "numeric" : undefined,
  });
}

/**
 * A directory above a file must have the whole word, so its plural or singular is searched too.
 * @param {string} word
 */
function buildWordTerm(word) {
  const other = findOtherNumber(word.toLowerCase());
  return other ? `("${word}" OR "${other}")` : quoteWord(word);
}

/**
 * An offline phone refuses a slash, so the parts of 7/2016 are searched by themselves.
 * @param {string} word
 */
function quoteWord(word) {
  return `"${word.replace("/", '" "')}"`;
}

/**
 * Returns the English plural of `word`, or its singular unless that is a part of many other words.
 * @param {string} word in lower case
 */
function findOtherNumber(word) {
  if (!/^[a-z]{3,}$/.test(word)) return null;
  if (/(ss|x|ch|sh)$/.test(word)) return `${word}es`;
  if (!word.endsWith("s")) return word.replace(/([^aeiou])y$/, "$1ie") + "s";
  const singular = word.replace(/ies$/, "y").replace(/(?<=ss|x|ch|sh)es$|s$/, "");
  return singular.length > 4 ? singular : null;
}

/**
 * Finds the first date, as the range [start, end) of `words` and as a value of `taken:`.
 * @param {string[]} words in lower case
 */
function findDate(words) {
  for (let start = 0; start < words.length; start++) {
    for (let end = Math.min(words.length, start + 3); end > start; end--) {
      const text = parseDate(words.slice(start, end));
      if (text) return { start, end, text };
    }
  }
  return null;
}

/**
 * Returns null unless all of `words` are one date that has a year.
 * @param {string[]} words
 */
function parseDate(words) {
  const numeric = NUMERIC_DATE.exec(words.join(" ").replace(MONTH_AND_YEAR, "$2-$1"));
  if (numeric) return buildDate(numeric[1], numeric[2], numeric[3]);
  if (words.length === 1) return buildDate(words[0]);
  const year = words.find((word) => YEAR.test(word));
  const month = year && words.map(findMonthNumber).find(Boolean);
  const day = words.map((word) => DAY.exec(word)?.[1]).find(Boolean);
  return month && words.length === (day ? 3 : 2) ? buildDate(year, month, day) : null;
}

/**
 * Returns null if there is no such date.
 * @param {string} [year]
 * @param {string} [month]
 * @param {string} [day]
 */
function buildDate(year = "", month, day) {
  if (!YEAR.test(year)) return null;
  const text = [year, month, day].flatMap((part) => part?.padStart(2, "0") ?? []).join("-");
  const date = new Date(Date.UTC(Number(year), Number(month ?? 1) - 1, Number(day ?? 1)));
  return date.toISOString().startsWith(text) ? text : null;
}

/** @type {Map<string, string> | undefined} */
let monthNumbersByName;

/** @param {string} word a month's name in English or in the browser's language, in lower case */
function findMonthNumber(word) {
  if (!monthNumbersByName) {
    monthNumbersByName = new Map([["sept", "9"]]);
    for (const locale of [undefined, "en"]) {
      for (const month of /** @type {const} */ (["short", "long"])) {
        const format = new Intl.DateTimeFormat(locale, { month, calendar: "gregory" });
        for (let index = 0; index < 12; index++) {
          const name = format
            .format(new Date(2000, index, 15))
            .toLowerCase()
            .replace(".", "");
          if (!DAY.test(name)) monthNumbersByName.set(name, String(index + 1));
        }
      }
    }
  }
  return monthNumbersByName.get(word.replace(/\.$/, ""));
}

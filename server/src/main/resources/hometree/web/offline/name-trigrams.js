// A segment's value `trigrams`: for each page, a bit set of the hashed trigrams of its names, so that a
// search decodes only the pages that may match. Only ASCII letters and digits count, because a
// pattern's separators are interchangeable and optional.
import { PAGE_ROWS } from "./row-cursor.js";

const BIT_COUNT_LOG = 12;
const PAGE_WORDS = 2 ** BIT_COUNT_LOG / 32;
const TRIGRAM_MASK = 0xffffff;
/** A trigram below this has fewer than three characters. */
const MIN_TRIGRAM = 0x10000;
const IS_COUNTED = Uint8Array.from({ length: 256 }, (_, byte) =>
  Number(/[a-z\d]/.test(String.fromCharCode(byte))),
);

/** @param {number} rowCount */
export function createTrigramFilters(rowCount) {
  return new Int32Array(Math.ceil(rowCount / PAGE_ROWS) * PAGE_WORDS);
}

/**
 * @param {Int32Array} filters
 * @param {number} index of the row
 * @param {Uint8Array} text in search form
 * @param {number} length
 */
export function addTrigrams(filters, index, text, length) {
  const firstWord = Math.floor(index / PAGE_ROWS) * PAGE_WORDS;
  for (let offset = 0, trigram = 0; offset < length; offset++) {
    const byte = text[offset] ?? 0;
    if (!IS_COUNTED[byte]) continue;
    trigram = ((trigram << 8) | byte) & TRIGRAM_MASK;
    if (trigram < MIN_TRIGRAM) continue;
    const bit = Math.imul(trigram, 0x9e3779b1) >>> (32 - BIT_COUNT_LOG);
    filters[firstWord + (bit >>> 5)] = (filters[firstWord + (bit >>> 5)] ?? 0) | (1 << bit);
  }
}

/**
 * Returns a function that lists the pages of a segment in which a name may match `pattern`.
 * @param {string} pattern in search form
 */
export function createPageSelector(pattern) {
  const required = createTrigramFilters(1);
  for (const piece of pattern.split(/[*?]/)) {
    const bytes = new TextEncoder().encode(piece);
    addTrigrams(required, 0, bytes, bytes.length);
  }
  const words = [...required.entries()].filter(([, bits]) => bits !== 0);
  return (/** @type {Int32Array} */ filters) =>
    Array.from({ length: filters.length / PAGE_WORDS }, (_, page) => page).filter((page) =>
      words.every(([word, bits]) => ((filters[page * PAGE_WORDS + word] ?? 0) & bits) === bits),
    );
}

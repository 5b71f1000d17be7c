// The keys by which names are compared, searched and ordered, as on a device: see its `Names`,
// `SearchFolding` and `NaturalKey`.
import { foldCase } from "../core/paths.js";
import { decodeText } from "./byte-reader.js";

/** A number holds this many bytes of a key exactly. */
const WORD_BYTES = 6;
const [APOSTROPHE, ZERO, NINE, UPPER_A, UPPER_Z] = [0x27, 0x30, 0x39, 0x41, 0x5a];
const LOWER_CASE_BIT = 0x20;
const TIE_BREAKER_START = 1;
const MIN_LONG_DIGIT_COUNT = 9;
const MAX_COUNT = 254;
const encoder = new TextEncoder();

/**
 * As Java's `String.hashCode`.
 * @param {string} text
 */
export function hashString(text) {
  let hash = 0;
  for (let index = 0; index < text.length; index++)
    hash = (Math.imul(hash, 31) + text.charCodeAt(index)) | 0;
  return hash;
}

/** Holds the forms of one name at a time. A name in ASCII needs no allocation. */
export class NameKeys {
  #foldingTable;
  #buffer = new Uint8Array(256);
  #key = new Uint8Array(0);
  #folded = this.#buffer;
  #foldedLength = 0;
  /** The first `searchLength` bytes are the search form of the loaded name. */
  searchForm = this.#buffer;
  searchLength = 0;

  /** @param {Record<string, string>} foldingTable the device's `FoldingTable` */
  constructor(foldingTable) {
    this.#foldingTable = new Map(Object.entries(foldingTable));
  }

  /** @param {string} name */
  loadText(name) {
    const folded = foldCase(name);
    let simplified = "";
    for (const character of folded) simplified += this.#foldingTable.get(character) ?? character;
    this.#folded = encoder.encode(folded);
    this.#foldedLength = this.#folded.length;
    this.searchForm = simplified === folded ? this.#folded : encoder.encode(simplified);
    this.searchLength = this.searchForm.length;
    return this;
  }

  /**
   * @param {Uint8Array} bytes in UTF-8
   * @param {number} length
   */
  loadBytes(bytes, length) {
    const buffer = this.#buffer;
    for (let index = 0; index < length; index++) {
      const byte = bytes[index] ?? 0;
      if (byte >= 0x80 || byte === APOSTROPHE || index === buffer.length)
        return this.loadText(decodeText(bytes.subarray(0, length)));
      buffer[index] = byte >= UPPER_A && byte <= UPPER_Z ? byte | LOWER_CASE_BIT : byte;
    }
    this.#folded = this.searchForm = buffer;
    this.#foldedLength = this.searchLength = length;
    return this;
  }

  /** Returns 53 bits that are equal for names that clash. */
  computeHash() {
    const folded = this.#folded;
    let low = 1;
    let high = 2;
    for (let index = 0; index < this.#foldedLength; index++) {
      low = Math.imul(low ^ (folded[index] ?? 0), 0x9e3779b1);
      low ^= low >>> 15;
      high = Math.imul(high ^ low, 0x85ebca6b);
      high ^= high >>> 13;
    }
    return (high >>> 11) * 2 ** 32 + (low >>> 0);
  }

  /**
   * Returns a word of the natural key, or 0 beyond its end. Names are ordered as their words are.
   * @param {number} level
   */
  computeWord(level) {
    const end = (level + 1) * WORD_BYTES;
    const length = this.#encodeKey(end);
    let word = 0;
    for (let index = end - WORD_BYTES; index < end; index++)
      word = word * 256 + (index < length ? (this.#key[index] ?? 0) : 0);
    return word;
  }

  /** Returns the whole natural key, with one character for each byte. */
  computeKey() {
    const length = this.#encodeKey(Infinity);
    return String.fromCharCode(...this.#key.subarray(0, length));
  }

  /**
   * Encodes at least the first `minLength` bytes of the key, and returns their number.
   * @param {number} minLength
   */
  #encodeKey(minLength) {
    const { searchForm: text, searchLength: textLength } = this;
    const capacity = 3 * textLength + this.#foldedLength + 1;
    if (this.#key.length < capacity) this.#key = new Uint8Array(2 * capacity);
    const key = this.#key;
    let length = 0;
    let needsTieBreaker = text !== this.#folded;
    for (let index = 0; index < textLength && length < minLength;) {
      if (!isDigit(text[index])) {
        key[length++] = text[index++] ?? 0;
        continue;
      }
      const start = this.#skipDigits(index, ZERO);
      needsTieBreaker ||= start > index;
      index = this.#skipDigits(start, NINE);
      key[length++] = ZERO + Math.min(index - start, MIN_LONG_DIGIT_COUNT);
      if (index - start >= MIN_LONG_DIGIT_COUNT) key[length++] = encodeCount(index - start);
      for (let digit = start; digit < index; digit += 2) {
        const second = digit + 1 < index ? (text[digit + 1] ?? 0) - ZERO : 0;
        key[length++] = encodeCount(10 * ((text[digit] ?? 0) - ZERO) + second);
      }
    }
    if (!needsTieBreaker || length >= minLength) return length;
    key[length++] = TIE_BREAKER_START;
    for (let index = 0; index < textLength; index++) {
      if (isDigit(text[index]) && (index === 0 || !isDigit(text[index - 1])))
        key[length++] = encodeCount(this.#skipDigits(index, ZERO) - index);
    }
    if (text === this.#folded) return length;
    key.set(this.#folded, length);
    return length + this.#foldedLength;
  }

  /**
   * @param {number} start
   * @param {number} maxDigit
   */
  #skipDigits(start, maxDigit) {
    let end = start;
    while (end < this.searchLength && isDigit(this.searchForm[end], maxDigit)) end++;
    return end;
  }
}

function isDigit(byte = 0, maxDigit = NINE) {
  return byte >= ZERO && byte <= maxDigit;
}

/** @param {number} count */
function encodeCount(count) {
  return Math.min(count, MAX_COUNT) + 1;
}

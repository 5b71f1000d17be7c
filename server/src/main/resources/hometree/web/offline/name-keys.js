// The keys by which names are compared, searched and ordered, as on a device: see its `Names`,
// `SearchFolding` and `NaturalKey`.
/** @import { NameCursor } from "./name-cursor.js" */
/** @import { ValueCache } from "./value-cache.js" */
import { foldCase } from "../core/paths.js";
import { ClusterFolder } from "./cluster-folding.js";
import { memoizeResult } from "./memoize.js";

/** A photo and a video with one stem may be a Live Photo. */
export const PHOTO_EXTENSIONS = [".heic", ".heif", ".jpg", ".jpeg"];
export const VIDEO_EXTENSIONS = [".mov", ".mp4"];
/** A name's hash is this times the hash of its stem, plus the code of its extension. */
export const EXTENSION_CODE_COUNT = 8;
/** By the bytes after the dot. A name with any other extension is all stem, and has the code 0. */
const EXTENSION_CODES = new Map(
  [...PHOTO_EXTENSIONS, ...VIDEO_EXTENSIONS].map((extension, index) => [
    [...extension.slice(1)].reduce((word, character) => (word << 8) | character.charCodeAt(0), 0),
    index + 1,
  ]),
);
const MAX_EXTENSION_BYTES = 4;
const DOT = 0x2e;
/** A number holds this many bytes of a key exactly. */
const WORD_BYTES = 6;
const [ZERO, NINE] = [0x30, 0x39];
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

/** @type {Map<string, Promise<NameKeys>>} by the ID of the latest folding table */
const recentKeys = new Map();

/**
 * @param {ValueCache} cache
 * @param {StoredPart} part the folding table
 */
export function loadNameKeys(cache, part) {
  return memoizeResult(
    recentKeys,
    part.id,
    async () => new NameKeys(await cache.readJson(part)),
    1,
  );
}

/** Holds the forms of one name at a time. A stored name needs no allocation. */
export class NameKeys {
  #foldingTable;
  /** The first `#foldedLength` bytes are the folded name. */
  #folded = new Uint8Array(256);
  #foldedWords = new Int32Array(this.#folded.buffer);
  #foldedLength = 0;
  #clusters = new ClusterFolder((folded) => this.#simplifyText(folded));
  #key = new Uint8Array(0);
  /** The first `searchLength` bytes are the search form of the loaded name. */
  searchForm = this.#folded;
  searchLength = 0;

  /** @param {Record<string, string>} foldingTable the device's `FoldingTable` */
  constructor(foldingTable) {
    this.#foldingTable = foldingTable;
  }

  /** @param {string} name */
  loadText(name) {
    if (!/[^ -&(-~]/.test(name)) return this.#loadAscii(name.toLowerCase());
    const folded = foldCase(name);
    const simplified = this.#simplifyText(folded);
    const bytes = encoder.encode(folded);
    this.#reserveBytes(bytes.length);
    this.#folded.set(bytes);
    this.#foldedLength = this.searchLength = bytes.length;
    this.searchForm = this.#folded;
    if (simplified !== folded)
      this.searchLength = (this.searchForm = encoder.encode(simplified)).length;
    return this;
  }

  /** @param {string} folded equal to its search form */
  #loadAscii(folded) {
    const { length } = folded;
    this.#reserveBytes(length);
    for (let index = 0; index < length; index++) this.#folded[index] = folded.charCodeAt(index);
    this.searchForm = this.#folded;
    this.#foldedLength = this.searchLength = length;
    return this;
  }

  /**
   * Returns the search form of `text`.
   * @param {string} text
   */
  foldText(text) {
    return this.#simplifyText(foldCase(text));
  }

  /** @param {NameCursor} cursor */
  loadName(cursor) {
    const { length } = cursor;
    this.#reserveBytes(length);
    if (cursor.foldAscii(this.#foldedWords, 0) < 0) return this.#loadClusters(cursor);
    this.searchForm = this.#folded;
    this.#foldedLength = this.searchLength = length;
    return this;
  }

  /** @param {NameCursor} cursor */
  #loadClusters(cursor) {
    const clusters = this.#clusters;
    if (!clusters.foldName(cursor, this.#folded)) return this.loadText(cursor.getName());
    this.#foldedLength = clusters.foldedLength;
    this.searchForm = clusters.isSimplified ? clusters.searchForm : this.#folded;
    this.searchLength = clusters.searchLength;
    return this;
  }

  /** @param {number} length */
  #reserveBytes(length) {
    if (length + 4 <= this.#folded.length) return;
    this.#foldedWords = new Int32Array(length);
    this.#folded = new Uint8Array(this.#foldedWords.buffer);
  }

  /** @param {string} folded */
  #simplifyText(folded) {
    return folded.replace(/[^\0-&(-\x7f]/gu, (each) => this.#foldingTable[each] ?? each);
  }

  /** Returns 53 bits that are equal for names that clash. */
  computeHash() {
    const bytes = this.#folded;
    const words = this.#foldedWords;
    const length = this.#foldedLength;
    let extension = 0;
    let dot = length - 1;
    for (
      let shift = 0;
      dot > 0 && bytes[dot] !== DOT && shift < 8 * MAX_EXTENSION_BYTES;
      shift += 8
    )
      extension |= (bytes[dot--] ?? 0) << shift;
    // A zero byte would make a longer extension equal to a shorter one.
    const code =
      (bytes[dot] === DOT && bytes[dot + 1] !== 0 && EXTENSION_CODES.get(extension)) || 0;
    const stemLength = code > 0 ? dot : length;
    let low = stemLength;
    let high = 2;
    for (let offset = 0; offset < stemLength; offset += 4) {
      const mask = stemLength - offset >= 4 ? -1 : (1 << (8 * (stemLength - offset))) - 1;
      low = Math.imul(low ^ ((words[offset >> 2] ?? 0) & mask), 0x9e3779b1);
      low ^= low >>> 15;
      high = Math.imul(high ^ low, 0x85ebca6b);
      high ^= high >>> 13;
    }
    return ((high >>> 14) * 2 ** 32 + (low >>> 0)) * EXTENSION_CODE_COUNT + code;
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
    key.set(this.#folded.subarray(0, this.#foldedLength), length);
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

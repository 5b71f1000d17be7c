// Decodes the names that the device's `SegmentEncoder` writes, each as a change of the previous one.
import { ByteReader, decodeText } from "./byte-reader.js";

export const NAME_COLUMN_COUNT = 4;
const HIGH_BITS = 0x80808080 | 0;

export class NameCursor {
  /** The first `length` bytes are the name in UTF-8. */
  bytes = new Uint8Array(256);
  words = new Int32Array(this.bytes.buffer);
  length = 0;

  /** @param {Uint8Array[]} columns */
  constructor(columns) {
    const readers = /** @type {[ByteReader, ByteReader, ByteReader, ByteReader]} */ (
      columns.map((bytes) => new ByteReader(bytes))
    );
    this.prefixLengths = readers[0];
    this.suffixLengths = readers[1];
    this.middleLengths = readers[2];
    this.middles = readers[3];
  }

  readNext() {
    const middleStart = readLength(this.prefixLengths);
    const middleEnd = middleStart + readLength(this.middleLengths);
    const length = middleEnd + readLength(this.suffixLengths);
    if (length >= this.bytes.length) this.#growBuffer(length);
    const { bytes, middles } = this;
    const shift = this.length - length;
    if (shift > 0) {
      for (let index = middleEnd; index < length; index++) bytes[index] = bytes[index + shift] ?? 0;
    } else if (shift < 0) {
      for (let index = length - 1; index >= middleEnd; index--)
        bytes[index] = bytes[index + shift] ?? 0;
    }
    const source = middles.bytes;
    let { offset } = middles;
    for (let index = middleStart; index < middleEnd; index++) bytes[index] = source[offset++] ?? 0;
    middles.offset = offset;
    this.length = length;
  }

  /**
   * Writes the name in lower case and at least one zero byte, and returns the number of words.
   * Returns -1 instead if its search form needs more: for a zero, an apostrophe, or beyond ASCII.
   * @param {Int32Array} target
   * @param {number} offset
   */
  foldAscii(target, offset) {
    const { words, length } = this;
    const lastIndex = length >> 2;
    let specialBits = 0;
    for (let index = 0; index <= lastIndex; index++) {
      const mask = index < lastIndex ? -1 : (1 << (8 * (length & 3))) - 1;
      const word = (words[index] ?? 0) & mask;
      // Each sum sets the high bit of the bytes that reach a bound, such as 1, "A" or "Z" + 1.
      specialBits |= word | (~(((word ^ 0x27272727) + 0x7f7f7f7f) & (word + 0x7f7f7f7f)) & mask);
      target[offset + index] =
        word | (((word + 0x3f3f3f3f) & ~(word + 0x25252525) & HIGH_BITS) >>> 2);
    }
    return specialBits & HIGH_BITS ? -1 : lastIndex + 1;
  }

  getName() {
    return decodeText(this.bytes.subarray(0, this.length));
  }

  /** @param {number} length */
  #growBuffer(length) {
    const previous = this.bytes;
    this.words = new Int32Array(length);
    this.bytes = new Uint8Array(this.words.buffer);
    this.bytes.set(previous);
  }
}

/**
 * As `readVarint`. Its own small result keeps the loops over a name in integer arithmetic.
 * @param {ByteReader} reader
 */
function readLength(reader) {
  const byte = reader.bytes[reader.offset] ?? 0x80;
  if (byte >= 0x80) return reader.readVarint() | 0;
  reader.offset++;
  return byte;
}

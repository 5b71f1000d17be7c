// Names of one segment as a single string, which a regular expression searches in native code.
import { decodeText } from "./byte-reader.js";
import { openNames, seekRows } from "./row-segment.js";

/** Zeros end each name, up to the start of the next word. */
let buffer = new Int32Array(1 << 16);

export class NameText {
  /** @type {Map<number, string>} by index, the names that the string lacks, to keep it in ASCII */
  unicodeNames = new Map();
  #text;
  #starts;
  /** The offset of the separator after each name. */
  #ends;

  /**
   * @param {StoredValue} value `names`
   * @param {number[]} rowIndexes ascending; the other indexes of this class refer to this array
   */
  constructor(value, rowIndexes) {
    const cursor = openNames(value);
    const [starts, ends] = [new Uint32Array(rowIndexes.length), new Uint32Array(rowIndexes.length)];
    let wordCount = 1;
    seekRows(value, cursor, rowIndexes, (index) => {
      if (wordCount + cursor.length >= buffer.length) {
        const previous = buffer;
        (buffer = new Int32Array(2 * (wordCount + cursor.length))).set(previous);
      }
      const count = cursor.foldAscii(buffer, wordCount);
      if (count < 0) this.unicodeNames.set(index, cursor.getName());
      starts[index] = 4 * wordCount;
      ends[index] = 4 * wordCount + (count < 0 ? -1 : cursor.length);
      wordCount += Math.max(0, count);
    });
    this.#starts = starts;
    this.#text = decodeText(new Uint8Array(buffer.buffer, 0, 4 * wordCount));
    this.#ends = ends;
  }

  /**
   * Visits each name that matches, except the `unicodeNames`.
   * @param {RegExp} expression a result of `compilePattern`
   * @param {(index: number) => unknown} visitIndex
   */
  forEachMatch(expression, visitIndex) {
    const [starts, ends] = [this.#starts, this.#ends];
    for (let index = 0; index < ends.length;) {
      expression.lastIndex = starts[index] ?? 0;
      if (!expression.test(this.#text)) return;
      const offset = expression.lastIndex - 1;
      while ((ends[index] ?? Infinity) < offset) index++;
      if (offset >= (starts[index] ?? Infinity)) visitIndex(index++);
    }
  }
}

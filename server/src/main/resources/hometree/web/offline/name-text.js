// Searches the names of a page as a single string, so that a regular expression runs in native code.
/** @import { NameCursor } from "./name-cursor.js" */
import { decodeText } from "./byte-reader.js";
import { PAGE_ROWS } from "./row-cursor.js";
import { openNames } from "./row-segment.js";
import { TEXT_END } from "./text-pattern.js";

/** The names in ASCII, folded. Zeros end each, up to the start of the next word. */
let asciiWords = new Int32Array(1 << 13);
/** The other names, each followed by a zero. */
let otherBytes = new Uint8Array(1 << 13);
/** By index. An end is the offset of the separator after the name. */
const [starts, ends] = [new Int32Array(PAGE_ROWS), new Int32Array(PAGE_ROWS)];

/**
 * Visits each name in ASCII that matches, and returns the other names, separated by `TEXT_END`.
 * @param {PageColumns} page
 * @param {number} rowCount
 * @param {RegExp} expression a result of `compilePattern`
 * @param {(index: number) => unknown} visitIndex
 */
export function searchPage(page, rowCount, expression, visitIndex) {
  const cursor = openNames(page);
  const otherIndexes = [];
  let [wordCount, byteCount] = [1, 0];
  for (let index = 0; index < rowCount; index++) {
    cursor.readNext();
    if (wordCount + cursor.length >= asciiWords.length) {
      const previous = asciiWords;
      (asciiWords = new Int32Array(2 * (wordCount + cursor.length))).set(previous);
    }
    const count = cursor.foldAscii(asciiWords, wordCount);
    starts[index] = 4 * wordCount;
    ends[index] = 4 * wordCount + (count < 0 ? -1 : cursor.length);
    if (count >= 0) wordCount += count;
    else {
      byteCount = appendOtherName(cursor, byteCount);
      otherIndexes.push(index);
    }
  }
  const text = decodeText(new Uint8Array(asciiWords.buffer, 0, 4 * wordCount));
  for (let index = 0; index < rowCount;) {
    expression.lastIndex = starts[index] ?? 0;
    if (!expression.test(text)) break;
    const offset = expression.lastIndex - 1;
    while (index < rowCount && (ends[index] ?? 0) < offset) index++;
    if (index < rowCount && offset >= (starts[index] ?? 0)) visitIndex(index++);
  }
  const otherText = byteCount > 0 ? decodeText(otherBytes.subarray(0, byteCount - 1)) : "";
  return { otherIndexes, otherText };
}

/**
 * Returns the next offset. As in `matchesText`, a zero within a name becomes a one.
 * @param {NameCursor} cursor
 * @param {number} offset
 */
function appendOtherName({ bytes, length }, offset) {
  if (offset + length >= otherBytes.length) {
    const previous = otherBytes;
    (otherBytes = new Uint8Array(2 * (offset + length))).set(previous);
  }
  for (let index = 0; index < length; index++) otherBytes[offset + index] = bytes[index] || 1;
  otherBytes[offset + length] = TEXT_END.charCodeAt(0);
  return offset + length + 1;
}

// A segment is an immutable list of rows in ascending order of ID. Its values `numbers` and `names`
// are the device's columns, with the offset of each page. A sync decodes only the value `parents`.
/** @import { NameKeys } from "./name-keys.js" */
import { BLOCK_LENGTH } from "./block-values.js";
import { ByteReader } from "./byte-reader.js";
import { packCompressedValue } from "./compressed-value.js";
import { NAME_COLUMN_COUNT, NameCursor } from "./name-cursor.js";
import { addTrigrams, createTrigramFilters } from "./name-trigrams.js";
import { buildParentRuns } from "./parent-runs.js";
import { NUMBER_COLUMN_COUNT, PAGE_ROWS, RowCursor, borrowKeys } from "./row-cursor.js";
import { packSections, viewSection } from "./stored-value.js";

/** The first section of `numbers` and of `names` that is a column. */
const FIRST_COLUMN = 2;
const MAX_RUN_LENGTH = 255;

/** @type {Uint8Array[]} by their byte */
const constantColumns = [];

/**
 * Returns the values to store, by name, of the segment that `reader` has next.
 * @param {ByteReader} reader
 * @param {number} rowCount
 */
export function splitSegment(reader, rowCount) {
  const dictionariesStart = reader.offset;
  const [streams, kinds] = [reader.readStrings(), reader.readStrings()];
  const dictionaries = reader.bytes.subarray(dictionariesStart, reader.offset);
  const [numberOffsets, nameOffsets] = readPageOffsets(reader.readBytes(), rowCount);
  const lengths = Array.from({ length: reader.readVarint() }, () => reader.readVarint());
  const nameLengths = lengths.splice(NUMBER_COLUMN_COUNT);
  const numbers = lengths.map((length) => reader.readBytes(length));
  const names = reader.bytes.subarray(reader.offset);
  const cursor = new RowCursor(streams, kinds, numbers.map(expandConstantColumn));
  return new Map([
    ["numbers", packSections([dictionaries, numberOffsets, ...numbers])],
    ["names", packCompressedValue([new Uint8Array(0), nameOffsets], nameLengths, names)],
    ["parents", packSections(buildParentRuns(cursor, rowCount))],
  ]);
}

/**
 * Returns the offsets in the columns of `numbers`, and in those of `names`, page by page.
 * @param {Uint8Array} pageLengths
 * @param {number} rowCount
 * @returns {[Uint32Array, Uint32Array]}
 */
function readPageOffsets(pageLengths, rowCount) {
  const reader = new ByteReader(pageLengths);
  const pageCount = Math.ceil(rowCount / PAGE_ROWS);
  const numberOffsets = new Uint32Array(pageCount * NUMBER_COLUMN_COUNT);
  const nameOffsets = new Uint32Array(pageCount * NAME_COLUMN_COUNT);
  /** @type {(offsets: Uint32Array, count: number, page: number) => void} */
  const addLengths = (offsets, count, page) => {
    for (let index = page * count; index < (page + 1) * count; index++)
      offsets[index] = (offsets[index - count] ?? 0) + reader.readVarint();
  };
  for (let page = 1; page < pageCount; page++) {
    addLengths(numberOffsets, NUMBER_COLUMN_COUNT, page);
    addLengths(nameOffsets, NAME_COLUMN_COUNT, page);
  }
  return [numberOffsets, nameOffsets];
}

/** @param {StoredValue} value `numbers` */
export function openNumbers(value) {
  const dictionaries = new ByteReader(viewSection(value, 0, Uint8Array));
  const columns = viewColumns(value, NUMBER_COLUMN_COUNT);
  return new RowCursor(dictionaries.readStrings(), dictionaries.readStrings(), columns);
}

/** @param {StoredValue} value `names` */
export function openNames(value) {
  return new NameCursor(viewColumns(value, NAME_COLUMN_COUNT));
}

/**
 * Moves `cursor`, which reads `value`, to each of the ascending `indexes` and calls `visitRow`.
 * @param {StoredValue} value
 * @param {RowCursor | NameCursor} cursor
 * @param {number[]} indexes
 * @param {(position: number) => unknown} visitRow gets an index into `indexes`
 */
export function seekRows(value, cursor, indexes, visitRow) {
  const pageOffsets = viewSection(value, 1, Uint32Array);
  const { columns } = cursor;
  let [currentPage, nextIndex] = [-1, 0];
  indexes.forEach((index, position) => {
    const page = Math.floor(index / PAGE_ROWS);
    if (page !== currentPage) {
      columns.forEach((column, each) => {
        column.offset = pageOffsets[page * columns.length + each] ?? 0;
      });
      if (cursor instanceof RowCursor) cursor.startPage();
      [currentPage, nextIndex] = [page, page * PAGE_ROWS];
    }
    for (; nextIndex <= index; nextIndex++) cursor.readNext();
    visitRow(position);
  });
}

/**
 * @param {StoredValue} value
 * @param {number} count
 */
function viewColumns(value, count) {
  return Array.from({ length: count }, (_, index) =>
    expandConstantColumn(viewSection(value, FIRST_COLUMN + index, Uint8Array)),
  );
}

/**
 * A column whose bytes are all equal is stored as one of them.
 * @param {Uint8Array} column
 */
function expandConstantColumn(column) {
  const [byte = 0] = column;
  if (column.length !== 1) return column;
  return (constantColumns[byte] ??= new Uint8Array(BLOCK_LENGTH).fill(byte));
}

/**
 * Returns the value and the length of each run of equal `words`, which it overwrites.
 * @param {Float64Array} words
 */
function encodeRuns(words) {
  const lengths = new Uint8Array(words.length);
  let count = 0;
  for (let start = 0, end = 0; start < words.length; start = end) {
    const limit = Math.min(words.length, start + MAX_RUN_LENGTH);
    while (end < limit && words[end] === words[start]) end++;
    words[count] = words[start] ?? 0;
    lengths[count++] = end - start;
  }
  return [words.subarray(0, count), lengths.subarray(0, count)];
}

/**
 * Returns the first word of each name's key. The result is valid until the next call.
 * @param {StoredValue} value `name0`
 * @param {number} rowCount
 */
export function readFirstWords(value, rowCount) {
  const [words, lengths] = [viewSection(value, 0, Float64Array), viewSection(value, 1, Uint8Array)];
  const keys = borrowKeys(rowCount);
  for (let run = 0, index = 0; run < words.length; run++) {
    const word = words[run] ?? 0;
    for (const end = index + (lengths[run] ?? 0); index < end; index++) keys[index] = word;
  }
  return keys;
}

/**
 * Returns the sections of the indexes `hash`, `name0` and `trigrams`.
 * @param {StoredValue} value `names`
 * @param {number} rowCount
 * @param {NameKeys} nameKeys
 */
export function deriveNameIndexes(value, rowCount, nameKeys) {
  const cursor = openNames(value);
  const [hashes, firstWords] = [new Float64Array(rowCount), new Float64Array(rowCount)];
  const trigrams = createTrigramFilters(rowCount);
  for (let index = 0; index < rowCount; index++) {
    cursor.readNext();
    nameKeys.loadName(cursor);
    hashes[index] = nameKeys.computeHash();
    firstWords[index] = nameKeys.computeWord(0);
    addTrigrams(trigrams, index, nameKeys.searchForm, nameKeys.searchLength);
  }
  return [[hashes], encodeRuns(firstWords), [trigrams]];
}

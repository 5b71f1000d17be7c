// A segment is an immutable list of rows in ascending order of ID. Its values `numbers` and `names`
// are the device's columns, with the offset of each page. `ids`, `parents`, `hash`, `name0` and
// `trigrams` are derived from them, for the scans that would otherwise decode everything.
/** @import { NameKeys } from "./name-keys.js" */
import { ByteReader } from "./byte-reader.js";
import { NAME_COLUMN_COUNT, NameCursor } from "./name-cursor.js";
import { hashString } from "./name-keys.js";
import { addTrigrams, createTrigramFilters } from "./name-trigrams.js";
import { ParentRunBuilder } from "./parent-runs.js";
import { NUMBER_COLUMN_COUNT, PAGE_ROWS, RowCursor, borrowKeys } from "./row-cursor.js";
import { BLOCK_LENGTH, SegmentIdBuilder } from "./segment-ids.js";
import { mixHash, packSections, viewSection } from "./stored-value.js";

/** The first section of `numbers` and of `names` that is a column. */
const FIRST_COLUMN = 2;
const MAX_RUN_LENGTH = 255;

/** @type {Uint8Array[]} by their byte */
const constantColumns = [];

/**
 * Returns the values to store, by name, of the segment that `reader` has next.
 * @param {ByteReader} reader
 * @param {NameKeys} nameKeys
 * @returns {DecodedSegment}
 */
export function decodeSegment(reader, nameKeys) {
  const rowCount = reader.readVarint();
  if (rowCount === 0) return { rowCount, values: new Map() };
  const dictionariesStart = reader.offset;
  const [streams, kinds] = [reader.readStrings(), reader.readStrings()];
  const dictionaries = reader.bytes.subarray(dictionariesStart, reader.offset);
  const lengths = Array.from({ length: reader.readVarint() }, () => reader.readVarint());
  const numbers = lengths.map((length) => reader.readBytes(length));
  const names = numbers.splice(NUMBER_COLUMN_COUNT);
  const rows = scanNumbers(new RowCursor(streams, kinds, numbers), rowCount);
  const keys = scanNames(new NameCursor(names), rowCount, nameKeys);
  const sectionsByName = {
    numbers: [dictionaries, rows.pageOffsets, ...numbers.map(shortenConstantColumn)],
    names: [new Uint8Array(0), keys.pageOffsets, ...names],
    ids: rows.ids.buildSections(),
    parents: rows.parents.buildSections(rowCount),
    hash: [keys.hashes],
    name0: encodeRuns(keys.firstWords),
    trigrams: [keys.trigrams],
  };
  const entries = Object.entries(sectionsByName);
  return { rowCount, values: new Map(entries.map(([name, each]) => [name, packSections(each)])) };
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
function shortenConstantColumn(column) {
  let length = 1;
  while (length < column.length && column[length] === column[0]) length++;
  return length === column.length && length <= BLOCK_LENGTH ? column.subarray(0, 1) : column;
}

/** @param {Uint8Array} column */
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
 * @param {RowCursor} cursor
 * @param {number} rowCount
 */
function scanNumbers(cursor, rowCount) {
  const { streams, id, parent, revision } = cursor;
  const streamHashes = Int32Array.from(streams, (stream) => parseInt(stream.slice(8), 16));
  const kindHashes = Int32Array.from(cursor.kinds, hashString);
  const ids = new SegmentIdBuilder(streams, rowCount);
  const parents = new ParentRunBuilder(streams);
  const pageOffsets = [];
  for (let index = 0; index < rowCount; index++) {
    if (index % PAGE_ROWS === 0) {
      pageOffsets.push(...cursor.columns.map(({ offset }) => offset));
      cursor.startPage();
    }
    cursor.readNext();
    // As the device's `SegmentEncoder.computeChecksum`.
    let hash = mixHash(mixHash(0, streamHashes[revision.streamIndex] ?? 0), revision.sequence);
    hash = mixHash(hash, (cursor.seconds + cursor.takenOffset) | 0);
    ids.addId(id.streamIndex, id.sequence, mixHash(hash, kindHashes[cursor.kindIndex] ?? 0));
    parents.addRow(index, parent.streamIndex, parent.sequence);
  }
  return { ids, parents, pageOffsets: new Uint32Array(pageOffsets) };
}

/**
 * @param {NameCursor} cursor
 * @param {number} rowCount
 * @param {NameKeys} nameKeys
 */
function scanNames(cursor, rowCount, nameKeys) {
  const [hashes, firstWords] = [new Float64Array(rowCount), new Float64Array(rowCount)];
  const trigrams = createTrigramFilters(rowCount);
  const pageOffsets = [];
  for (let index = 0; index < rowCount; index++) {
    if (index % PAGE_ROWS === 0) pageOffsets.push(...cursor.columns.map(({ offset }) => offset));
    cursor.readNext();
    nameKeys.loadName(cursor);
    hashes[index] = nameKeys.computeHash();
    firstWords[index] = nameKeys.computeWord(0);
    addTrigrams(trigrams, index, nameKeys.searchForm, nameKeys.searchLength);
  }
  return { hashes, firstWords, trigrams, pageOffsets: new Uint32Array(pageOffsets) };
}

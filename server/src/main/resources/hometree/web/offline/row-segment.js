// A segment is an immutable list of rows in ascending order of ID. Its values `numbers` and `names`
// are the device's columns, with the offset of each page. A sync decodes only the value `parents`.
import { BLOCK_LENGTH } from "./block-values.js";
import { ByteReader } from "./byte-reader.js";
import { packCompressedValue } from "./compressed-value.js";
import { NAME_COLUMN_COUNT, NameCursor } from "./name-cursor.js";
import { buildParentRuns } from "./parent-runs.js";
import { NUMBER_COLUMN_COUNT, RowCursor, countPages } from "./row-cursor.js";
import { packSections, viewSection, viewSections } from "./stored-value.js";

/** The first section of `numbers` and of `names` that is a column. */
const FIRST_COLUMN = 2;
const COLUMN_COUNTS = { numbers: NUMBER_COLUMN_COUNT, names: NAME_COLUMN_COUNT };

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
  const pageCount = countPages(rowCount);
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

/**
 * Returns one page of the value `name`: its dictionaries, and its part of each column.
 * @param {StoredValue} value
 * @param {ColumnsName} name
 * @param {number} page
 * @returns {PageColumns}
 */
export function slicePage(value, name, page) {
  const count = COLUMN_COUNTS[name];
  const offsets = viewSection(value, 1, Uint32Array).subarray(page * count);
  const columns = viewSections(value, FIRST_COLUMN, count).map((column, index) =>
    column.length === 1 ? column : column.subarray(offsets[index], offsets[count + index]),
  );
  return [viewSection(value, 0, Uint8Array), ...columns];
}

/**
 * Returns a value with one page of both, so that reading scattered rows reads little else.
 * @param {StoredValue} numbers
 * @param {StoredValue} names
 * @param {number} page
 */
export function packPage(numbers, names, page) {
  return packSections([...slicePage(numbers, "numbers", page), ...slicePage(names, "names", page)]);
}

/**
 * As `slicePage`, for a result of `packPage`.
 * @param {StoredValue} value
 * @param {ColumnsName} name
 * @returns {PageColumns}
 */
export function viewPage(value, name) {
  return viewSections(
    value,
    name === "numbers" ? 0 : 1 + NUMBER_COLUMN_COUNT,
    1 + COLUMN_COUNTS[name],
  );
}

/** @param {PageColumns} page of `numbers` */
export function openNumbers(page) {
  const dictionaries = new ByteReader(/** @type {Uint8Array} */ (page[0]));
  const columns = page.slice(1).map(expandConstantColumn);
  return new RowCursor(dictionaries.readStrings(), dictionaries.readStrings(), columns);
}

/** @param {PageColumns} page of `names` */
export function openNames(page) {
  return new NameCursor(page.slice(1).map(expandConstantColumn));
}

/**
 * A column whose bytes are all equal is stored as one of them.
 * @param {Uint8Array} column
 */
function expandConstantColumn(column) {
  if (column.length !== 1) return column;
  const byte = column[0] ?? 0;
  return (constantColumns[byte] ??= new Uint8Array(BLOCK_LENGTH).fill(byte));
}

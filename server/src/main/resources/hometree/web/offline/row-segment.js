// A segment is an immutable list of rows in ascending order of ID. It is stored twice: in small pages
// of whole rows, for the entries on the screen, and as one array for each key that a listing scans.
/** @import { NameKeys } from "./name-keys.js" */
import { ByteReader, decodeText } from "./byte-reader.js";
import { hashString } from "./name-keys.js";
import { COLUMN_COUNT, PAGE_ROWS, RowCursor } from "./row-cursor.js";
import { findFirstIndex } from "./sorted-arrays.js";
import { mixHash, packSections, viewSection } from "./stored-value.js";

/** The words of each natural key that have a column, `name0` and so on. */
export const STORED_NAME_WORDS = 2;
/** A packed ID is the index of its stream times this, plus its sequence number. */
const STREAM_FACTOR = 2 ** 32;

/**
 * Returns the values to store, by name, of the segment that `reader` has next.
 * @param {ByteReader} reader
 * @param {NameKeys} nameKeys
 */
export function decodeSegment(reader, nameKeys) {
  const rowCount = reader.readVarint();
  const dictionariesStart = reader.offset;
  const [streams, kinds] = [reader.readStrings(), reader.readStrings()];
  const dictionaries = reader.bytes.subarray(dictionariesStart, reader.offset);
  const lengths = Array.from({ length: reader.readVarint() }, () => reader.readVarint());
  const columns = lengths.map((length) => reader.readBytes(length));
  const cursor = new RowCursor(streams, kinds, columns);
  const builder = new ColumnBuilder(cursor, rowCount, nameKeys);
  /** @type {Map<string, ArrayBuffer>} */
  const values = new Map();
  for (let start = 0; start < rowCount; start += PAGE_ROWS) {
    const offsets = cursor.columns.map(({ offset }) => offset);
    cursor.startPage();
    builder.addRows(start, Math.min(rowCount, start + PAGE_ROWS));
    const slices = cursor.columns.map(({ bytes, offset }, index) =>
      bytes.subarray(offsets[index], offset),
    );
    values.set(`page${start / PAGE_ROWS}`, packSections([dictionaries, ...slices]));
  }
  for (const [name, sections] of Object.entries(builder.buildColumns()))
    values.set(name, packSections(sections));
  return { rowCount, values };
}

/** @param {ArrayBuffer} value a page */
export function openPage(value) {
  const dictionaries = new ByteReader(viewSection(value, 0, Uint8Array));
  const columns = [];
  for (let index = 1; index <= COLUMN_COUNT; index++)
    columns.push(viewSection(value, index, Uint8Array));
  return new RowCursor(dictionaries.readStrings(), dictionaries.readStrings(), columns);
}

/**
 * Visits each row's ID, and its share of the checksum of its block.
 * @param {ArrayBuffer} value `ids`
 * @param {(index: number, stream: string, sequence: number, hash: number) => void} visitRow
 */
export function forEachRowId(value, visitRow) {
  const streams = readStreams(value);
  const ids = viewSection(value, 1, Float64Array);
  const hashes = viewSection(value, 2, Int32Array);
  for (let index = 0; index < ids.length; index++) {
    const id = ids[index] ?? 0;
    visitRow(index, streams[Math.floor(id / STREAM_FACTOR)] ?? "", id >>> 0, hashes[index] ?? 0);
  }
}

/** The runs of one segment's rows that have the same parent. */
export class ParentRuns {
  /** @param {ArrayBuffer} value `parents` */
  constructor(value) {
    this.streams = readStreams(value);
    this.parents = viewSection(value, 1, Float64Array);
    /** Ends with the number of rows. */
    this.starts = viewSection(value, 2, Uint32Array);
    this.runsByParent = viewSection(value, 3, Uint32Array);
  }

  /** @param {number} index of a row */
  getParentId(index) {
    const run = findFirstIndex(this.parents.length, (each) => (this.starts[each + 1] ?? 0) > index);
    const parent = this.parents[run] ?? 0;
    return `${this.streams[Math.floor(parent / STREAM_FACTOR)]}-${parent >>> 0}`;
  }

  /** @param {{stream: string, sequence: number}} parentId */
  listChildren({ stream, sequence }) {
    const { parents, starts, runsByParent } = this;
    const parent = this.streams.indexOf(stream) * STREAM_FACTOR + sequence;
    const indexes = /** @type {number[]} */ ([]);
    if (parent < 0) return indexes;
    const getParent = (/** @type {number} */ rank) => parents[runsByParent[rank] ?? -1] ?? Infinity;
    let rank = findFirstIndex(parents.length, (each) => getParent(each) >= parent);
    for (; getParent(rank) === parent; rank++) {
      const run = runsByParent[rank] ?? 0;
      for (let index = starts[run] ?? 0; index < (starts[run + 1] ?? 0); index++)
        indexes.push(index);
    }
    return indexes;
  }
}

/** @param {ArrayBuffer} value */
function readStreams(value) {
  return decodeText(viewSection(value, 0, Uint8Array)).split(",");
}

class ColumnBuilder {
  runParents = /** @type {number[]} */ ([]);
  runStarts = /** @type {number[]} */ ([]);
  /** The search forms of the names, each followed by a zero. */
  text = new Uint8Array(0);
  textLength = 0;

  /**
   * @param {RowCursor} cursor
   * @param {number} rowCount
   * @param {NameKeys} nameKeys
   */
  constructor(cursor, rowCount, nameKeys) {
    const createColumn = () => new Float64Array(rowCount);
    this.cursor = cursor;
    this.nameKeys = nameKeys;
    this.streamHashes = cursor.streams.map((stream) => parseInt(stream.slice(8), 16) | 0);
    this.kindHashes = cursor.kinds.map(hashString);
    this.ids = createColumn();
    this.rowHashes = new Int32Array(rowCount);
    this.textLengths = new Uint16Array(rowCount);
    this.keys = {
      size: createColumn(),
      modified: createColumn(),
      taken: createColumn(),
      name0: createColumn(),
      name1: createColumn(),
      hash: createColumn(),
    };
  }

  /**
   * @param {number} start
   * @param {number} end
   */
  addRows(start, end) {
    const { cursor, nameKeys, keys, runParents } = this;
    for (let index = start; index < end; index++) {
      cursor.readNext();
      const taken = cursor.seconds + cursor.takenOffset;
      this.ids[index] = cursor.id.streamIndex * STREAM_FACTOR + cursor.id.sequence;
      const parent = cursor.parent.streamIndex * STREAM_FACTOR + cursor.parent.sequence;
      if (index === 0 || parent !== runParents[runParents.length - 1]) {
        runParents.push(parent);
        this.runStarts.push(index);
      }
      let hash = mixHash(0, this.streamHashes[cursor.revision.streamIndex] ?? 0);
      hash = mixHash(mixHash(hash, cursor.revision.sequence), taken | 0);
      this.rowHashes[index] = mixHash(hash, this.kindHashes[cursor.kindIndex] ?? 0);
      nameKeys.loadBytes(cursor.name, cursor.nameLength);
      keys.size[index] = cursor.size;
      keys.modified[index] = cursor.seconds * 1000 + cursor.millis;
      keys.taken[index] = taken;
      keys.name0[index] = nameKeys.computeWord(0);
      keys.name1[index] = nameKeys.computeWord(1);
      keys.hash[index] = nameKeys.computeHash();
      this.#appendSearchForm(index);
    }
  }

  /** @returns {Record<string, ArrayBufferView[]>} */
  buildColumns() {
    const streams = new TextEncoder().encode(this.cursor.streams.join());
    const parents = new Float64Array(this.runParents);
    const runsByParent = new Uint32Array(parents.length)
      .map((_, run) => run)
      .sort((left, right) => (parents[left] ?? 0) - (parents[right] ?? 0));
    const starts = new Uint32Array([...this.runStarts, this.ids.length]);
    return {
      ...Object.fromEntries(Object.entries(this.keys).map(([name, column]) => [name, [column]])),
      ids: [streams, this.ids, this.rowHashes],
      parents: [streams, parents, starts, runsByParent],
      search: [this.text.subarray(0, this.textLength), this.textLengths],
    };
  }

  /** @param {number} index */
  #appendSearchForm(index) {
    const { searchForm, searchLength } = this.nameKeys;
    const start = this.textLength;
    this.textLength += this.textLengths[index] = searchLength + 1;
    if (this.textLength > this.text.length) {
      const grown = new Uint8Array(Math.max(2 * this.textLength, 24 * this.ids.length));
      grown.set(this.text);
      this.text = grown;
    }
    const { text } = this;
    for (let offset = 0; offset < searchLength; offset++)
      text[start + offset] = searchForm[offset] ?? 0;
  }
}

// Decodes the numeric columns that the device's `SegmentEncoder` writes, one row at a time.
import { ByteReader } from "./byte-reader.js";
import { countBelow } from "./sorted-arrays.js";

/** The first row of a page depends on no other. */
export const PAGE_ROWS = 512;
export const NUMBER_COLUMN_COUNT = 13;

/** @param {number} rowCount */
export function countPages(rowCount) {
  return Math.ceil(rowCount / PAGE_ROWS);
}

/**
 * Returns whether `rows` lie in about `maxCount` pages or fewer.
 * @param {Uint32Array} rows ascending
 * @param {number} maxCount
 */
export function hasFewPages(rows, maxCount) {
  let count = 0;
  for (let index = 0; index < rows.length && count <= maxCount; count++)
    index = countBelow(rows, (rows[index] ?? 0) + PAGE_ROWS);
  return count <= maxCount;
}

/** The current value of one column of IDs. */
class IdCursor {
  streamIndex = 0;
  sequence = 0;
  previousSequence = 0;

  /**
   * @param {ByteReader} codes
   * @param {ByteReader} sequences
   * @param {IdCursor[]} aliases the columns that the first codes stand for
   */
  constructor(codes, sequences, ...aliases) {
    this.codes = codes;
    this.sequences = sequences;
    this.aliases = aliases;
  }

  readNext() {
    const code = this.codes.readVarint();
    const alias = code < this.aliases.length ? this.aliases[code] : undefined;
    this.streamIndex = alias ? alias.streamIndex : code - this.aliases.length;
    this.sequence = alias
      ? alias.sequence
      : (this.previousSequence += this.sequences.readSignedVarint());
  }
}

export class RowCursor {
  kindIndex = 0;
  size = 0;
  seconds = 0;
  millis = 0;
  takenOffset = 0;
  #readers;

  /**
   * @param {string[]} streams
   * @param {string[]} kinds of files, and the types of other entries
   * @param {Uint8Array[]} columns
   */
  constructor(streams, kinds, columns) {
    this.streams = streams;
    this.kinds = kinds;
    let index = 0;
    const takeColumn = () => new ByteReader(/** @type {Uint8Array} */ (columns[index++]));
    this.id = new IdCursor(takeColumn(), takeColumn());
    this.parent = new IdCursor(takeColumn(), takeColumn());
    this.revision = new IdCursor(takeColumn(), takeColumn(), this.id);
    this.contentVersion = new IdCursor(takeColumn(), takeColumn(), this.revision, this.id);
    this.#readers = {
      kind: takeColumn(),
      size: takeColumn(),
      seconds: takeColumn(),
      millis: takeColumn(),
      takenOffset: takeColumn(),
    };
  }

  readNext() {
    const readers = this.#readers;
    this.id.readNext();
    this.parent.readNext();
    this.revision.readNext();
    this.contentVersion.readNext();
    this.kindIndex = readers.kind.readVarint();
    this.size = readers.size.readVarint();
    this.seconds += readers.seconds.readSignedVarint();
    this.millis = readers.millis.readVarint();
    this.takenOffset += readers.takenOffset.readSignedVarint();
  }

  /** @returns {StoredRow} without its name */
  getRow() {
    const formatId = (/** @type {IdCursor} */ id) =>
      `${this.streams[id.streamIndex]}-${id.sequence}`;
    return {
      id: formatId(this.id),
      parentId: formatId(this.parent),
      revision: formatId(this.revision),
      contentVersion: formatId(this.contentVersion),
      name: "",
      kind: this.kinds[this.kindIndex] ?? "",
      size: this.size,
      modified: this.getNumber("modified"),
      taken: this.getNumber("taken"),
    };
  }

  /** @param {NumberName} name */
  getNumber(name) {
    if (name === "size") return this.size;
    return name === "taken" ? this.seconds + this.takenOffset : this.seconds * 1000 + this.millis;
  }
}

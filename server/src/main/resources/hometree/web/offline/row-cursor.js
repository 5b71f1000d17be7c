// Decodes the numeric columns that the device's `SegmentEncoder` writes, one row at a time.
import { ByteReader } from "./byte-reader.js";

/** The first row of a page depends on no other. */
export const PAGE_ROWS = 512;
export const NUMBER_COLUMN_COUNT = 13;

let keyBuffer = new Float64Array(0);

/**
 * Returns an array that the next call reuses.
 * @param {number} length
 */
export function borrowKeys(length) {
  if (keyBuffer.length < length) keyBuffer = new Float64Array(length);
  return keyBuffer.subarray(0, length);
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
    this.columns = columns.map((bytes) => new ByteReader(bytes));
    const remaining = [...this.columns];
    const takeColumn = () => /** @type {ByteReader} */ (remaining.shift());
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

  startPage() {
    for (const column of [this.id, this.parent, this.revision, this.contentVersion])
      column.previousSequence = 0;
    this.seconds = this.takenOffset = 0;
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
      modified: this.seconds * 1000 + this.millis,
      taken: this.seconds + this.takenOffset,
    };
  }

  /**
   * Reads one key of all rows, from the first on. The result is valid until the next call.
   * @param {string} name `size`, `modified`, `taken`, or `kind` for an index into `kinds`
   * @param {number} rowCount
   */
  readKeys(name, rowCount) {
    const keys = borrowKeys(rowCount);
    const { kind, size, seconds, millis, takenOffset } = this.#readers;
    if (name === "size" || name === "kind") {
      const column = name === "size" ? size : kind;
      for (let index = 0; index < rowCount; index++) keys[index] = column.readVarint();
      return keys;
    }
    const isTaken = name === "taken";
    for (let index = 0, sum = 0; index < rowCount; index++) {
      if (index % PAGE_ROWS === 0) sum = 0;
      sum += seconds.readSignedVarint() + (isTaken ? takenOffset.readSignedVarint() : 0);
      keys[index] = isTaken ? sum : sum * 1000 + millis.readVarint();
    }
    return keys;
  }
}

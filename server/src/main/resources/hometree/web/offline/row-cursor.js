// Decodes the columns that the device's `SegmentEncoder` writes, one row at a time.
import { ByteReader, decodeText } from "./byte-reader.js";

/** The first row of a page depends on no other. */
export const PAGE_ROWS = 512;
export const COLUMN_COUNT = 17;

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
  /** The first `nameLength` bytes are the name in UTF-8. */
  name = new Uint8Array(64);
  nameLength = 0;
  #previousName = new Uint8Array(64);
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
      prefixLength: takeColumn(),
      suffixLength: takeColumn(),
      middleLength: takeColumn(),
      middle: takeColumn(),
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
    this.#readName();
  }

  /** @returns {StoredRow} */
  getRow() {
    const formatId = (/** @type {IdCursor} */ id) =>
      `${this.streams[id.streamIndex]}-${id.sequence}`;
    return {
      id: formatId(this.id),
      parentId: formatId(this.parent),
      revision: formatId(this.revision),
      contentVersion: formatId(this.contentVersion),
      name: decodeText(this.name.subarray(0, this.nameLength)),
      kind: this.kinds[this.kindIndex] ?? "",
      size: this.size,
      modified: this.seconds * 1000 + this.millis,
      taken: this.seconds + this.takenOffset,
    };
  }

  #readName() {
    const { prefixLength, suffixLength, middleLength, middle } = this.#readers;
    const middleStart = prefixLength.readVarint();
    const middleEnd = middleStart + middleLength.readVarint();
    const length = middleEnd + suffixLength.readVarint();
    const previous = this.name;
    const name = this.#previousName.length < length ? new Uint8Array(length) : this.#previousName;
    const shift = this.nameLength - length;
    let index = 0;
    for (; index < middleStart; index++) name[index] = previous[index] ?? 0;
    for (; index < middleEnd; index++) name[index] = middle.bytes[middle.offset++] ?? 0;
    for (; index < length; index++) name[index] = previous[index + shift] ?? 0;
    this.#previousName = previous;
    this.name = name;
    this.nameLength = length;
  }
}

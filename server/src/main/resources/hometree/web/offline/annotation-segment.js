// A segment of annotations: the bytes that the device's `AnnotationEncoder` writes for each entry.
import { ByteReader } from "./byte-reader.js";
import { packCompressedValue } from "./compressed-value.js";
import { formatMillis } from "./time-format.js";
import { viewSection } from "./stored-value.js";

const TAG_PREFIX = "tag:";
const [NO_VALUE, TAG_VALUE] = [0, 2];

/** @type {WeakMap<StoredValue, Uint32Array>} */
const offsetsByValue = new WeakMap();

/**
 * Returns the value `entries` of the segment that `reader` has next, and the hash of each entry.
 * @param {ByteReader} reader
 * @param {number} entryCount
 */
export function splitAnnotationSegment(reader, entryCount) {
  const hashes = new Int32Array(reader.readBytes(4 * entryCount).slice().buffer);
  if (entryCount === 0) return { values: new Map(), hashes };
  const byteCount = reader.readVarint();
  const payload = reader.bytes.subarray(reader.offset);
  const value = packCompressedValue([Uint32Array.of(entryCount)], [byteCount], payload);
  return { values: new Map([["entries", value]]), hashes };
}

/**
 * Returns the offset of each entry, which follows its length.
 * @param {StoredValue} value `entries`
 */
function findOffsets(value) {
  const reader = new ByteReader(viewSection(value, 1, Uint8Array));
  const offsets = new Uint32Array(viewSection(value, 0, Uint32Array)[0] ?? 0);
  for (let index = 0; index < offsets.length; index++) {
    const length = reader.readVarint();
    offsets[index] = reader.offset;
    reader.offset += length;
  }
  return offsets;
}

/** Reads the entries of one stored segment. */
export class AnnotationReader {
  #reader;
  #offsets;
  /** The texts, IDs and streams of the current entry so far. */
  #sharedValues = /** @type {string[]} */ ([]);

  /** @param {StoredValue} value `entries` */
  constructor(value) {
    this.#reader = new ByteReader(viewSection(value, 1, Uint8Array));
    this.#offsets = offsetsByValue.get(value) ?? findOffsets(value);
    offsetsByValue.set(value, this.#offsets);
  }

  /**
   * Returns the part of an entry that rules test.
   * @param {number} index
   */
  readValues(index) {
    this.#reader.offset = this.#offsets[index] ?? 0;
    this.#sharedValues.length = 0;
    return {
      attributes: this.#readMap(() => this.#readText()),
      tags: this.#readList(() => this.#readText().slice(TAG_PREFIX.length)),
    };
  }

  /**
   * @param {number} index
   * @returns {StoredAnnotations}
   */
  readEntry(index) {
    const readId = () => this.#readId();
    const values = this.readValues(index);
    const folderIds = this.#readMap(readId);
    const links = Object.keys(folderIds);
    return {
      ...values,
      links,
      ...(links.length > 0 && { link_folder_ids: folderIds }),
      copy_ids: this.#readList(readId),
      attribute_revisions: this.#readMap(readId),
      conflicts: this.#readList(() => this.#readRevision()),
      history: this.#readList(() => this.#readRevision()),
    };
  }

  #readRevision() {
    const [field, revision, device] = [this.#readText(), this.#readId(), this.#readText()];
    const timestamp = `${formatMillis(Number(this.#reader.readLong()))}Z`;
    const form = this.#reader.readVarint();
    const value =
      form === TAG_VALUE
        ? field.slice(TAG_PREFIX.length)
        : form === NO_VALUE
          ? null
          : this.#readText();
    return { field, value, revision, device, timestamp };
  }

  #readText() {
    return this.#readShared(() => this.#reader.readString());
  }

  #readId() {
    const readStream = () =>
      BigInt.asUintN(64, this.#reader.readLong()).toString(16).padStart(16, "0");
    return this.#readShared(() => `${this.#readShared(readStream)}-${this.#reader.readVarint()}`);
  }

  /** @param {() => string} readValue */
  #readShared(readValue) {
    const number = this.#reader.readVarint();
    if (number > 0) return this.#sharedValues[number - 1] ?? "";
    const value = readValue();
    this.#sharedValues.push(value);
    return value;
  }

  /** @param {() => string} readValue */
  #readMap(readValue) {
    return Object.fromEntries(this.#readList(() => [this.#readText(), readValue()]));
  }

  /**
   * @template Item
   * @param {() => Item} readItem
   */
  #readList(readItem) {
    const items = [];
    for (let count = this.#reader.readVarint(); count > 0; count--) items.push(readItem());
    return items;
  }
}

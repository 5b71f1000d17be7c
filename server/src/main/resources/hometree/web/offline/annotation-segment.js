// A segment of annotations: the bytes that the device's `AnnotationEncoder` writes for each entry.
/** @import { BlockValues } from "./block-values.js" */
import { ByteReader } from "./byte-reader.js";
import { inflateBytes, packCompressedValue } from "./compressed-value.js";
import { formatMillis } from "./time-format.js";
import { mixHash, viewSection } from "./stored-value.js";

const TAG_PREFIX = "tag:";
const [NO_VALUE, TAG_VALUE] = [0, 2];

/**
 * Resolves to the value `entries` of the segment that `reader` has next, and the hash of each entry.
 * @param {ByteReader} reader
 * @param {BlockValues} bucket
 * @param {Uint32Array} ranks of the segment's entries in `bucket`
 */
export async function splitAnnotationSegment(reader, bucket, ranks) {
  if (ranks.length === 0) return { values: new Map(), hashes: new Int32Array(0) };
  const byteCount = reader.readVarint();
  const payload = reader.bytes.subarray(reader.offset);
  const entries = new ByteReader(await inflateBytes(payload, byteCount));
  const [offsets, hashes] = [new Uint32Array(ranks.length), new Int32Array(ranks.length)];
  let index = 0;
  bucket.forEachId((rank, _, sequence) => {
    if (index === ranks.length || ranks[index] !== rank) return;
    const length = entries.readVarint();
    offsets[index] = entries.offset;
    hashes[index++] = hashBytes(
      sequence,
      entries.bytes,
      entries.offset,
      (entries.offset += length),
    );
  });
  const value = packCompressedValue([offsets], [byteCount], payload);
  return { values: new Map([["entries", value]]), hashes };
}

/**
 * As the device's `EncodedAnnotations`.
 * @param {number} seed
 * @param {Uint8Array} bytes
 * @param {number} start
 * @param {number} end
 */
function hashBytes(seed, bytes, start, end) {
  let hash = seed | 0;
  for (let index = start; index < end; index++) hash = mixHash(hash, bytes[index] ?? 0);
  return hash;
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
    this.#offsets = viewSection(value, 0, Uint32Array);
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

// Finds the rows with a given name in a large tree by reading one small value, instead of every
// segment's `hash`. It is built from those while the page is idle, and segments that are newer than
// it are still scanned. An entry has 41 bits of a name's hash, whose other 12 select the partition,
// and the slot of its row among the rows of all covered segments.
/** @import { IndexedValues } from "./segment-indexes.js" */
import { decodeText } from "./byte-reader.js";
import { memoizeResult } from "./memoize.js";
import { EXTENSION_CODE_COUNT } from "./name-keys.js";
import { createMask, hasBit, setBit } from "./row-masks.js";
import { countBelow } from "./sorted-arrays.js";
import { isIntact, packSections, sealValue, viewSection } from "./stored-value.js";

/** The first element of each key. The second is the number of a partition, or that of the header. */
export const NAME_INDEX_PREFIX = "names";
const HEADER_KEY = [NAME_INDEX_PREFIX, -1];
export const PARTITION_COUNT = 2 ** 12;
const FINGERPRINT_RANGE = 2 ** 41;
const SLOT_BITS = 23;
const SLOT_MASK = 2 ** SLOT_BITS - 1;
const HIGH_MASK = FINGERPRINT_RANGE / 2 ** 32 - 1;
const MAX_CACHED_PARTITIONS = 600;

/**
 * Returns the header of an empty index, for as many of `segments` as its slots can number.
 * @param {StoredSegment[]} segments
 * @returns {NameIndexHeader}
 */
export function createHeader(segments) {
  let rowCount = 0;
  const covered = segments.filter((segment) => (rowCount += segment.rowCount) <= SLOT_MASK);
  return {
    generation: Math.random(),
    segmentIds: covered.map(({ id }) => id),
    rowCounts: covered.map((segment) => segment.rowCount),
    partitionCount: 0,
    sharedSlots: createMask(covered.reduce((sum, segment) => sum + segment.rowCount, 0)),
  };
}

/**
 * Resolves to null if there is none, or it is damaged.
 * @param {TreeStore} store
 * @returns {Promise<NameIndexHeader | null>}
 */
export async function readHeader(store) {
  const value = await store.findRecord(HEADER_KEY);
  if (!value || !isIntact(value)) return null;
  const members = JSON.parse(decodeText(viewSection(value, 0, Uint8Array)));
  return { ...members, sharedSlots: viewSection(value, 1, Int32Array) };
}

/**
 * Resolves to the values to store, by key: the next `count` partitions, and the new header.
 * @param {NameIndexHeader} header
 * @param {number} count
 * @param {StoredSegment[]} segments of the current snapshot; the index stops covering any other
 * @param {IndexedValues} cache
 */
export async function buildPartitions(header, count, segments, cache) {
  const segmentsById = new Map(segments.map((segment) => [segment.id, segment]));
  const columns = await Promise.all(
    header.segmentIds.map((id) => {
      const segment = segmentsById.get(id);
      return segment && cache.loadValue(segment, "hash");
    }),
  );
  const partitions = Array.from({ length: count }, () => /** @type {number[]} */ ([]));
  const firstSlots = listFirstSlots(header);
  columns.forEach((column, index) => {
    const hashes = column ? viewSection(column, 0, Float64Array) : new Float64Array(0);
    addEntries(partitions, header.partitionCount, hashes, firstSlots[index] ?? 0);
  });
  const generation = Float64Array.of(header.generation);
  const { sharedSlots, ...members } = header;
  const segmentIds = header.segmentIds.map((id) => (segmentsById.has(id) ? id : ""));
  partitions.forEach((words) => markSharedStems(words, sharedSlots));
  const text = JSON.stringify({
    ...members,
    segmentIds,
    partitionCount: header.partitionCount + count,
  });
  return new Map(
    partitions.map((words, index) => [
      [NAME_INDEX_PREFIX, header.partitionCount + index],
      sealValue(packSections([generation, new Int32Array(words)])),
    ]),
  ).set(HEADER_KEY, sealValue(packSections([new TextEncoder().encode(text), sharedSlots])));
}

/**
 * @param {number[][]} partitions two words for each entry
 * @param {number} firstPartition
 * @param {Float64Array} hashes
 * @param {number} firstSlot
 */
function addEntries(partitions, firstPartition, hashes, firstSlot) {
  const start = firstPartition * FINGERPRINT_RANGE;
  const range = partitions.length * FINGERPRINT_RANGE;
  for (let index = 0; index < hashes.length; index++) {
    const offset = (hashes[index] ?? 0) - start;
    if (offset < 0 || offset >= range) continue;
    const partition = partitions[Math.floor(offset / FINGERPRINT_RANGE)];
    partition?.push(offset | 0, getHighBits(offset) | (firstSlot + index));
  }
}

/**
 * Compares only a part of each stem's hash, and so marks a few unique stems too.
 * @param {number[]} words of a partition
 * @param {Mask} sharedSlots
 */
function markSharedStems(words, sharedSlots) {
  /** @type {Map<number, number>} */
  const slotsByStem = new Map();
  for (let offset = 0; offset < words.length; offset += 2) {
    const stem = (((words[offset] ?? 0) >>> 0) / EXTENSION_CODE_COUNT) | 0;
    const slot = (words[offset + 1] ?? 0) & SLOT_MASK;
    const otherSlot = slotsByStem.get(stem);
    if (otherSlot === undefined) slotsByStem.set(stem, slot);
    else [slot, otherSlot].forEach((each) => setBit(sharedSlots, each));
  }
}

/**
 * Returns the bits of a fingerprint that the second word of an entry has.
 * @param {number} hash
 */
function getHighBits(hash) {
  return ((hash / 2 ** 32) & HIGH_MASK) << SLOT_BITS;
}

/** @param {NameIndexHeader} header */
function listFirstSlots({ rowCounts }) {
  let slot = 0;
  return Uint32Array.from(rowCounts, (rowCount) => (slot += rowCount) - rowCount);
}

export class NameIndex {
  #store;
  #header;
  #firstSlots;
  /** @type {Map<number, Promise<Int32Array | null>>} */
  #partitions = new Map();

  /**
   * Resolves to null unless `store` has a complete index.
   * @param {TreeStore} store
   */
  static async open(store) {
    const header = await readHeader(store);
    return header?.partitionCount === PARTITION_COUNT ? new NameIndex(store, header) : null;
  }

  /**
   * @param {TreeStore} store
   * @param {NameIndexHeader} header
   */
  constructor(store, header) {
    this.#store = store;
    this.#header = header;
    this.#firstSlots = listFirstSlots(header);
    this.firstSlotsById = new Map(
      header.segmentIds.map((id, index) => [id, this.#firstSlots[index]]),
    );
  }

  /**
   * Returns whether the index has this row, and no other with the same stem.
   * @param {string} segmentId
   * @param {number} index of the row in that segment
   */
  hasUniqueStem(segmentId, index) {
    const firstSlot = this.firstSlotsById.get(segmentId);
    return firstSlot !== undefined && !hasBit(this.#header.sharedSlots, firstSlot + index);
  }

  /**
   * Resolves to the rows with one of `hashes`, by the ID of their segment, or to null if the index
   * is damaged or has been replaced.
   * @param {number[]} hashes distinct
   */
  async findMatches(hashes) {
    /** @type {Map<string | undefined, NameMatch[]>} */
    const matchesById = new Map();
    /** @type {Map<number, number[]>} */
    const groups = new Map();
    for (const hash of hashes) {
      const number = Math.floor(hash / FINGERPRINT_RANGE);
      groups.set(number, [...(groups.get(number) ?? []), hash]);
    }
    const addMatches = async (/** @type {[number, number[]]} */ [number, group]) => {
      const readPartition = () => this.#readPartition(number);
      const words = await memoizeResult(
        this.#partitions,
        number,
        readPartition,
        MAX_CACHED_PARTITIONS,
      );
      if (words) group.forEach((hash) => this.#addMatches(words, hash, matchesById));
      return words;
    };
    return (await Promise.all(Array.from(groups, addMatches))).includes(null) ? null : matchesById;
  }

  /**
   * @param {Int32Array} words
   * @param {number} hash
   * @param {Map<string | undefined, NameMatch[]>} matchesById
   */
  #addMatches(words, hash, matchesById) {
    const [low, high] = [hash | 0, getHighBits(hash)];
    for (let offset = 0; (offset = words.indexOf(low, offset) + 1) > 0;) {
      const word = words[offset] ?? 0;
      if (offset % 2 === 0 || (word & ~SLOT_MASK) !== high) continue;
      const slot = word & SLOT_MASK;
      const segmentIndex = countBelow(this.#firstSlots, slot + 1) - 1;
      const id = this.#header.segmentIds[segmentIndex];
      const matches = matchesById.get(id) ?? [];
      matches.push({ index: slot - (this.#firstSlots[segmentIndex] ?? 0), hash });
      matchesById.set(id, matches);
    }
  }

  /** @param {number} number */
  async #readPartition(number) {
    const value = await this.#store.findRecord([NAME_INDEX_PREFIX, number]);
    const { generation } = this.#header;
    if (value && isIntact(value) && viewSection(value, 0, Float64Array)[0] === generation)
      return viewSection(value, 1, Int32Array);
    // Without its header, the index is built again.
    if ((await readHeader(this.#store))?.generation === generation)
      await this.#store.deleteRecords(NAME_INDEX_PREFIX);
    return null;
  }
}

// Reads one block, or one bucket of annotations: its values, and its live entries, each from the
// segment that has its newest version.
/** @import { IndexedValues } from "./segment-indexes.js" */
import { BlockValues } from "./block-values.js";
import { openNames, openNumbers, readFirstWords, seekRows } from "./row-segment.js";
import { viewSection } from "./stored-value.js";

const MAX_SHORT_SLOTS = 0x10000;
const FILTER_SHIFT = 13;
const FILTER_WORDS = 2 ** (32 - FILTER_SHIFT) / 32;

/**
 * Returns the type of the slots of a part.
 * @param {number} slotCount
 */
export function selectSlotType(slotCount) {
  return slotCount <= MAX_SHORT_SLOTS ? Uint16Array : Uint32Array;
}

/**
 * Returns the slot of each rank; none if they are equal.
 * @param {InventoryPart} part
 * @param {StoredValue} value of `part`
 */
export function viewSlots({ segments = [] }, value) {
  /** @type {ArrayType<Uint16Array | Uint32Array>} */
  const slotType = selectSlotType(countSlots(segments));
  return viewSection(value, 1, slotType);
}

/** @param {StoredSegment[]} segments */
export function countSlots(segments) {
  return segments.reduce((sum, { rowCount }) => sum + rowCount, 0);
}

/**
 * Returns a bit set of the bits that `scanHashes` takes from each of `hashes`.
 * @param {number[]} hashes
 */
export function createHashFilter(hashes) {
  const filter = new Int32Array(FILTER_WORDS);
  const words = new Int32Array(new Float64Array(hashes).buffer);
  for (let index = 0; index < words.length; index += 2) {
    const bits = (words[index] ?? 0) >>> FILTER_SHIFT;
    filter[bits >>> 5] = (filter[bits >>> 5] ?? 0) | (1 << bits);
  }
  return filter;
}

/**
 * Returns the indexes of the hashes that `filter` may have.
 * @param {Int32Array} words two for each hash
 * @param {Int32Array} filter
 */
function scanHashes(words, filter) {
  const indexes = [];
  for (let index = 0; index < words.length; index += 2) {
    const bits = (words[index] ?? 0) >>> FILTER_SHIFT;
    if ((filter[bits >>> 5] ?? 0) & (1 << bits)) indexes.push(index / 2);
  }
  return indexes;
}

export class StoredBlock {
  #cache;
  /** By rank. Empty if the slots equal the ranks. */
  #slots;
  #ranksBySlot = /** @type {Int32Array | null} */ (null);
  /** The first slot of each segment, and then the number of slots. */
  firstSlots = [0];

  /**
   * @param {IndexedValues} cache
   * @param {InventoryPart} part
   * @param {StoredValue} value of `part`
   */
  constructor(cache, part, value) {
    const { segments = [] } = part;
    this.#cache = cache;
    this.segments = segments;
    let slotCount = 0;
    for (const { rowCount } of segments) this.firstSlots.push((slotCount += rowCount));
    this.values = new BlockValues(viewSection(value, 0, Uint8Array));
    this.#slots = viewSlots(part, value);
  }

  /**
   * Returns -1 for an entry that is replaced or removed.
   * @param {number} segmentIndex
   * @param {number} index in that segment
   */
  findRank(segmentIndex, index) {
    const slots = this.#slots;
    if (slots.length === 0) return index;
    if (!this.#ranksBySlot) {
      const ranks = (this.#ranksBySlot = new Int32Array(this.firstSlots.at(-1) ?? 0).fill(-1));
      for (let rank = 0; rank < slots.length; rank++) ranks[slots[rank] ?? 0] = rank;
    }
    return this.#ranksBySlot[(this.firstSlots[segmentIndex] ?? 0) + index] ?? -1;
  }

  /**
   * Writes the key `name` of each of `rows` to `target`.
   * @param {string} name `name0`, or a key of `RowCursor.readKeys`
   * @param {Uint32Array} rows
   * @param {number} firstRow the row of rank 0
   * @param {Float64Array} target
   */
  async readKeys(name, rows, firstRow, target) {
    const isStored = name === "name0";
    const values = await Promise.all(
      this.segments.map((each) => this.#cache.loadValue(each, isStored ? name : "numbers")),
    );
    values.forEach((value, segmentIndex) => {
      const rowCount = this.segments[segmentIndex]?.rowCount ?? 0;
      const keys = isStored
        ? readFirstWords(value, rowCount)
        : openNumbers(value).readKeys(name, rowCount);
      copyKeys(keys, this.#slots, this.firstSlots[segmentIndex] ?? 0, rows, firstRow, target);
    });
  }

  /**
   * Visits at least the entries whose names have one of the hashes of `filter`.
   * @param {Int32Array} filter a result of `createHashFilter`
   * @param {(rank: number, hash: number) => unknown} visitEntry
   */
  async forEachHashMatch(filter, visitEntry) {
    const values = await Promise.all(
      this.segments.map((each) => this.#cache.loadValue(each, "hash")),
    );
    values.forEach((value, segmentIndex) => {
      const hashes = viewSection(value, 0, Float64Array);
      for (const index of scanHashes(viewSection(value, 0, Int32Array), filter)) {
        const rank = this.findRank(segmentIndex, index);
        if (rank >= 0) visitEntry(rank, hashes[index] ?? 0);
      }
    });
  }

  /**
   * Resolves to the row of each of `ranks`.
   * @param {number[]} ranks ascending
   */
  async readRows(ranks) {
    const rows = /** @type {StoredRow[]} */ (new Array(ranks.length));
    const names = /** @type {string[]} */ (new Array(ranks.length));
    await Promise.all([
      this.#visitEntries("numbers", openNumbers, ranks, (cursor, index) => {
        rows[index] = cursor.getRow();
      }),
      this.visitNames(ranks, (cursor, index) => (names[index] = cursor.getName())),
    ]);
    rows.forEach((row, index) => (row.name = names[index] ?? ""));
    return rows;
  }

  /**
   * Visits the name of each of `ranks`, in no order.
   * @param {number[]} ranks ascending
   * @param {(cursor: ReturnType<typeof openNames>, index: number) => unknown} visitName gets an
   *     index into `ranks`
   */
  visitNames(ranks, visitName) {
    return this.#visitEntries("names", openNames, ranks, visitName);
  }

  /** @param {number} rank */
  locateRank(rank) {
    const slot = this.#slots.length > 0 ? (this.#slots[rank] ?? 0) : rank;
    let segmentIndex = 0;
    while ((this.firstSlots[segmentIndex + 1] ?? Infinity) <= slot) segmentIndex++;
    const segment = /** @type {StoredSegment} */ (this.segments[segmentIndex]);
    return { segment, segmentIndex, index: slot - (this.firstSlots[segmentIndex] ?? 0) };
  }

  /**
   * @template {Parameters<typeof seekRows>[1]} Cursor
   * @param {string} name of a segment's value
   * @param {(value: StoredValue) => Cursor} openCursor
   * @param {number[]} ranks ascending
   * @param {(cursor: Cursor, index: number) => unknown} visitRow
   */
  async #visitEntries(name, openCursor, ranks, visitRow) {
    const groups = this.segments.map((segment) => ({
      segment,
      indexes: /** @type {number[]} */ ([]),
      positions: /** @type {number[]} */ ([]),
    }));
    ranks.forEach((rank, position) => {
      const { segmentIndex, index } = this.locateRank(rank);
      groups[segmentIndex]?.indexes.push(index);
      groups[segmentIndex]?.positions.push(position);
    });
    await Promise.all(
      groups.map(async ({ segment, indexes, positions }) => {
        if (indexes.length === 0) return;
        const value = await this.#cache.loadValue(segment, name);
        const cursor = openCursor(value);
        seekRows(value, cursor, indexes, (each) => visitRow(cursor, positions[each] ?? 0));
      }),
    );
  }
}

/**
 * Copies the keys of those of `rows` that one segment has.
 * @param {Float64Array} keys
 * @param {Uint16Array | Uint32Array} slots
 * @param {number} firstSlot
 * @param {Uint32Array} rows
 * @param {number} firstRow
 * @param {Float64Array} target
 */
function copyKeys(keys, slots, firstSlot, rows, firstRow, target) {
  for (let index = 0; index < rows.length; index++) {
    const rank = (rows[index] ?? 0) - firstRow;
    const offset = (slots.length > 0 ? (slots[rank] ?? 0) : rank) - firstSlot;
    if (offset >= 0 && offset < keys.length) target[index] = keys[offset] ?? 0;
  }
}

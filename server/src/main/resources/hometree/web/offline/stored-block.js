// Reads one block, or one bucket of annotations: its values, and its live entries, each from the
// segment that has its newest version.
/** @import { IndexedValues } from "./segment-indexes.js" */
import { BlockValues } from "./block-values.js";
import { selectRuns } from "./key-runs.js";
import { PAGE_ROWS } from "./row-cursor.js";
import { openNames, openNumbers } from "./row-segment.js";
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
   * Resolves to the result of `visitRuns`, which must not retain the runs of `rows`.
   * @template Result
   * @param {KeyName} name
   * @param {Uint32Array} rows ascending
   * @param {number} firstRow the row of rank 0
   * @param {(runs: KeyRuns) => Result} visitRuns
   */
  async visitKeyRuns(name, rows, firstRow, visitRuns) {
    const indexes = await Promise.all(
      this.segments.map((each) => this.#cache.loadValue(each, name)),
    );
    return visitRuns(selectRuns(name, indexes, this.#slots, rows, firstRow));
  }

  /**
   * Resolves to at least the rows of a segment whose names have one of the hashes of `filter`.
   * @param {StoredSegment} segment
   * @param {Int32Array} filter a result of `createHashFilter`
   * @returns {Promise<NameMatch[]>}
   */
  async scanNames(segment, filter) {
    const value = await this.#cache.loadValue(segment, "hash");
    const hashes = viewSection(value, 0, Float64Array);
    const indexes = scanHashes(viewSection(value, 0, Int32Array), filter);
    return indexes.map((index) => ({ index, hash: hashes[index] ?? 0 }));
  }

  /**
   * Resolves to the row of each of `ranks`.
   * @param {number[]} ranks ascending
   */
  async readRows(ranks) {
    const rows = /** @type {StoredRow[]} */ (new Array(ranks.length));
    const names = /** @type {string[]} */ (new Array(ranks.length));
    await Promise.all([
      this.visitNumbers(ranks, (cursor, index) => {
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

  /**
   * As `visitNames`, for the other columns.
   * @param {number[]} ranks ascending
   * @param {(cursor: ReturnType<typeof openNumbers>, index: number) => unknown} visitRow
   */
  visitNumbers(ranks, visitRow) {
    return this.#visitEntries("numbers", openNumbers, ranks, visitRow);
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
   * @template {{readNext(): void}} Cursor
   * @param {ColumnsName} name
   * @param {(page: PageColumns) => Cursor} openCursor
   * @param {number[]} ranks ascending
   * @param {(cursor: Cursor, index: number) => unknown} visitRow
   */
  #visitEntries(name, openCursor, ranks, visitRow) {
    /** @typedef {{segment: StoredSegment, page: number, indexes: number[], positions: number[]}} PageRows */
    const pages = /** @type {PageRows[]} */ ([]);
    const lastPages = /** @type {PageRows[]} */ ([]);
    ranks.forEach((rank, position) => {
      const { segment, segmentIndex, index } = this.locateRank(rank);
      const page = Math.floor(index / PAGE_ROWS);
      let rows = lastPages[segmentIndex];
      if (rows?.page !== page)
        pages.push(
          (rows = lastPages[segmentIndex] = { segment, page, indexes: [], positions: [] }),
        );
      rows.indexes.push(index % PAGE_ROWS);
      rows.positions.push(position);
    });
    return Promise.all(
      pages.map(async ({ segment, page, indexes, positions }) => {
        const cursor = openCursor(await this.#cache.loadPage(segment, name, page));
        for (let each = 0, nextIndex = 0; each < indexes.length; each++) {
          for (const index = indexes[each] ?? 0; nextIndex <= index; nextIndex++) cursor.readNext();
          visitRow(cursor, positions[each] ?? 0);
        }
      }),
    );
  }
}

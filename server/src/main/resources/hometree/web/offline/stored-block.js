// Reads one block: its derived values, and its live rows, each from the segment that has its winner.
/** @import { RowCursor } from "./row-cursor.js" */
/** @import { ValueCache } from "./value-cache.js" */
import { BlockValues } from "./block-values.js";
import { PAGE_ROWS } from "./row-cursor.js";
import { openPage } from "./row-segment.js";
import { viewSection } from "./stored-value.js";

export class StoredBlock {
  #cache;
  /** By rank. Empty if the slots equal the ranks. */
  #slots;
  #ranksBySlot = /** @type {Int32Array | null} */ (null);
  /** The first slot of each segment, and then the number of slots. */
  firstSlots = [0];

  /**
   * @param {ValueCache} cache
   * @param {InventoryPart} part
   * @param {ArrayBuffer} value of `part`
   */
  constructor(cache, { segments = [] }, value) {
    this.#cache = cache;
    this.segments = segments;
    this.values = new BlockValues(viewSection(value, 0, Uint8Array));
    this.#slots = viewSection(value, 1, Int32Array);
    let slotCount = 0;
    for (const { rowCount } of segments) this.firstSlots.push((slotCount += rowCount));
  }

  /**
   * Returns -1 for a row that is replaced or removed.
   * @param {number} segmentIndex
   * @param {number} index in that segment
   */
  findRank(segmentIndex, index) {
    if (this.#slots.length === 0) return index;
    if (!this.#ranksBySlot) {
      const ranks = (this.#ranksBySlot = new Int32Array(this.firstSlots.at(-1) ?? 0).fill(-1));
      this.#slots.forEach((slot, rank) => (ranks[slot] = rank));
    }
    return this.#ranksBySlot[(this.firstSlots[segmentIndex] ?? 0) + index] ?? -1;
  }

  /**
   * Writes the key `name` of each of `rows` to `target`.
   * @param {string} name
   * @param {Uint32Array} rows
   * @param {number} firstRow the row of rank 0
   * @param {Float64Array} target
   */
  async readKeys(name, rows, firstRow, target) {
    const values = await Promise.all(
      this.segments.map((each) => this.#cache.loadValue(each, name)),
    );
    const slots = this.#slots;
    values.forEach((value, segmentIndex) => {
      const keys = viewSection(value, 0, Float64Array);
      const firstSlot = this.firstSlots[segmentIndex] ?? 0;
      for (let index = 0; index < rows.length; index++) {
        const rank = (rows[index] ?? 0) - firstRow;
        const offset = (slots.length > 0 ? (slots[rank] ?? 0) : rank) - firstSlot;
        if (offset >= 0 && offset < keys.length) target[index] = keys[offset] ?? 0;
      }
    });
  }

  /**
   * Visits the row of each of `ranks`, in no order.
   * @param {number[]} ranks distinct
   * @param {(cursor: RowCursor, index: number) => unknown} visitRow gets an index into `ranks`
   */
  async visitRows(ranks, visitRow) {
    /** @type {Map<string, {segment: StoredSegment, name: string, indexesByOffset: Map<number, number>}>} */
    const pages = new Map();
    ranks.forEach((rank, rankIndex) => {
      const { segment, index } = this.locateRank(rank);
      const name = `page${Math.floor(index / PAGE_ROWS)}`;
      const page = pages.get(segment.id + name) ?? { segment, name, indexesByOffset: new Map() };
      pages.set(segment.id + name, page);
      page.indexesByOffset.set(index % PAGE_ROWS, rankIndex);
    });
    await Promise.all(
      Array.from(pages.values(), async ({ segment, name, indexesByOffset }) => {
        const cursor = openPage(await this.#cache.loadValue(segment, name));
        for (let offset = 0, last = Math.max(...indexesByOffset.keys()); offset <= last; offset++) {
          cursor.readNext();
          const rankIndex = indexesByOffset.get(offset);
          if (rankIndex !== undefined) visitRow(cursor, rankIndex);
        }
      }),
    );
  }

  /** @param {number} rank */
  locateRank(rank) {
    const slot = this.#slots[rank] ?? rank;
    const segmentIndex = this.firstSlots.findLastIndex((firstSlot) => firstSlot <= slot);
    const segment = /** @type {StoredSegment} */ (this.segments[segmentIndex]);
    return { segment, index: slot - (this.firstSlots[segmentIndex] ?? 0) };
  }
}

// A segment's value `parents`: the runs of rows that have the same parent, and their order by parent.
import { decodeText } from "./byte-reader.js";
import { findFirstIndex } from "./sorted-arrays.js";
import { viewSection } from "./stored-value.js";

/** A packed ID is the index of its stream times this, plus its sequence number. */
const STREAM_FACTOR = 2 ** 32;

export class ParentRunBuilder {
  #streams;
  #parents = /** @type {number[]} */ ([]);
  #starts = /** @type {number[]} */ ([]);
  #streamIndex = -1;
  #sequence = 0;

  /** @param {string[]} streams */
  constructor(streams) {
    this.#streams = streams;
  }

  /**
   * @param {number} index
   * @param {number} streamIndex of its parent
   * @param {number} sequence
   */
  addRow(index, streamIndex, sequence) {
    if (sequence === this.#sequence && streamIndex === this.#streamIndex) return;
    [this.#streamIndex, this.#sequence] = [streamIndex, sequence];
    this.#parents.push(streamIndex * STREAM_FACTOR + sequence);
    this.#starts.push(index);
  }

  /** @param {number} rowCount */
  buildSections(rowCount) {
    const parents = new Float64Array(this.#parents);
    const runsByParent = new Uint32Array(parents.length)
      .map((_, run) => run)
      .sort((left, right) => (parents[left] ?? 0) - (parents[right] ?? 0));
    const streams = new TextEncoder().encode(this.#streams.join());
    return [streams, parents, new Uint32Array([...this.#starts, rowCount]), runsByParent];
  }
}

export class ParentRuns {
  /** @param {StoredValue} value */
  constructor(value) {
    this.streams = decodeText(viewSection(value, 0, Uint8Array)).split(",");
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

  /** Returns the least and the greatest sequence number of the parents of each stream. */
  listParentRanges() {
    const { parents, runsByParent } = this;
    const getParent = (/** @type {number} */ rank) => parents[runsByParent[rank] ?? 0] ?? 0;
    const findRank = (/** @type {number} */ streamIndex) =>
      findFirstIndex(parents.length, (rank) => getParent(rank) >= streamIndex * STREAM_FACTOR);
    return this.streams.flatMap((stream, streamIndex) => {
      const [start, end] = [findRank(streamIndex), findRank(streamIndex + 1)];
      return start < end
        ? [{ stream, min: getParent(start) >>> 0, max: getParent(end - 1) >>> 0 }]
        : [];
    });
  }

  /**
   * Returns null if no row has this parent.
   * @param {{stream: string, sequence: number}} parentId
   */
  findChildren({ stream, sequence }) {
    const { parents, starts, runsByParent } = this;
    const parent = this.streams.indexOf(stream) * STREAM_FACTOR + sequence;
    let [rank, end] = [0, parent < 0 ? 0 : parents.length];
    while (rank < end) {
      const middle = (rank + end) >>> 1;
      if ((parents[runsByParent[middle] ?? 0] ?? 0) < parent) rank = middle + 1;
      else end = middle;
    }
    let indexes = /** @type {number[] | null} */ (null);
    for (; rank < parents.length && parents[runsByParent[rank] ?? 0] === parent; rank++) {
      const run = runsByParent[rank] ?? 0;
      for (let index = starts[run] ?? 0; index < (starts[run + 1] ?? 0); index++)
        (indexes ??= []).push(index);
    }
    return indexes;
  }
}

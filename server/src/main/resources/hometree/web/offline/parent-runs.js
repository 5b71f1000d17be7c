// A segment's value `parents`: the runs of rows that have the same parent, and their order by parent.
/** @import { RowCursor } from "./row-cursor.js" */
import { BLOCK_LENGTH } from "./block-values.js";
import { decodeText } from "./byte-reader.js";
import { PAGE_ROWS } from "./row-cursor.js";
import { findFirstIndex } from "./sorted-arrays.js";
import { viewSection } from "./stored-value.js";

/** A packed ID is the index of its stream times this, plus its sequence number. */
const STREAM_FACTOR = 2 ** 32;
const allParents = new Float64Array(BLOCK_LENGTH);

/**
 * Returns the sections of the value `parents`, which are valid until the next call.
 * @param {RowCursor} cursor at the first row
 * @param {number} rowCount
 */
export function buildParentRuns({ streams, parent }, rowCount) {
  const starts = new Uint32Array(rowCount + 1);
  let runCount = 0;
  for (let index = 0, previous = -1; index < rowCount; index++) {
    if (index % PAGE_ROWS === 0) parent.previousSequence = 0;
    parent.readNext();
    const packedId = parent.streamIndex * STREAM_FACTOR + parent.sequence;
    if (packedId === previous) continue;
    allParents[runCount] = previous = packedId;
    starts[runCount++] = index;
  }
  starts[runCount] = rowCount;
  const parents = allParents.subarray(0, runCount);
  const streamText = new TextEncoder().encode(streams.join());
  return [streamText, parents, starts.subarray(0, runCount + 1), sortRuns(parents)];
}

/**
 * Returns the indexes of `parents` in their order. A comparator would take three times as long.
 * @param {Float64Array} parents
 */
function sortRuns(parents) {
  const sorted = parents.slice().sort();
  const [runs, usedCounts] = [new Uint32Array(parents.length), new Uint32Array(parents.length)];
  for (let run = 0; run < parents.length; run++) {
    const rank = findFirstRank(sorted, parents[run] ?? 0);
    const usedCount = usedCounts[rank] ?? 0;
    runs[rank + usedCount] = run;
    usedCounts[rank] = usedCount + 1;
  }
  return runs;
}

/**
 * As `countBelow`, without a call for each step.
 * @param {Float64Array} sorted
 * @param {number} parent
 */
function findFirstRank(sorted, parent) {
  let start = 0;
  for (let end = sorted.length; start < end;) {
    const middle = (start + end) >>> 1;
    if ((sorted[middle] ?? 0) < parent) start = middle + 1;
    else end = middle;
  }
  return start;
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

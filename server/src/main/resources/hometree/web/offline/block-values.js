// Reads the derived values of one block, which the device's `BlockEncoder` writes. A rank is an index
// into the block's live IDs; a slot is an index into the concatenation of its segments.
import { ByteReader } from "./byte-reader.js";
import { countBelow } from "./sorted-arrays.js";

/** As in the device's `BlockKey`. */
export const BLOCK_LENGTH = 8192;

const NO_BYTES = new Uint8Array(0);

export class BlockValues {
  /** @type {Map<string, {firstRank: number, firstSequence: number, count: number, runs: Uint8Array, distances?: Uint16Array}>} */
  #idsByStream = new Map();
  /** At the first column. */
  #reader;
  /** @type {Map<string, Uint8Array> | null} */
  #parsedColumns = null;
  /** @type {Map<string, {texts: string[], ends: Uint32Array, textIndexes: Uint32Array}>} */
  #textColumns = new Map();

  /** @param {Uint8Array} bytes */
  constructor(bytes) {
    const reader = new ByteReader(bytes);
    this.checksum = reader.readSignedVarint();
    this.liveCount = reader.readVarint();
    for (let remaining = reader.readVarint(), firstRank = 0; remaining > 0; remaining--) {
      const stream = reader.readString();
      const [firstSequence, count] = [reader.readVarint(), reader.readVarint()];
      this.#idsByStream.set(stream, { firstRank, firstSequence, count, runs: reader.readBytes() });
      firstRank += count;
    }
    this.#reader = reader;
  }

  /** A sync needs only the IDs. */
  get #columns() {
    if (this.#parsedColumns) return this.#parsedColumns;
    const [reader, columns] = [this.#reader, new Map()];
    while (reader.hasRemaining()) columns.set(reader.readString(), reader.readBytes());
    return (this.#parsedColumns = /** @type {Map<string, Uint8Array>} */ (columns));
  }

  listStreams() {
    return [...this.#idsByStream.keys()];
  }

  /**
   * Returns -1 unless the ID is live.
   * @param {string} stream
   * @param {number} sequence
   */
  findRank(stream, sequence) {
    const { firstRank, firstSequence, distances } = this.#getIds(stream);
    const index = countBelow(distances, sequence - firstSequence);
    return distances[index] === sequence - firstSequence ? firstRank + index : -1;
  }

  /** @param {number} rank */
  getId(rank) {
    for (const [stream, { firstRank, firstSequence, count }] of this.#idsByStream) {
      if (rank < firstRank + count)
        return `${stream}-${firstSequence + (this.#getIds(stream).distances[rank - firstRank] ?? 0)}`;
    }
    throw new RangeError(`rank ${rank} is not below the block's count ${this.liveCount}`);
  }

  /**
   * Visits the ranges of ranks of a set.
   * @param {string} name
   * @param {(start: number, end: number) => unknown} visitRun
   */
  forEachRun(name, visitRun) {
    const reader = new ByteReader(this.#columns.get(name) ?? NO_BYTES);
    for (let end = 0; reader.hasRemaining();) {
      const start = end + reader.readVarint();
      visitRun(start, (end = start + reader.readVarint()));
    }
  }

  /** @param {string} name of a set */
  countMembers(name) {
    let count = 0;
    this.forEachRun(name, (start, end) => (count += end - start));
    return count;
  }

  /**
   * Writes `firstRow` plus the rank of each member to `target`, and returns the next offset.
   * @param {string} name of a set
   * @param {number} firstRow
   * @param {Uint32Array} target
   * @param {number} offset
   */
  copyMembers(name, firstRow, target, offset) {
    return expandRuns(this.#columns.get(name), firstRow, target, offset);
  }

  /**
   * @param {string} name of a set
   * @param {number} rank
   */
  hasMember(name, rank) {
    const runs = this.#columns.get(name);
    if (!runs) return false;
    const reader = new ByteReader(runs);
    for (let end = 0; reader.hasRemaining();) {
      if (rank < (end += reader.readVarint())) return false;
      if (rank < (end += reader.readVarint())) return true;
    }
    return false;
  }

  /**
   * @param {string} name of a text column
   * @param {number} rank
   */
  getText(name, rank) {
    const { texts, ends, textIndexes } = this.#getTextColumn(name);
    return texts[textIndexes[countBelow(ends, rank + 1)] ?? 0] ?? "";
  }

  /**
   * Visits the texts that are not empty.
   * @param {string} name of a text column
   * @param {(rank: number, text: string) => unknown} visitText
   */
  forEachText(name, visitText) {
    if (!this.#columns.has(name)) return;
    const { texts, ends, textIndexes } = this.#getTextColumn(name);
    ends.forEach((end, run) => {
      const text = texts[textIndexes[run] ?? 0];
      for (let rank = ends[run - 1] ?? 0; text && rank < end; rank++) visitText(rank, text);
    });
  }

  /** @param {(rank: number, streamIndex: number, sequence: number) => unknown} visitId */
  forEachId(visitId) {
    this.listStreams().forEach((stream, streamIndex) => {
      const { firstRank, firstSequence, distances } = this.#getIds(stream);
      distances.forEach((distance, index) =>
        visitId(firstRank + index, streamIndex, firstSequence + distance),
      );
    });
  }

  /**
   * Returns, by rank, the rank that each ID has in `other`, or -1.
   * @param {BlockValues} other
   */
  findRanksIn(other) {
    const ranks = new Int32Array(this.liveCount).fill(-1);
    for (const stream of this.#idsByStream.keys()) {
      const [own, others] = [this.#getIds(stream), other.#getIds(stream)];
      const target = ranks.subarray(own.firstRank);
      const shift = own.firstSequence - others.firstSequence;
      matchDistances(own.distances, shift, others.distances, others.firstRank, target);
    }
    return ranks;
  }

  /** @param {string} stream */
  #getIds(stream) {
    const ids = this.#idsByStream.get(stream);
    if (!ids) return { firstRank: 0, firstSequence: 0, distances: new Uint16Array(0) };
    if (!ids.distances) expandRuns(ids.runs, 0, (ids.distances = new Uint16Array(ids.count)), 0);
    return { firstRank: ids.firstRank, firstSequence: ids.firstSequence, distances: ids.distances };
  }

  /** @param {string} name */
  #getTextColumn(name) {
    let column = this.#textColumns.get(name);
    if (!column) {
      const reader = new ByteReader(this.#columns.get(name) ?? NO_BYTES);
      const texts = reader.hasRemaining() ? reader.readStrings() : [];
      const [ends, textIndexes] = /** @type {[number[], number[]]} */ ([[], []]);
      for (let end = 0; reader.hasRemaining();) {
        ends.push((end += reader.readVarint()));
        textIndexes.push(reader.readVarint());
      }
      column = { texts, ends: new Uint32Array(ends), textIndexes: new Uint32Array(textIndexes) };
      this.#textColumns.set(name, column);
    }
    return column;
  }
}

/**
 * Returns the members of a set of ranks.
 * @param {Uint8Array} runs
 * @param {number} maxCount
 */
export function listRanks(runs, maxCount) {
  const ranks = new Uint32Array(maxCount);
  return ranks.subarray(0, expandRuns(runs, 0, ranks, 0));
}

/**
 * For each of `distances` that `others` has after adding `shift`, writes `firstRank` plus that index.
 * @param {Uint16Array} distances
 * @param {number} shift
 * @param {Uint16Array} others
 * @param {number} firstRank
 * @param {Int32Array} target
 */
function matchDistances(distances, shift, others, firstRank, target) {
  for (let index = 0, otherIndex = 0; index < distances.length && otherIndex < others.length;) {
    const difference = (distances[index] ?? 0) + shift - (others[otherIndex] ?? 0);
    if (difference === 0) target[index] = firstRank + otherIndex;
    if (difference <= 0) index++;
    if (difference >= 0) otherIndex++;
  }
}

/**
 * @param {Uint8Array | undefined} runs
 * @param {number} base
 * @param {Uint16Array | Uint32Array} target
 * @param {number} offset
 */
function expandRuns(runs, base, target, offset) {
  const reader = new ByteReader(runs ?? NO_BYTES);
  for (let value = base; reader.hasRemaining();) {
    value += reader.readVarint();
    for (let count = reader.readVarint(); count > 0; count--) target[offset++] = value++;
  }
  return offset;
}

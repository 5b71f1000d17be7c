// Reads the derived values of one block, which the device's `BlockEncoder` writes. A rank is an index
// into the block's live IDs; a slot is an index into the concatenation of its segments.
import { ByteReader } from "./byte-reader.js";
import { BLOCK_LENGTH, readSegmentIds } from "./segment-ids.js";
import { countBelow } from "./sorted-arrays.js";

const NO_BYTES = new Uint8Array(0);

export class BlockValues {
  /** @type {Map<string, {firstRank: number, firstSequence: number, count: number, runs: Uint8Array, distances?: Uint16Array}>} */
  #idsByStream = new Map();
  /** @type {Map<string, Uint8Array>} */
  #columns = new Map();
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
    while (reader.hasRemaining()) this.#columns.set(reader.readString(), reader.readBytes());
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
   * Finds the newest slot of each live ID. Returns null unless those are exactly the device's entries.
   * @param {StoredValue[]} idColumns of the part's segments, oldest first
   */
  matchSegments(idColumns) {
    const slots = new Int32Array(this.liveCount).fill(-1);
    const liveHashes = new Int32Array(this.liveCount);
    let [slotCount, matchCount] = [0, 0];
    for (const { stream, remainders, hashes } of idColumns.flatMap(readSegmentIds)) {
      const { firstRank, firstSequence, distances } = this.#getIds(stream);
      const firstRemainder = firstSequence % BLOCK_LENGTH;
      for (let index = 0, liveIndex = 0; index < remainders.length; index++) {
        const distance = (remainders[index] ?? 0) - firstRemainder;
        while (liveIndex < distances.length && (distances[liveIndex] ?? 0) < distance) liveIndex++;
        if (liveIndex === distances.length || distances[liveIndex] !== distance) continue;
        slots[firstRank + liveIndex] = slotCount + index;
        liveHashes[firstRank + liveIndex] = hashes[index] ?? 0;
        matchCount++;
      }
      slotCount += remainders.length;
    }
    let checksum = 0;
    for (let rank = 0; rank < liveHashes.length; rank++)
      checksum = (checksum + (liveHashes[rank] ?? 0)) | 0;
    if (checksum !== this.checksum || slots.includes(-1)) return null;
    const hasRemovedRows = matchCount < slotCount;
    // No slots stand for the ranks themselves.
    const isIdentity = idColumns.length <= 1 && !hasRemovedRows;
    return { slots: isIdentity ? new Int32Array(0) : slots, slotCount, hasRemovedRows };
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

// A segment's value `ids`: the ID of each entry, and its share of the checksum of its part.
import { decodeText } from "./byte-reader.js";
import { viewSection } from "./stored-value.js";

/** As in the device's `BlockKey`. Within one block and stream, the remainder identifies an entry. */
export const BLOCK_LENGTH = 8192;

export class SegmentIdBuilder {
  #streams;
  #runStreamIndexes = /** @type {number[]} */ ([]);
  #runStarts = /** @type {number[]} */ ([]);
  #streamIndex = -1;
  #count = 0;
  #remainders;
  #hashes;

  /**
   * @param {string[]} streams
   * @param {number} count
   */
  constructor(streams, count) {
    this.#streams = streams;
    this.#remainders = new Uint16Array(count);
    this.#hashes = new Int32Array(count);
  }

  /**
   * IDs must ascend.
   * @param {number} streamIndex
   * @param {number} sequence
   * @param {number} hash
   */
  addId(streamIndex, sequence, hash) {
    if (streamIndex !== this.#streamIndex) {
      this.#runStreamIndexes.push((this.#streamIndex = streamIndex));
      this.#runStarts.push(this.#count);
    }
    this.#remainders[this.#count] = sequence & (BLOCK_LENGTH - 1);
    this.#hashes[this.#count++] = hash;
  }

  buildSections() {
    const streams = this.#runStreamIndexes.map((index) => this.#streams[index]).join();
    const starts = new Uint32Array([...this.#runStarts, this.#count]);
    return [new TextEncoder().encode(streams), starts, this.#remainders, this.#hashes];
  }
}

/**
 * Returns the entries of each stream, in their order.
 * @param {StoredValue} value
 */
export function readSegmentIds(value) {
  const starts = viewSection(value, 1, Uint32Array);
  const [remainders, hashes] = [
    viewSection(value, 2, Uint16Array),
    viewSection(value, 3, Int32Array),
  ];
  return decodeText(viewSection(value, 0, Uint8Array))
    .split(",")
    .map((stream, run) => ({
      stream,
      remainders: remainders.subarray(starts[run], starts[run + 1]),
      hashes: hashes.subarray(starts[run], starts[run + 1]),
    }));
}

/** By position, what orders entries of equal sort values: an mtime's milliseconds, then the ID. */
export class TieBreakers {
  #indexesByStream = /** @type {Map<string, number>} */ (new Map());
  streams = /** @type {string[]} */ ([]);

  /** @param {number} count */
  constructor(count) {
    this.millis = new Uint16Array(count);
    this.streamIndexes = new Uint32Array(count);
    this.sequences = new Uint32Array(count);
  }

  /**
   * @param {number} position
   * @param {number} millis
   * @param {string} stream 16 hexadecimal digits
   * @param {number} sequence
   */
  setKey(position, millis, stream, sequence) {
    let streamIndex = this.#indexesByStream.get(stream);
    if (streamIndex === undefined)
      this.#indexesByStream.set(stream, (streamIndex = this.streams.push(stream) - 1));
    this.millis[position] = millis;
    this.streamIndexes[position] = streamIndex;
    this.sequences[position] = sequence;
  }

  /**
   * @param {number} offset the position of the first of `keys`
   * @param {SortKeys} keys
   */
  setKeys(offset, { millis, streams, streamIndexes, sequences }) {
    streamIndexes.forEach((streamIndex, index) =>
      this.setKey(
        offset + index,
        millis[index] ?? 0,
        streams[streamIndex] ?? "",
        sequences[index] ?? 0,
      ),
    );
  }

  /**
   * @param {number} left
   * @param {number} right
   */
  comparePositions(left, right) {
    const { millis, streams, streamIndexes, sequences } = this;
    const leftStream = streams[streamIndexes[left] ?? 0] ?? "";
    const rightStream = streams[streamIndexes[right] ?? 0] ?? "";
    return (
      (millis[left] ?? 0) - (millis[right] ?? 0) ||
      Number(leftStream > rightStream) - Number(leftStream < rightStream) ||
      (sequences[left] ?? 0) - (sequences[right] ?? 0)
    );
  }
}

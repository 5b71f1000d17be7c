const WORD_RANGE = 2 ** 32;
/** Makes the seconds since the year 1 positive. */
const VALUE_BIAS = 2 ** 36;

/**
 * Positions in the order of their values. Each pair is one 64-bit integer,
 * which the browser sorts in place. With 4 million positions, values above 4 trillion are equal.
 */
export class PackedOrder {
  #keys;
  /** The low and the high half of each key. */
  #words;
  #positionRange;

  /** @param {number} count */
  constructor(count) {
    this.#keys = new BigUint64Array(count);
    this.#words = new Uint32Array(this.#keys.buffer);
    this.#positionRange = 2 ** (32 - Math.clz32(count));
  }

  /**
   * @param {number} position
   * @param {number} value
   */
  setValue(position, value) {
    const lowRange = WORD_RANGE / this.#positionRange;
    const biased = Math.max(0, Math.min(value + VALUE_BIAS, lowRange * (WORD_RANGE - 1)));
    this.#words[2 * position] = (biased % lowRange) * this.#positionRange + position;
    this.#words[2 * position + 1] = Math.floor(biased / lowRange);
  }

  /**
   * @param {number} start
   * @param {number} end
   * @param {(left: number, right: number) => number} compareTies takes positions of equal values
   */
  sortRange(start, end, compareTies) {
    this.#keys.subarray(start, end).sort();
    for (let first = start, next = start + 1; first < end; next++) {
      if (next < end && this.#hasEqualValues(first, next)) continue;
      if (next - first > 1) this.#sortTies(first, next, compareTies);
      first = next;
    }
  }

  /**
   * @param {number} left
   * @param {number} right
   */
  #hasEqualValues(left, right) {
    return (
      this.#words[2 * left + 1] === this.#words[2 * right + 1] &&
      this.#getLowValueBits(left) === this.#getLowValueBits(right)
    );
  }

  /** @param {number} index */
  #getLowValueBits(index) {
    return (this.#words[2 * index] ?? 0) - this.getPosition(index);
  }

  /** @type {PackedOrder["sortRange"]} */
  #sortTies(start, end, compareTies) {
    const valueBits = this.#getLowValueBits(start);
    Array.from({ length: end - start }, (_, index) => this.getPosition(start + index))
      .sort(compareTies)
      .forEach((position, index) => (this.#words[2 * (start + index)] = valueBits + position));
  }

  /** @param {number} index */
  getPosition(index) {
    return (this.#words[2 * index] ?? 0) % this.#positionRange;
  }

  /** @param {number} position */
  findIndex(position) {
    let index = this.#keys.length - 1;
    while (index >= 0 && this.getPosition(index) !== position) index--;
    return index;
  }
}

// Selects one page of a listing in the device's order, without sorting the listing. A row's key is a
// sequence of numbers, its words; each further word is read only for the rows that tie at a page's end.
/** @import { StoredTree } from "./stored-tree.js" */
import { padId, splitId } from "./name-suffix.js";
import { countBelow, createRowSet } from "./sorted-arrays.js";

/** Reading this many further rows costs less than another pass. */
const MAX_SURPLUS_ROWS = 32;
const SAMPLE_COUNT = 2048;
/** About four standard deviations of the rank of a sample. */
const SAMPLE_MARGIN = 96;
/** The levels of the two words of an ID, which follow those of the value. */
const [HIGH_ID_LEVEL, LOW_ID_LEVEL] = [-2, -1];

export class RowOrder {
  #tree;
  #sort;
  #displayNames;

  /**
   * @param {StoredTree} tree
   * @param {string} sort `name`, `size`, `modified` or `taken`
   * @param {Map<number, DisplayName>} displayNames by row
   */
  constructor(tree, sort, displayNames) {
    this.#tree = tree;
    this.#sort = sort;
    this.#displayNames = sort === "name" ? displayNames : new Map();
  }

  /**
   * Resolves to those of `rows` whose indexes in this order are from `start` to `end`.
   * @param {Uint32Array} rows
   * @param {number} start
   * @param {number} end at most the number of `rows`
   */
  async readRange(rows, start, end) {
    if (start >= end) return [];
    const candidates = /** @type {number[]} */ ([]);
    const skippedCount = await this.#addCandidates(rows, start, end, 0, candidates);
    return (await this.#tree.readRows(createRowSet(candidates)))
      .map((listed) => ({ listed, ...this.#computeKey(listed) }))
      .sort((left, right) => left.value - right.value || (left.text < right.text ? -1 : 1))
      .slice(start - skippedCount, end - skippedCount)
      .map(({ listed }) => listed);
  }

  /**
   * @param {Uint32Array} rows
   * @param {number} row one of `rows`
   */
  async findIndex(rows, row) {
    let index = 0;
    for (let [tied, level] = [rows, 0]; tied.length > 1;) {
      const words = await this.#readWords(tied, level);
      const word = words[countBelow(tied, row)] ?? 0;
      const parts = splitRows(tied, words, word, word);
      index += parts.lessCount;
      if (level === LOW_ID_LEVEL) break;
      [tied, level] = [parts.first, this.#getNextLevel(level, word)];
    }
    return index;
  }

  /**
   * Adds consecutive rows that include the range, and resolves to the number of rows before them.
   * @param {Uint32Array} rows equal in the words before `level`
   * @param {number} start
   * @param {number} end
   * @param {number} level
   * @param {number[]} candidates
   * @returns {Promise<number>}
   */
  async #addCandidates(rows, start, end, level, candidates) {
    if (rows.length - (end - start) <= MAX_SURPLUS_ROWS) {
      rows.forEach((row) => candidates.push(row));
      return 0;
    }
    const words = await this.#readWords(rows, level);
    const [low, high] = selectWords(words, start, end - 1);
    const { lessCount, first, between, last } = splitRows(rows, words, low, high);
    between.forEach((row) => candidates.push(row));
    const firstEnd = Math.min(first.length, end - lessCount);
    const lastEnd = end - lessCount - firstEnd - between.length;
    const [lowLevel, highLevel] = [this.#getNextLevel(level, low), this.#getNextLevel(level, high)];
    const [skippedCount] = await Promise.all([
      this.#addCandidates(first, start - lessCount, firstEnd, lowLevel, candidates),
      this.#addCandidates(last, 0, lastEnd, highLevel, candidates),
    ]);
    return lessCount + skippedCount;
  }

  /**
   * @param {number} level
   * @param {number} word
   */
  #getNextLevel(level, word) {
    if (level < 0) return LOW_ID_LEVEL;
    return this.#sort === "name" && word % 256 !== 0 ? level + 1 : HIGH_ID_LEVEL;
  }

  /**
   * @param {Uint32Array} rows
   * @param {number} level
   */
  async #readWords(rows, level) {
    const tree = this.#tree;
    const words =
      level === 0
        ? await tree.readKeys(this.#sort === "name" ? "name0" : this.#sort, rows)
        : await this.#computeWords(rows, level);
    for (const [row, { name, orderId }] of this.#displayNames) {
      const index = countBelow(rows, row);
      if (rows[index] !== row) continue;
      words[index] =
        level < 0 ? getIdWord(orderId, level, 1) : tree.nameKeys.loadText(name).computeWord(level);
    }
    return words;
  }

  /**
   * @param {Uint32Array} rows
   * @param {number} level
   */
  async #computeWords(rows, level) {
    const words = new Float64Array(rows.length);
    const { nameKeys } = this.#tree;
    await this.#tree.mapBlocks(async (block, { firstRow, endRow }) => {
      const start = countBelow(rows, firstRow);
      const ranks = Array.from(
        rows.subarray(start, countBelow(rows, endRow)),
        (row) => row - firstRow,
      );
      if (level < 0)
        words.set(
          ranks.map((rank) => getIdWord(block.values.getId(rank), level, 0)),
          start,
        );
      else {
        await block.visitNames(ranks, (cursor, index) => {
          words[start + index] = nameKeys.loadName(cursor).computeWord(level);
        });
      }
    }, rows);
    return words;
  }

  /** @param {ListedRow} listed */
  #computeKey(listed) {
    if (this.#sort !== "name")
      return { value: listed[/** @type {"size"} */ (this.#sort)], text: padId(listed.id) };
    const display = this.#displayNames.get(listed.row);
    const key = this.#tree.nameKeys.loadText((display ?? listed).name).computeKey();
    return { value: 0, text: `${key}\0${padId(display?.orderId ?? listed.id)}${display ? 1 : 0}` };
  }
}

/**
 * @param {string} id
 * @param {number} level
 * @param {number} lastBit 1 for a display name, which follows the equal name of its subject
 */
function getIdWord(id, level, lastBit) {
  const { stream, sequence } = splitId(id);
  return level === HIGH_ID_LEVEL
    ? parseInt(stream.slice(0, 12), 16)
    : parseInt(stream.slice(12), 16) * 2 ** 32 + sequence * 2 + lastBit;
}

/**
 * Returns the elements that `words` would have at two indexes if it were sorted. A sample gives
 * bounds between which few words lie, as in the algorithm of Floyd and Rivest.
 * @param {Float64Array} words
 * @param {number} firstIndex
 * @param {number} lastIndex
 * @returns {[number, number]}
 */
function selectWords(words, firstIndex, lastIndex) {
  const stride = Math.ceil(words.length / SAMPLE_COUNT);
  const samples = new Float64Array(Math.floor(words.length / stride))
    .map((_, index) => words[index * stride] ?? 0)
    .sort();
  for (let margin = SAMPLE_MARGIN; ; margin *= 4) {
    const low = samples[Math.floor(firstIndex / stride) - margin] ?? -Infinity;
    const high = samples[Math.floor(lastIndex / stride) + margin] ?? Infinity;
    const between = [];
    let [lessCount, lowCount, highCount] = [0, 0, 0];
    for (let index = 0; index < words.length; index++) {
      const word = words[index] ?? 0;
      if (word > high) continue;
      if (word < low) lessCount++;
      else if (word === low) lowCount++;
      else if (word === high) highCount++;
      else between.push(word);
    }
    const start = lessCount + lowCount;
    if (firstIndex < lessCount || lastIndex >= start + between.length + highCount) continue;
    const sorted = new Float64Array(between).sort();
    const getWord = (/** @type {number} */ index) =>
      index < start ? low : (sorted[index - start] ?? high);
    return [getWord(firstIndex), getWord(lastIndex)];
  }
}

/**
 * Counts the rows before `low`, and returns those at `low`, between the two, and at a greater `high`.
 * @param {Uint32Array} rows
 * @param {Float64Array} words
 * @param {number} low
 * @param {number} high
 */
function splitRows(rows, words, low, high) {
  const [first, between, last] = /** @type {[number[], number[], number[]]} */ ([[], [], []]);
  let lessCount = 0;
  for (let index = 0; index < rows.length; index++) {
    const word = words[index] ?? 0;
    if (word < low) lessCount++;
    else if (word <= high)
      (word === low ? first : word < high ? between : last).push(rows[index] ?? 0);
  }
  return { lessCount, first: new Uint32Array(first), between, last: new Uint32Array(last) };
}

// Selects one page of a listing in the device's order, without sorting the listing. A row's key is a
// sequence of numbers, its words; each further word is read only for the rows that tie at a page's end.
/** @import { StoredTree } from "./stored-tree.js" */
import { readIndexWords, readNumbers, selectIndexRange } from "./key-scans.js";
import { MAX_SIZE_WORD } from "./key-runs.js";
import { padId, splitId } from "./name-suffix.js";
import { hasFewPages } from "./row-cursor.js";
import { changeMembers, countBelow, createRowSet, hasRow } from "./sorted-arrays.js";

/** Reading this many further rows costs less than another pass. */
const MAX_SURPLUS_ROWS = 32;
/** This many pages cost as much as an index of all segments. */
const MAX_UNINDEXED_PAGES = 400;
/** More rows than this are first narrowed by a sample, so that no array has all their words. */
const MAX_SORTED_WORDS = 4096;
const SAMPLE_COUNT = 1024;
/** The word of a segment's index; see key-runs.js. For names it equals that of level 0. */
const INDEX_LEVEL = -3;
/** The levels of the two words of an ID, which follow those of the value. */
const [HIGH_ID_LEVEL, LOW_ID_LEVEL] = [-2, -1];

export class RowOrder {
  #tree;
  #sort;
  /** @type {KeyName} */
  #indexName;
  #displayNames;

  /**
   * @param {StoredTree} tree
   * @param {"name" | NumberName} sort
   * @param {Map<number, DisplayName>} displayNames by row
   */
  constructor(tree, sort, displayNames) {
    this.#tree = tree;
    this.#sort = sort;
    this.#indexName = sort === "name" ? "name0" : sort;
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
    const level = selectFirstLevel(rows);
    const skippedCount = await this.#addCandidates(rows, start, end, level, candidates);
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
    for (let [tied, level] = [rows, selectFirstLevel(rows)]; tied.length > 1;) {
      const [word = 0] = await this.#readWords(Uint32Array.of(row), level);
      const { lessCount, selected } = await this.#selectRows(tied, level, word, word);
      index += lessCount;
      if (level === LOW_ID_LEVEL) break;
      [tied, level] = [selected, this.#getNextLevel(level, word)];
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
    if (start >= end) return 0;
    if (rows.length - (end - start) <= MAX_SURPLUS_ROWS) {
      rows.forEach((row) => candidates.push(row));
      return 0;
    }
    if (level === INDEX_LEVEL && rows.length > MAX_SORTED_WORDS) {
      const { lessCount, selected } = await this.#narrowRows(rows, start, end);
      if (selected.length < rows.length) {
        const [from, to] = [start - lessCount, end - lessCount];
        return lessCount + (await this.#addCandidates(selected, from, to, level, candidates));
      }
    }
    const words = await this.#readWords(rows, level);
    const sorted = words.toSorted();
    const [low = 0, high = 0] = [sorted[start], sorted[end - 1]];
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
   * Selects consecutive rows that include the range. A sample gives bounds between which few words
   * lie, as in the algorithm of Floyd and Rivest.
   * @param {Uint32Array} rows
   * @param {number} start
   * @param {number} end
   */
  async #narrowRows(rows, start, end) {
    const stride = rows.length / SAMPLE_COUNT;
    const sampleRows = new Uint32Array(SAMPLE_COUNT).map(
      (_, index) => rows[Math.floor(index * stride)] ?? 0,
    );
    const samples = (await this.#readWords(sampleRows, INDEX_LEVEL)).sort();
    const [first, last] = [Math.floor(start / stride), Math.floor(end / stride)];
    // The square root is about the standard deviation of a sample's rank.
    const deviation = Math.sqrt(Math.min(last, SAMPLE_COUNT - first, SAMPLE_COUNT / 4) + 1);
    for (let margin = Math.ceil(3 * deviation); ; margin *= 4) {
      const [low = -Infinity, high = Infinity] = [samples[first - margin], samples[last + margin]];
      const range = await this.#selectRows(rows, INDEX_LEVEL, low, high);
      if (range.lessCount <= start && end <= range.lessCount + range.selected.length) return range;
    }
  }

  /**
   * Counts the rows whose words are less than `low`, and selects those up to `high`.
   * @param {Uint32Array} rows
   * @param {number} level
   * @param {number} low equal to `high` unless `level` is that of the index
   * @param {number} high
   */
  async #selectRows(rows, level, low, high) {
    if (level !== INDEX_LEVEL) {
      const { lessCount, first } = splitRows(rows, await this.#readWords(rows, level), low, high);
      return { lessCount, selected: first };
    }
    const range = await selectIndexRange(this.#tree, this.#indexName, rows, low, high);
    const namedRows = createRowSet(
      [...this.#displayNames.keys()].filter((row) => hasRow(rows, row)),
    );
    const storedWords = await readIndexWords(this.#tree, this.#indexName, namedRows);
    /** @type {Map<number, boolean>} */
    const membershipByRow = new Map();
    (await this.#readWords(namedRows, level)).forEach((word, index) => {
      range.lessCount += Number(word < low) - Number((storedWords[index] ?? 0) < low);
      membershipByRow.set(namedRows[index] ?? 0, word >= low && word <= high);
    });
    return { ...range, selected: changeMembers(range.selected, membershipByRow) };
  }

  /**
   * @param {number} level
   * @param {number} word
   */
  #getNextLevel(level, word) {
    if (isIdLevel(level)) return LOW_ID_LEVEL;
    if (this.#sort === "name") return word % 256 !== 0 ? Math.max(0, level) + 1 : HIGH_ID_LEVEL;
    const isExact = level !== INDEX_LEVEL || (this.#sort === "size" && word < MAX_SIZE_WORD);
    return isExact ? HIGH_ID_LEVEL : 0;
  }

  /**
   * @param {Uint32Array} rows
   * @param {number} level
   */
  async #readWords(rows, level) {
    const [tree, sort] = [this.#tree, this.#sort];
    const words = await (level === INDEX_LEVEL
      ? readIndexWords(tree, this.#indexName, rows)
      : sort === "name" || isIdLevel(level)
        ? this.#computeWords(rows, level)
        : readNumbers(tree, sort, rows));
    for (const [row, { name, orderId }] of this.#displayNames) {
      const index = countBelow(rows, row);
      if (rows[index] !== row) continue;
      words[index] = isIdLevel(level)
        ? getIdWord(orderId, level, 1)
        : tree.nameKeys.loadText(name).computeWord(Math.max(0, level));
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
    await this.#tree.mapRanks(rows, (block, ranks, start) =>
      isIdLevel(level)
        ? words.set(
            ranks.map((rank) => getIdWord(block.values.getId(rank), level, 0)),
            start,
          )
        : block.visitNames(ranks, (cursor, index) => {
            words[start + index] = nameKeys.loadName(cursor).computeWord(level);
          }),
    );
    return words;
  }

  /** @param {ListedRow} listed */
  #computeKey(listed) {
    if (this.#sort !== "name") return { value: listed[this.#sort], text: padId(listed.id) };
    const display = this.#displayNames.get(listed.row);
    const key = this.#tree.nameKeys.loadText((display ?? listed).name).computeKey();
    return { value: 0, text: `${key}\0${padId(display?.orderId ?? listed.id)}${display ? 1 : 0}` };
  }
}

/** @param {Uint32Array} rows */
function selectFirstLevel(rows) {
  return hasFewPages(rows, MAX_UNINDEXED_PAGES) && rows.length <= MAX_SORTED_WORDS
    ? 0
    : INDEX_LEVEL;
}

/** @param {number} level */
function isIdLevel(level) {
  return level === HIGH_ID_LEVEL || level === LOW_ID_LEVEL;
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

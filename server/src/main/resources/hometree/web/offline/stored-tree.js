// Reads the rows and derived values of one stored snapshot. A row is the number of a live disk entry
// in this snapshot: the ranks of its blocks, one block after another.
/** @import { ValueCache } from "./value-cache.js" */
import { mapConcurrently } from "../core/tasks.js";
import { createByteFinder, decodeText } from "./byte-reader.js";
import { NameKeys } from "./name-keys.js";
import { padId, splitId } from "./name-suffix.js";
import { ParentRuns } from "./row-segment.js";
import { countBelow, createRowSet, findFirstIndex } from "./sorted-arrays.js";
import { StoredBlock } from "./stored-block.js";
import { viewSection } from "./stored-value.js";

/** As in the device's `BlockKey`. */
const [BLOCK_LENGTH, SHARED_LENGTH, SHARED_INDEX_BITS] = [8192, 1024, 6];
const CONCURRENT_BLOCKS = 64;
const ANNOTATIONS_PREFIX = "annotations:";
const LINE_FEED = 10;

/** @typedef {{part: InventoryPart, firstRow: number, endRow: number}} BlockRange */

export class StoredTree {
  /** @type {BlockRange[]} */
  ranges = [];
  /** @type {OutlineNode[]} each after its descendants */
  nodes = [];
  nameKeys = new NameKeys({});
  /** @type {Map<string, BlockRange>} */
  #rangesByKey = new Map();
  /** @type {Map<string, {firstId: string, part: StoredPart}[]>} by the key of their block */
  #annotationParts = new Map();
  /** @type {Map<string, Promise<any>>} by the ID of a part, its decoded form */
  #decodedParts = new Map();
  /** @type {ParentRuns[][] | null} by block and segment */
  #parentRuns = null;

  /**
   * @param {ValueCache} cache
   * @param {Inventory} inventory of a whole snapshot
   * @param {StoredTree | null} [previous] lends what it has decoded
   */
  static async open(cache, { parts }, previous) {
    const tree = new StoredTree(cache);
    for (const [key, part] of Object.entries(parts)) {
      tree.#addPart(key, part);
      for (const { id } of [part, ...(part.segments ?? [])]) {
        const decoded = previous && previous.#decodedParts.get(id);
        if (decoded) tree.#decodedParts.set(id, decoded);
      }
    }
    const { folding, outline } = /** @type {Record<"folding" | "outline", StoredPart>} */ (parts);
    [tree.nameKeys, { nodes: tree.nodes }] = await Promise.all([
      tree.#decodePart(folding, async () => new NameKeys(await cache.readJson(folding))),
      tree.#decodePart(outline, () => cache.readJson(outline)),
    ]);
    return tree;
  }

  /** @param {ValueCache} cache */
  constructor(cache) {
    this.cache = cache;
  }

  /**
   * @template Result
   * @param {(block: StoredBlock, range: BlockRange) => Result | Promise<Result>} action
   * @param {Uint32Array} [rows] omits the blocks that have none of them
   */
  mapBlocks(action, rows) {
    const ranges = rows ? [] : this.ranges;
    for (let index = 0; rows && index < rows.length;) {
      const range = this.#getRange(rows[index] ?? 0);
      ranges.push(range);
      index = countBelow(rows, range.endRow);
    }
    return mapConcurrently(ranges, Math.min(ranges.length, CONCURRENT_BLOCKS), async (range) =>
      action(await this.#loadBlock(range), range),
    );
  }

  /** @param {number} row */
  async locateRow(row) {
    const range = this.#getRange(row);
    return { values: (await this.#loadBlock(range)).values, rank: row - range.firstRow };
  }

  /**
   * Resolves to -1 unless `id` is that of a live disk entry.
   * @param {string} id
   */
  async findRow(id) {
    const range = /^[0-9a-f]{16}-\d+$/.test(id) && this.#rangesByKey.get(getBlockKey(id));
    if (!range) return -1;
    const { stream, sequence } = splitId(id);
    const rank = (await this.#loadBlock(range)).values.findRank(stream, sequence);
    return rank < 0 ? -1 : range.firstRow + rank;
  }

  /**
   * @param {string} name of a set; see the device's `RecordView` and `FolderOutline`
   * @param {Uint32Array} [relevantRows] omits the blocks that have none of them
   */
  async listMembers(name, relevantRows) {
    const blocks = await this.mapBlocks(
      ({ values }, { firstRow }) => ({ values, firstRow }),
      relevantRows,
    );
    const rows = new Uint32Array(
      blocks.reduce((sum, { values }) => sum + values.countMembers(name), 0),
    );
    let offset = 0;
    for (const { values, firstRow } of blocks)
      offset = values.copyMembers(name, firstRow, rows, offset);
    return rows;
  }

  /**
   * Resolves to the entries of a directory or volume.
   * @param {string} containerId
   */
  async listChildren(containerId) {
    this.#parentRuns ??= await Promise.all(
      this.ranges.map(({ part: { segments = [] } }) =>
        Promise.all(segments.map((segment) => this.#loadParentRuns(segment))),
      ),
    );
    const parentId = splitId(containerId);
    /** @type {{range: BlockRange, segmentIndex: number, indexes: number[]}[]} */
    const matches = [];
    this.ranges.forEach((range, blockIndex) =>
      this.#parentRuns?.[blockIndex]?.forEach((runs, segmentIndex) => {
        const indexes = runs.listChildren(parentId);
        if (indexes.length > 0) matches.push({ range, segmentIndex, indexes });
      }),
    );
    const rows = await mapConcurrently(matches, 8, async ({ range, segmentIndex, indexes }) => {
      const block = await this.#loadBlock(range);
      return indexes
        .map((index) => block.findRank(segmentIndex, index))
        .filter((rank) => rank >= 0 && !block.values.hasMember("lost", rank))
        .map((rank) => range.firstRow + rank);
    });
    return createRowSet(rows.flat());
  }

  /**
   * Resolves to the key `name` of each of `rows`; see row-segment.js.
   * @param {string} name
   * @param {Uint32Array} rows ascending
   */
  async readKeys(name, rows) {
    const keys = new Float64Array(rows.length);
    await this.mapBlocks((block, { firstRow, endRow }) => {
      const [start, end] = [countBelow(rows, firstRow), countBelow(rows, endRow)];
      return block.readKeys(name, rows.subarray(start, end), firstRow, keys.subarray(start, end));
    }, rows);
    return keys;
  }

  /**
   * @param {Uint32Array} rows ascending
   * @returns {Promise<ListedRow[]>}
   */
  async readRows(rows) {
    const listed = new Array(rows.length);
    await this.mapBlocks((block, { firstRow, endRow }) => {
      const start = countBelow(rows, firstRow);
      const ranks = Array.from(
        rows.subarray(start, countBelow(rows, endRow)),
        (row) => row - firstRow,
      );
      return block.visitRows(ranks, (cursor, index) => {
        listed[start + index] = { ...cursor.getRow(), row: rows[start + index] };
      });
    }, rows);
    return listed;
  }

  /** @param {number} row */
  async readRow(row) {
    return /** @type {ListedRow} */ ((await this.readRows(Uint32Array.of(row)))[0]);
  }

  /** @param {number} row */
  async readParentId(row) {
    const range = this.#getRange(row);
    const { segment, index } = (await this.#loadBlock(range)).locateRank(row - range.firstRow);
    return (await this.#loadParentRuns(segment)).getParentId(index);
  }

  /**
   * @param {string} id
   * @returns {Promise<StoredAnnotations | null>}
   */
  async readAnnotations(id) {
    const row = await this.findRow(id);
    const location = row >= 0 && (await this.locateRow(row));
    if (!location || !location.values.hasMember("annotated", location.rank)) return null;
    const [nearest] = (this.#annotationParts.get(getBlockKey(id)) ?? [])
      .filter(({ firstId }) => firstId <= padId(id))
      .sort((left, right) => (left.firstId < right.firstId ? 1 : -1));
    if (!nearest) return null;
    const bytes = viewSection(await this.cache.loadValue(nearest.part), 0, Uint8Array);
    const prefix = new TextEncoder().encode(`\n${id} `);
    const start = createByteFinder(prefix)(bytes);
    if (start < 0) return null;
    const end = bytes.indexOf(LINE_FEED, start + 1);
    return JSON.parse(decodeText(bytes.subarray(start + prefix.length, end < 0 ? undefined : end)));
  }

  /**
   * @param {string} key
   * @param {InventoryPart} part
   */
  #addPart(key, part) {
    if (part.liveCount) {
      const firstRow = this.ranges.at(-1)?.endRow ?? 0;
      const range = { part, firstRow, endRow: firstRow + part.liveCount };
      this.ranges.push(range);
      this.#rangesByKey.set(key, range);
    } else if (key.startsWith(ANNOTATIONS_PREFIX)) {
      const id = key.slice(ANNOTATIONS_PREFIX.length);
      const others = this.#annotationParts.get(getBlockKey(id)) ?? [];
      this.#annotationParts.set(getBlockKey(id), [...others, { firstId: padId(id), part }]);
    }
  }

  /** @param {number} row */
  #getRange(row) {
    const { ranges } = this;
    const index = findFirstIndex(ranges.length, (each) => (ranges[each]?.endRow ?? 0) > row);
    return /** @type {BlockRange} */ (ranges[index]);
  }

  /** @param {BlockRange} range */
  #loadBlock({ part }) {
    return this.#decodePart(
      part,
      async () => new StoredBlock(this.cache, part, await this.cache.readValue(part)),
    );
  }

  /** @param {StoredSegment} segment */
  #loadParentRuns(segment) {
    return this.#decodePart(
      segment,
      async () => new ParentRuns(await this.cache.readValue(segment, "parents")),
    );
  }

  /**
   * @template Result
   * @param {StoredPart} part
   * @param {() => Promise<Result>} decode
   * @returns {Promise<Result>}
   */
  #decodePart({ id }, decode) {
    return memoizeResult(this.#decodedParts, id, decode);
  }
}

/**
 * Returns the promise that `results` has for `key`, or else that of `compute`. Forgets a failure.
 * @template Key, Result
 * @param {Map<Key, Promise<Result>>} results
 * @param {Key} key
 * @param {() => Promise<Result>} compute
 * @param {number} maxCount beyond it, the oldest result is removed
 */
export function memoizeResult(results, key, compute, maxCount = Infinity) {
  let result = results.get(key);
  if (!result) {
    results.set(key, (result = compute()));
    result.catch(() => results.delete(key));
    const [oldestKey = key] = results.keys();
    if (results.size > maxCount) results.delete(oldestKey);
  }
  return result;
}

/** @param {string} id */
function getBlockKey(id) {
  const { stream, sequence } = splitId(id);
  return sequence < SHARED_LENGTH
    ? `block:.${parseInt(stream.slice(0, 2), 16) >> (8 - SHARED_INDEX_BITS)}`
    : `block:${stream}.${Math.floor(sequence / BLOCK_LENGTH)}`;
}

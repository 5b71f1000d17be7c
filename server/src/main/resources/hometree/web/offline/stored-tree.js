// Reads the rows and derived values of one stored snapshot. A row is the number of a live disk entry
// in this snapshot: the ranks of its blocks, one block after another.
/** @import { NameKeys } from "./name-keys.js" */
/** @import { ValueCache } from "./value-cache.js" */
import { mapConcurrently } from "../core/tasks.js";
import { AnnotationReader } from "./annotation-segment.js";
import { BLOCK_LENGTH } from "./block-values.js";
import { Hierarchy } from "./hierarchy.js";
import { memoizeResult } from "./memoize.js";
import { loadNameKeys } from "./name-keys.js";
import { splitId } from "./name-suffix.js";
import { ParentRuns } from "./parent-runs.js";
import { IndexedValues } from "./segment-indexes.js";
import { countBelow, createRowSet, findFirstIndex } from "./sorted-arrays.js";
import { StoredBlock } from "./stored-block.js";

/** As in the device's `BlockKey`. */
const [SHARED_LENGTH, SHARED_INDEX_BITS] = [1024, 6];
const CONCURRENT_BLOCKS = 64;
const BUCKET_KEY = /^annotations:(.*)\/\d+\/(\d+)$/;

/** @typedef {{part: InventoryPart, firstRow: number, endRow: number}} BlockRange */

export class StoredTree {
  /** @type {BlockRange[]} */
  ranges = [];
  outline = /** @type {Outline} */ ({});
  /** @type {Map<string, BlockRange>} */
  #rangesByKey = new Map();
  /** @type {Map<string, InventoryPart[]>} by the key of their block and by remainder */
  #annotationBuckets = new Map();
  /** @type {Map<string, Promise<any>>} by the ID of a part, its decoded values */
  #decodedParts = new Map();
  /** @type {Map<string, Promise<ParentRuns>>} by the ID of a segment */
  #decodedParents = new Map();
  /** @type {Map<null, Promise<Hierarchy>>} */
  #hierarchy = new Map();

  /**
   * @param {ValueCache} cache
   * @param {Inventory} inventory of a whole snapshot
   * @param {StoredTree | null} [previous] lends what it has decoded
   */
  static async open(cache, { parts }, previous) {
    const { folding, outline } = /** @type {Record<"folding" | "outline", StoredPart>} */ (parts);
    const tree = new StoredTree(cache, await loadNameKeys(cache, folding));
    for (const [key, part] of Object.entries(parts)) {
      tree.#addPart(key, part);
      const decoded = previous && previous.#decodedParts.get(part.id);
      if (decoded) tree.#decodedParts.set(part.id, decoded);
      for (const { id } of part.segments ?? []) {
        const parents = previous && previous.#decodedParents.get(id);
        if (parents) tree.#decodedParents.set(id, parents);
      }
    }
    tree.outline = await tree.#decodePart(outline, () => cache.readJson(outline));
    return tree;
  }

  /**
   * @param {ValueCache} cache
   * @param {NameKeys} nameKeys
   */
  constructor(cache, nameKeys) {
    this.cache = new IndexedValues(cache, nameKeys);
    this.nameKeys = nameKeys;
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
    return createRowSet((await this.#loadHierarchy()).listChildren(containerId));
  }

  /**
   * Visits the entries below the directories `ids`.
   * @param {string[]} ids
   * @param {(row: number) => unknown} visitRow
   */
  async forEachDescendant(ids, visitRow) {
    if (ids.length > 0) (await this.#loadHierarchy()).forEachDescendant(ids, visitRow);
  }

  /**
   * Calls `action` for each block with the ranks of `rows` in it, and the index of the first.
   * @param {Uint32Array} rows ascending
   * @param {(block: StoredBlock, ranks: number[], start: number) => unknown} action
   */
  mapRanks(rows, action) {
    return this.mapBlocks((block, { firstRow, endRow }) => {
      const start = countBelow(rows, firstRow);
      const ranks = [];
      for (let index = start; index < rows.length && (rows[index] ?? 0) < endRow; index++)
        ranks.push((rows[index] ?? 0) - firstRow);
      return action(block, ranks, start);
    }, rows);
  }

  /**
   * @param {Uint32Array} rows ascending
   * @returns {Promise<ListedRow[]>}
   */
  async readRows(rows) {
    const listed = new Array(rows.length);
    await this.mapRanks(rows, async (block, ranks, start) => {
      (await block.readRows(ranks)).forEach((stored, index) => {
        listed[start + index] = { ...stored, row: rows[start + index] };
      });
    });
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
    const { stream, sequence } = splitId(id);
    const buckets = this.#annotationBuckets.get(getBlockKey(id)) ?? [];
    const part = buckets[sequence % buckets.length];
    const bucket = part && (await this.#loadBlock({ part }));
    const rank = bucket?.values.findRank(stream, sequence) ?? -1;
    if (!bucket || rank < 0) return null;
    const { segment, index } = bucket.locateRank(rank);
    return new AnnotationReader(await this.cache.loadValue(segment, "entries")).readEntry(index);
  }

  /**
   * Visits the attributes and tags of every entry that has annotations.
   * @param {(row: number, values: RuleValues) => unknown} visitEntry
   */
  async forEachAnnotated(visitEntry) {
    await mapConcurrently([...this.#annotationBuckets], 8, async ([key, parts]) => {
      const range = /** @type {BlockRange} */ (this.#rangesByKey.get(key));
      const { values } = await this.#loadBlock(range);
      for (const part of parts) {
        const bucket = await this.#loadBlock({ part });
        const stored = bucket.segments.map((each) => this.cache.readValue(each, "entries"));
        const readers = (await Promise.all(stored)).map((value) => new AnnotationReader(value));
        const streams = bucket.values.listStreams();
        bucket.values.forEachId((rank, streamIndex, sequence) => {
          const { segmentIndex, index } = bucket.locateRank(rank);
          const row = range.firstRow + values.findRank(streams[streamIndex] ?? "", sequence);
          visitEntry(
            row,
            /** @type {AnnotationReader} */ (readers[segmentIndex]).readValues(index),
          );
        });
      }
    });
  }

  /**
   * @param {string} key
   * @param {InventoryPart} part
   */
  #addPart(key, part) {
    const [, blockName, remainder] = BUCKET_KEY.exec(key) ?? [];
    if (remainder) {
      const buckets = this.#annotationBuckets.get(`block:${blockName}`) ?? [];
      this.#annotationBuckets.set(`block:${blockName}`, buckets);
      buckets[Number(remainder)] = part;
    } else if (part.liveCount) {
      const firstRow = this.ranges.at(-1)?.endRow ?? 0;
      const range = { part, firstRow, endRow: firstRow + part.liveCount };
      this.ranges.push(range);
      this.#rangesByKey.set(key, range);
    }
  }

  /** @param {number} row */
  #getRange(row) {
    const { ranges } = this;
    const index = findFirstIndex(ranges.length, (each) => (ranges[each]?.endRow ?? 0) > row);
    return /** @type {BlockRange} */ (ranges[index]);
  }

  /** @param {{part: InventoryPart}} range */
  #loadBlock({ part }) {
    return this.#decodePart(
      part,
      async () => new StoredBlock(this.cache, part, await this.cache.readValue(part)),
    );
  }

  #loadHierarchy() {
    // All values are retained anyway, and requested together they share one transaction.
    const loadBlock = async (/** @type {BlockRange} */ { part, firstRow }) => {
      const [block, parents] = await Promise.all([
        this.#loadBlock({ part }),
        Promise.all((part.segments ?? []).map((each) => this.#loadParentRuns(each))),
      ]);
      return { block, firstRow, parents };
    };
    const loadBlocks = () => Promise.all(this.ranges.map(loadBlock));
    return memoizeResult(this.#hierarchy, null, async () => new Hierarchy(await loadBlocks()));
  }

  /** @param {StoredSegment} segment */
  #loadParentRuns(segment) {
    return memoizeResult(
      this.#decodedParents,
      segment.id,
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

/** @param {string} id */
function getBlockKey(id) {
  const { stream, sequence } = splitId(id);
  return sequence < SHARED_LENGTH
    ? `block:.${parseInt(stream.slice(0, 2), 16) >> (8 - SHARED_INDEX_BITS)}`
    : `block:${stream}.${Math.floor(sequence / BLOCK_LENGTH)}`;
}

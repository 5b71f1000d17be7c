// Finds the rows of a listing that have given names, by the cheapest of three reads: the listing's
// pages, the name index, or the hashes of its segments.
/** @import { StoredTree } from "./stored-tree.js" */
import { NameIndex } from "./name-index.js";
import { EXTENSION_CODE_COUNT } from "./name-keys.js";
import { hasFewPages } from "./row-cursor.js";
import { createRowSet, hasRow } from "./sorted-arrays.js";
import { createHashFilter } from "./stored-block.js";

/** Beyond this, decoding the names costs more than any index. */
const MAX_DECODED_ROWS = 8192;
const MIN_DECODED_PAGES = 4;

/** @type {WeakMap<TreeStore, NameIndex>} */
const openIndexes = new WeakMap();
/** @type {WeakMap<Uint32Array, Promise<Float64Array>>} the results of a search share directories */
const hashesByRows = new WeakMap();

/**
 * Visits at least those of `rows` whose names have one of `hashes`.
 * @param {StoredTree} tree
 * @param {Uint32Array} rows ascending
 * @param {number[]} hashes distinct
 * @param {{row: number, hash: number}[]} knownRows some of `rows`; they can spare lookups
 * @param {(row: number, hash: number) => unknown} visitRow
 */
export async function forEachNamedRow(tree, rows, hashes, knownRows, visitRow) {
  if (hashes.length === 0) return;
  const stemCount = new Set(hashes.map(getStem)).size;
  if (rows.length <= MAX_DECODED_ROWS && hasFewPages(rows, MIN_DECODED_PAGES + stemCount)) {
    const rowHashes = await loadHashes(tree, rows);
    const expectedHashes = new Set(hashes);
    return rowHashes.forEach(
      (hash, index) => expectedHashes.has(hash) && visitRow(rows[index] ?? 0, hash),
    );
  }
  const { coveredIds, matchesById } = await lookUpHashes(tree, hashes, knownRows);
  let filter = /** @type {Int32Array | null} */ (null);
  await tree.mapBlocks(async (block, { firstRow }) => {
    for (const [segmentIndex, segment] of block.segments.entries()) {
      const matches = coveredIds?.has(segment.id)
        ? matchesById?.get(segment.id)
        : await block.scanNames(segment, (filter ??= createHashFilter(hashes)));
      for (const { index, hash } of matches ?? []) {
        const rank = block.findRank(segmentIndex, index);
        if (rank >= 0 && hasRow(rows, firstRow + rank)) visitRow(firstRow + rank, hash);
      }
    }
  }, rows);
}

/** @param {number} hash */
function getStem(hash) {
  return Math.floor(hash / EXTENSION_CODE_COUNT);
}

/**
 * @param {StoredTree} tree
 * @param {number[]} hashes
 * @param {{row: number, hash: number}[]} knownRows
 */
async function lookUpHashes(tree, hashes, knownRows) {
  const { store } = tree.cache;
  const index = openIndexes.get(store) ?? (await NameIndex.open(store));
  if (!index) return {};
  if (!openIndexes.has(store)) openIndexes.set(store, index);
  const hashesByRow = new Map(knownRows.map(({ row, hash }) => [row, hash]));
  const rows = createRowSet(hashesByRow.keys());
  /** @type {Map<number, NameMatch & {id: string}>} by stem, the only row that the index has for it */
  const soleMatches = new Map();
  await tree.mapRanks(rows, (block, ranks, start) =>
    ranks.forEach((rank, position) => {
      const { segment, index: rowIndex } = block.locateRank(rank);
      const hash = hashesByRow.get(rows[start + position] ?? 0) ?? 0;
      if (index.hasUniqueStem(segment.id, rowIndex))
        soleMatches.set(getStem(hash), { id: segment.id, index: rowIndex, hash });
    }),
  );
  const matchesById = await index.findMatches(
    hashes.filter((hash) => !soleMatches.has(getStem(hash))),
  );
  for (const match of soleMatches.values())
    matchesById?.set(match.id, [...(matchesById.get(match.id) ?? []), match]);
  if (!matchesById) openIndexes.delete(store);
  return { coveredIds: matchesById && index.firstSlotsById, matchesById };
}

/**
 * @param {StoredTree} tree
 * @param {Uint32Array} rows
 */
function loadHashes(tree, rows) {
  let hashes = hashesByRows.get(rows);
  if (!hashes) {
    hashesByRows.set(rows, (hashes = computeHashes(tree, rows)));
    hashes.catch(() => hashesByRows.delete(rows));
  }
  return hashes;
}

/**
 * @param {StoredTree} tree
 * @param {Uint32Array} rows
 */
async function computeHashes(tree, rows) {
  const hashes = new Float64Array(rows.length);
  await tree.mapRanks(rows, (block, ranks, start) =>
    block.visitNames(ranks, (cursor, index) => {
      hashes[start + index] = tree.nameKeys.loadName(cursor).computeHash();
    }),
  );
  return hashes;
}

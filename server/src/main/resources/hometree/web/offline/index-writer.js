// Between syncs and reads, stores what makes reads of the published tree cheap, in this order: the
// segments' indexes, the name index, and each page of rows by itself. Reads work without them.
import { coalesceCalls, sleep } from "../core/tasks.js";
import { runTransaction } from "./database.js";
import {
  NAME_INDEX_PREFIX,
  PARTITION_COUNT,
  buildPartitions,
  createHeader,
  readHeader,
} from "./name-index.js";
import { loadNameKeys } from "./name-keys.js";
import { INDEX_NAMES, IndexedValues } from "./segment-indexes.js";
import { estimateStorage } from "./storage-manager.js";
import { packSections, sealValue } from "./stored-value.js";
import { waitUntilIdle } from "./sync-priority.js";
import { SYNC_LOCK } from "./tree-download.js";
import { rewriteSparsePacks, valueCache } from "./tree-store.js";
import { SNAPSHOT_LOCK, loadManifest } from "./tree-sync.js";
import { PAGES_MARKER, formatIndexKey, formatPageKey } from "./value-cache.js";
import { compactPacks, loadPackedKeys, writePacks } from "./value-packs.js";

/** The longest wait for an idle page before the first batch, in which the views show the new tree. */
const MAX_FIRST_PAUSE_MILLIS = 3000;
/** A smaller segment is soon merged, and deriving its indexes costs less than reading them. */
const MIN_INDEXED_ROWS = 256;
/** Fills a pack of hashes. */
const BATCH_ROWS = 60_000;
const BATCH_PARTITIONS = 256;
/** Fewer rows than this are scanned and read whole at about the cost of one page's lookups. */
let minLargeRows = 400_000;
/** Leaves room for the next sync and for pins. */
const MIN_FREE_BYTES = 32 << 20;

/** Describes the last segments for which nothing remained to write. */
let indexedKey = "";

export const scheduleIndexWrites = coalesceCalls(async () => {
  // After a failure, such as full storage, reads derive the indexes that they need.
  await writeIndexes().catch(() => null);
});

/**
 * Resolves once nothing remains to write.
 * @param {number} [minRows] replaces `minLargeRows`, so that a test needs no large tree
 */
export function writeIndexes(minRows = minLargeRows) {
  minLargeRows = minRows;
  return navigator.locks.request("indexes", async () => {
    for (let [hasMore, maxPauseMillis] = [true, MAX_FIRST_PAUSE_MILLIS]; hasMore;) {
      await navigator.locks.request(SYNC_LOCK, () => null);
      await waitUntilIdle(maxPauseMillis);
      const startMillis = performance.now();
      hasMore = await navigator.locks.request(
        SNAPSHOT_LOCK,
        { mode: "shared" },
        async () => (await writeBatch(minLargeRows)) || rewriteSparsePacks(),
      );
      // A busy page keeps at least half of the time.
      maxPauseMillis = performance.now() - startMillis;
    }
  });
}

/**
 * Resolves to false if there was nothing to write.
 * @param {number} minRows
 */
async function writeBatch(minRows) {
  const manifest = await loadManifest();
  if (!manifest?.parts.folding) return false;
  const segments = Object.entries(manifest.parts)
    .flatMap(([key, part]) => (key.startsWith("block:") && part.segments) || [])
    .filter(({ rowCount }) => rowCount >= MIN_INDEXED_ROWS);
  const key = [minRows, manifest.isScoped, ...segments.map(({ id }) => id)].join();
  if (key === indexedKey) return false;
  // An entry that has left a limited phone's folders must not stay in the name index.
  const header = await selectNameIndex(manifest.isScoped ? [] : segments, minRows);
  if ((await estimateStorage()).freeBytes < MIN_FREE_BYTES) return false;
  const indexes = new IndexedValues(
    valueCache,
    await loadNameKeys(valueCache, manifest.parts.folding),
  );
  const coveredIds = new Set(header?.partitionCount === PARTITION_COUNT ? header.segmentIds : []);
  const hasWritten =
    (await writeSegmentIndexes(segments, coveredIds, indexes)) ||
    (await writePartitions(header, segments, indexes)) ||
    (await deleteCoveredHashes(coveredIds)) ||
    (countRows(segments) >= minRows && (await writePages(segments, indexes)));
  if (!hasWritten) indexedKey = key;
  return hasWritten;
}

/** @param {StoredSegment[]} segments */
function countRows(segments) {
  return segments.reduce((sum, { rowCount }) => sum + rowCount, 0);
}

/**
 * Resolves to the header of the stored index unless that lacks too many rows, or else to a new one.
 * Deletes the index and resolves to null if `segments` need none.
 * @param {StoredSegment[]} segments
 * @param {number} minRows
 */
async function selectNameIndex(segments, minRows) {
  const stored = await readHeader(valueCache.store);
  if (countRows(segments) < minRows) {
    if (stored) await valueCache.store.deleteRecords(NAME_INDEX_PREFIX);
    return null;
  }
  const fresh = createHeader(segments);
  const [storedIds, freshIds] = [new Set(stored?.segmentIds), new Set(fresh.segmentIds)];
  const uncovered = segments.filter(({ id }) => freshIds.has(id) && !storedIds.has(id));
  return countRows(uncovered) >= minRows ? fresh : stored;
}

/**
 * Returns the first of `segments`, up to about `BATCH_ROWS` rows.
 * @param {StoredSegment[]} segments
 */
function selectBatch(segments) {
  let rowCount = 0;
  return segments.filter(
    (segment) => (rowCount += segment.rowCount) - segment.rowCount < BATCH_ROWS,
  );
}

/**
 * @param {StoredSegment[]} segments
 * @param {Set<string>} coveredIds of the segments whose hashes the name index has
 * @param {IndexedValues} indexes
 */
async function writeSegmentIndexes(segments, coveredIds, indexes) {
  const storedKeys = await loadPackedKeys();
  const listMissing = (/** @type {StoredSegment} */ segment) =>
    INDEX_NAMES.filter(
      (name) =>
        !storedKeys.has(formatIndexKey(segment, name)) &&
        !(name === "hash" && coveredIds.has(segment.id)),
    );
  /** @type {Map<string, StoredValue>} */
  const values = new Map();
  for (const segment of selectBatch(segments.filter((each) => listMissing(each).length > 0))) {
    for (const [name, value] of await indexes.computeIndexes(segment, listMissing(segment)))
      values.set(formatIndexKey(segment, name), sealValue(value));
    await sleep(0); // Input is handled between two segments.
  }
  if (values.size > 0) await writePacks(values);
  return values.size > 0;
}

/**
 * @param {NameIndexHeader | null} header
 * @param {StoredSegment[]} segments
 * @param {IndexedValues} indexes
 */
async function writePartitions(header, segments, indexes) {
  if (!header || header.partitionCount === PARTITION_COUNT) return false;
  await writeRecords(await buildPartitions(header, BATCH_PARTITIONS, segments, indexes));
  return true;
}

/** @param {Set<string>} coveredIds */
async function deleteCoveredHashes(coveredIds) {
  const keys = new Set(
    Array.from(coveredIds, (id) => formatIndexKey({ id, valueCount: 0 }, "hash")),
  );
  const countStored = async () =>
    [...(await loadPackedKeys()).keys()].filter((key) => keys.has(key)).length;
  const count = await countStored();
  if (count > 0) await compactPacks((key) => !keys.has(key), 0);
  return count > 0 && (await countStored()) < count;
}

/**
 * @param {StoredSegment[]} segments
 * @param {IndexedValues} indexes
 */
async function writePages(segments, indexes) {
  const storedKeys = await loadPackedKeys();
  const batch = selectBatch(
    segments.filter((each) => !storedKeys.has(formatIndexKey(each, PAGES_MARKER))),
  );
  if (batch.length === 0) return false;
  /** @type {Map<string, StoredValue>} */
  const pages = new Map();
  for (const segment of batch) {
    (await indexes.computePages(segment)).forEach((value, page) =>
      pages.set(formatPageKey(segment, page), sealValue(value)),
    );
  }
  await writeRecords(pages);
  await writePacks(
    new Map(batch.map((each) => [formatIndexKey(each, PAGES_MARKER), sealValue(packSections([]))])),
  );
  return true;
}

/** @param {Map<IDBValidKey, StoredValue>} values */
function writeRecords(values) {
  return runTransaction("chunks", "readwrite", (chunks) =>
    values.forEach(({ buffer }, key) => chunks.put(buffer, key)),
  );
}

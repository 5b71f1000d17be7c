// Stores the indexes of the published segments while the page is idle; see segment-indexes.js.
import { coalesceCalls, sleep } from "../core/tasks.js";
import { loadNameKeys } from "./name-keys.js";
import { INDEX_NAMES, IndexedValues } from "./segment-indexes.js";
import { sealValue } from "./stored-value.js";
import { SYNC_LOCK } from "./tree-download.js";
import { rewriteSparsePacks, valueCache } from "./tree-store.js";
import { SNAPSHOT_LOCK, loadManifest } from "./tree-sync.js";
import { formatIndexKey } from "./value-cache.js";
import { loadPackedKeys, writePacks } from "./value-packs.js";

/** Lets the views show a new snapshot first. */
const START_DELAY_MILLIS = 1500;
/** A smaller segment is soon merged, and deriving its indexes costs less than reading them. */
const MIN_INDEXED_ROWS = 256;
/** Fills a pack of hashes. */
const BATCH_ROWS = 60_000;

/** @type {Manifest | null} the last one whose segments all have stored indexes */
let indexedManifest = null;

export const scheduleIndexWrites = coalesceCalls(async () => {
  await sleep(START_DELAY_MILLIS);
  // After a failure, such as full storage, reads derive the indexes that they need.
  await writeIndexes().catch(() => null);
});

/** Resolves once every segment of the stored tree has its indexes. */
export function writeIndexes() {
  return navigator.locks.request("indexes", async () => {
    for (let hasMore = true; hasMore;) {
      await navigator.locks.request(SYNC_LOCK, () => null); // A running sync needs the processor.
      hasMore = await navigator.locks.request(
        SNAPSHOT_LOCK,
        { mode: "shared" },
        async () => (await writeBatch()) || rewriteSparsePacks(),
      );
    }
  });
}

/** Resolves to false if there was nothing to write. */
async function writeBatch() {
  const manifest = await loadManifest();
  if (!manifest?.parts.folding || manifest === indexedManifest) return false;
  const storedKeys = await loadPackedKeys();
  const segments = Object.entries(manifest.parts)
    .flatMap(([key, part]) => (key.startsWith("block:") && part.segments) || [])
    .filter(({ rowCount }) => rowCount >= MIN_INDEXED_ROWS)
    .filter((segment) =>
      INDEX_NAMES.some((name) => !storedKeys.has(formatIndexKey(segment, name))),
    );
  if (segments.length === 0) {
    indexedManifest = manifest;
    return false;
  }
  const indexes = new IndexedValues(
    valueCache,
    await loadNameKeys(valueCache, manifest.parts.folding),
  );
  /** @type {Map<string, StoredValue>} */
  const values = new Map();
  let rowCount = 0;
  for (const segment of segments) {
    for (const [name, value] of await indexes.computeIndexes(segment))
      values.set(formatIndexKey(segment, name), sealValue(value));
    if ((rowCount += segment.rowCount) >= BATCH_ROWS) break;
    await sleep(0); // Input is handled between two segments.
  }
  await writePacks(values);
  return true;
}

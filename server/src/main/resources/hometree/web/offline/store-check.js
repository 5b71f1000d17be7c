// Looks for missing and unused values once after each start. A read verifies only the values that it
// needs, and a sync does not wait for this check.
import { notifyChange } from "../core/live.js";
import { deleteValues } from "./database.js";
import { waitUntilIdle } from "./sync-priority.js";
import { listStoredParts } from "./tree-delta.js";
import { SYNC_LOCK } from "./tree-download.js";
import {
  countStoredValues,
  isStoreVerified,
  readInventory,
  reportDamage,
  storeState,
} from "./tree-store.js";
import { loadManifest, scheduleDeletion } from "./tree-sync.js";
import { LISTINGS_MANIFEST_KEY } from "./tree-upgrade.js";

/** The views show a new snapshot first. */
const MAX_PAUSE_MILLIS = 2000;

/** Sets `storeState.isComplete`, or makes the next sync fetch the parts that lack a value. */
export async function checkStore() {
  if (storeState.isComplete) return;
  const first = await navigator.locks.request(SYNC_LOCK, listUsedParts);
  if (!first || !(await isStoreVerified())) return;
  await waitUntilIdle(MAX_PAUSE_MILLIS);
  const countsById = await countStoredValues();
  await deleteValues("state", [LISTINGS_MANIFEST_KEY]); // Its values count as unused.
  scheduleDeletion(countsById.keys());
  // A sync may have added and deleted other parts during the count.
  const last = await listUsedParts();
  if (!last) return;
  const firstIds = new Set(first.map(({ id }) => id));
  const lacksValue = last.some(
    ({ id, valueCount }) => firstIds.has(id) && countsById.get(id) !== valueCount,
  );
  if (lacksValue) return reportDamage();
  storeState.isComplete = await isStoreVerified();
  notifyChange();
}

/** Includes the parts of an unfinished sync, which a later one publishes. Null without a manifest. */
async function listUsedParts() {
  // Parts move from the inventory to the manifest, so this order misses none.
  const inventory = await readInventory(null);
  const manifest = await loadManifest();
  return manifest && [inventory, manifest].flatMap(listStoredParts);
}

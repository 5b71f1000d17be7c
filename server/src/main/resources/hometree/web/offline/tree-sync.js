// Keeps the stored tree current. The manifest is replaced last and in one transaction, so the tree that
// readers see is always one complete snapshot.
import { ApiError, getMemberPath, setSessionToken } from "../core/api.js";
import { liveState, notifyChange } from "../core/live.js";
import { coalesceCalls, sleep } from "../core/tasks.js";
import {
  deleteValues,
  isStorageFull,
  listStoreNames,
  readValues,
  runTransaction,
  writeValue,
} from "./database.js";
import { IdleTimeout } from "./download.js";
import { restoreSession, saveSession } from "./durable-session.js";
import { clearPredecessors } from "./edit-predecessors.js";
import { DELIVERY_LOCK, listDeliveredEdits, listReleasableEdits, releaseEdits } from "./outbox.js";
import { OWNER_KEY, getOwnPath, readOwnerPath } from "./pairing-owner.js";
import { extendSession, isForeignToken } from "./session-coverage.js";
import { requestDelta } from "./sync-member.js";
import { trackForegroundTask } from "./sync-priority.js";
import { listStoredParts } from "./tree-delta.js";
import { SYNC_LOCK, downloadSnapshot } from "./tree-download.js";
import {
  MANIFEST_KEY,
  SYNC_TIME_KEY,
  deleteParts,
  findUnusedParts,
  isStoreVerified,
  publishManifest,
  readInventory,
  readManifest,
  storeState,
  valueCache,
  verifyInventory,
} from "./tree-store.js";
import { LISTINGS_MANIFEST_KEY } from "./tree-upgrade.js";

/** Shared by the reads that no stored snapshot covers, and exclusive while the first one is stored. */
export const FIRST_SYNC_LOCK = "first-sync";

/** Shared by the readers of a snapshot, and exclusive while a replaced one is deleted. */
export const SNAPSHOT_LOCK = "snapshot";

const DELETION_DELAY_MILLIS = 2000;
const LOCK_RETRY_MILLIS = 100;

/** @type {Set<string>} at least the parts that the syncs since the last deletion have replaced */
const replacedPartIds = new Set();

/** A device keeps what it has computed for an aborted request. */
const idleTimeout = new IdleTimeout(4000);

/** @type {{syncMillis: unknown, manifest: Promise<Manifest | null>} | null} */
let cached = null;

/** True from a sync that has found the storage full until one is published. */
let lacksRoom = false;

/** Resolves to null until a sync has completed. Another tab may have replaced the manifest. */
export async function loadManifest() {
  const [syncMillis] = await readValues("state", SYNC_TIME_KEY);
  if (!cached || cached.syncMillis !== syncMillis) {
    const manifest = readManifest();
    cached = { syncMillis, manifest };
    manifest.catch(() => (cached = null));
  }
  return cached.manifest;
}

/**
 * As `loadManifest`, without a transaction. Another tab's change shows after the next status, so
 * the result must not be used to read the stored values.
 */
export async function peekManifest() {
  return (await cached?.manifest) ?? loadManifest();
}

async function deleteManifest() {
  await deleteValues("state", [MANIFEST_KEY, LISTINGS_MANIFEST_KEY, SYNC_TIME_KEY]);
  cached = null;
}

/**
 * Deletes the tree and the pinned files. The caller must hold `SYNC_LOCK`.
 * @param {(keyof Stores)[]} retainedStores besides "outbox" and "state"
 */
export async function deleteStoredData(retainedStores) {
  await deleteManifest();
  await navigator.locks.request(SNAPSHOT_LOCK, () => null); // Indexes may still be written.
  await deleteValues("state", ["pin-prefixes"]);
  for (const name of await listStoreNames()) {
    if (!["outbox", "state", ...retainedStores].includes(name))
      await runTransaction(name, "readwrite", (store) => store.clear());
  }
}

/** Makes the stored data this pairing's. A limited one takes over nothing that another has stored. */
async function claimStoredData() {
  const ownerPath = await readOwnerPath();
  if (ownerPath === getOwnPath()) return;
  const { status, errorCode } = liveState;
  if (!status || errorCode) throw new ApiError("unreachable", "the device is not answering");
  if (status.scoped && (ownerPath || (await loadManifest())?.isScoped === false))
    await deleteStoredData(["pins"]);
  await writeValue("state", getOwnPath(), OWNER_KEY);
  cached = null;
}

/** Stores a snapshot that is at least as new as the device is now, and notifies the views. */
export async function syncTree() {
  const requestMillis = Date.now();
  const initialMillis = (await peekManifest())?.syncMillis;
  return navigator.locks.request(SYNC_LOCK, async () => {
    let previous = await loadManifest();
    if (previous && previous.syncMillis !== initialMillis && previous.syncMillis > requestMillis)
      return void notifyChange();
    try {
      await claimStoredData();
      previous = await loadManifest();
      await trackForegroundTask(storeSnapshot(previous));
    } catch (error) {
      notifyChange(); // Reports are live, and the listings may be so from now on.
      if (!isStorageFull(error)) throw error;
      // A snapshot that cannot be replaced would freeze the view. Without one, the page is live.
      await restoreSession();
      if (previous?.coveringToken) await extendSession(previous.coveringToken);
      await saveSession();
      await deleteManifest();
      throw new Error(
        "This browser's storage is full, so the page works only online. Remove a pin or free some space.",
        { cause: error },
      );
    }
  });
}

/** @param {Manifest | null} previous */
async function storeSnapshot(previous) {
  if (previous) {
    const isForeign = await retryWithRoom(() => replaceSnapshot(previous)).catch(
      (error) => isForeignToken(error) || Promise.reject(error),
    );
    if (!isForeign) return;
  }
  await restoreSession();
  await deleteManifest();
  await retryWithRoom(async () => {
    // The page shows newer states during the long first download, so a short second one follows.
    const { inventory, values } = await stageSnapshot(null);
    await valueCache.store.writeValues(values, inventory);
    await navigator.locks.request(FIRST_SYNC_LOCK, () => replaceSnapshot(null));
  });
}

/**
 * Repeats `sync` once if it finds the storage full before the unused values were deleted.
 * @param {() => Promise<void>} sync
 */
async function retryWithRoom(sync) {
  try {
    await sync();
  } catch (error) {
    if (lacksRoom || !isStorageFull(error)) throw error;
    lacksRoom = true;
    await sync();
  }
}

/** Replaces the stored tree with the selected member's, although that is older. */
export function acceptOlderTree() {
  return navigator.locks.request(SYNC_LOCK, async () => {
    const manifest = await loadManifest();
    await restoreSession();
    // The response to a delivery that is under way would bring the old session back.
    await navigator.locks.request(DELIVERY_LOCK, () => setSessionToken(""));
    await saveSession();
    await clearPredecessors().catch(() => null); // A browser that denies storage has none.
    if (!manifest) return;
    await retryWithRoom(() => replaceSnapshot({ ...manifest, coveringToken: null })).catch(
      (error) => (isStorageFull(error) ? deleteManifest() : Promise.reject(error)),
    );
  });
}

/** Deletes the edits that have reached a second member since the snapshot included them. */
export async function releaseSecuredEdits() {
  const listEdits = async () => listReleasableEdits(await loadManifest());
  if ((await listEdits()).length === 0) return;
  // Without a stored tree, only the session tells a member that lacks them that it is behind.
  if (!(await loadManifest())) await saveSession();
  // A first snapshot that is being stored may lack them.
  const isReleased = await navigator.locks.request(FIRST_SYNC_LOCK, { mode: "shared" }, () =>
    navigator.locks.request(SNAPSHOT_LOCK, async () => releaseEdits(await listEdits())),
  );
  if (isReleased) notifyChange();
}

/** @param {Manifest | null} previous */
async function replaceSnapshot(previous) {
  const { manifest, values } = await stageSnapshot(previous);
  await publishManifest(manifest, values);
  cached = { syncMillis: manifest.syncMillis, manifest: Promise.resolve(manifest) };
  notifyChange();
  lacksRoom = false;
  scheduleDeletion([]);
  if (manifest.includedSequences.length === 0) return;
  await navigator.locks.request(SNAPSHOT_LOCK, async () =>
    releaseEdits(await listReleasableEdits(manifest)),
  );
}

/**
 * Deletes those of the parts `ids`, and of the replaced ones, that no inventory has.
 * @param {Iterable<string>} ids
 */
export function scheduleDeletion(ids) {
  for (const id of ids) replacedPartIds.add(id);
  deleteReplacedParts().catch(() => (storeState.isComplete = false)); // The check finds them again.
}

/** Waits, so that the views show the new snapshot first. */
const deleteReplacedParts = coalesceCalls(async () => {
  await sleep(DELETION_DELAY_MILLIS);
  const unused = await navigator.locks.request(SYNC_LOCK, async () => {
    const manifest = await loadManifest();
    const inventory = await readInventory(manifest);
    const ids = [...replacedPartIds];
    replacedPartIds.clear();
    return findUnusedParts(ids, manifest ? [inventory, manifest] : [inventory]);
  });
  // A waiting request would stop all new readers until the slowest one has finished.
  const options = { ifAvailable: !unused.isScoped };
  const deleteIfLocked = (/** @type {Lock | null} */ lock) =>
    lock ? deleteParts(unused).then(() => true) : false;
  while (!(await navigator.locks.request(SNAPSHOT_LOCK, options, deleteIfLocked)))
    await sleep(LOCK_RETRY_MILLIS);
});

/**
 * Rejects with `replica_behind` if the device lacks a change that `previous` or the session has.
 * @param {Manifest | null} previous
 * @returns {Promise<{inventory: Inventory, manifest: Manifest, values: Map<string, StoredValue>}>}
 */
async function stageSnapshot(previous) {
  const [inventory, isVerified, deliveredEdits] = await Promise.all([
    readInventory(previous),
    isStoreVerified(),
    listDeliveredEdits(),
  ]);
  const inventories = previous ? [inventory, previous] : [inventory];
  // Otherwise store-check.js looks for missing and unused values after the sync.
  if (!isVerified || lacksRoom || Object.keys(inventory.parts).length === 0) {
    await deleteValues("state", [LISTINGS_MANIFEST_KEY]);
    await navigator.locks.request(SNAPSHOT_LOCK, () => verifyInventory(inventory, inventories));
  }
  inventories.flatMap(listStoredParts).forEach(({ id }) => replacedPartIds.add(id));
  const [memberPath, token] = [getMemberPath(), previous?.coveringToken ?? null];
  try {
    const snapshot = await idleTimeout.runDownload((maxIdleMillis) =>
      downloadSnapshot(inventory, deliveredEdits, token, (body) =>
        requestDelta(body, token, maxIdleMillis),
      ),
    );
    return { inventory, ...snapshot };
  } catch (error) {
    if (getMemberPath() === memberPath) throw error;
    return stageSnapshot(previous);
  }
}

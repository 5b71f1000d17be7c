// Keeps the stored tree current. The manifest is replaced last and in one transaction, so the tree that
// readers see is always one complete snapshot.
import { SESSION_HEADER, clearSessionToken, hasErrorCode, sendToDevice } from "../core/api.js";
import { notifyChange } from "../core/live.js";
import { coalesceCalls, sleep } from "../core/tasks.js";
import { deleteValues, isStorageFull, readValues } from "./database.js";
import { startDownload } from "./download.js";
import { listDeliveredEdits, listReleasableEdits, releaseEdits } from "./outbox.js";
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
  valueCache,
  verifyInventory,
} from "./tree-store.js";
import { LISTINGS_MANIFEST_KEY } from "./tree-upgrade.js";

/** Shared by the reads that no stored snapshot covers, and exclusive while the first one is stored. */
export const FIRST_SYNC_LOCK = "first-sync";

/** Shared by the readers of a snapshot, and exclusive while a replaced one is deleted. */
export const SNAPSHOT_LOCK = "snapshot";

const SESSION_TIMEOUT_MILLIS = 30_000;
const [MIN_IDLE_MILLIS, MAX_IDLE_MILLIS] = [4000, 300_000];

const DELETION_DELAY_MILLIS = 2000;
const LOCK_RETRY_MILLIS = 100;

/** @type {Set<string>} at least the parts that the syncs since the last deletion have replaced */
const replacedPartIds = new Set();

/** Of consecutive downloads. */
let failureCount = 0;

/** @type {{syncMillis: unknown, manifest: Promise<Manifest | null>} | null} */
let cached = null;

/** False after a start or a failure, either of which can follow a sync that left unused values. */
let hasSynced = false;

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

export async function deleteManifest() {
  await deleteValues("state", [MANIFEST_KEY, LISTINGS_MANIFEST_KEY, SYNC_TIME_KEY]);
  cached = null;
}

/** Stores a snapshot that is at least as new as the device is now, and notifies the views. */
export async function syncTree() {
  const requestMillis = Date.now();
  const initialMillis = (await peekManifest())?.syncMillis;
  return navigator.locks.request(SYNC_LOCK, async () => {
    const previous = await loadManifest();
    if (previous && previous.syncMillis !== initialMillis && previous.syncMillis > requestMillis)
      return void notifyChange();
    try {
      if (previous) {
        const isForeign = await replaceSnapshot(previous).catch(
          (error) => isForeignToken(error) || Promise.reject(error),
        );
        if (!isForeign) return;
      }
      await deleteManifest();
      // The page shows newer states during the long first download, so a short second one follows.
      const { inventory, values } = await stageSnapshot(null);
      await valueCache.store.writeValues(values, inventory);
      await navigator.locks.request(FIRST_SYNC_LOCK, () => replaceSnapshot(null));
    } catch (error) {
      notifyChange(); // Reports are live, and the listings may be so from now on.
      if (!isStorageFull(error)) throw error;
      // A snapshot that cannot be replaced would freeze the view. Without one, the page is live.
      if (previous?.coveringToken) await extendSession(previous.coveringToken);
      await deleteManifest();
      throw new Error(
        "This browser's storage is full, so the page works only online. Remove a pin or free some space.",
        { cause: error },
      );
    }
  });
}

/**
 * Makes the session cover `token`, which a kill may have kept from it. Rejects with
 * `replica_behind` if the selected member does not.
 * @param {string} token
 */
async function extendSession(token) {
  const signal = AbortSignal.timeout(SESSION_TIMEOUT_MILLIS);
  const query = { path: "/" };
  await sendToDevice("GET", "stat", { query, signal, headers: { [SESSION_HEADER]: token } }).catch(
    (error) => isForeignToken(error) || Promise.reject(error),
  );
  await sendToDevice("GET", "stat", { query, signal });
}

/**
 * The device rejects the snapshot's token if another household has taken over its address.
 * @param {unknown} error
 */
function isForeignToken(error) {
  return hasErrorCode(error, "invalid_request") && String(error).includes(SESSION_HEADER);
}

/** Resolves to whether the session has seen a change that no member has any more. */
export async function isSessionLost() {
  const signal = AbortSignal.timeout(SESSION_TIMEOUT_MILLIS);
  // The stored tree may be newer than the session.
  const token = (await loadManifest())?.coveringToken;
  for (const headers of [undefined, ...(token ? [{ [SESSION_HEADER]: token }] : [])]) {
    const response = await sendToDevice("GET", "offline/session", { headers, signal });
    if ((await response.json()).lost) return true;
  }
  return false;
}

/** Replaces the stored tree with the selected member's, although that is older. */
export function acceptOlderTree() {
  return navigator.locks.request(SYNC_LOCK, async () => {
    const manifest = await loadManifest();
    clearSessionToken();
    if (!manifest) return;
    await replaceSnapshot({ ...manifest, coveringToken: null }).catch((error) =>
      isStorageFull(error) ? deleteManifest() : Promise.reject(error),
    );
  });
}

/** Deletes the edits that have reached a second member since the snapshot included them. */
export async function releaseSecuredEdits() {
  const listEdits = async () => listReleasableEdits(await loadManifest());
  if ((await listEdits()).length === 0) return;
  // A first snapshot that is being stored may lack them.
  await navigator.locks.request(FIRST_SYNC_LOCK, { mode: "shared" }, () =>
    navigator.locks.request(SNAPSHOT_LOCK, async () => releaseEdits(await listEdits())),
  );
  notifyChange();
}

/** @param {Manifest | null} previous */
async function replaceSnapshot(previous) {
  const { manifest, values, oldPartIds } = await stageSnapshot(previous);
  await publishManifest(manifest, values);
  cached = { syncMillis: manifest.syncMillis, manifest: Promise.resolve(manifest) };
  notifyChange();
  hasSynced = true;
  oldPartIds.forEach((id) => replacedPartIds.add(id));
  deleteReplacedParts().catch(() => (hasSynced = false));
  if (manifest.includedSequences.length === 0) return;
  await navigator.locks.request(SNAPSHOT_LOCK, async () =>
    releaseEdits(await listReleasableEdits(manifest)),
  );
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
 */
async function stageSnapshot(previous) {
  const [inventory, isVerified, deliveredEdits] = await Promise.all([
    readInventory(previous),
    isStoreVerified(),
    listDeliveredEdits(),
  ]);
  const inventories = previous ? [inventory, previous] : [inventory];
  if (!hasSynced || !isVerified) {
    await deleteValues("state", [LISTINGS_MANIFEST_KEY]);
    await navigator.locks.request(SNAPSHOT_LOCK, () => verifyInventory(inventory, inventories));
  }
  hasSynced = false;
  const oldPartIds = inventories.flatMap(listStoredParts).map(({ id }) => id);
  // A device that is busy needs longer, and keeps what it has computed for an aborted request.
  const maxIdleMillis = Math.min(MAX_IDLE_MILLIS, MIN_IDLE_MILLIS * 2 ** failureCount++);
  const { manifest, values } = await downloadSnapshot(
    inventory,
    deliveredEdits,
    previous?.coveringToken ?? null,
    (body) => startDownload("offline/delta", { body }, maxIdleMillis),
  );
  failureCount = 0;
  return { inventory, manifest, values, oldPartIds };
}

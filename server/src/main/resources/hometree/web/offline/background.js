// Delivers edits, and keeps the stored tree and the pins current, while the page is open.
import { getSessionToken, hasErrorCode, setTransport } from "../core/api.js";
import { liveState, subscribe } from "../core/live.js";
import { coalesceCalls, sleep } from "../core/tasks.js";
import { isStorageFull, readKeys, readValues } from "./database.js";
import { deleteExcludedFiles } from "./excluded-files.js";
import { scheduleIndexWrites } from "./index-writer.js";
import {
  deliverEdits,
  isPending,
  isWaiting,
  listDeliveredEdits,
  readEdits,
  selectLaterEdits,
} from "./outbox.js";
import { restoreOutbox } from "./outbox-store.js";
import { getOwnPath, readOwnerPath } from "./pairing-owner.js";
import { addPhoneAvailability } from "./phone-availability.js";
import { deleteUnpinnedFiles, syncPins } from "./phone-pins.js";
import { pinState } from "./pin-store.js";
import { registerServiceWorker, updateServiceWorker } from "./registration.js";
import { deleteDataIfRevoked } from "./revocation.js";
import { isSessionLost } from "./session-coverage.js";
import { refreshStorageState, requestPersistence } from "./storage-manager.js";
import { checkStore } from "./store-check.js";
import { firstRequest } from "./sync-member.js";
import { routeRequest } from "./transport.js";
import { isStoreVerified, storeState } from "./tree-store.js";
import { loadManifest, peekManifest, releaseSecuredEdits, syncTree } from "./tree-sync.js";

/** Another tab may be syncing. */
const MAX_START_DELAY_MILLIS = 1500;
const RETRY_DELAY_MILLIS = 3000;
const REPORT_DELAY_MILLIS = 400;
const FILE_CHECK_INTERVAL_MILLIS = 10_000;
const PIN_RETRY_DELAY_MILLIS = 30_000;

export const phoneState = {
  /** False until the outbox has been read. */
  isLoaded: false,
  manifest: /** @type {Manifest | null} */ (null),
  pendingCount: 0,
  refusedCount: 0,
  /** Whether this phone has seen changes that no member has any more, and so cannot sync. */
  hasLostChanges: false,
  /** @type {Map<string, unknown>} the latest failure, by task */
  errors: new Map(),
};

/** Counts changes of the tree, and reconnections, after which the pairing's folders may differ. */
let changeCount = 0;
let syncedChangeCount = -1;
/** Counts the syncs that have ended in any way. */
let syncCount = 0;
/** Counts the reconnections and the returns to the page, before which changes went unnoticed. */
let resumeCount = 0;
let lastFileCheck = { token: /** @type {string | null} */ (null), millis: -Infinity };
let lastPinSync = { key: "", millis: 0, pinCount: -1 };

/** Returns whether the stored tree is complete, and has all that the selected member has reported. */
export function isTreeCurrent() {
  const { isLoaded, manifest } = phoneState;
  return isLoaded && storeState.isComplete && manifest?.sessionToken === getSessionToken();
}

/** Returns whether the browser's storage, which is full or denied, takes no tree. */
export function isOnlineOnly() {
  const error = phoneState.errors.get("tree");
  const isDenied = error instanceof DOMException && error.name === "SecurityError";
  return (
    !phoneState.manifest && (isDenied || (error instanceof Error && isStorageFull(error.cause)))
  );
}

/** Resolves once the first sync's request has left, which everything else on the page would delay. */
export async function startOfflineSupport() {
  setTransport(addPhoneAvailability(routeRequest));
  subscribe("digest", () => changeCount++);
  const firstUpdate = Promise.withResolvers();
  subscribe(
    "digest",
    scheduleTask("tree", () => updateTree().finally(() => firstUpdate.resolve(null))),
  );
  await Promise.race([firstRequest, firstUpdate.promise, sleep(MAX_START_DELAY_MILLIS)]);
  registerServiceWorker().then(
    requestPersistence,
    () => null, // The "Offline" page says that no service worker is active.
  );
  // After a failure, the installed release stays until the next connection.
  subscribe("connection", () => liveState.errorCode || updateServiceWorker().catch(() => null));
  restoreOutbox().catch(() => null); // The next write of the outbox tries again.
  scheduleTask("state", refreshState);
  scheduleTask("edits", async () => {
    if (liveState.errorCode || (await readEdits()).length === 0) return;
    await deliverEdits();
    await releaseSecuredEdits();
  });
  subscribe(
    "change",
    scheduleTask("check", async () => syncCount > 0 && checkStore()),
  );
  liveState.waitForSync = async () => {
    if (!liveState.hasStoredTree) return;
    await navigator.locks.request("tree", () => null);
    await sleep(REPORT_DELAY_MILLIS);
  };
  subscribe("change", scheduleTask("pins", updatePins));
  subscribe("change", scheduleIndexWrites);
  const requireSync = () => {
    resumeCount++;
    pinState.isTreeCurrent = false;
  };
  subscribe("connection", requireSync);
  document.addEventListener("visibilitychange", requireSync);
}

/**
 * Runs `task` now and after each status request, in one tab at a time. Returns a function that
 * requests a further run.
 * @param {string} name
 * @param {() => Promise<unknown>} task
 */
function scheduleTask(name, task) {
  const runTask = coalesceCalls(async () => {
    const startMillis = performance.now();
    try {
      await navigator.locks.request(name, task);
      phoneState.errors.delete(name);
    } catch (error) {
      phoneState.errors.set(name, error);
      await waitForRetry(startMillis + RETRY_DELAY_MILLIS - performance.now());
    }
  });
  subscribe("status", runTask);
  runTask();
  return runTask;
}

/** @param {number} millis cut short by a reconnection or a change of the member */
async function waitForRetry(millis) {
  const subscription = new AbortController();
  await Promise.race([
    sleep(millis),
    new Promise((resolve) => subscribe("connection", () => resolve(null), subscription.signal)),
  ]);
  subscription.abort();
}

async function refreshState() {
  if (liveState.errorCode === "unauthorized") await deleteDataIfRevoked();
  await refreshStorageState();
  const edits = await readEdits();
  phoneState.pendingCount = edits.filter(isPending).length;
  phoneState.refusedCount = edits.filter((edit) => edit.error).length;
  const manifest = (phoneState.manifest = await loadManifest());
  phoneState.isLoaded = true;
  liveState.hasStoredTree = manifest !== null;
  const { status } = liveState;
  document.body.classList.toggle("read-only", Boolean(status?.read_only ?? manifest?.isReadOnly));
  document.body.classList.toggle("scoped", Boolean(status?.scoped ?? manifest?.isScoped));
}

async function updateTree() {
  const { status, errorCode } = liveState;
  // The first sync does not wait for the status, unless that decides which stored data may stay.
  if (errorCode || (!status && (await readOwnerPath()) !== getOwnPath())) return;
  const startCount = changeCount;
  // A repeated delivery changes no token, but only a sync removes its edit from the queue.
  const manifest = await peekManifest();
  const isCurrent =
    pinState.isTreeCurrent &&
    syncedChangeCount === startCount &&
    manifest?.sessionToken === getSessionToken() &&
    (await isStoreVerified()) &&
    selectLaterEdits(await listDeliveredEdits(), manifest).every(isWaiting);
  if (isCurrent) return void (phoneState.hasLostChanges = false);
  const startResumeCount = resumeCount;
  try {
    await syncTree();
  } catch (error) {
    phoneState.hasLostChanges =
      hasErrorCode(error, "replica_behind") && (await isSessionLost(await loadManifest()));
    throw error;
  } finally {
    syncCount++;
  }
  phoneState.hasLostChanges = false;
  phoneState.manifest = await peekManifest();
  syncedChangeCount = startCount;
  pinState.isTreeCurrent = resumeCount === startResumeCount;
}

/** Without a current tree, no plan finds the files that are no longer shared. */
async function checkAllStoredFiles() {
  const token = getSessionToken();
  const millis = performance.now();
  if (token === lastFileCheck.token || millis - lastFileCheck.millis < FILE_CHECK_INTERVAL_MILLIS)
    return;
  await deleteExcludedFiles([...(await readKeys("files"))]);
  lastFileCheck = { token, millis };
}

async function updatePins() {
  const manifest = await peekManifest();
  const isOnline = liveState.status !== null && !liveState.errorCode;
  const pins = await readValues("pins");
  const targets = pins.map((pin) => [pin.path, pin.thumbnails]);
  const key = JSON.stringify([manifest?.syncMillis, isOnline, targets]);
  if (!manifest && key !== lastPinSync.key) {
    await deleteUnpinnedFiles();
    lastPinSync = { key, millis: 0, pinCount: -1 };
  }
  if (isOnline && (!manifest || phoneState.errors.has("tree"))) await checkAllStoredFiles();
  if (!manifest) return;
  const isRetryDue = isOnline && performance.now() - lastPinSync.millis > PIN_RETRY_DELAY_MILLIS;
  const isDue = pins.some((pin) => (isRetryDue ? !pin.ready : !pin.syncMillis && !pin.problem));
  // Without a pin, one plan has deleted all files.
  const isIdle = pins.length === 0 && lastPinSync.pinCount === 0;
  if ((key === lastPinSync.key && !isDue) || isIdle) return;
  await syncPins(isOnline);
  lastPinSync = { key, millis: performance.now(), pinCount: pins.length };
}

// Stores the phone's pins, and reports on them.
import { liveState } from "../core/live.js";
import { deleteValues, readValues, runTransaction, writeValue } from "./database.js";
import { storeState } from "./tree-store.js";
import { loadManifest } from "./tree-sync.js";

/** `isTreeCurrent` is false from each start, reconnection or return to the page until a sync. */
export const pinState = { isTreeCurrent: false };

/**
 * Answers as a device's `/v1/pins` does. A pin is ready only by a plan of the stored tree, and
 * while the device is reachable only if that tree is current.
 * @param {string} method
 * @param {Query} query
 * @returns {Promise<PinReport>}
 */
export async function answerPinRequest(method, query) {
  const path = String(query.path);
  if (method === "PUT") {
    const target = { path, thumbnails: query.thumbnails === true, entryId: query.id?.toString() };
    await writeValue("pins", createPin(target), path);
  }
  if (method === "DELETE") await deleteValues("pins", [path]);
  const isAwaitingSync = !(pinState.isTreeCurrent && storeState.isComplete) && !liveState.errorCode;
  const manifest = await loadManifest();
  const isChecked = (/** @type {Stores["pins"]} */ pin) =>
    !isAwaitingSync && manifest !== null && pin.syncMillis === manifest.syncMillis;
  const pins = (await readValues("pins")).map((pin) => ({
    ...pin,
    ready: pin.ready && isChecked(pin),
  }));
  return {
    pins,
    ready: pins.every((pin) => pin.ready),
    isChecking: pins.some((pin) => !isChecked(pin) && !pin.problem),
    total_bytes: pins.reduce((sum, pin) => sum + pin.total_bytes, 0),
    missing_bytes: pins.reduce((sum, pin) => sum + pin.missing_bytes, 0),
    queued_file_count: pins.reduce((sum, pin) => sum + pin.queuedCount, 0),
  };
}

/**
 * Returns a pin of `target` without any progress.
 * @param {PinTarget} target
 * @returns {Stores["pins"]}
 */
export function createPin(target) {
  const counts = { file_count: 0, total_bytes: 0, missing_bytes: 0, queuedCount: 0 };
  return { ...target, ready: false, problem: null, missing: [], ...counts };
}

/**
 * Stores `pin` under `newPath`. Resolves to false if the user has removed or replaced it.
 * @param {Stores["pins"]} pin
 * @param {string} [newPath]
 */
export async function updatePin(pin, newPath = pin.path) {
  let isCurrent = false;
  await runTransaction("pins", "readwrite", (store) => {
    const request = store.get(pin.path);
    request.onsuccess = () => {
      isCurrent = request.result?.thumbnails === pin.thumbnails;
      if (!isCurrent) return;
      store.delete(pin.path);
      store.put({ ...pin, path: newPath }, newPath);
    };
  });
  if (isCurrent) pin.path = newPath;
  return isCurrent;
}

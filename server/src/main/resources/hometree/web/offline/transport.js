// Sends each request of a paired phone to the device or, while that is unreachable, answers it locally.
import { ApiError, apiEvents, hasErrorCode, sendToDevice } from "../core/api.js";
import { sleep } from "../core/tasks.js";
import { restoreSession, saveSession } from "./durable-session.js";
import { buildAnnotationRequest, convertWrite } from "./edit-requests.js";
import { applyQueuedEdits } from "./edited-details.js";
import { recordUnqueuedWrite } from "./edit-predecessors.js";
import { requestStatus } from "./member-selection.js";
import { deliverEdits, isPending, readEdits, sendEdit } from "./outbox.js";
import { appendEdits } from "./outbox-append.js";
import { answerPinRequest } from "./pin-store.js";
import {
  createOfflineError,
  estimateListingMillis,
  readBeforeFirstSync,
  readLocally,
  readOnline,
  useLocalView,
} from "./tree-reads.js";
import { peekManifest, syncTree } from "./tree-sync.js";

/** On a foreign network the first status request hangs, and the page must not wait for it. */
const FIRST_STATUS_TIMEOUT_MILLIS = 150;
/** A slow phone needs longer for that request, but then also for a listing of its own. */
const FIRST_STATUS_LISTING_FRACTION = 0.3;
/**
 * The phone may have a file whose owner the device cannot reach, a newer tree than the device, or a
 * pairing that the device has lost in a restore.
 */
const LOCAL_FALLBACK_CODES = ["owner_unreachable", "replica_behind", "unauthorized"];

/** Aborted while the device is unreachable, which ends the requests that hang. */
let connection = new AbortController();
connection.abort("no status yet"); // The default reason has a stack, for which V8 parses the page again.
let firstStatus = /** @type {Promise<unknown> | null} */ (null);

/** @type {Transport} */
export async function routeRequest(method, operation, options) {
  if (operation === "status") {
    const response = probeDevice(options);
    firstStatus ??= Promise.race([
      response.catch(() => null),
      sleep(
        Math.max(
          FIRST_STATUS_TIMEOUT_MILLIS,
          FIRST_STATUS_LISTING_FRACTION * estimateListingMillis(),
        ),
      ),
    ]);
    return response;
  }
  if (operation === "pins")
    return completeRequest(method, await answerPinRequest(method, options.query ?? {}));
  // Without storage the page still works online, and the sync reports the failure.
  const manifest = await peekManifest().catch(() => null);
  if (!manifest || method !== "GET") await restoreSession();
  await firstStatus;
  if (method !== "GET") return routeWrite(manifest, method, operation, options);
  if (!manifest)
    return (
      (await readBeforeFirstSync(operation, options)) ?? routeRequest(method, operation, options)
    );
  const { signal } = connection;
  try {
    if (!signal.aborted) {
      return await readOnline(manifest, operation, {
        ...options,
        signal: AbortSignal.any([signal, options.signal ?? signal]),
      });
    }
  } catch (error) {
    if (LOCAL_FALLBACK_CODES.some((code) => hasErrorCode(error, code)))
      return readLocally(operation, options).catch(() => Promise.reject(error));
    if (!signal.aborted && !hasErrorCode(error, "unreachable")) throw error;
  }
  return readLocally(operation, options);
}

/** @param {RequestOptions} options */
async function probeDevice(options) {
  let isReachable = true;
  try {
    return await requestStatus(options);
  } catch (error) {
    isReachable = error instanceof ApiError && error.code !== "unreachable";
    throw error;
  } finally {
    if (!isReachable)
      connection.abort(new ApiError("unreachable", "the device has stopped answering"));
    else if (connection.signal.aborted) connection = new AbortController();
  }
}

/**
 * Describes the entries of a write that the stored tree lacks.
 * @type {EditedEntries}
 */
const liveEntries = {
  async loadDetails(query) {
    const details = await (await sendToDevice("GET", "stat", { query })).json();
    return applyQueuedEdits(details, (await readEdits().catch(() => [])).filter(isPending));
  },
  findFolderDelivery: () => undefined,
};

/**
 * @param {Manifest | null} manifest
 * @param {string} method
 * @param {string} operation
 * @param {RequestOptions} options
 */
async function routeWrite(manifest, method, operation, options) {
  const convert = (/** @type {EditedEntries} */ entries) =>
    convertWrite(entries, `${method} ${operation}`, options);
  const storedEdits =
    manifest &&
    (await useLocalView(convert).catch((error) => {
      // The device may have listed an entry that the stored tree cannot find by its ID.
      if (connection.signal.aborted || !hasErrorCode(error, "unreachable")) throw error;
      return null;
    }));
  const edits = storedEdits ?? (await convert(liveEntries));
  if (edits && manifest?.isReadOnly)
    throw new ApiError("forbidden", "this phone is paired for reading only");
  const isQueued =
    edits &&
    (await appendEdits(edits, !connection.signal.aborted).then(
      () => true,
      async (error) => {
        // A browser that denies storage has no stored tree and no queue.
        if (manifest || (await readEdits().catch(() => null))) throw error;
      },
    ));
  if (isQueued) {
    if (!storedEdits) await deliverEdits().catch(() => null); // They then stay pending.
    return completeRequest(method, {});
  }
  if (!manifest) return sendUnqueuedWrite(method, operation, options);
  const { signal } = connection;
  if (signal.aborted) throw createOfflineError(manifest);
  const response = await sendUnqueuedWrite(method, operation, { ...options, signal });
  // The next read should show the write, which is saved even if the sync fails.
  if (operation !== "archive/selections") await syncTree().catch(() => null);
  return response;
}

/**
 * Sends a write after all queued edits, which it must not overtake.
 * @type {Transport}
 */
async function sendUnqueuedWrite(method, operation, options) {
  // A browser that denies storage has no queue.
  if ((await readEdits().catch(() => [])).some(isPending)) await deliverEdits();
  /** @type {AnnotationEdit[]} */
  const edits = operation === "edits" ? JSON.parse(String(options.body)).edits : [];
  const requests = edits.map(buildAnnotationRequest);
  let response = Response.json({});
  // Only a delivery can name a queued edit as its base.
  if (requests.some((request) => request.base_deliveries.length > 0))
    for (const request of requests) await sendEdit(request, `${crypto.randomUUID()}/1`);
  else response = await sendToDevice(method, operation, { ...options, isUnrepeatable: true });
  // The write is saved, also in a browser that denies storage.
  if (operation !== "archive/selections")
    await Promise.allSettled([recordUnqueuedWrite(), saveSession()]);
  return response;
}

/**
 * @param {string} method
 * @param {object} result
 */
function completeRequest(method, result) {
  if (method !== "GET") apiEvents.dispatchEvent(new Event("write"));
  return Response.json(result);
}

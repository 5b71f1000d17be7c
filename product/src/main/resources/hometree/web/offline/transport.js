// Sends each request of a paired phone to the device or, while that is unreachable, answers it locally.
import { ApiError, SESSION_HEADER, apiEvents, hasErrorCode, sendToDevice } from "../core/api.js";
import { getParentPath, normalizePath } from "../core/paths.js";
import { sleep } from "../core/tasks.js";
import { readValues } from "./database.js";
import { convertWrite } from "./edit-requests.js";
import { rememberEntries } from "./listed-entries.js";
import { openLocalView } from "./local-view.js";
import { appendEdits, applyQueuedEdits, isPending } from "./outbox.js";
import { answerPinRequest } from "./phone-pins.js";
import { recordResponse } from "./seen-responses.js";
import { findStoredFile } from "./stored-files.js";
import { loadManifest } from "./tree-sync.js";

/** On a foreign network the first status request hangs, and the page must not wait for it. */
const FIRST_STATUS_TIMEOUT_MILLIS = 150;

/** Aborted while the device is unreachable, which ends the requests that hang. */
let connection = new AbortController();
connection.abort();
let firstStatus = /** @type {Promise<unknown> | null} */ (null);

/** @type {Transport} */
export async function routeRequest(method, operation, options) {
  if (operation === "status") {
    const response = probeDevice(options);
    firstStatus ??= Promise.race([response.catch(() => null), sleep(FIRST_STATUS_TIMEOUT_MILLIS)]);
    return response;
  }
  if (operation === "pins")
    return completeRequest(method, await answerPinRequest(method, options.query ?? {}));
  // Without storage the page still works online, and the sync reports the failure.
  const manifest = await loadManifest().catch(() => null);
  await firstStatus;
  if (method !== "GET") {
    return manifest
      ? routeWrite(manifest, method, operation, options)
      : sendToDevice(method, operation, options);
  }
  if (!manifest) return readFromDevice(null, operation, options);
  const { signal } = connection;
  try {
    if (!signal.aborted) {
      return await readFromDevice(manifest, operation, {
        ...options,
        signal: AbortSignal.any([signal, options.signal ?? signal]),
      });
    }
  } catch (error) {
    // The file may be pinned on the phone although the device cannot reach its owner.
    if (hasErrorCode(error, "owner_unreachable"))
      return readLocally(manifest, operation, options).catch(() => Promise.reject(error));
    if (!signal.aborted && !hasErrorCode(error, "unreachable")) throw error;
  }
  return readLocally(manifest, operation, options);
}

/** @param {RequestOptions} options */
async function probeDevice(options) {
  let isReachable = true;
  try {
    return await sendToDevice("GET", "status", options);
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
 * @param {Manifest | null} manifest
 * @param {string} operation
 * @param {RequestOptions} options
 */
async function readFromDevice(manifest, operation, options) {
  const sentMillis = Date.now();
  const response = await sendToDevice("GET", operation, options);
  if (!["list", "search", "stat"].includes(operation)) return response;
  const { query = {} } = options;
  const json = await response.json();
  const recordIfNewer = async (/** @type {Partial<SeenResponse>} */ content) => {
    if (response.headers.get(SESSION_HEADER) === manifest?.sessionToken) return;
    // A full storage must not prevent browsing online. The sync reports it.
    await recordResponse({ query, sentMillis, receivedMillis: Date.now(), ...content }).catch(
      () => null,
    );
  };
  if (operation === "stat") {
    await recordIfNewer({ details: json });
    rememberEntries([
      { ...json, parentPath: getParentPath(json.path), containerId: null, details: json },
    ]);
    return Response.json(
      manifest ? applyQueuedEdits(json, (await readValues("outbox")).filter(isPending)) : json,
    );
  }
  const path = normalizePath(String(query.path ?? "/"));
  const page = /** @type {EntryPage} */ (json);
  // The other requests, such as those for the cover of a folder, show no list of files.
  if (query.annotations && query.limit !== 1) {
    rememberEntries(
      page.entries.map((entry) => ({
        ...entry,
        parentPath: entry.path ? getParentPath(entry.path) : path,
      })),
    );
    if (operation === "list") await recordIfNewer({ path, page });
  }
  return Response.json(page);
}

/**
 * @param {Manifest} manifest
 * @param {string} operation
 * @param {RequestOptions} options
 */
async function readLocally(manifest, operation, { query = {}, headers, signal }) {
  if (!["list", "search", "stat", "content", "thumbnail"].includes(operation))
    throw createOfflineError(manifest);
  const view = await openLocalView(manifest);
  if (operation === "list") return Response.json(await view.listPage(query));
  if (operation === "search") return Response.json(await view.searchPage(query, signal));
  const details = await view.loadDetails(query);
  if (operation === "stat") return Response.json(details);
  const response = await findStoredFile(operation, details, headers?.Range);
  if (response) return response;
  throw new ApiError(
    "owner_unreachable",
    `cannot read ${details.path}: device "${details.device}" is unreachable and the file is not pinned on this phone`,
  );
}

/**
 * @param {Manifest} manifest
 * @param {string} method
 * @param {string} operation
 * @param {RequestOptions} options
 */
async function routeWrite(manifest, method, operation, options) {
  const convertRequest = async () =>
    convertWrite(await openLocalView(manifest), `${method} ${operation}`, options);
  const { signal } = connection;
  // An edit must not overtake those in the queue.
  const edits =
    (signal.aborted || (await readValues("outbox")).some(isPending)) && (await convertRequest());
  if (edits) {
    if (manifest.isReadOnly)
      throw new ApiError("forbidden", "this phone is paired for reading only");
    await appendEdits(edits);
    return completeRequest(method, {});
  }
  if (signal.aborted) throw createOfflineError(manifest);
  const response = await sendToDevice(method, operation, { ...options, signal });
  // The stored tree lacks the edit until the next sync. It is saved even if this fails.
  await convertRequest()
    .then((saved) =>
      appendEdits((saved ?? []).map((edit) => ({ ...edit, deliveredMillis: Date.now() }))),
    )
    .catch(() => null);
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

/** @param {Manifest} manifest */
function createOfflineError({ deviceName }) {
  return new ApiError(
    "owner_unreachable",
    `this needs device "${deviceName}", which is unreachable`,
  );
}

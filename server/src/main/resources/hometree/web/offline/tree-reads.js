// Shows only states of the tree that the stored snapshot covers, so that no loss of the network,
// restart or restored device can replace a state with an older one.
/** @import { LocalView } from "./local-view.js" */
import {
  ApiError,
  SESSION_HEADER,
  getMemberPath,
  getSessionToken,
  hasErrorCode,
  sendToDevice,
} from "../core/api.js";
import { isReachable, liveState } from "../core/live.js";
import { sleep } from "../core/tasks.js";
import { startDownload } from "./download.js";
import { saveSession } from "./durable-session.js";
import { applyEditsToEntries, applyQueuedEdits, canApplyToEntry } from "./edited-details.js";
import { openLocalView } from "./local-view.js";
import { deliverEdits, isPending, readEdits, selectLaterEdits } from "./outbox.js";
import { isSecured } from "./outbox-store.js";
import { extendSession } from "./session-coverage.js";
import { findStoredFile } from "./stored-files.js";
import { confirmCoverage } from "./sync-member.js";
import { trackForegroundTask } from "./sync-priority.js";
import { SYNC_LOCK } from "./tree-download.js";
import {
  FIRST_SYNC_LOCK,
  SNAPSHOT_LOCK,
  loadManifest,
  peekManifest,
  syncTree,
} from "./tree-sync.js";

const TREE_OPERATIONS = ["list", "search", "stat"];
const HEDGE_DELAY_MILLIS = 1500;
const MAX_ESTIMATE_MILLIS = 8000;
/** A large folder's first listing from the snapshot takes this many times as long as the page's start. */
const FIRST_LISTING_FACTOR = 2;

let listingMillis = /** @type {number | null} */ (null);

/** Returns how long a listing from the snapshot may take on this phone. */
export function estimateListingMillis() {
  listingMillis ??= FIRST_LISTING_FACTOR * performance.now();
  return Math.min(listingMillis, MAX_ESTIMATE_MILLIS);
}

/**
 * Resolves to null if a snapshot has been stored in the meantime.
 * @param {string} operation
 * @param {RequestOptions} options
 */
export async function readBeforeFirstSync(operation, options) {
  if (!TREE_OPERATIONS.includes(operation)) return sendToDevice("GET", operation, options);
  return navigator.locks.request(FIRST_SYNC_LOCK, { mode: "shared" }, async () => {
    if (await loadManifest().catch(() => null)) return null;
    let edits = (await readEdits().catch(() => [])).filter(
      (edit) => !edit.error && !isSecured(edit),
    );
    // A stored listing may have shown these edits, and this member may lack them.
    if (edits.length > 0) {
      try {
        await deliverEdits();
        edits = (await readEdits()).filter(isPending);
      } catch (error) {
        if (operation === "search" || (operation === "list" && !edits.every(canApplyToEntry)))
          throw error;
      }
    }
    const response = await startDownload(operation, options);
    const json = await readBody(response);
    // Another response may have overtaken this one.
    const token = response.headers.get(SESSION_HEADER);
    if (token && token !== getSessionToken()) await extendSession(token);
    await saveSession();
    return createEditedResponse(json, edits);
  });
}

/**
 * A connection that ends within the body makes the browser throw a `TypeError`.
 * @param {Response} response
 */
function readBody(response) {
  return response.json().catch((error) => {
    throw error instanceof TypeError
      ? new ApiError("unreachable", "the device has stopped answering")
      : error;
  });
}

/**
 * @param {EntryPage | Details} json from the device
 * @param {QueuedEdit[]} edits
 */
function createEditedResponse(json, edits) {
  return Response.json(
    "entries" in json
      ? { ...json, entries: applyEditsToEntries(json.entries, edits) }
      : applyQueuedEdits(json, edits),
  );
}

/**
 * Asks the device, and the snapshot too once that takes long: a connection may have died silently.
 * @param {Manifest} manifest
 * @param {string} operation
 * @param {RequestOptions} options
 */
export async function readOnline(manifest, operation, options) {
  if (!TREE_OPERATIONS.includes(operation)) return sendToDevice("GET", operation, options);
  const request = new AbortController();
  const signal = AbortSignal.any([request.signal, options.signal ?? request.signal]);
  let storedJson = /** @type {Promise<EntryPage | Details | null> | null} */ (null);
  const read = {
    operation,
    options: { ...options, signal },
    deadline: sleep(estimateListingMillis()),
    /** @param {EntryPage | Details | null} deviceJson */
    async readStored(deviceJson) {
      const json = await (storedJson ??= readLocally(operation, options).then(
        (response) => response.json(),
        () => null,
      ));
      if (!json) storedJson = null;
      return json && Response.json(copyAvailability(deviceJson, json));
    },
  };
  const answer = readFromDevice(manifest, read);
  const readHedged = async () => {
    await Promise.all([sleep(HEDGE_DELAY_MILLIS), read.deadline]);
    return (signal.aborted ? null : await read.readStored(null)) ?? answer;
  };
  return Promise.race([answer, readHedged()]).finally(() => request.abort());
}

/**
 * Uses the device's answer if it is of the stored snapshot, or of a later state once a sync has
 * stored that. If that takes longer than a listing from the snapshot, the snapshot answers.
 * @param {Manifest} manifest
 * @param {object} read
 * @param {string} read.operation
 * @param {RequestOptions} read.options
 * @param {Promise<unknown>} read.deadline ends the wait for a sync, if the snapshot can answer
 * @param {(deviceJson: EntryPage | Details | null) => Promise<Response | null>} read.readStored
 */
async function readFromDevice(manifest, { operation, options, deadline, readStored }) {
  const edits = selectLaterEdits(await readEdits(), manifest);
  // The device's matches lack the edits that it has not received.
  if (operation === "search" && edits.length > 0) {
    const stored = await readStored(null);
    if (stored) return stored;
    // A device that refuses writes still answers reads, and the background task reports the failure.
    await deliverEdits().catch(() => null);
  }
  const timeout = deadline.then(() => false);
  const canWait = edits.length === 0 && (await Promise.race([confirmCoverage(manifest), timeout]));
  const memberPath = getMemberPath();
  let response;
  try {
    response = await sendToDevice("GET", operation, options);
  } catch (error) {
    if (!hasErrorCode(error, "not_found") && !hasErrorCode(error, "not_a_directory")) throw error;
    return readLocally(operation, options).catch(() => Promise.reject(error));
  }
  const json = await readBody(response);
  const isCovered = response.headers.get(SESSION_HEADER) === manifest.sessionToken;
  if (operation !== "search" && (!isCovered || edits.length > 0)) {
    const syncAnswer = async () => {
      // The running sync often stores just that state.
      const latest = await navigator.locks.request(SYNC_LOCK, peekManifest);
      if (latest?.sessionToken !== response.headers.get(SESSION_HEADER)) await syncTree();
      return getMemberPath() === memberPath;
    };
    if (canWait && (await Promise.race([syncAnswer().catch(() => false), timeout])))
      return Response.json(json);
    const stored = await readStored(json);
    if (stored) return stored;
  }
  try {
    if (!isCovered) await syncTree();
  } catch (error) {
    // Full storage has deleted the snapshot. After any other failure, it can still answer.
    if (await loadManifest())
      return readLocally(operation, options).catch(() => Promise.reject(error));
  }
  return createEditedResponse(json, edits);
}

/**
 * @param {string} operation
 * @param {RequestOptions} options
 */
export function readLocally(operation, { query = {}, headers }) {
  return useLocalView(async (view, manifest) => {
    if (operation === "list") {
      const startMillis = performance.now();
      const page = await view.listPage(query);
      listingMillis = performance.now() - startMillis;
      return Response.json(page);
    }
    if (operation === "search") return Response.json(await view.searchPage(query));
    if (!["stat", "content", "thumbnail"].includes(operation)) throw createOfflineError(manifest);
    if (operation === "stat") return Response.json(await view.loadDetails(query));
    // The details of each thumbnail on a page would read many values.
    const details = await (operation === "content"
      ? view.loadDetails(query)
      : view.resolveEntry(query));
    const response = await findStoredFile(operation, details, headers?.Range);
    if (response) return response;
    throw new ApiError(
      "owner_unreachable",
      `cannot read ${details.path ?? details.name}: device "${details.device}" is unreachable and the file is not pinned on this phone`,
    );
  });
}

/**
 * Runs `action` on the newest snapshot, whose values stay stored until it has finished.
 * @template Result
 * @param {(view: LocalView, manifest: Manifest) => Promise<Result>} action
 * @returns {Promise<Result>}
 */
export async function useLocalView(action) {
  return navigator.locks.request(SNAPSHOT_LOCK, { mode: "shared" }, async () => {
    const manifest = await loadManifest();
    if (!manifest) throw new ApiError("unreachable", "this phone's copy of the tree was deleted");
    return trackForegroundTask(openLocalView(manifest).then((view) => action(view, manifest)));
  });
}

/** @param {Manifest} manifest */
export function createOfflineError({ deviceName }) {
  return new ApiError(
    "owner_unreachable",
    `this needs device "${deviceName}", which is unreachable`,
  );
}

/**
 * Availability is no part of a snapshot, so the device's is used.
 * @param {EntryPage | Details | null} source
 * @param {EntryPage | Details} target
 */
function copyAvailability(source, target) {
  const listEntries = (/** @type {EntryPage | Details} */ json) =>
    "entries" in json ? json.entries : [json];
  const availabilityById = new Map(
    (source ? listEntries(source) : []).map(({ id, availability }) => [id, availability]),
  );
  for (const entry of listEntries(target)) {
    const peer = liveState.status?.peers?.find(({ name }) => name === entry.device);
    entry.availability =
      availabilityById.get(entry.id) ??
      (peer && !isReachable(peer) ? entry.availability : "online");
  }
  return target;
}

// The durable queue of edits. An edit stays until the stored tree includes it and a second member
// holds it or, if the device refuses it, until the user discards it.
import { ApiError, apiEvents, hasErrorCode, sendToDevice } from "../core/api.js";
import { isStorageFull, readValues } from "./database.js";
import { recordReleasedEdits } from "./edit-predecessors.js";
import {
  addBaseChanges,
  describeDependencies,
  fetchReceiptFilters,
  listBaseDeliveries,
  readTreeToken,
} from "./edit-receipts.js";
import { isSecured, readOutbox, writeOutbox } from "./outbox-store.js";

const DELIVERY_TIMEOUT_MILLIS = 30_000;
/** Storing outcomes rereads the whole queue. An edit without one is only sent again. */
const MAX_UNSTORED_OUTCOMES = 200;
const WAITING_RETRY_MILLIS = 5000;
const MAX_RELEASED_EDITS = 1000;
/** Held while edits are sent. */
export const DELIVERY_LOCK = "outbox";
/** After any other failure, the edit is sent again. */
const FINAL_ERROR_CODES = [
  "already_exists",
  "forbidden",
  "invalid_path",
  "invalid_request",
  "limit_exceeded",
  "not_a_directory",
  "not_a_file",
  "not_found",
];

/** @type {Map<number, QueuedEdit>} by sequence, the answered edits whose outcome is not stored yet */
const unstoredEdits = new Map();
/** @type {Map<string, number>} by delivery ID, when a member last lacked the base of an edit */
const waitingSinceMillis = new Map();
/** @type {Map<string, QueuedEdit>} by delivery ID, the latest ones, which an open draft may name */
export const releasedEdits = new Map();

/**
 * Returns whether `edit` waits for a change that only a member that is off may have.
 * @param {Pick<QueuedEdit, "deliveryId">} edit
 */
export function isWaiting({ deliveryId }) {
  return waitingSinceMillis.has(deliveryId);
}

/** @param {QueuedEdit} edit */
export function isPending(edit) {
  return edit.deliveredMillis === undefined && !edit.error;
}

/**
 * Returns whether `revision` stands for a queued edit; see `applyQueuedEdits`.
 * @param {string} revision
 */
export function isDeliveryId(revision) {
  return revision.includes("/");
}

/** @returns {Promise<QueuedEdit[]>} */
export async function readEdits() {
  const edits = await readOutbox();
  // Version 0.2.0 stored no delivery IDs. The device may know the ones that it derived.
  const storedQueueId = edits.some((edit) => !edit.deliveryId) && (await loadQueueId());
  return edits.map(
    (edit) =>
      unstoredEdits.get(edit.sequence) ?? {
        ...edit,
        deliveryId: edit.deliveryId ?? `${storedQueueId}/${edit.sequence}`,
      },
  );
}

/**
 * With it, the members that apply the same edit give it the same timestamp.
 * @template {NewEdit} Edit
 * @param {Edit} edit
 * @returns {Edit}
 */
export function addEditTime(edit) {
  return { ...edit, request: { ...edit.request, edited_at: new Date().toISOString() } };
}

/** Version 0.3.0 stored no time. If the storage is full, the member's clock applies as then. */
async function storeMissingEditTimes() {
  const edits = (await readEdits()).filter((edit) => isPending(edit) && !edit.request.edited_at);
  try {
    if (edits.length > 0) await writeOutbox({ replaced: edits.map(addEditTime) });
  } catch (error) {
    if (!isStorageFull(error)) throw error;
  }
}

/**
 * @param {QueuedEdit["request"]} request
 * @param {string} deliveryId
 * @param {boolean} [isSilent]
 */
export function sendEdit(request, deliveryId, isSilent) {
  return sendToDevice("POST", "offline/edits", {
    isSilent,
    body: JSON.stringify({ ...request, delivery_id: deliveryId }),
    signal: AbortSignal.timeout(DELIVERY_TIMEOUT_MILLIS),
  });
}

/**
 * Sends, in order, the edits that the selected member lacks. It recognizes one whose response was
 * lost. An edit whose base is missing waits, and holds up only those that build on it.
 */
export function deliverEdits() {
  return navigator.locks.request(DELIVERY_LOCK, async () => {
    try {
      await storeMissingEditTimes();
      const edits = await readEdits();
      const editsById = new Map(edits.map((edit) => [edit.deliveryId, edit]));
      const treeToken = await readTreeToken();
      let filters = await fetchReceiptFilters(edits, treeToken);
      const lackedEdits = edits.filter((edit) =>
        edit.receipts ? filters.listHeld(edit).length === 0 : isPending(edit),
      );
      const lackedIds = new Set(lackedEdits.map((edit) => edit.deliveryId));
      waitingSinceMillis.forEach((_, id) => lackedIds.has(id) || waitingSinceMillis.delete(id));
      /** The delivery IDs and order keys of the edits that wait. */
      const waitingKeys = new Set();
      let sentCount = 0;
      for (const queued of lackedEdits) {
        const edit = { ...queued, request: inheritRefusedBases(queued.request, editsById) };
        const orderKey = `${edit.deliveryId.split("/")[0]} ${edit.request.id}`;
        const isHeldUp = [orderKey, ...listBaseDeliveries(edit)].some((key) =>
          waitingKeys.has(key),
        );
        const outcome = isHeldUp ? null : await tryDeliverEdit(edit, treeToken);
        if (!outcome) {
          if (isHeldUp) waitingSinceMillis.set(edit.deliveryId, -Infinity);
          waitingKeys.add(orderKey).add(edit.deliveryId);
          continue;
        }
        Object.assign(edit, outcome);
        editsById.set(edit.deliveryId, edit);
        unstoredEdits.set(edit.sequence, edit);
        if (++sentCount % MAX_UNSTORED_OUTCOMES === 0) await storeOutcomes();
      }
      const unsecuredEdits = [...editsById.values()].filter((edit) => !isSecured(edit));
      if (sentCount > 0) filters = await fetchReceiptFilters(unsecuredEdits, treeToken);
      for (const edit of unsecuredEdits) {
        // The stored tree may show any application that this member holds.
        const held = filters.listHeld(edit);
        if (held.length > 0 && filters.listReplicated(edit).length === held.length)
          unstoredEdits.set(edit.sequence, {
            ...edit,
            isReplicated: true,
            replicatedReceipts: held,
          });
      }
    } finally {
      await storeOutcomes();
    }
  });
}

/**
 * Resolves to null while the member lacks the base of `edit`.
 * @param {QueuedEdit} edit
 * @param {string | undefined} treeToken
 */
async function tryDeliverEdit(edit, treeToken) {
  const sinceMillis = waitingSinceMillis.get(edit.deliveryId) ?? -Infinity;
  if (performance.now() - sinceMillis < WAITING_RETRY_MILLIS) return null;
  try {
    const outcome = await deliverEdit(edit, treeToken);
    waitingSinceMillis.delete(edit.deliveryId);
    return outcome;
  } catch (error) {
    if (!hasErrorCode(error, "missing_base")) throw error;
    waitingSinceMillis.set(edit.deliveryId, performance.now());
    return null;
  }
}

/**
 * A refused edit wrote no revision, so its correction supersedes what it would have superseded.
 * @param {QueuedEdit["request"]} request
 * @param {Map<string, QueuedEdit>} editsById by delivery ID
 */
function inheritRefusedBases(request, editsById) {
  const refused = (request.base_deliveries ?? [])
    .map((id) => editsById.get(id))
    .flatMap((edit) => (edit?.error ? edit.request : []));
  if (refused.length === 0) return request;
  const requests = [request, ...refused];
  return {
    ...request,
    base_revisions: [...new Set(requests.flatMap((other) => other.base_revisions ?? []))],
    base_values: requests.flatMap((other) => other.base_values ?? []),
    base_deliveries: [...new Set(requests.flatMap((other) => other.base_deliveries ?? []))],
  };
}

/**
 * @param {Omit<QueuedEdit, "sequence">} edit
 * @param {string | undefined} treeToken
 */
export async function deliverEdit(edit, treeToken) {
  try {
    const dependencies = await describeDependencies(edit);
    const request = { ...edit.request, ...dependencies, tree_token: treeToken };
    const response = await sendEdit(request, edit.deliveryId, true);
    const { first_change: first, receipt: last } = await response.json();
    const receipts = last && [...(edit.receipts ?? []), { first, last }];
    return { deliveredMillis: Date.now(), receipts, isReplicated: false };
  } catch (error) {
    if (!(error instanceof ApiError && FINAL_ERROR_CODES.includes(error.code))) throw error;
    return { error: error.message, deliveredMillis: undefined, receipts: undefined };
  }
}

async function storeOutcomes() {
  if (unstoredEdits.size === 0) return;
  try {
    await writeOutbox({ replaced: [...unstoredEdits.values()] });
    unstoredEdits.clear();
    apiEvents.dispatchEvent(new Event("write"));
  } catch (error) {
    if (!isStorageFull(error)) throw error;
  }
}

/** @param {number[]} sequences */
export async function deleteEdits(sequences) {
  if (sequences.length === 0) return;
  await writeOutbox({ deletedSequences: sequences });
  sequences.forEach((sequence) => unstoredEdits.delete(sequence));
}

export async function listDeliveredEdits() {
  return (await readEdits()).filter((edit) => edit.deliveredMillis !== undefined);
}

/**
 * Resolves to the edits that neither the household nor the snapshot of `manifest` needs any more.
 * @param {Manifest | null} manifest
 */
export async function listReleasableEdits(manifest) {
  const includedSequences = new Set(manifest?.includedSequences);
  return (await readEdits()).filter(
    (edit) => isSecured(edit) && (!manifest || includedSequences.has(edit.sequence)),
  );
}

/**
 * Resolves to false if the storage is too full to record that later edits follow `edits`. They then
 * stay.
 * @param {QueuedEdit[]} edits
 */
export async function releaseEdits(edits) {
  if (edits.length === 0) return true;
  const editsById = new Map(edits.map((edit) => [edit.deliveryId, edit]));
  const deletedSequences = edits.map((edit) => edit.sequence);
  editsById.forEach((edit, id) => releasedEdits.set(id, edit));
  [...releasedEdits.keys()].slice(0, -MAX_RELEASED_EDITS).forEach((id) => releasedEdits.delete(id));
  /** @param {Stores["outbox"]} edit */
  const updateEdit = (edit) => (isSecured(edit) ? edit : addBaseChanges(edit, editsById));
  try {
    await recordReleasedEdits(edits, (state) =>
      writeOutbox({ deletedSequences, state, updateEdit }),
    );
  } catch (error) {
    if (!isStorageFull(error)) throw error;
    return false;
  }
  deletedSequences.forEach((sequence) => unstoredEdits.delete(sequence));
  return true;
}

/**
 * Returns the edits that the snapshot of `manifest` may lack.
 * @param {QueuedEdit[]} edits
 * @param {Manifest} manifest
 */
export function selectLaterEdits(edits, manifest) {
  const includedSequences = new Set(manifest.includedSequences);
  return edits.filter((edit) => !edit.error && !includedSequences.has(edit.sequence));
}

/** Version 0.2.0 stored it with its first delivery. Creating one must work with a full database. */
async function loadQueueId() {
  const [storedId] = await readValues("state", "queue-id");
  return storedId ?? (localStorage["queue-id"] ??= crypto.randomUUID());
}

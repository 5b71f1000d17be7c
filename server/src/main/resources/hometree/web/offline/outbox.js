// The durable queue of edits. An edit stays until the stored tree includes it and a second member
// holds it or, if the device refuses it, until the user discards it.
import { ApiError, apiEvents, sendToDevice } from "../core/api.js";
import { isStorageFull, readValues } from "./database.js";
import {
  describeDependencies,
  fetchReceiptFilters,
  readTreeToken,
  recordReleasedEdits,
} from "./edit-receipts.js";
import { isSecured, readOutbox, writeOutbox } from "./outbox-store.js";

const DELIVERY_TIMEOUT_MILLIS = 30_000;
/** Storing outcomes rereads the whole queue. An edit without one is only sent again. */
const MAX_UNSTORED_OUTCOMES = 200;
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
 * lost.
 */
export function deliverEdits() {
  return navigator.locks.request("outbox", async () => {
    try {
      await storeMissingEditTimes();
      const edits = await readEdits();
      const editsById = new Map(edits.map((edit) => [edit.deliveryId, edit]));
      const treeToken = await readTreeToken();
      let filters = await fetchReceiptFilters(edits, treeToken);
      const lackedEdits = edits.filter((edit) =>
        edit.receipts ? filters.listHeld(edit).length === 0 : isPending(edit),
      );
      for (const [index, queued] of lackedEdits.entries()) {
        const edit = { ...queued, request: inheritRefusedBases(queued.request, editsById) };
        Object.assign(edit, await deliverEdit(edit, treeToken));
        editsById.set(edit.deliveryId, edit);
        unstoredEdits.set(edit.sequence, edit);
        if ((index + 1) % MAX_UNSTORED_OUTCOMES === 0) await storeOutcomes();
      }
      const unsecuredEdits = [...editsById.values()].filter((edit) => !isSecured(edit));
      if (lackedEdits.length > 0) filters = await fetchReceiptFilters(unsecuredEdits, treeToken);
      for (const edit of unsecuredEdits) {
        // The stored tree may show any application that this member holds.
        const heldCount = filters.listHeld(edit).length;
        if (heldCount > 0 && filters.listReplicated(edit).length === heldCount)
          unstoredEdits.set(edit.sequence, { ...edit, isReplicated: true });
      }
    } finally {
      await storeOutcomes();
    }
  });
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
    const request = { ...edit.request, ...describeDependencies(edit), tree_token: treeToken };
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

/** @param {QueuedEdit[]} edits */
export async function releaseEdits(edits) {
  if (edits.length > 0) recordReleasedEdits(edits);
  await deleteEdits(edits.map((edit) => edit.sequence));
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

// Adds new edits to the outbox, and confirms each only once no single failure can lose it.
import { ApiError } from "../core/api.js";
import { sleep } from "../core/tasks.js";
import { isStorageFull } from "./database.js";
import { saveSession } from "./durable-session.js";
import {
  addBaseChanges,
  canReplicateEdits,
  fetchReceiptFilters,
  linkOwnChanges,
  readTreeToken,
} from "./edit-receipts.js";
import {
  addEditTime,
  deleteEdits,
  deliverEdit,
  deliverEdits,
  isPending,
  isWaiting,
  readEdits,
  releasedEdits,
} from "./outbox.js";
import { writeOutbox, writeOverflow } from "./outbox-store.js";

const [REPLICATION_TIMEOUT_MILLIS, REPLICATION_POLL_MILLIS] = [8000, 100];
/** Members retain 32 receipts per entry and queue, duplicates included, and need those of a base. */
const MAX_RECEIPTS_PER_ENTRY = 16;

/** Each start of the page has its own, so that restored browser data cannot repeat a delivery ID. */
let queueId = "";
let lastDeliveryNumber = 0;
/** @type {Map<string | undefined, number>} by entry ID, the number of edits under `queueId` */
const editCounts = new Map();

/** @param {string | undefined} entryId */
function createDeliveryId(entryId) {
  if (!queueId || editCounts.get(entryId) === MAX_RECEIPTS_PER_ENTRY) {
    queueId = crypto.randomUUID();
    editCounts.clear();
  }
  editCounts.set(entryId, (editCounts.get(entryId) ?? 0) + 1);
  return `${queueId}/${++lastDeliveryNumber}`;
}

/**
 * Resolves once `edits` are in the database or, if that is full, on two members. Otherwise it
 * rejects, with `QuotaExceededError` if nothing was sent.
 * @param {NewEdit[]} edits
 * @param {boolean} [isOnline]
 */
export async function appendEdits(edits, isOnline = false) {
  const queuedEdits = await readEdits();
  // An edit that waits holds up the later ones of its entry and queue.
  if (queuedEdits.some((edit) => isWaiting(edit) && edit.deliveryId.startsWith(queueId)))
    queueId = "";
  const retainedEdits = Map.groupBy(
    queuedEdits.filter((edit) => edit.receipts),
    (edit) => edit.request.id,
  );
  const added = edits.map((edit) => ({
    ...addEditTime(addBaseChanges(linkOwnChanges(edit, retainedEdits), releasedEdits)),
    deliveryId: createDeliveryId(edit.request.id),
  }));
  try {
    return await writeOutbox({ added });
  } catch (error) {
    if (!isStorageFull(error)) throw error;
  }
  if (!isOnline || !(await canReplicateEdits()))
    throw new DOMException(
      "This browser's storage is full, and fewer than two devices can take the edit. Nothing was saved. Remove a pin, free some space, or switch on another device.",
      "QuotaExceededError",
    );
  await writeOverflow(added);
  try {
    await deliverEdits();
    if (added.some(isWaiting))
      throw new ApiError(
        "missing_base",
        "this browser's storage is full, and the device lacks a change on which the edit is based",
      );
  } catch (error) {
    const ids = new Set(added.map((edit) => edit.deliveryId));
    const pending = (await readEdits()).filter(
      (edit) => ids.has(edit.deliveryId) && isPending(edit),
    );
    await deleteEdits(pending.map((edit) => edit.sequence));
    throw error;
  }
  await waitForReplication(added);
  await saveSession();
}

/** @param {Omit<QueuedEdit, "sequence">[]} edits that have been delivered */
async function waitForReplication(edits) {
  const storedEdits = new Map((await readEdits()).map((edit) => [edit.deliveryId, edit]));
  const treeToken = await readTreeToken();
  const outcomes = /** @type {Pick<QueuedEdit, "receipts">[]} */ ([]);
  for (const edit of edits) {
    // Another tab may have released the edit, or overwritten the overflow without it.
    const stored = storedEdits.get(edit.deliveryId);
    const outcome = stored && !isPending(stored) ? stored : await deliverEdit(edit, treeToken);
    if (outcome.error) throw new ApiError("invalid_request", outcome.error);
    outcomes.push(outcome);
  }
  const deadlineMillis = performance.now() + REPLICATION_TIMEOUT_MILLIS;
  while (performance.now() < deadlineMillis) {
    // The edits have been sent, so no failure of this request may count as their refusal.
    const filters = await fetchReceiptFilters(outcomes, treeToken).catch(() => null);
    if (filters && outcomes.every((outcome) => filters.listReplicated(outcome).length > 0)) return;
    await sleep(REPLICATION_POLL_MILLIS);
  }
  throw new ApiError(
    "storage_failure",
    "this browser's storage is full, and no second device has confirmed the edit: it is lost if the first one is",
  );
}

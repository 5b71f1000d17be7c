// Confirms an edit that a phone may only have queued, and says so if the browser may still evict it.
import { IS_PAIRED } from "../core/api.js";
import { liveState } from "../core/live.js";
import { deliverEdits, isPending, readEdits } from "../offline/outbox.js";
import { storageState } from "../offline/storage-manager.js";
import { showToast } from "./toast.js";

/** Returns the mark of an undelivered edit. */
export function getPendingLabel() {
  return storageState.isPersistent ? "Pending" : "Pending, at risk";
}

/**
 * Shows `text` alone once the pending edits are delivered or in persistent storage.
 * @param {string} text
 * @param {Child} [button] shown beside a confirmation
 */
export async function confirmEdit(text, button) {
  // A browser that denies storage has no queue.
  const readQueue = () => readEdits().catch(() => []);
  const pending =
    IS_PAIRED && !storageState.isPersistent && (await readQueue()).findLast(isPending);
  if (!pending) return showToast(text, "success", button);
  if (!liveState.errorCode) await deliverEdits().catch(() => null); // The edit then stays pending.
  const edit = (await readQueue()).find(({ deliveryId }) => deliveryId === pending.deliveryId);
  if (edit?.error) showToast(`Not saved: ${edit.error}`, "error");
  else if (edit && isPending(edit))
    showToast(`${text} only in this browser: at risk until it is delivered`, "warning", button);
  else showToast(text, "success", button);
}

/** @param {string} text confirms an edit of an entry that has left the tree */
export function confirmMissingEdit(text) {
  showToast(`${text}. The file is gone, so that is under “Missing” until it returns.`, "warning");
}

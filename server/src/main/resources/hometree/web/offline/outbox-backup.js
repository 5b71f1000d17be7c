// A second copy of the undelivered edits. Chromium evicts or discards IndexedDB without localStorage.
import { isStorageFull, readValues, runTransaction } from "./database.js";

const STORAGE_KEY = "outbox";
/** Leaves most of localStorage's 5 million characters to the pairing's token. */
const MAX_BACKUP_CHARACTERS = 2_000_000;

/**
 * Restores the edits that the outbox has lost, runs `action`, and backs up the resulting outbox.
 * @param {() => Promise<unknown>} [action]
 */
export function runWithBackup(action) {
  return navigator.locks.request("outbox-backup", async () => {
    await restoreEdits();
    await action?.();
    await writeBackup().catch((error) => {
      if (!isStorageFull(error)) throw error;
    });
  });
}

async function restoreEdits() {
  const storedIds = new Set((await readValues("outbox")).map((edit) => edit.deliveryId));
  /** @type {Omit<QueuedEdit, "sequence">[]} */
  const backup = JSON.parse(localStorage[STORAGE_KEY] ?? "[]");
  const lostEdits = backup.filter((edit) => !storedIds.has(edit.deliveryId));
  if (lostEdits.length > 0)
    await runTransaction("outbox", "readwrite", (store) =>
      lostEdits.map((edit) => store.add(edit)),
    );
}

async function writeBackup() {
  let characterCount = 0;
  const values = (await readValues("outbox"))
    .filter((edit) => edit.deliveryId && edit.deliveredMillis === undefined)
    .map((edit) => JSON.stringify({ ...edit, sequence: undefined }))
    .filter((value) => (characterCount += value.length) <= MAX_BACKUP_CHARACTERS);
  localStorage[STORAGE_KEY] = `[${values.join()}]`;
}

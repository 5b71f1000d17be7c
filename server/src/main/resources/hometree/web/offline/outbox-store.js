// Stores the queued edits, and a second copy of those that are not secured. Chromium evicts or
// discards IndexedDB without localStorage.
import { isStorageFull, readValues, runTransaction, writeValue } from "./database.js";

const STORAGE_KEY = "outbox";
/** Only a new database lacks it. After a kill, the second copy can still hold delivered edits. */
const RESTORED_KEY = "outbox-restored";
/** Leaves most of localStorage's 5 million characters to the pairing's token. */
const MAX_BACKUP_CHARACTERS = 2_000_000;
/** The page's keys. Any other gives way, because the edits exist nowhere else. */
const ESSENTIAL_KEY = /^(outbox|pairing-path|queue-id|(session|predecessors):.*)$/;

/** @type {Promise<Stores["outbox"][]> | null} */
let cachedEdits = null;
const changeChannel = new BroadcastChannel("outbox");
changeChannel.onmessage = () => (cachedEdits = null);

/**
 * Returns whether the household can no longer lose `edit` with one member. Earlier releases stored
 * no receipts.
 * @param {Stores["outbox"]} edit
 */
export function isSecured({ deliveredMillis, receipts, isReplicated }) {
  return deliveredMillis !== undefined && (!receipts || Boolean(isReplicated));
}

/** Callers must not modify the result. */
export async function readOutbox() {
  // A tab of version 0.2.0 does not announce its changes.
  const request = await runTransaction("outbox", "readonly", (store) => store.count());
  const candidate = cachedEdits;
  if ((await candidate)?.length !== request.result && cachedEdits === candidate) cachedEdits = null;
  return (cachedEdits ??= readValues("outbox").catch((error) => {
    cachedEdits = null;
    throw error;
  }));
}

/**
 * Restores the edits that the outbox has lost, commits `action`, and backs up the result.
 * @param {(store: IDBObjectStore) => unknown} action
 */
export function writeOutbox(action) {
  return navigator.locks.request("outbox-store", async () => {
    const isRestored = (await readValues("state", RESTORED_KEY)).length > 0;
    const lostEdits = isRestored ? [] : await listLostEdits();
    await runTransaction("outbox", "readwrite", (store) => {
      lostEdits.forEach((edit) => store.add(edit));
      action(store);
    });
    cachedEdits = null;
    changeChannel.postMessage(null);
    try {
      await writeBackup();
      if (!isRestored) await writeValue("state", 1, RESTORED_KEY);
    } catch (error) {
      if (!isStorageFull(error)) throw error;
    }
  });
}

export function restoreOutbox() {
  return writeOutbox(() => null);
}

async function listLostEdits() {
  const storedIds = new Set((await readValues("outbox")).map((edit) => edit.deliveryId));
  /** @type {Omit<QueuedEdit, "sequence">[]} */
  const backup = JSON.parse(localStorage[STORAGE_KEY] ?? "[]");
  return backup.filter((edit) => !storedIds.has(edit.deliveryId));
}

async function writeBackup() {
  const edits = (await readOutbox()).filter((edit) => edit.deliveryId && !isSecured(edit));
  const texts = new Map();
  let characterCount = 0;
  // The edits that no member holds come first.
  for (const edit of edits.toSorted(
    (left, right) => (left.receipts ? 1 : 0) - (right.receipts ? 1 : 0),
  )) {
    const text = JSON.stringify({ ...edit, sequence: undefined });
    if ((characterCount += text.length) > MAX_BACKUP_CHARACTERS) break;
    texts.set(edit, text);
  }
  writeEssentialValue(STORAGE_KEY, `[${edits.flatMap((edit) => texts.get(edit) ?? []).join()}]`);
}

/**
 * @param {string} storageKey of localStorage
 * @param {string} text
 */
export function writeEssentialValue(storageKey, text) {
  try {
    localStorage[storageKey] = text;
  } catch (error) {
    if (!isStorageFull(error)) throw error;
    for (const key of Object.keys(localStorage)) {
      if (!ESSENTIAL_KEY.test(key)) localStorage.removeItem(key);
    }
    localStorage[storageKey] = text;
  }
}

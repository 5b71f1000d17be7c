// Stores the queued edits, and a second copy of those that are not secured. Chromium evicts or
// discards IndexedDB without localStorage. While IndexedDB is full, new edits overflow into
// localStorage, which has its own quota.
import { isStorageFull, readValues, runTransaction, writeValue } from "./database.js";

const STORAGE_KEY = "outbox";
const OVERFLOW_KEY = "outbox-overflow";
/** Above those that the database generates. */
const FIRST_OVERFLOW_SEQUENCE = 2 ** 40;
/** Only a new database lacks it. After a kill, the second copy can still hold delivered edits. */
const RESTORED_KEY = "outbox-restored";
/** Leaves most of localStorage's 5 million characters to the pairing's token. */
const MAX_BACKUP_CHARACTERS = 2_000_000;
/** The page's keys. Any other gives way, because the edits exist nowhere else. */
const ESSENTIAL_KEY = /^(outbox.*|pairing-path|queue-id|(session|predecessors):.*)$/;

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
  const [edits, overflow] = [await readDatabaseEdits(), readOverflow().edits];
  if (overflow.length === 0) return edits;
  // After a kill, the overflow can still hold edits that have moved to the database.
  const storedIds = new Set(edits.map((edit) => edit.deliveryId));
  return [...edits, ...overflow.filter((edit) => !storedIds.has(edit.deliveryId))];
}

/** @returns {{nextSequence: number, edits: Stores["outbox"][]}} */
function readOverflow() {
  const text = localStorage[OVERFLOW_KEY];
  return text ? JSON.parse(text) : { nextSequence: FIRST_OVERFLOW_SEQUENCE, edits: [] };
}

/** @param {OutboxChanges} changes of which those of the database are ignored */
function writeOverflow({ added = [], replaced = [], deletedSequences = [] }) {
  const { nextSequence, edits } = readOverflow();
  if (edits.length + added.length === 0) return;
  const replacements = new Map(replaced.map((edit) => [edit.sequence, edit]));
  const deleted = new Set(deletedSequences);
  const newEdits = [
    ...edits.flatMap((edit) =>
      deleted.has(edit.sequence) ? [] : (replacements.get(edit.sequence) ?? edit),
    ),
    ...added.map((edit, index) => ({ ...edit, sequence: nextSequence + index })),
  ];
  const overflow = { nextSequence: nextSequence + added.length, edits: newEdits };
  writeEssentialValue(OVERFLOW_KEY, JSON.stringify(overflow));
}

async function readDatabaseEdits() {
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
 * Resolves to whether the added edits have overflowed. A browser writes localStorage to its disk
 * seconds later, so the caller must not confirm those until a member has them.
 * @param {OutboxChanges} changes
 * @param {boolean} [mayOverflow]
 */
export function writeOutbox(changes, mayOverflow = false) {
  return navigator.locks.request("outbox-store", async () => {
    if (!changes.added) {
      writeOverflow(changes);
      await writeDatabase(changes);
      return false;
    }
    // The edits that have overflowed earlier must stay ahead of these.
    const earlier = (await readOutbox()).filter(
      ({ sequence }) => sequence >= FIRST_OVERFLOW_SEQUENCE,
    );
    const moved = earlier.map((edit) =>
      JSON.parse(JSON.stringify({ ...edit, sequence: undefined })),
    );
    try {
      await writeDatabase({ added: [...moved, ...changes.added] });
    } catch (error) {
      if (!mayOverflow || !isStorageFull(error)) throw error;
      writeOverflow(changes);
      return true;
    }
    writeOverflow({ deletedSequences: readOverflow().edits.map(({ sequence }) => sequence) });
    return false;
  });
}

/**
 * Restores the edits that the database has lost, commits `changes`, and backs up the result.
 * @param {OutboxChanges} changes
 */
async function writeDatabase({ added = [], replaced = [], deletedSequences = [] }) {
  const isRestored = (await readValues("state", RESTORED_KEY)).length > 0;
  const lostEdits = isRestored ? [] : await listLostEdits();
  await runTransaction("outbox", "readwrite", (store) => {
    [...lostEdits, ...added].forEach((edit) => store.add(edit));
    replaced.forEach((edit) => edit.sequence < FIRST_OVERFLOW_SEQUENCE && store.put(edit));
    deletedSequences.forEach((sequence) => store.delete(sequence));
  });
  cachedEdits = null;
  changeChannel.postMessage(null);
  try {
    await writeBackup();
    if (!isRestored) await writeValue("state", 1, RESTORED_KEY);
  } catch (error) {
    if (!isStorageFull(error)) throw error;
  }
}

export function restoreOutbox() {
  return writeOutbox({});
}

async function listLostEdits() {
  const storedIds = new Set((await readValues("outbox")).map((edit) => edit.deliveryId));
  /** @type {Omit<QueuedEdit, "sequence">[]} */
  const backup = JSON.parse(localStorage[STORAGE_KEY] ?? "[]");
  return backup.filter((edit) => !storedIds.has(edit.deliveryId));
}

async function writeBackup() {
  const edits = (await readDatabaseEdits()).filter((edit) => edit.deliveryId && !isSecured(edit));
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

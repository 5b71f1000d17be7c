// Stores the queued edits, and a second copy of those that are not secured. Chromium evicts or
// discards IndexedDB without localStorage. A reserve keeps room for edits in a full database. Beyond
// it, new edits overflow into localStorage, which has its own quota.
import { deleteValues, isStorageFull, readValues, runTransaction, writeValue } from "./database.js";

const STORAGE_KEY = "outbox";
const OVERFLOW_KEY = "outbox-overflow";
/** Above those that the database generates. */
const FIRST_OVERFLOW_SEQUENCE = 2 ** 40;
/** Only a new database lacks it. After a kill, the second copy can still hold delivered edits. */
const RESTORED_KEY = "outbox-restored";
const RESERVE_KEY = "outbox-reserve";
/** About 1,000 edits. */
const RESERVE_BYTES = 1 << 20;
/** The limit of `crypto.getRandomValues`. */
const MAX_RANDOM_BYTES = 1 << 16;
/** Leaves most of localStorage's 5 million characters to the pairing's token. */
const MAX_BACKUP_CHARACTERS = 2_000_000;
/** The page's keys. Any other gives way, because the edits exist nowhere else. */
const ESSENTIAL_KEY =
  /^(outbox.*|pairing-path|queue-id|(session|session-version|predecessors):.*)$/;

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

/**
 * A browser writes localStorage to its disk seconds later, so the caller must not confirm `added`
 * until two members have them.
 * @param {Omit<QueuedEdit, "sequence">[]} added
 */
export function writeOverflow(added) {
  return navigator.locks.request("outbox-store", () => changeOverflow({ added }));
}

/** @param {OutboxChanges} changes of which those of the database are ignored */
function changeOverflow({ added = [], replaced = [], deletedSequences = [] }) {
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

/** @param {OutboxChanges} changes */
export function writeOutbox(changes) {
  return navigator.locks.request("outbox-store", async () => {
    if (!changes.added) {
      const { updateEdit } = changes;
      const updated = (updateEdit ? await readOutbox() : []).flatMap((edit) => {
        const newEdit = updateEdit?.(edit) ?? edit;
        return newEdit === edit ? [] : [newEdit];
      });
      const allChanges = { ...changes, replaced: [...(changes.replaced ?? []), ...updated] };
      changeOverflow(allChanges);
      return writeDatabase(allChanges);
    }
    // The edits that have overflowed earlier must stay ahead of these.
    const earlier = (await readOutbox()).filter(
      ({ sequence }) => sequence >= FIRST_OVERFLOW_SEQUENCE,
    );
    const moved = earlier.map((edit) =>
      JSON.parse(JSON.stringify({ ...edit, sequence: undefined })),
    );
    await writeDatabase({ added: [...moved, ...changes.added] });
    changeOverflow({ deletedSequences: readOverflow().edits.map(({ sequence }) => sequence) });
  });
}

/**
 * Restores the edits that the database has lost, commits `changes`, and backs up the result.
 * @param {OutboxChanges} changes
 */
async function writeDatabase({ added = [], replaced = [], deletedSequences = [], state = {} }) {
  const isRestored = (await readValues("state", RESTORED_KEY)).length > 0;
  const lostEdits = isRestored ? [] : await listLostEdits();
  const stateEntries = Object.entries(state);
  const commitChanges = () =>
    runTransaction(
      stateEntries.length > 0 ? ["outbox", "state"] : "outbox",
      "readwrite",
      (store) => {
        stateEntries.forEach(([key, text]) =>
          store.transaction.objectStore("state").put(text, key),
        );
        [...lostEdits, ...added].forEach((edit) => store.add(edit));
        replaced.forEach((edit) => edit.sequence < FIRST_OVERFLOW_SEQUENCE && store.put(edit));
        deletedSequences.forEach((sequence) => store.delete(sequence));
      },
    );
  await commitChanges().catch(async (error) => {
    if (!isStorageFull(error) || !(await hasReserve())) throw error;
    await deleteValues("state", [RESERVE_KEY]);
    await commitChanges();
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

/** Restores the edits that the database has lost, and the reserve if there is room for it. */
export async function restoreOutbox() {
  await writeOutbox({});
  if (await hasReserve()) return;
  // The browser compresses values.
  const bytes = new Uint8Array(RESERVE_BYTES);
  for (let offset = 0; offset < RESERVE_BYTES; offset += MAX_RANDOM_BYTES)
    crypto.getRandomValues(bytes.subarray(offset, offset + MAX_RANDOM_BYTES));
  await writeValue("state", bytes.buffer, RESERVE_KEY);
}

async function hasReserve() {
  const request = await runTransaction("state", "readonly", (store) => store.count(RESERVE_KEY));
  return request.result > 0;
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

// What has left the outbox, and a member that is behind must hold before it takes a later edit. The
// database has it, and localStorage a copy for full storage. The greater `version` counts.
import { getSessionToken } from "../core/api.js";
import { isStorageFull, readValues, writeValue } from "./database.js";
import { writeEssentialValue } from "./outbox-store.js";
import { createVector, listSecuredChanges } from "./receipt-vectors.js";

const STORAGE_KEY = `predecessors:${new URL(".", location.href).pathname}`;
/** A member's streams follow each other, so the older ones add nothing. */
const MAX_STREAMS = 64;

/** @typedef {{changes: string[], token?: string, version: number}} Predecessors */

/** @returns {Promise<Predecessors>} */
export async function readPredecessors() {
  const [storedText] = await readValues("state", STORAGE_KEY);
  const [stored, copy] = [storedText, localStorage[STORAGE_KEY]].map((text) => ({
    changes: [],
    version: 0,
    ...JSON.parse(String(text ?? "{}")),
  }));
  return stored.version > copy.version ? stored : copy;
}

/**
 * @param {QueuedEdit[]} edits that leave the outbox
 * @param {(state: Record<string, string>) => Promise<unknown>} commit deletes them, and stores
 *     `state` in the same transaction
 */
export function recordReleasedEdits(edits, commit) {
  return updatePredecessors(
    ({ changes }) => ({
      changes: createVector([...changes, ...listSecuredChanges(edits)]).slice(-MAX_STREAMS),
    }),
    (text) => commit({ [STORAGE_KEY]: text }),
  );
}

/** Call it after a write that has bypassed the outbox. */
export function recordUnqueuedWrite() {
  return updatePredecessors(() => ({ token: getSessionToken() ?? undefined }), storeIfPossible);
}

/** A person has accepted an older tree, so these changes may never return. */
export function clearPredecessors() {
  return updatePredecessors(() => ({ changes: [], token: undefined }), storeIfPossible);
}

/** @param {string} text */
async function storeIfPossible(text) {
  try {
    await writeValue("state", text, STORAGE_KEY);
  } catch (error) {
    if (!isStorageFull(error)) throw error;
  }
}

/**
 * @param {(previous: Predecessors) => Partial<Predecessors>} update
 * @param {(text: string) => Promise<unknown>} store
 */
function updatePredecessors(update, store) {
  return navigator.locks.request("predecessors", async () => {
    const previous = await readPredecessors();
    const text = JSON.stringify({
      ...previous,
      ...update(previous),
      version: previous.version + 1,
    });
    writeEssentialValue(STORAGE_KEY, text);
    await store(text);
  });
}

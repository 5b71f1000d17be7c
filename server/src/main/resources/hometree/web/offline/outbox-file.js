// Exports the edits that are not secured as a JSON file, and imports them in any origin or browser.
// They keep their delivery IDs, so the device applies each once however many phones send it.
import { addBaseChanges } from "./edit-receipts.js";
import { readEdits } from "./outbox.js";
import { isSecured, writeOutbox } from "./outbox-store.js";
import { computeSha256 } from "./sha256.js";

const FORMAT = "hometree edits 1";
const MAX_FILE_BYTES = 200_000_000;

/** Resolves to the text of the file. */
export async function exportEdits() {
  const queuedEdits = await readEdits();
  const securedEdits = new Map(
    queuedEdits.filter(isSecured).map((edit) => [edit.deliveryId, edit]),
  );
  const edits = queuedEdits
    .filter((edit) => !isSecured(edit))
    .map((edit) => ({
      ...addBaseChanges(edit, securedEdits),
      sequence: undefined,
      deliveredMillis: undefined,
      receipts: undefined,
    }));
  return JSON.stringify({ format: FORMAT, sha256: await computeChecksum(edits), edits });
}

/**
 * Appends the edits of `file` that the outbox lacks, and resolves to their number.
 * @param {File} file
 */
export async function importEdits(file) {
  const edits = await parseEditsFile(file);
  return navigator.locks.request("outbox-import", async () => {
    const queuedIds = new Set((await readEdits()).map((edit) => edit.deliveryId));
    // The exporting phone's limits may have caused a refusal.
    const newEdits = edits.filter((edit) => !queuedIds.has(edit.deliveryId)).map(removeRefusal);
    await writeOutbox({ added: newEdits });
    return newEdits.length;
  });
}

/**
 * @param {File} file
 * @returns {Promise<Omit<QueuedEdit, "sequence">[]>}
 */
export async function parseEditsFile(file) {
  const createError = (/** @type {string} */ cause) =>
    new Error(`Nothing was imported: “${file.name}” ${cause}.`);
  if (file.size > MAX_FILE_BYTES) throw createError(`exceeds ${MAX_FILE_BYTES / 1e6} MB`);
  const json = await new Response(file).json().catch(() => null);
  if (json?.format !== FORMAT || !Array.isArray(json.edits))
    throw createError(`is not a complete export in the format “${FORMAT}”`);
  if (json.sha256 !== (await computeChecksum(json.edits)))
    throw createError("was changed or damaged after its export");
  return json.edits;
}

/** @param {Omit<QueuedEdit, "sequence">} edit */
function removeRefusal(edit) {
  const copy = { ...edit };
  delete copy.error;
  return copy;
}

/** @param {object[]} edits */
function computeChecksum(edits) {
  return computeSha256(new Blob([JSON.stringify(edits)]).stream());
}

// A delivered edit stays in the outbox until a second member holds it. Its receipts, one for each
// member that applied it, tell which members do; see journal/edits-through-any-member.md.
import { sendToDevice } from "../core/api.js";
import { restoreSession } from "./durable-session.js";
import { readPredecessors } from "./edit-predecessors.js";
import {
  createReceiptFilter,
  createVector,
  listLastReceipts,
  listSecuredChanges,
  parseChangeId,
} from "./receipt-vectors.js";
import { readManifest } from "./tree-store.js";

const REQUEST_TIMEOUT_MILLIS = 30_000;

/**
 * Edits are based on the stored tree, which may be newer than the session: a kill can lose the
 * session's latest token. A member that lacks a change of either is behind.
 */
export async function readTreeToken() {
  const manifest = await readManifest();
  if (!manifest) await restoreSession();
  return manifest?.coveringToken ?? undefined;
}

/**
 * Asks the selected member about the receipts of `edits`.
 * @param {Pick<QueuedEdit, "receipts">[]} edits
 * @param {string | undefined} treeToken
 */
export async function fetchReceiptFilters(edits, treeToken) {
  const receipts = listLastReceipts(edits);
  const { held = [], replicated = [] } =
    receipts.length > 0 ? await fetchReceipts(receipts, treeToken) : {};
  return { listHeld: createReceiptFilter(held), listReplicated: createReceiptFilter(replicated) };
}

/** Resolves to whether the selected member could have an edit confirmed by a second one now. */
export async function canReplicateEdits() {
  return (await fetchReceipts([], await readTreeToken())).can_replicate;
}

/**
 * @param {string[]} receipts
 * @param {string | undefined} treeToken
 * @returns {Promise<{held: string[], replicated: string[], can_replicate: boolean}>}
 */
async function fetchReceipts(receipts, treeToken) {
  const response = await sendToDevice("POST", "offline/receipts", {
    isRead: true,
    body: JSON.stringify({ receipts, tree_token: treeToken }),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  return response.json();
}

/**
 * Makes `edit` name the retained edits whose revisions it refers to. A member that lacks those
 * revisions can then use its own applications of these edits.
 * @param {NewEdit} edit
 * @param {Map<string | undefined, QueuedEdit[]>} retainedEdits by entry ID
 * @returns {NewEdit}
 */
export function linkOwnChanges(edit, retainedEdits) {
  const { id, folder, folder_id: folderId, base_deliveries: baseDeliveries } = edit.request;
  const request = { ...edit.request };
  const ownChanges = [];
  for (const change of listReferences(request)) {
    const [annotation, creation] = [id, undefined].map((subject) =>
      retainedEdits.get(subject)?.find((other) => hasWritten(other, change)),
    );
    if (creation) {
      // The edit may have created the folder's ancestors too.
      if (change === folderId && creation.request.folder !== folder) continue;
      if (change === folderId) request.folder_delivery = creation.deliveryId;
    } else if (annotation && baseDeliveries)
      request.base_deliveries = [...(request.base_deliveries ?? []), annotation.deliveryId];
    else continue;
    ownChanges.push(change);
  }
  return ownChanges.length > 0 ? { ...edit, request, ownChanges } : edit;
}

/**
 * @param {QueuedEdit} edit
 * @param {string} changeId
 */
function hasWritten({ receipts = [] }, changeId) {
  const { stream, sequence } = parseChangeId(changeId);
  return receipts.some((receipt) => {
    const [first, last] = [parseChangeId(receipt.first), parseChangeId(receipt.last)];
    return stream === first.stream && sequence >= first.sequence && sequence <= last.sequence;
  });
}

/** @param {QueuedEdit["request"]} request */
function listReferences(request) {
  const ids = [request.id, request.folder_id, request.seen_ancestor?.id];
  return [...ids, ...(request.base_revisions ?? []), ...(request.folder_revisions ?? [])].flatMap(
    (id) => (id && /^[0-9a-f]+-\d+$/.test(id) ? [id] : []),
  );
}

/**
 * Resolves to the members of a request that let a member which is behind the session apply `edit`.
 * @param {NewEdit} edit
 */
export async function describeDependencies({ request, ownChanges = [] }) {
  const { changes, token } = await readPredecessors();
  const references = listReferences(request).filter((id) => !ownChanges.includes(id));
  return {
    required_changes: createVector([...changes, ...references, ...(request.base_changes ?? [])]),
    required_token: token,
  };
}

/**
 * Returns the delivery IDs of the edits on which `edit` is based.
 * @param {NewEdit} edit
 */
export function listBaseDeliveries({ request }) {
  return [...(request.base_deliveries ?? []), request.folder_delivery].flatMap((id) => id ?? []);
}

/**
 * Makes `edit` require the changes of those of its bases that will not be sent before it. Returns
 * `edit` itself if it has none.
 * @template {NewEdit} Edit
 * @param {Edit} edit
 * @param {Map<string, QueuedEdit>} securedEdits by delivery ID
 * @returns {Edit}
 */
export function addBaseChanges(edit, securedEdits) {
  const bases = listBaseDeliveries(edit).flatMap((id) => securedEdits.get(id) ?? []);
  if (bases.length === 0) return edit;
  const changes = createVector([
    ...(edit.request.base_changes ?? []),
    ...listSecuredChanges(bases),
  ]);
  return { ...edit, request: { ...edit.request, base_changes: changes } };
}

// Downloads one snapshot of the device's tree. The page and its service worker share this.
import { createReceiptFilter, listLastReceipts } from "./receipt-vectors.js";
import { fetchDelta } from "./tree-delta.js";
import { valueCache } from "./tree-store.js";

/** Held while a tab or the service worker writes the stored tree. */
export const SYNC_LOCK = "sync";

export const syncProgress = { storedCount: 0, totalCount: 0 };

/**
 * Stores what `inventory` lacks, and resolves to a manifest that the caller may publish.
 * @param {Inventory} inventory
 * @param {QueuedEdit[]} deliveredEdits
 * @param {string | null} token that of the stored tree, which the device must cover
 * @param {(body: string) => Promise<Response>} sendRequest to `offline/delta`
 * @returns {Promise<Manifest>}
 */
export async function downloadSnapshot(inventory, deliveredEdits, token, sendRequest) {
  const syncMillis = Date.now();
  const receipts = listLastReceipts(deliveredEdits);
  let coveringToken = /** @type {string | null} */ (null);
  const openStream = async (/** @type {object} */ request) => {
    const response = await sendRequest(
      JSON.stringify({ ...request, token: token ?? undefined, receipts }),
    );
    coveringToken = response.headers.get("Hometree-Session");
    return /** @type {ReadableStream<Uint8Array>} */ (response.body);
  };
  const header = await fetchDelta(valueCache, inventory, openStream, syncProgress);
  const listHeld = createReceiptFilter(header.held);
  const includedSequences = deliveredEdits
    .filter((edit) => !edit.receipts || listHeld(edit).length > 0)
    .map((edit) => edit.sequence);
  return {
    ...inventory,
    sessionToken: header.session_token,
    coveringToken,
    syncMillis,
    includedSequences,
    deviceName: header.device_name,
    isReadOnly: header.read_only,
    isScoped: header.scoped,
  };
}

// Downloads one snapshot of the device's tree. The page and its service worker share this.
import { createReceiptFilter, listLastReceipts } from "./receipt-vectors.js";
import { fetchDelta } from "./tree-delta.js";
import { valueCache } from "./tree-store.js";

/** Held while a tab or the service worker writes the stored tree. */
export const SYNC_LOCK = "sync";

export const syncProgress = { storedCount: 0, totalCount: 0 };

/**
 * Stores what `inventory` lacks, except for the last values, and resolves to those and to a manifest.
 * @param {Inventory} inventory
 * @param {QueuedEdit[]} deliveredEdits
 * @param {string | null} token that of the stored tree, which the device must cover
 * @param {(body: string) => Promise<Response>} sendRequest to `offline/delta`
 * @returns {Promise<{manifest: Manifest, values: Map<string, StoredValue>}>}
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
  const { header, values } = await fetchDelta(valueCache, inventory, openStream, syncProgress);
  const listHeld = createReceiptFilter(header.held);
  const includedSequences = deliveredEdits
    .filter((edit) => !edit.receipts || listHeld(edit).length > 0)
    .map((edit) => edit.sequence);
  const manifest = {
    ...inventory,
    sessionToken: header.session_token,
    coveringToken,
    syncMillis,
    includedSequences,
    deviceName: header.device_name,
    isReadOnly: header.read_only,
    isScoped: header.scoped,
  };
  return { manifest, values };
}

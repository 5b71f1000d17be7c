// Downloads one snapshot of the device's tree. The page and its service worker share this.
import { fetchDelta } from "./tree-delta.js";
import { valueCache } from "./tree-store.js";

/** Held while a tab or the service worker writes the stored tree. */
export const SYNC_LOCK = "sync";

export const syncProgress = { storedCount: 0, totalCount: 0 };

/**
 * Stores what `inventory` lacks, and resolves to a manifest that the caller may publish.
 * @param {Inventory} inventory
 * @param {number[]} includedSequences of the edits that the device has confirmed
 * @param {(body: string) => Promise<Response>} sendRequest to `offline/delta`
 * @returns {Promise<Manifest>}
 */
export async function downloadSnapshot(inventory, includedSequences, sendRequest) {
  const syncMillis = Date.now();
  let [coveringToken, derivationMillis] = [/** @type {string | null} */ (null), 0];
  const openStream = async (/** @type {string} */ body) => {
    const startMillis = performance.now();
    const response = await sendRequest(body);
    derivationMillis += performance.now() - startMillis;
    coveringToken = response.headers.get("Hometree-Session");
    return /** @type {ReadableStream<Uint8Array>} */ (response.body);
  };
  const header = await fetchDelta(valueCache, inventory, openStream, syncProgress);
  return {
    ...inventory,
    sessionToken: header.session_token,
    coveringToken,
    syncMillis,
    includedSequences,
    derivationMillis,
    deviceName: header.device_name,
    isReadOnly: header.read_only,
    isScoped: header.scoped,
  };
}

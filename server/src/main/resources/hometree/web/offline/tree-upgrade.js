// Earlier releases stored rendered listings, which this one cannot read. Its service worker therefore
// downloads the rows while it installs, and the old page keeps working until they are all stored.
import { isStorageFull } from "./database.js";
import { SYNC_LOCK, downloadSnapshot } from "./tree-download.js";
import { publishManifest, readInventory, readManifest, verifyInventory } from "./tree-store.js";

export const LISTINGS_MANIFEST_KEY = "manifest";

/** Rejects if the download fails, so that the browser tries the installation again later. */
export async function upgradeStoredTree() {
  if (!(await readManifest(LISTINGS_MANIFEST_KEY))) return;
  await navigator.locks.request(SYNC_LOCK, async () => {
    const old = await readManifest(LISTINGS_MANIFEST_KEY);
    if (!old || (await readManifest())) return;
    const sendRequest = async (/** @type {string} */ body) => {
      const response = await fetch("v1/offline/delta", { method: "POST", body });
      if (!response.ok) throw new Error(`offline/delta has returned status ${response.status}`);
      return response;
    };
    try {
      const inventory = await readInventory(null);
      await verifyInventory(inventory);
      // Without the page's session token, no delivered edit is known to be included.
      const { manifest, values } = await downloadSnapshot(
        inventory,
        [],
        old.coveringToken,
        sendRequest,
      );
      await publishManifest(manifest, values);
    } catch (error) {
      // Only the new page can make room, by deleting the listings.
      if (!isStorageFull(error)) throw error;
    }
  });
}

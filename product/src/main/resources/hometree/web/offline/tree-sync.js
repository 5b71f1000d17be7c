// Copies the device's tree. Chunks are stored as they arrive, so an interrupted sync resumes, and
// the manifest is replaced last, so the stored tree is always one complete snapshot.
import { getSessionToken, sendToDevice } from "../core/api.js";
import { mapConcurrently } from "../core/tasks.js";
import { deleteValues, readKeys, readValues, runTransaction, writeValue } from "./database.js";
import { deleteSyncedEdits } from "./outbox.js";
import { deleteSeenResponses } from "./seen-responses.js";

/** Half of the browser's six connections stay free for browsing. */
const CONCURRENT_DOWNLOADS = 3;

export const syncProgress = { storedCount: 0, totalCount: 0 };

let cachedManifest = /** @type {Manifest | null} */ (null);

/** Resolves to null until a sync has completed. Another tab may have replaced the manifest. */
export async function loadManifest() {
  const [syncMillis] = await readValues("state", "sync-millis");
  if (syncMillis !== cachedManifest?.syncMillis) {
    const [text] = await readValues("state", "manifest");
    cachedManifest = text ? JSON.parse(String(text)) : null;
  }
  return cachedManifest;
}

/**
 * Resolves to the milliseconds that the device took to derive its manifest. The session token makes
 * a device that is behind this phone refuse the request.
 * @param {Status} status
 */
export async function syncTree(status) {
  const sessionToken = getSessionToken();
  const syncMillis = Date.now();
  /** @type {Manifest} */
  const manifest = {
    ...(await (await sendToDevice("GET", "offline/manifest", {})).json()),
    sessionToken,
    syncMillis,
    deviceName: status.device_name,
    isReadOnly: status.read_only,
    isScoped: status.scoped,
  };
  const derivationMillis = Date.now() - syncMillis;
  const hashes = new Set([
    ...manifest.entry_chunks.map(({ hash }) => hash),
    ...Object.values(manifest.path_chunks),
    manifest.folding_chunk,
  ]);
  const storedHashes = await readKeys("chunks");
  const missingHashes = [...hashes].filter((hash) => !storedHashes.has(hash));
  syncProgress.totalCount = hashes.size;
  syncProgress.storedCount = hashes.size - missingHashes.length;
  await mapConcurrently(missingHashes, CONCURRENT_DOWNLOADS, async (hash) => {
    const response = await sendToDevice("GET", "offline/chunk", { query: { hash } });
    await writeValue("chunks", await response.arrayBuffer(), hash);
    syncProgress.storedCount++;
  });
  await runTransaction("state", "readwrite", (store) => {
    store.put(JSON.stringify(manifest), "manifest");
    store.put(syncMillis, "sync-millis");
  });
  await deleteSeenResponses((response) => response.receivedMillis < syncMillis);
  await deleteSyncedEdits(syncMillis);
  await deleteValues(
    "chunks",
    [...storedHashes].filter((hash) => !hashes.has(hash)),
  );
  return derivationMillis;
}

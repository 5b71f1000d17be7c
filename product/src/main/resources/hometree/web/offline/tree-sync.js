// Copies the device's tree. Chunks are stored as they arrive, so an interrupted sync resumes, and
// the manifest is replaced last, so the stored tree is always one complete snapshot.
import { getSessionToken, sendToDevice } from "../core/api.js";
import { mapConcurrently } from "../core/tasks.js";
import { deleteValues, readKeys, readValues, runTransaction } from "./database.js";
import { deleteSyncedEdits } from "./outbox.js";
import { deleteSeenResponses } from "./seen-responses.js";

/** Half of the browser's six connections stay free for browsing. */
const CONCURRENT_DOWNLOADS = 3;
const CHUNKS_PER_DOWNLOAD = 32;

export const syncProgress = { storedCount: 0, totalCount: 0 };

/** @type {{syncMillis: unknown, manifest: Promise<Manifest | null>} | null} */
let cached = null;

/** Resolves to null until a sync has completed. Another tab may have replaced the manifest. */
export async function loadManifest() {
  const [syncMillis] = await readValues("state", "sync-millis");
  if (!cached || cached.syncMillis !== syncMillis) {
    const manifest = readValues("state", "manifest").then(([text]) =>
      text ? JSON.parse(String(text)) : null,
    );
    cached = { syncMillis, manifest };
    manifest.catch(() => (cached = null));
  }
  return cached.manifest;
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
    ...manifest.entry_chunks.flatMap(({ hashes }) => hashes),
    ...Object.values(manifest.path_chunks),
    manifest.folding_chunk,
  ]);
  const storedHashes = await readKeys("chunks");
  const missingHashes = [...hashes].filter((hash) => !storedHashes.has(hash));
  syncProgress.totalCount = hashes.size;
  syncProgress.storedCount = hashes.size - missingHashes.length;
  const batches = [];
  while (missingHashes.length > 0) batches.push(missingHashes.splice(0, CHUNKS_PER_DOWNLOAD));
  await mapConcurrently(batches, CONCURRENT_DOWNLOADS, downloadChunks);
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

/** @param {string[]} hashes */
async function downloadChunks(hashes) {
  const response = await sendToDevice("GET", "offline/chunks", {
    query: { hashes: hashes.join() },
  });
  const bytes = await response.arrayBuffer();
  await runTransaction("chunks", "readwrite", (store) => {
    let end = 0;
    for (const hash of hashes) {
      const start = end + Uint32Array.BYTES_PER_ELEMENT;
      end = start + new DataView(bytes).getUint32(end);
      store.put(bytes.slice(start, end), hash);
    }
  });
  syncProgress.storedCount += hashes.length;
}

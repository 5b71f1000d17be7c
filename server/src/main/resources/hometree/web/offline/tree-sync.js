// Copies the device's tree. Chunks are stored as they arrive, so an interrupted sync resumes, and
// the manifest is replaced last, so the stored tree is always one complete snapshot.
import { SESSION_HEADER, hasErrorCode } from "../core/api.js";
import { notifyChange } from "../core/live.js";
import { sleep } from "../core/tasks.js";
import { ChunkDownloader } from "./chunk-downloader.js";
import { deleteValues, isStorageFull, readKeys, readValues, runTransaction } from "./database.js";
import { startDownload } from "./download.js";
import { deleteEdits, listDeliveredSequences } from "./outbox.js";

const PROGRESS_INTERVAL_MILLIS = 400;

/** Shared by the reads that no stored snapshot covers, and exclusive while the first one is stored. */
export const FIRST_SYNC_LOCK = "first-sync";

/** Shared by the readers of a snapshot, and exclusive while a replaced one is deleted. */
export const SNAPSHOT_LOCK = "snapshot";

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

export function deleteManifest() {
  return deleteValues("state", ["manifest", "sync-millis"]);
}

/**
 * Stores a snapshot that is at least as new as the device is now, and resolves to the milliseconds
 * that the device took to derive it.
 */
export async function syncTree() {
  const requestMillis = Date.now();
  const initialMillis = (await loadManifest())?.syncMillis;
  return navigator.locks.request("sync", async () => {
    const previous = await loadManifest();
    if (previous && previous.syncMillis !== initialMillis && previous.syncMillis > requestMillis)
      return 0;
    try {
      if (previous) {
        // The device rejects the snapshot's token if another household has taken over its address.
        const millis = await replaceSnapshot(previous).catch((error) => {
          if (!(hasErrorCode(error, "invalid_request") && error.message.includes(SESSION_HEADER)))
            throw error;
          return null;
        });
        if (millis !== null) return millis;
        await deleteManifest();
      }
      // The page shows newer states during the long first download, so a short second one follows.
      await downloadSnapshot(null);
      return await navigator.locks.request(FIRST_SYNC_LOCK, () => replaceSnapshot(null));
    } catch (error) {
      if (!isStorageFull(error)) throw error;
      // A snapshot that cannot be replaced would freeze the view. Without one, the page is live.
      await deleteManifest();
      throw new Error(
        "This browser's storage is full, so the page works only online. Remove a pin or free some space.",
        { cause: error },
      );
    }
  });
}

/** @param {Manifest | null} previous */
async function replaceSnapshot(previous) {
  const { manifest, obsoleteHashes } = await downloadSnapshot(previous);
  await runTransaction("state", "readwrite", (store) => {
    store.put(JSON.stringify(manifest), "manifest");
    store.put(manifest.syncMillis, "sync-millis");
  });
  notifyChange();
  await navigator.locks.request(SNAPSHOT_LOCK, async () => {
    await deleteEdits(manifest.includedSequences ?? []);
    await deleteValues("chunks", obsoleteHashes);
  });
  return manifest.derivationMillis;
}

/**
 * Rejects with `replica_behind` if the device lacks a change that `previous` or the session has.
 * @param {Manifest | null} previous
 * @returns {Promise<Manifest>}
 */
async function fetchManifest(previous) {
  const syncMillis = Date.now();
  const includedSequences = await listDeliveredSequences();
  const [root, statusResponse] = await Promise.all([
    startDownload("stat", { query: { path: "/" } }),
    startDownload("status"),
  ]);
  /** @type {[Status, unknown]} */
  const [status] = await Promise.all([statusResponse.json(), root.json()]);
  const response = await startDownload("offline/manifest", {
    headers: previous?.coveringToken ? { [SESSION_HEADER]: previous.coveringToken } : {},
  });
  return {
    ...(await response.json()),
    sessionToken: root.headers.get(SESSION_HEADER),
    coveringToken: response.headers.get(SESSION_HEADER),
    syncMillis,
    includedSequences,
    derivationMillis: Date.now() - syncMillis,
    deviceName: status.device_name,
    isReadOnly: status.read_only,
    isScoped: status.scoped,
  };
}

/** @param {Manifest | null} previous */
async function downloadSnapshot(previous) {
  const downloader = new ChunkDownloader();
  try {
    const request = fetchManifest(previous);
    await prefetchChunks(request, downloader);
    const manifest = await request;
    const hashes = new Set([
      ...manifest.entry_chunks.flatMap(({ hashes }) => hashes),
      ...Object.values(manifest.path_chunks),
      ...Object.values(manifest.details_chunks ?? {}),
      manifest.folding_chunk,
    ]);
    const storedHashes = await readKeys("chunks");
    downloader.requestChunks(hashes, storedHashes);
    await downloader.waitUntilStored();
    // A prefetched chunk can belong to an export that another client has started.
    const knownHashes = new Set([...storedHashes, ...downloader.listRequestedHashes()]);
    return { manifest, obsoleteHashes: [...knownHashes].filter((hash) => !hashes.has(hash)) };
  } finally {
    downloader.clearQueue();
  }
}

/**
 * Requests chunks while the device derives the others, until `request` has settled.
 * @param {Promise<Manifest>} request
 * @param {ChunkDownloader} downloader
 */
async function prefetchChunks(request, downloader) {
  const settled = Promise.allSettled([request]);
  let storedHashes;
  while (!(await Promise.race([settled, sleep(PROGRESS_INTERVAL_MILLIS)]))) {
    const { hashes } = await (await startDownload("offline/progress")).json();
    downloader.requestChunks(new Set(hashes), (storedHashes ??= await readKeys("chunks")));
  }
}

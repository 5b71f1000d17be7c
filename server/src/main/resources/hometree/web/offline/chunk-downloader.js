import { runTransaction } from "./database.js";
import { startDownload } from "./download.js";

/** Half of the browser's six connections stay free for browsing. */
const CONCURRENT_DOWNLOADS = 3;
const CHUNKS_PER_DOWNLOAD = 32;

export const syncProgress = { storedCount: 0, totalCount: 0 };

/** Downloads and stores the chunks of one sync. Accepts further hashes while it is downloading. */
export class ChunkDownloader {
  #requestedHashes = /** @type {Set<string>} */ (new Set());
  #queuedHashes = /** @type {string[]} */ ([]);
  #incompleteCount = 0;
  #workers = Array.from({ length: CONCURRENT_DOWNLOADS }, () => Promise.resolve());

  /**
   * @param {Set<string>} hashes all that the snapshot is known to have so far
   * @param {Set<string>} storedHashes
   */
  requestChunks(hashes, storedHashes) {
    for (const hash of hashes) {
      if (storedHashes.has(hash) || this.#requestedHashes.has(hash)) continue;
      this.#requestedHashes.add(hash);
      this.#queuedHashes.push(hash);
      this.#incompleteCount++;
    }
    syncProgress.totalCount = hashes.size;
    this.#updateProgress();
    this.#workers = this.#workers.map((worker) => worker.then(() => this.#drainQueue()));
    this.waitUntilStored().catch(() => this.clearQueue());
  }

  /** Rejects if any download has failed. */
  async waitUntilStored() {
    await Promise.all(this.#workers);
  }

  listRequestedHashes() {
    return [...this.#requestedHashes];
  }

  clearQueue() {
    this.#queuedHashes = [];
  }

  async #drainQueue() {
    while (this.#queuedHashes.length > 0) {
      const hashes = this.#queuedHashes.splice(0, CHUNKS_PER_DOWNLOAD);
      await downloadChunks(hashes);
      this.#incompleteCount -= hashes.length;
      this.#updateProgress();
    }
  }

  #updateProgress() {
    syncProgress.storedCount = Math.max(0, syncProgress.totalCount - this.#incompleteCount);
  }
}

/** @param {string[]} hashes */
async function downloadChunks(hashes) {
  const response = await startDownload("offline/chunks", {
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

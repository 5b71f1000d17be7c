// Stores the values of a large write as one blob, a pack, and reads ranges of it. IndexedDB gives each
// value over 64 KB a file of its own, which costs far more than its bytes: see journal/phone-speed.md.
import { isStorageFull, runTransaction } from "./database.js";
import { memoizeResult } from "./memoize.js";

/** A smaller write stores each value by itself. */
const MIN_PACK_BYTES = 256 << 10;
/** A slice costs as much as this many bytes, and a scan reads the adjacent values next. */
const WINDOW_BYTES = 512 << 10;
const MAX_CACHED_WINDOWS = 32;

/** @typedef {{id: string, byteCount: number, ranges: Record<string, [start: number, end: number]>}} Pack */

/** @type {Promise<Map<string, Pack>> | null} by the key of a value; another tab may have changed it */
let packsByKey = null;
/** @type {Map<string, Promise<ArrayBuffer | null>>} by the ID of their pack and their index */
const windows = new Map();
/** @type {ReturnType<typeof startReads> | null} */
let pendingReads = null;

function createIndexRange() {
  return IDBKeyRange.bound(["index"], ["index", []]);
}

/**
 * Omits a pack whose blob is lost, so that its values count as missing.
 * @returns {Promise<Pack[]>}
 */
export async function readPacks() {
  const [indexes, blobKeys] = await runTransaction("chunks", "readonly", (chunks) => [
    chunks.getAll(createIndexRange()),
    chunks.getAllKeys(IDBKeyRange.bound(["pack"], ["pack", []])),
  ]);
  const blobIds = new Set(blobKeys?.result.flat());
  return (indexes?.result ?? []).filter(({ id }) => blobIds.has(id));
}

async function indexPacks() {
  /** @type {Map<string, Pack>} */
  const packs = new Map();
  for (const pack of await readPacks()) for (const key in pack.ranges) packs.set(key, pack);
  return packs;
}

/**
 * Stores `values`, and runs `action` in the same transaction.
 * @param {Map<string, StoredValue>} values
 * @param {(chunks: IDBObjectStore) => unknown} action
 * @returns {Promise<void>}
 */
export async function writeValues(values, action) {
  const byteCount = [...values.values()].reduce((sum, { length }) => sum + length, 0);
  if (byteCount >= MIN_PACK_BYTES) {
    try {
      return await writePack(values, action);
    } catch (error) {
      // WebKit's private sessions refuse blobs.
      if (isStorageFull(error)) throw error;
    }
  }
  await runTransaction("chunks", "readwrite", (chunks) => {
    values.forEach((value, key) => chunks.put(value.buffer, key));
    action(chunks);
  });
}

/** @type {typeof writeValues} */
async function writePack(values, action) {
  // A scan reads the values of one name, so those are adjacent.
  const entries = [...Map.groupBy(values, ([key]) => key.split(" ")[1]).values()].flat();
  /** @type {Pack} */
  const pack = { id: crypto.randomUUID(), byteCount: 0, ranges: {} };
  for (const [key, { length }] of entries)
    pack.ranges[key] = [pack.byteCount, (pack.byteCount += length)];
  const blob = new Blob(entries.map(([, value]) => /** @type {ArrayBuffer} */ (value.buffer)));
  await runTransaction("chunks", "readwrite", (chunks) => {
    chunks.put(blob, ["pack", pack.id]);
    chunks.put(pack, ["index", pack.id]);
    action(chunks);
  });
  const packs = await packsByKey?.catch(() => null);
  for (const key of values.keys()) packs?.set(key, pack);
}

/**
 * Resolves to a value, or to undefined if it is missing or unreadable.
 * @param {string} key
 */
export async function readStoredValue(key) {
  for (const isRetry of [false, true]) {
    if (isRetry || !packsByKey) (packsByKey = indexPacks()).catch(() => (packsByKey = null));
    const pack = (await packsByKey).get(key);
    const value = await (pack ? readPackedValue(pack, key) : readRecord(key));
    if (value) return value;
  }
  return undefined;
}

/**
 * @param {Pack} pack
 * @param {string} key
 */
async function readPackedValue({ id, ranges }, key) {
  const [start = 0, end = 0] = ranges[key] ?? [];
  const firstIndex = Math.floor(start / WINDOW_BYTES);
  const buffers = await Promise.all(
    Array.from({ length: Math.ceil(end / WINDOW_BYTES) - firstIndex }, (_, index) =>
      loadWindow(id, firstIndex + index),
    ),
  );
  const value = new Uint8Array(end - start);
  for (const [index, buffer] of buffers.entries()) {
    if (!buffer) return undefined;
    const offset = (firstIndex + index) * WINDOW_BYTES;
    const bytes = new Uint8Array(buffer).subarray(Math.max(0, start - offset), end - offset);
    value.set(bytes, Math.max(0, offset - start));
  }
  return value.buffer;
}

/**
 * @param {string} packId
 * @param {number} index
 */
function loadWindow(packId, index) {
  const key = `${packId} ${index}`;
  const readWindow = async () => {
    const blob = await readRecord(["pack", packId]);
    // In Chromium, Blob.arrayBuffer never settles for a slice beyond the end of the file.
    const slice =
      blob instanceof Blob && blob.slice(index * WINDOW_BYTES, (index + 1) * WINDOW_BYTES);
    const buffer = slice ? await new Response(slice).arrayBuffer().catch(() => null) : null;
    if (!buffer) windows.delete(key);
    return buffer;
  };
  return memoizeResult(windows, key, readWindow, MAX_CACHED_WINDOWS);
}

/**
 * The reads of one task share a transaction, and those of one key a request.
 * @param {IDBValidKey} key
 * @returns {Promise<unknown>}
 */
async function readRecord(key) {
  pendingReads ??= startReads();
  pendingReads.keys.set(String(key), key);
  const request = (await pendingReads.requests).get(String(key));
  return request?.error ? undefined : request?.result;
}

function startReads() {
  /** @type {Map<string, IDBValidKey>} */
  const keys = new Map();
  const requests = new Promise((resolve) => {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => resolve(port1.close());
    port2.postMessage(null);
  }).then(() => {
    pendingReads = null;
    return runTransaction("chunks", "readonly", (chunks) => {
      const entries = Array.from(keys, ([text, key]) => {
        const request = chunks.get(key);
        // A large value has a file of its own, whose loss must not fail the other reads.
        request.onerror = (event) => event.preventDefault();
        return /** @type {const} */ ([text, request]);
      });
      return new Map(entries);
    });
  });
  return { keys, requests };
}

/**
 * Makes a damaged value count as missing.
 * @param {IDBObjectStore} chunks
 * @param {string} key
 */
export function deleteValue(chunks, key) {
  chunks.delete(key);
  const request = chunks.getAll(createIndexRange());
  request.onsuccess = () => {
    for (const pack of request.result) {
      if (key in pack.ranges && delete pack.ranges[key]) chunks.put(pack, ["index", pack.id]);
    }
  };
}

/**
 * Deletes the packs without a used value, and rewrites those with too many others if there is room.
 * @param {(key: string) => boolean} isUsed
 * @param {number} maxUnusedFraction of a pack's bytes
 */
export async function compactPacks(isUsed, maxUnusedFraction) {
  const usages = (await readPacks()).map((pack) => {
    const used = Object.entries(pack.ranges).filter(([key]) => isUsed(key));
    const usedBytes = used.reduce((sum, [, [start, end]]) => sum + end - start, 0);
    return { pack, keys: used.map(([key]) => key), usedBytes };
  });
  for (const { pack, keys, usedBytes } of usages.sort(
    (left, right) => left.usedBytes - right.usedBytes,
  )) {
    if (usedBytes >= (1 - maxUnusedFraction) * pack.byteCount) continue;
    const buffers = await Promise.all(keys.map(readStoredValue));
    const values = new Map();
    buffers.forEach(
      (buffer, index) =>
        buffer instanceof ArrayBuffer && values.set(keys[index], new Uint8Array(buffer)),
    );
    await writeValues(values, (chunks) => [
      chunks.delete(["pack", pack.id]),
      chunks.delete(["index", pack.id]),
    ]).catch((error) => isStorageFull(error) || Promise.reject(error));
    packsByKey = null;
  }
}

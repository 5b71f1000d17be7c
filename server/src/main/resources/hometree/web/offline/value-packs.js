// Stores the values of a large write in packs, each of which has values of one name. IndexedDB gives
// each value over 64 KB a file, which costs as much as 250 KB: see journal/phone-speed.md.
import { isStorageFull, runTransaction } from "./database.js";
import { memoizeResult } from "./memoize.js";
import { isIndexKey } from "./value-cache.js";

/** A smaller write stores each value by itself. */
const MIN_PACKED_WRITE_BYTES = 256 << 10;
const MAX_PACK_BYTES = 512 << 10;
const MAX_RECENT_PACKS = 16;

/** @typedef {{id: string, byteCount: number, ranges: Record<string, [start: number, end: number]>}} Pack */

/** @type {Promise<Map<string, Pack>> | null} by the key of a value; another tab may have changed it */
let packsByKey = null;
/** @type {Map<string, Promise<unknown>>} by ID; a scan reads a pack's other values next */
const recentBuffers = new Map();
/** @type {WeakMap<Pack, WeakRef<ArrayBuffer>>} a buffer lives as long as one of its values */
const liveBuffers = new WeakMap();
/** @type {ReturnType<typeof startReads> | null} */
let pendingReads = null;

function createIndexRange() {
  return IDBKeyRange.bound(["index"], ["index", []]);
}

/**
 * Omits a pack whose buffer is lost, so that its values count as missing.
 * @returns {Promise<Pack[]>}
 */
export async function readPacks() {
  const [indexes, bufferKeys] = await runTransaction("chunks", "readonly", (chunks) => [
    chunks.getAll(createIndexRange()),
    chunks.getAllKeys(IDBKeyRange.bound(["pack"], ["pack", []])),
  ]);
  const bufferIds = new Set(bufferKeys?.result.flat());
  return (indexes?.result ?? []).filter(({ id }) => bufferIds.has(id));
}

async function indexPacks() {
  /** @type {Map<string, Pack>} */
  const packs = new Map();
  for (const pack of await readPacks()) for (const key in pack.ranges) packs.set(key, pack);
  return packs;
}

/** @returns {Promise<Map<string, unknown>>} has the keys of the values in packs */
export function loadPackedKeys() {
  return loadPacksByKey();
}

function loadPacksByKey() {
  if (!packsByKey) (packsByKey = indexPacks()).catch(() => (packsByKey = null));
  return packsByKey;
}

/**
 * Stores `values`, and runs `action` in the same transaction, which includes the store "state".
 * @param {Map<string, StoredValue>} values
 * @param {(chunks: IDBObjectStore) => unknown} action
 */
export function writeValues(values, action) {
  const byteCount = [...values.values()].reduce((sum, { length }) => sum + length, 0);
  const groups = groupValues(values, byteCount < MIN_PACKED_WRITE_BYTES ? 0 : MAX_PACK_BYTES);
  const isPacked = (/** @type {[string, StoredValue][]} */ group) =>
    group.length > 1 || group.some(([key]) => isIndexKey(key));
  return writeGroups(groups, isPacked, action);
}

/**
 * Stores indexes. They are always in packs, so that a missing one costs no read.
 * @param {Map<string, StoredValue>} values
 */
export function writePacks(values) {
  return writeGroups(
    groupValues(values, MAX_PACK_BYTES),
    () => true,
    () => null,
  );
}

/**
 * @param {[string, StoredValue][][]} groups
 * @param {(group: [string, StoredValue][]) => boolean} isPacked
 * @param {(chunks: IDBObjectStore) => unknown} action
 * @returns {Promise<void>}
 */
async function writeGroups(groups, isPacked, action) {
  const packs = /** @type {Pack[]} */ ([]);
  await runTransaction(["chunks", "state"], "readwrite", (chunks) => {
    for (const group of groups) {
      if (isPacked(group)) packs.push(putPack(chunks, group));
      else group.forEach(([key, value]) => chunks.put(value.buffer, key));
    }
    action(chunks);
  });
  const known = await packsByKey?.catch(() => null);
  for (const pack of packs) for (const key in pack.ranges) known?.set(key, pack);
}

/**
 * @param {Map<string, StoredValue>} values
 * @param {number} maxBytes of a group with several values
 */
function groupValues(values, maxBytes) {
  /** @type {[string, StoredValue][][]} */
  const groups = [];
  for (const entries of Map.groupBy(values, ([key]) => key.split(" ")[1]).values()) {
    let byteCount = Infinity;
    for (const entry of entries) {
      if ((byteCount += entry[1].length) <= maxBytes) groups.at(-1)?.push(entry);
      else {
        groups.push([entry]);
        byteCount = entry[1].length;
      }
    }
  }
  return groups;
}

/**
 * @param {IDBObjectStore} chunks
 * @param {[string, StoredValue][]} entries
 */
function putPack(chunks, entries) {
  /** @type {Pack} */
  const pack = { id: crypto.randomUUID(), byteCount: 0, ranges: {} };
  const bytes = new Uint8Array(entries.reduce((sum, [, { length }]) => sum + length, 0));
  for (const [key, value] of entries) {
    bytes.set(value, pack.byteCount);
    pack.ranges[key] = [pack.byteCount, (pack.byteCount += value.length)];
  }
  chunks.put(bytes.buffer, ["pack", pack.id]);
  bytes.buffer.transfer?.(0); // The next pack reuses its memory, without waiting for the collector.
  chunks.put(pack, ["index", pack.id]);
  return pack;
}

/**
 * Resolves to a value, which may be a view of its pack, or to undefined if it is missing or unreadable.
 * @param {string} key
 */
export async function readStoredValue(key) {
  for (const isRetry of [false, true]) {
    if (isRetry) packsByKey = null;
    const pack = (await loadPacksByKey()).get(key);
    const value = viewBuffer(await (pack ? loadPack(pack) : readRecord(key)), pack?.ranges[key]);
    if (value) return value;
  }
  return undefined;
}

/**
 * As `readStoredValue`, for a value that `writePacks` may have stored. Another tab's may be missed.
 * @param {string} key
 */
export async function findPackedValue(key) {
  const pack = (await loadPacksByKey()).get(key);
  return pack && viewBuffer(await loadPack(pack), pack.ranges[key]);
}

/**
 * Resolves to a value that is in no pack, or to undefined.
 * @param {IDBValidKey} key
 */
export async function findUnpackedValue(key) {
  return viewBuffer(await readRecord(key));
}

/**
 * @param {unknown} buffer
 * @param {number[]} range by default, all
 */
function viewBuffer(buffer, range = []) {
  return buffer instanceof ArrayBuffer ? new Uint8Array(buffer).subarray(...range) : undefined;
}

/** @param {Pack} pack */
function loadPack(pack) {
  const readBuffer = async () => {
    const buffer = await readRecord(["pack", pack.id]);
    if (buffer instanceof ArrayBuffer) liveBuffers.set(pack, new WeakRef(buffer));
    else recentBuffers.delete(pack.id);
    return buffer;
  };
  return (
    liveBuffers.get(pack)?.deref() ??
    memoizeResult(recentBuffers, pack.id, readBuffer, MAX_RECENT_PACKS)
  );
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
  packsByKey = null;
  const request = chunks.getAll(createIndexRange());
  request.onsuccess = () => {
    for (const pack of request.result) {
      if (key in pack.ranges && delete pack.ranges[key]) chunks.put(pack, ["index", pack.id]);
    }
  };
}

/**
 * Deletes the packs without a used value, and rewrites those with too many others if there is room.
 * Resolves to the number of packs that it has removed.
 * @param {(key: string) => boolean} isUsed
 * @param {number} maxUnusedFraction of a pack's bytes
 * @param {number} maxRewrittenCount of packs
 */
export async function compactPacks(isUsed, maxUnusedFraction, maxRewrittenCount = Infinity) {
  const usages = (await readPacks()).map((pack) => {
    const used = Object.entries(pack.ranges).filter(([key]) => isUsed(key));
    const usedBytes = used.reduce((sum, [, [start, end]]) => sum + end - start, 0);
    return { pack, keys: used.map(([key]) => key), usedBytes };
  });
  const sparse = usages.filter(
    ({ pack, usedBytes }) => usedBytes < (1 - maxUnusedFraction) * pack.byteCount,
  );
  // The deletions come first, because a full store refuses any other write.
  const batches = [sparse.filter(({ keys }) => keys.length === 0)];
  const partlyUsed = sparse.filter(({ keys }) => keys.length > 0).slice(0, maxRewrittenCount);
  let removedCount = 0;
  while (partlyUsed.length > 0) batches.push(partlyUsed.splice(0, MAX_RECENT_PACKS));
  for (const batch of batches.filter(({ length }) => length > 0)) {
    const values = new Map();
    const copyValue = async (/** @type {string} */ key) => {
      const value = await readStoredValue(key);
      if (value) values.set(key, value.slice());
    };
    await Promise.all(batch.flatMap(({ keys }) => keys).map(copyValue));
    await writeValues(values, (chunks) =>
      batch.map(({ pack }) => ["pack", "index"].map((kind) => chunks.delete([kind, pack.id]))),
    ).then(
      () => (removedCount += batch.length),
      (error) => isStorageFull(error) || Promise.reject(error),
    );
    packsByKey = null;
  }
  return removedCount;
}

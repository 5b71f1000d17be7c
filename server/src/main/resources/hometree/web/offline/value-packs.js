// Stores the values of a large write as one blob, a pack, and reads ranges of it. IndexedDB gives each
// value over 64 KB a file of its own, which costs far more than its bytes: see journal/phone-speed.md.
import { isStorageFull, runTransaction } from "./database.js";

/** A smaller write stores each value by itself. */
const MIN_PACK_BYTES = 256 << 10;
/** Reading a gap of this length costs as much as a further read. */
const MAX_GAP_BYTES = 256 << 10;

/** @typedef {{id: string, byteCount: number, ranges: Record<string, [start: number, end: number]>}} Pack */

/** @type {Promise<Map<string, Pack>> | null} by the key of a value; another tab may have changed it */
let packsByKey = null;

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
 * Resolves to the value of each of `keys`, or to undefined for one that is missing or unreadable.
 * @param {string[]} keys
 */
export async function readStoredValues(keys) {
  /** @type {Map<string, unknown>} */
  const values = new Map();
  for (const isRetry of [false, true]) {
    const missingKeys = keys.filter((key) => !values.get(key));
    if (missingKeys.length === 0) break;
    if (isRetry || !packsByKey) (packsByKey = indexPacks()).catch(() => (packsByKey = null));
    const packs = await packsByKey;
    const groups = [...Map.groupBy(missingKeys, (key) => packs.get(key) ?? key)];
    const requests = await runTransaction("chunks", "readonly", (chunks) =>
      groups.map(([source]) => {
        const request = chunks.get(typeof source === "string" ? source : ["pack", source.id]);
        // A large value has a file of its own, whose loss must not fail the other reads.
        request.onerror = (event) => event.preventDefault();
        return request;
      }),
    );
    await Promise.all(
      groups.map(async ([source, groupKeys], index) => {
        const value = requests[index]?.error ? undefined : requests[index]?.result;
        if (typeof source === "string") values.set(source, value);
        else if (value instanceof Blob) await readRanges(value, source, groupKeys, values);
      }),
    );
  }
  return keys.map((key) => values.get(key));
}

/**
 * @param {Blob} blob
 * @param {Pack} pack
 * @param {string[]} keys
 * @param {Map<string, unknown>} values receives those that are readable
 */
async function readRanges(blob, { ranges }, keys, values) {
  const items = keys.map((key) => ({
    key,
    start: ranges[key]?.[0] ?? 0,
    end: ranges[key]?.[1] ?? 0,
  }));
  /** @type {{start: number, end: number, items: typeof items}[]} */
  const spans = [];
  for (const item of items.sort((left, right) => left.start - right.start)) {
    const span = spans.at(-1);
    if (span && item.start - span.end <= MAX_GAP_BYTES) {
      span.end = item.end;
      span.items.push(item);
    } else spans.push({ start: item.start, end: item.end, items: [item] });
  }
  await Promise.all(
    spans.map(async (span) => {
      // In Chromium, Blob.arrayBuffer never settles for a slice beyond the end of the file.
      const response = new Response(blob.slice(span.start, span.end));
      const buffer = await response.arrayBuffer().catch(() => null);
      for (const { key, start, end } of span.items)
        values.set(
          key,
          span.items.length === 1 ? buffer : buffer?.slice(start - span.start, end - span.start),
        );
    }),
  );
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
    const buffers = await readStoredValues(keys);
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

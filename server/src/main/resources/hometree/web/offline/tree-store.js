// Keeps the tree in IndexedDB. The object store "chunks" has the values of all parts and the inventory
// of an unfinished sync; the manifest in "state" is the inventory of the last complete one.
import { deleteValues, readValues, runTransaction } from "./database.js";
import { getOwnPath, readOwnerPath } from "./pairing-owner.js";
import { FORMAT, listStoredParts } from "./tree-delta.js";
import { PAGES_MARKER, ValueCache, formatPageKey, isIndexKey } from "./value-cache.js";
import {
  compactPacks,
  deleteValue,
  findPackedValue,
  findUnpackedValue,
  loadPackedKeys,
  readPacks,
  readStoredValue,
  writeValues,
} from "./value-packs.js";

export const MANIFEST_KEY = "tree";
/** Changes with the manifest, and is cheaper to read. */
export const SYNC_TIME_KEY = "sync-millis";
const INVENTORY_KEY = "inventory";
/** Present from a check of the inventory until damage is found. */
const VERIFIED_KEY = "verified";

const MAX_UNUSED_FRACTION = 0.5;
const BATCH_PACKS = 4;
/** A sync's write waits for the transaction that lists the keys of this many ranges. */
const BATCH_RANGES = 128;

/** `isComplete` is false from the page's start, and from any damage, until a check finds every value. */
export const storeState = { isComplete: false };

/** @type {Set<string>} the deleted parts whose values packs may still have */
const unusedPackedIds = new Set();
/** Whether a pack may be mostly unused. */
let hasSparsePacks = false;

/** @type {TreeStore} */
const store = {
  readValue: readStoredValue,
  findIndex: findPackedValue,
  hasIndex: async (key) => (await loadPackedKeys()).has(key),
  findRecord: findUnpackedValue,
  async deleteRecords(prefix) {
    await deleteValues("chunks", [IDBKeyRange.bound([prefix], [prefix, []])]);
  },
  async writeValues(values, inventory) {
    const text = JSON.stringify(inventory);
    await writeValues(values, (chunks) => chunks.put(text, INVENTORY_KEY));
  },
  reportDamage,
};

export const valueCache = new ValueCache(store);

/**
 * Makes the next sync verify its inventory.
 * @param {string} [key] of a damaged value, which then counts as missing
 */
export async function reportDamage(key) {
  storeState.isComplete = false;
  await runTransaction("chunks", "readwrite", (chunks) => [
    key && deleteValue(chunks, key),
    chunks.delete(VERIFIED_KEY),
  ]);
  storeState.isComplete = false; // A check may have ended in the meantime.
}

/** Resolves to false after damage was found, or the browser has emptied the store. */
export async function isStoreVerified() {
  return (await readValues("chunks", VERIFIED_KEY)).length > 0;
}

/**
 * Resolves to the inventory of an unfinished sync, or else to a copy of that of `manifest`.
 * @param {Manifest | null} manifest
 * @returns {Promise<Inventory>}
 */
export async function readInventory(manifest) {
  const [text] = await readValues("chunks", INVENTORY_KEY).catch(ignoreLostValue);
  const inventory = parseStoredJson(text);
  if (inventory?.format === FORMAT) return inventory;
  return { format: FORMAT, vectors: { ...manifest?.vectors }, parts: { ...manifest?.parts } };
}

/**
 * Replaces the manifest, in the transaction that stores its last `values`.
 * @param {Manifest} manifest
 * @param {Map<string, StoredValue>} values
 */
export function publishManifest(manifest, values) {
  return writeValues(values, (chunks) => {
    const state = chunks.transaction.objectStore("state");
    chunks.delete(INVENTORY_KEY);
    state.put(JSON.stringify(manifest), MANIFEST_KEY);
    state.put(manifest.syncMillis, SYNC_TIME_KEY);
  });
}

/**
 * A tree in another format or of another pairing counts as none, and is fetched again.
 * @returns {Promise<Manifest | null>}
 */
export async function readManifest(key = MANIFEST_KEY) {
  const [text] = await readValues("state", key).catch(ignoreLostValue);
  // A new owner is stored before its manifest, so it is read after it.
  if (((await readOwnerPath()) ?? getOwnPath()) !== getOwnPath()) return null;
  const manifest = parseStoredJson(text);
  return key !== MANIFEST_KEY || manifest?.format === FORMAT ? manifest : null;
}

/**
 * Removes the parts that lack a value from `inventory`.
 * @param {Inventory} inventory
 * @param {Inventory[]} [retained] if given, all values that none of them has are deleted
 */
export async function verifyInventory(inventory, retained) {
  // The deletions come first, because a full store refuses any other write.
  if (retained)
    await deleteParts(await findUnusedParts([...(await countStoredValues()).keys()], retained));
  // Damage that a read finds from now on removes the key again.
  await runTransaction("chunks", "readwrite", (chunks) => chunks.put("", VERIFIED_KEY));
  const countsById = await countStoredValues();
  for (const [key, part] of Object.entries(inventory.parts)) {
    if (
      [part, ...(part.segments ?? [])].some((each) => countsById.get(each.id) !== each.valueCount)
    )
      delete inventory.parts[key];
  }
}

/** Resolves to the number of values of each stored part by its ID, without counting indexes. */
export async function countStoredValues() {
  // A concurrent rewrite moves values only out of packs, so this order misses none.
  const keys = new Set(await listPackedKeys());
  for (const ranges = listRangesWithoutPages(keys); ranges.length > 0;) {
    const batch = ranges.splice(0, BATCH_RANGES);
    const requests = await runTransaction("chunks", "readonly", (chunks) =>
      batch.map((range) => chunks.getAllKeys(range)),
    );
    for (const { result } of requests) result.forEach((key) => keys.add(String(key)));
  }
  /** @type {Map<string, number>} */
  const countsById = new Map();
  for (const key of keys) {
    const id = getPartId(key);
    if (isValueKey(key)) countsById.set(id, (countsById.get(id) ?? 0) + (isIndexKey(key) ? 0 : 1));
  }
  return countsById;
}

/**
 * Returns ranges with all keys that are strings, except those of pages: listing a key reads its
 * value, and the pages are half of a large store.
 * @param {Set<string>} packedKeys
 */
function listRangesWithoutPages(packedKeys) {
  const markers = [...packedKeys].filter((key) => key.endsWith(`.${PAGES_MARKER}`)).sort();
  // The keys of a segment's pages lie between that of page 0 and that of their marker.
  const ends = markers.map((key) => formatPageKey({ id: getPartId(key), valueCount: 0 }, 0));
  return ["", ...markers].map((start, index) =>
    IDBKeyRange.bound(start, ends[index] ?? [], true, true),
  );
}

/** @param {string} key */
function isValueKey(key) {
  return key !== INVENTORY_KEY && key !== VERIFIED_KEY;
}

/** @param {string} key of a value */
function getPartId(key) {
  return key.split(" ", 1)[0] ?? "";
}

async function listPackedKeys() {
  return (await readPacks()).flatMap(({ ranges }) => Object.keys(ranges));
}

/**
 * Resolves to those of the parts `ids` that none of `inventories` has. No sync may be running.
 * @param {string[]} ids
 * @param {Inventory[]} inventories
 */
export async function findUnusedParts(ids, inventories) {
  const usedIds = new Set(inventories.flatMap(listStoredParts).map(({ id }) => id));
  const isScoped = inventories.some((inventory) => "isScoped" in inventory && inventory.isScoped);
  const allIds = isScoped ? [...ids, ...(await listPackedKeys()).map(getPartId)] : ids;
  return { ids: new Set(allIds.filter((id) => !usedIds.has(id))), isScoped };
}

/**
 * Deletes the values of parts that nobody reads, except from packs that have others too.
 * @param {{ids: Set<string>, isScoped: boolean}} unused a result of `findUnusedParts`
 */
export async function deleteParts({ ids, isScoped }) {
  if (ids.size === 0) return;
  // A key is an ID, a space and a name. "!" follows the space.
  const ranges = Array.from(ids, (id) => IDBKeyRange.bound(id, `${id}!`, false, true));
  await deleteValues("chunks", ranges);
  const packedIds = Array.from((await loadPackedKeys()).keys(), getPartId);
  const deletedIds = isScoped ? [...ids] : packedIds.filter((id) => ids.has(id));
  if (deletedIds.length === 0) return;
  deletedIds.forEach((id) => unusedPackedIds.add(id));
  hasSparsePacks = true;
  // An entry that has left a limited phone's folders must not stay in a pack.
  await (isScoped ? compactPacks(isUsedKey, 0) : compactPacks(isUsedKey, MAX_UNUSED_FRACTION, 0));
}

/** Rewrites a few packs that are mostly unused, and resolves to whether there were any. */
export async function rewriteSparsePacks() {
  hasSparsePacks &&= (await compactPacks(isUsedKey, MAX_UNUSED_FRACTION, BATCH_PACKS)) > 0;
  return hasSparsePacks;
}

/** @param {string} key */
function isUsedKey(key) {
  return !unusedPackedIds.has(getPartId(key));
}

/** @param {unknown} error */
function ignoreLostValue(error) {
  if (error instanceof DOMException && error.name === "NotReadableError") return [];
  throw error;
}

/**
 * Returns null for a missing or damaged text.
 * @param {unknown} text
 */
function parseStoredJson(text) {
  try {
    return JSON.parse(String(text));
  } catch {
    return null;
  }
}

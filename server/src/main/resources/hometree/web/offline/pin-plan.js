// Finds the files of a pin in one snapshot, and those among them that the phone lacks.
/** @import { StoredListing } from "./stored-listing.js" */
import { hasErrorCode, ignoreErrorCode } from "../core/api.js";
import { mayHaveThumbnail } from "../core/file-types.js";
import { DEVICES_PATH, getParentPath, isWithin, joinPath } from "../core/paths.js";
import { deleteValues, readValues } from "./database.js";
import { updatePin } from "./pin-store.js";
import { findFileKeys, getFileKey, getKeyPrefix, isFileTruncated } from "./stored-files.js";
import { findListedEntry, openListing, resolvePath } from "./stored-listing.js";

/** Eight hash digits and the sequence number 1, before the extension or the end of a name. */
const GROUP_SUFFIX_PATTERN = /~[0-9a-z]{8}1(?=[./]|$)/g;

export class PinPlanner {
  #manifest;
  #storedKeys;
  #storedPrefixes;
  #usedKeys = /** @type {Set<string>} */ (new Set());
  #missingPrefixes = /** @type {Set<string>} */ (new Set());

  /**
   * @param {Manifest} manifest
   * @param {Set<string>} storedKeys
   */
  constructor(manifest, storedKeys) {
    this.#manifest = manifest;
    this.#storedKeys = storedKeys;
    this.#storedPrefixes = new Set([...storedKeys].map(getKeyPrefix));
  }

  /**
   * @param {Stores["pins"]} pin receives its current path and the totals
   * @returns {Promise<{downloads: PinDownload[], keyPrefixes: string[]}>} `keyPrefixes` covers all its files
   */
  async planDownloads(pin) {
    const downloads = [];
    const keyPrefixes = [];
    for await (const entry of iteratePinnedFiles(this.#manifest, pin)) {
      const needed = [
        ...(pin.thumbnails ? [] : ["content"]),
        ...(mayHaveThumbnail(entry) ? ["thumbnail"] : []),
      ];
      const operations = [];
      for (const operation of needed) {
        const keyPrefix = getKeyPrefix(getFileKey(operation, entry));
        keyPrefixes.push(keyPrefix);
        const key = await this.#findKey(operation, entry);
        // Version 0.2.0 did not sync files, so a power loss may have truncated one.
        if (key && (pin.syncMillis || !(await isFileTruncated(key)))) this.#usedKeys.add(key);
        else {
          // Later plans do not repeat the check, and the download may fail or wait for a network.
          if (key) await deleteValues("files", [key]);
          this.#storedKeys.delete(key ?? "");
          this.#missingPrefixes.add(keyPrefix);
          operations.push(operation);
        }
      }
      if (needed.length > 0) pin.file_count++;
      if (needed.includes("content")) pin.total_bytes += entry.size;
      if (operations.includes("content")) pin.missing_bytes += entry.size;
      if (operations.length > 0) downloads.push({ entry, operations });
    }
    pin.queuedCount = downloads.length;
    pin.ready = downloads.length === 0;
    pin.syncMillis = this.#manifest.syncMillis;
    return { downloads, keyPrefixes };
  }

  /** Returns the stored keys that no planned pin needs, except those that await a replacement. */
  listUnusedKeys() {
    return [...this.#storedKeys].filter(
      (key) => !this.#usedKeys.has(key) && !this.#missingPrefixes.has(getKeyPrefix(key)),
    );
  }

  /**
   * @param {string} operation
   * @param {StoredEntry} entry
   */
  async #findKey(operation, entry) {
    const key = getFileKey(operation, entry);
    if (this.#storedKeys.has(key)) return key;
    if (!this.#storedPrefixes.has(getKeyPrefix(key))) return undefined;
    return (await findFileKeys(operation, [entry]))[0];
  }
}

/**
 * Stores every pin under its current path. That can take several rounds, because a pin moves only
 * once another has left its new path.
 * @param {Manifest} manifest
 */
export async function updatePinPaths(manifest) {
  let hasMovedPin = false;
  for (const pin of await readValues("pins")) {
    const oldPath = pin.path;
    await resolveListedPath(manifest, pin).catch(() => null); // The pin's plan reports the error.
    hasMovedPin ||= pin.path !== oldPath;
  }
  if (hasMovedPin) await updatePinPaths(manifest);
}

/**
 * @param {Manifest} manifest
 * @param {Stores["pins"]} pin
 */
async function* iteratePinnedFiles(manifest, pin) {
  const path = await resolveListedPath(manifest, pin);
  const top = await resolvePath(manifest, path);
  if (top.type === "file") yield top;
  else yield* iterateFiles(manifest, await openListing(manifest, path));
}

/**
 * @param {Manifest} manifest
 * @param {StoredListing} listing
 * @returns {AsyncGenerator<StoredEntry>}
 */
async function* iterateFiles(manifest, listing) {
  for await (const entry of listing.iterateEntries()) {
    if (entry.type === "directory") yield* iterateFiles(manifest, listing.openChild(entry));
    else if (entry.type === "file") yield entry;
  }
}

/**
 * A disk entry is pinned by its canonical path, but a limited phone may have it only in a folder.
 * @param {Manifest} manifest
 * @param {Stores["pins"]} pin
 */
async function resolveListedPath(manifest, pin) {
  // In a virtual folder, another disk entry can take the name of the pinned one.
  const listed = isWithin(pin.path, DEVICES_PATH) ? null : await findScopedEntry(manifest, pin);
  if (listed?.device) {
    pin.listedPath = joinPath(listed.parentPath, listed.name);
    if ((await readValues("pins", pin.listedPath)).length === 0)
      await updatePin(pin, pin.listedPath);
    return pin.listedPath;
  }
  try {
    await followRenames(manifest, pin);
    return pin.path;
  } catch (error) {
    const entry = hasErrorCode(error, "not_found") && (await findScopedEntry(manifest, pin));
    if (!entry) throw error;
    return (pin.listedPath = joinPath(entry.parentPath, entry.name));
  }
}

/**
 * Resolves to the entry `pin.entryId` in any listing of a limited phone, or to null.
 * @param {Manifest} manifest
 * @param {Stores["pins"]} pin
 */
async function findScopedEntry(manifest, { entryId, path, listedPath = path }) {
  if (!manifest.isScoped || !entryId) return null;
  const previousListing = await openListing(manifest, getParentPath(listedPath)).catch(
    ignoreErrorCode("not_found"),
  );
  return (await previousListing?.findById(entryId))?.entry ?? findListedEntry(manifest, entryId);
}

/**
 * A group's ID contains its path, in which a name has a suffix while a subfolder has that name.
 * @param {StoredListing} listing
 * @param {string} id
 */
async function findPinnedEntry(listing, id) {
  const match = await listing.findById(id);
  if (match || !id.includes("/")) return match;
  const removeSuffixes = (/** @type {string} */ text) => text.replace(GROUP_SUFFIX_PATTERN, "");
  const groupId = removeSuffixes(id);
  return listing.findEntry((entry) => removeSuffixes(entry.id) === groupId);
}

/**
 * Replaces each name in `pin.path` whose entry was renamed, and stores the pin under that path.
 * @param {Manifest} manifest
 * @param {Stores["pins"]} pin
 */
async function followRenames(manifest, pin) {
  let path = "/";
  const pathIds = [];
  for (const [index, name] of pin.path.split("/").filter(Boolean).entries()) {
    const id = pin.pathIds?.[index];
    const match = id ? await findPinnedEntry(await openListing(manifest, path), id) : null;
    /** @type {StoredEntry} */
    const entry = match?.entry ?? (await resolvePath(manifest, joinPath(path, name)));
    path = joinPath(path, entry.name);
    pathIds.push(entry.id);
  }
  // After a swap of two pinned names, each pin keeps its path.
  const isPathTaken = path !== pin.path && (await readValues("pins", path)).length > 0;
  pin.pathIds = isPathTaken ? [] : pathIds;
  if (path !== pin.path && !isPathTaken) await updatePin(pin, path);
}

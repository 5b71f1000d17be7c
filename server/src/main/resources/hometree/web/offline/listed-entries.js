import { getParentPath } from "../core/paths.js";

const MAX_LISTED_ENTRIES = 30_000;

/**
 * The page asks by ID only for entries that it has listed, so the chunks need no index of IDs.
 * @type {Map<string, StoredEntry>}
 */
export const listedEntries = new Map();

/**
 * @param {StoredEntry[]} entries
 * @param {Manifest | null} manifest the snapshot that `entries` belong to
 */
export function rememberEntries(entries, manifest) {
  for (const entry of entries) {
    listedEntries.delete(entry.id);
    listedEntries.set(entry.id, { ...entry, syncMillis: manifest?.syncMillis });
  }
  for (const id of listedEntries.keys()) {
    if (listedEntries.size <= MAX_LISTED_ENTRIES) break;
    listedEntries.delete(id);
  }
}

/**
 * Keeps the paths of the copies that `details` names, because an edit may extend to them.
 * @param {Details} details
 */
export function rememberCopies(details) {
  for (const { id, path } of details.annotated_copies) {
    const known = listedEntries.get(id);
    const parentPath = getParentPath(path);
    listedEntries.set(id, {
      ...(known ?? { ...details, id, parentPath, syncMillis: undefined }),
      path,
    });
  }
}

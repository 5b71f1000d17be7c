// Searches the stored names for words. Rules are evaluated only by devices.
import { ApiError } from "../core/api.js";
import { getParentPath } from "../core/paths.js";
import { scanChunks } from "./chunk-scan.js";
import { findTableValue, readChunk } from "./chunks.js";

const MAX_MATCHES = 5000;
const RULE_SYNTAX = /[:*?]|(^|\s)([-!#]\S|(OR|AND|NOT)\s)/;

let recentSearch = { key: "", entries: /** @type {StoredEntry[]} */ ([]), isTruncated: false };

/**
 * Resolves to the entries whose name has every word or quoted phrase of `text`, ordered by folder.
 * @param {Manifest} manifest
 * @param {string} text
 * @param {AbortSignal} [signal]
 */
export async function searchNames(manifest, text, signal) {
  if (RULE_SYNTAX.test(text.replace(/"[^"]*"/g, "x"))) {
    throw new ApiError(
      "unreachable",
      `this rule needs device "${manifest.deviceName}", which is unreachable: offline, search for words in names`,
    );
  }
  const key = `${manifest.syncMillis} ${text}`;
  if (recentSearch.key === key) return recentSearch;
  const foldingTable = await readChunk(manifest.folding_chunk);
  const folded = [...text.normalize()]
    .map((character) => foldingTable[character] ?? character)
    .join("");
  const words = [...folded.matchAll(/"([^"]*)"|[^\s"]+/g)].map(([word, phrase]) => phrase ?? word);
  let matchCount = 0;
  const hiddenPaths = /** @type {Set<string>} */ (new Set());
  const isVisible = (/** @type {StoredEntry} */ entry) => !hasAncestorIn(hiddenPaths, entry);
  const matches = /** @type {StoredEntry[][]} */ ([]);
  const tasks = manifest.entry_chunks
    .filter(({ canonical }) => canonical || manifest.isScoped)
    .map(({ hashes }) => ({ hashes, words, includesFolders: manifest.isScoped }));
  await scanChunks(tasks, (/** @type {SearchResult} */ result, index) => {
    signal?.throwIfAborted();
    result.hiddenPaths.forEach((path) => hiddenPaths.add(path));
    matches[index] = result.entries.filter(isVisible);
    matchCount += matches[index].length;
    return matchCount <= MAX_MATCHES;
  });
  // The chunk of a hidden directory can be scanned after that of its content.
  const entries = await omitCopiesOfHiddenFiles(manifest, [
    ...new Map(
      matches
        .flat()
        .filter(isVisible)
        .map((entry) => [entry.id, entry]),
    ).values(),
  ]);
  recentSearch = {
    key,
    entries: entries.slice(0, MAX_MATCHES),
    isTruncated: matchCount > MAX_MATCHES,
  };
  return recentSearch;
}

/**
 * @param {Manifest} manifest
 * @param {StoredEntry[]} entries each has `details` if it or one of its copies is annotated
 */
async function omitCopiesOfHiddenFiles(manifest, entries) {
  const annotatedIds = entries.filter((entry) => entry.details).map((entry) => entry.id);
  const omittedIds = new Set();
  // Adjacent IDs share a cached chunk.
  for (const id of annotatedIds.sort()) {
    /** @type {Details | undefined} */
    const details = await findTableValue(manifest.details_chunks ?? {}, id);
    if (details?.annotated_copies.some((copy) => copy.attributes.hidden === "true"))
      omittedIds.add(id);
  }
  return entries.filter(({ id }) => !omittedIds.has(id));
}

/**
 * @param {Set<string>} paths
 * @param {StoredEntry} entry
 */
function hasAncestorIn(paths, { parentPath }) {
  for (let path = parentPath; path !== "/"; path = getParentPath(path)) {
    if (paths.has(path)) return true;
  }
  return false;
}

// Searches the stored names for words. Rules are evaluated only by devices.
import { ApiError } from "../core/api.js";
import { joinPath } from "../core/paths.js";
import { mapConcurrently } from "../core/tasks.js";
import { decodeEntry, expandColumns, listRuns, readChunk, readChunkText } from "./chunks.js";

const MAX_MATCHES = 5000;
const CONCURRENT_READS = 4;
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
  const matches = await mapConcurrently(
    manifest.entry_chunks,
    CONCURRENT_READS,
    async ({ hash, canonical }) => {
      signal?.throwIfAborted();
      if (matchCount > MAX_MATCHES || !(canonical || manifest.isScoped)) return [];
      const entries = searchChunk(await readChunkText(hash), words, manifest.isScoped);
      matchCount += entries.length;
      return entries;
    },
  );
  const entries = [...new Map(matches.flat().map((entry) => [entry.id, entry])).values()];
  recentSearch = {
    key,
    entries: entries.slice(0, MAX_MATCHES),
    isTruncated: matchCount > MAX_MATCHES,
  };
  return recentSearch;
}

/**
 * @param {string} json
 * @param {string[]} words
 * @param {boolean} includesFolders a limited client may have a file only in a virtual folder
 */
function searchChunk(json, words, includesFolders) {
  const lowerJson = json.toLowerCase();
  const entries = /** @type {StoredEntry[]} */ ([]);
  if (!words.every((word) => /[^ -[\]-~]/.test(word) || lowerJson.includes(word))) return entries;
  const chunk = expandColumns(JSON.parse(json));
  for (const { path, canonical, start, end } of listRuns(chunk)) {
    for (let index = start; index < end && (canonical || includesFolders); index++) {
      const name = chunk.names[index] ?? "";
      const foldedName = chunk.folded_names[index] ?? name.toLowerCase();
      if (words.every((word) => foldedName.includes(word)))
        entries.push({
          ...decodeEntry(chunk, index, path),
          path: canonical ? joinPath(path, name) : undefined,
        });
    }
  }
  return entries;
}

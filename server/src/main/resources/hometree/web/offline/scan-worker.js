// Runs the tasks of chunk-scan.js.
import { joinPath } from "../core/paths.js";
import { findTextEnd, parseIds, parseIntegers, parseRuns } from "./chunk-bytes.js";
import { parseChunk, readChunkBytes } from "./chunks.js";
import { EntryChunk } from "./entry-chunk.js";

/** Estimates the memory that only a full garbage collection would free. */
let garbageBytes = 0;

addEventListener("message", ({ data }) =>
  runTask(data).then(
    (result) => postMessage({ result, garbageBytes }),
    (error) => postMessage({ error }),
  ),
);

/** @param {ScanTask} task */
async function runTask(task) {
  const parts = await Promise.all(task.hashes.map(readChunkBytes));
  parts.forEach((bytes) => (garbageBytes += bytes.length));
  try {
    if ("words" in task) return searchChunk(parts, task.words, task.includesFolders);
    const chunk = new EntryChunk(parts.map("sort" in task ? parseSortColumns : parseAllColumns));
    if ("sort" in task) return chunk.getSortKeys(task.path, task.sort);
    const { start } = chunk.getRange(task.path);
    return task.indexes.map((index) => chunk.decodeEntry(start + index, task.path));
  } finally {
    parts.forEach((bytes) => bytes.buffer.transfer(0)); // Frees them at once.
  }
}

/**
 * @param {Uint8Array} bytes
 * @returns {ChunkColumns}
 */
function parseAllColumns(bytes) {
  garbageBytes += 3 * bytes.length; // The text in UTF-16, and its values.
  return parseChunk(bytes);
}

/**
 * Returns only the columns that `EntryChunk.getSortKeys` needs.
 * @param {Uint8Array} bytes
 */
function parseSortColumns(bytes) {
  const columns = ["copies", "sizes", "modified", "modified_millis", "taken_offsets"].map(
    (name) => [name, parseIntegers(bytes, name)],
  );
  return /** @type {ChunkColumns} */ ({
    runs: parseRuns(bytes),
    ids: parseIds(bytes),
    ...Object.fromEntries(columns),
  });
}

/**
 * @param {Uint8Array[]} parts the JSON of a chunk and of its bases
 * @param {string[]} words
 * @param {boolean} includesFolders a limited client may have a file only in a virtual folder
 */
function searchChunk(parts, words, includesFolders) {
  const result = /** @type {SearchResult} */ ({ entries: [], hiddenPaths: [] });
  // JSON may escape any character but these.
  const plainWords = words.filter((word) => /^[ -[\]-~]*$/.test(word));
  const containsAll = (/** @type {string[]} */ texts) =>
    parts.some((bytes) => texts.every((text) => findTextEnd(bytes, text) >= 0));
  if (!containsAll(plainWords) && !containsAll(['"hidden":true'])) return result;
  const chunk = new EntryChunk(parts.map(parseAllColumns));
  for (const { path, canonical, start, end } of chunk.runs) {
    for (let index = start; index < end && (canonical || includesFolders); index++) {
      if (chunk.isHidden(index)) {
        result.hiddenPaths.push(joinPath(path, chunk.getName(index)));
        continue;
      }
      const foldedName = chunk.getFoldedName(index);
      const foldedDisplayName = chunk.getFoldedDisplayName(index);
      if (!words.every((word) => foldedName.includes(word) || foldedDisplayName.includes(word)))
        continue;
      const entry = chunk.decodeEntry(index, path);
      result.entries.push({
        ...entry,
        name: entry.details?.display_name ?? entry.name,
        path: canonical ? joinPath(path, entry.name) : undefined,
      });
    }
  }
  return result;
}

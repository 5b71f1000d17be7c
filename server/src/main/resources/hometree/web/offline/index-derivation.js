// Derives the indexes of a segment from its pages; see segment-indexes.js.
/** @import { NameKeys } from "./name-keys.js" */
import { MAX_SIZE_WORD, encodeRuns } from "./key-runs.js";
import { hashString } from "./name-keys.js";
import { addTrigrams, createTrigramFilters } from "./name-trigrams.js";
import { PAGE_ROWS } from "./row-cursor.js";
import { openNames, openNumbers } from "./row-segment.js";
import { DAY_SECONDS } from "./rule-ranges.js";

/**
 * Returns the sections of the indexes `hash`, `name0` and `trigrams`.
 * @param {PageColumns[]} pages
 * @param {number} rowCount
 * @param {NameKeys} nameKeys
 */
export function deriveNameIndexes(pages, rowCount, nameKeys) {
  const [hashes, firstWords] = [new Float64Array(rowCount), new Float64Array(rowCount)];
  const trigrams = createTrigramFilters(rowCount);
  pages.map(openNames).forEach((cursor, page) => {
    const end = Math.min(rowCount, (page + 1) * PAGE_ROWS);
    for (let index = page * PAGE_ROWS; index < end; index++) {
      cursor.readNext();
      nameKeys.loadName(cursor);
      hashes[index] = nameKeys.computeHash();
      firstWords[index] = nameKeys.computeWord(0);
      addTrigrams(trigrams, index, nameKeys.searchForm, nameKeys.searchLength);
    }
  });
  return [[hashes], encodeRuns(firstWords), [trigrams]];
}

/**
 * Returns the sections of the indexes `size`, `taken`, `modified` and `kind`.
 * @param {PageColumns[]} pages
 * @param {number} rowCount
 */
export function deriveNumberIndexes(pages, rowCount) {
  const [sizes, kinds] = [new Uint32Array(rowCount), new Int32Array(rowCount)];
  const [takenDays, modifiedDays] = [new Int32Array(rowCount), new Int32Array(rowCount)];
  pages.map(openNumbers).forEach((cursor, page) => {
    const kindHashes = Int32Array.from(cursor.kinds, hashString);
    const end = Math.min(rowCount, (page + 1) * PAGE_ROWS);
    for (let index = page * PAGE_ROWS; index < end; index++) {
      cursor.readNext();
      sizes[index] = Math.min(cursor.size, MAX_SIZE_WORD);
      takenDays[index] = Math.floor((cursor.seconds + cursor.takenOffset) / DAY_SECONDS);
      modifiedDays[index] = Math.floor(cursor.seconds / DAY_SECONDS);
      kinds[index] = kindHashes[cursor.kindIndex] ?? 0;
    }
  });
  return [sizes, takenDays, modifiedDays, kinds].map(encodeRuns);
}

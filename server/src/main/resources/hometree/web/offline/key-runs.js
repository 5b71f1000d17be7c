// A segment's key indexes have one number, a word, for each row, in runs of equal words. Rows with
// different words are ordered as those are, so a sort or a rule reads pages only for the ties.
import { BLOCK_LENGTH } from "./block-values.js";
import { countBelow } from "./sorted-arrays.js";
import { viewSection } from "./stored-value.js";

/** The word of every size from this on. */
export const MAX_SIZE_WORD = 2 ** 32 - 1;

/**
 * By the name of an index. `name0` has the first word of each name's key, `taken` and `modified` days
 * since 1970, and `kind` the result of `hashString`.
 * @type {Record<KeyName, ArrayType<Float64Array | Int32Array | Uint32Array>>}
 */
const WORD_TYPES = {
  name0: Float64Array,
  size: Uint32Array,
  taken: Int32Array,
  modified: Int32Array,
  kind: Int32Array,
};

/** The ends of runs that have one row each. */
const UNIT_ENDS = new Uint16Array(BLOCK_LENGTH).map((_, index) => index + 1);
/** The results of this module are valid until its next call. */
const [selectedWords, selectedEnds] = [
  new Float64Array(BLOCK_LENGTH),
  new Uint16Array(BLOCK_LENGTH),
];
const runWords = new Float64Array(BLOCK_LENGTH);
let slotWords = new Float64Array(0);

/**
 * Returns the sections of an index, and overwrites `words`. Short runs are not worth their ends.
 * @param {Float64Array | Int32Array | Uint32Array} words by row
 */
export function encodeRuns(words) {
  let count = 1;
  for (let index = 1; index < words.length; index++) if (words[index] !== words[index - 1]) count++;
  if (count * (words.BYTES_PER_ELEMENT + UNIT_ENDS.BYTES_PER_ELEMENT) >= words.byteLength)
    return [words, new Uint16Array(0)];
  const ends = new Uint16Array(count);
  for (let index = 0, run = 0; index < words.length; index++) {
    if (index + 1 < words.length && words[index] === words[index + 1]) continue;
    words[run] = words[index] ?? 0;
    ends[run++] = index + 1;
  }
  return [words.subarray(0, count), ends];
}

/**
 * Returns the runs of `rows` in one block. An end is an index into `rows`.
 * @param {KeyName} name
 * @param {StoredValue[]} indexes of the block's segments
 * @param {Uint16Array | Uint32Array} slots by rank; empty if they equal the ranks
 * @param {Uint32Array} rows ascending
 * @param {number} firstRow the row of rank 0
 * @returns {KeyRuns}
 */
export function selectRuns(name, indexes, slots, rows, firstRow) {
  const [firstIndex] = indexes;
  const count =
    slots.length === 0 && firstIndex
      ? intersectRuns(loadRuns(name, firstIndex), rows, firstRow)
      : gatherRuns(expandRuns(name, indexes), slots, rows, firstRow);
  return { words: selectedWords, ends: selectedEnds, count };
}

/**
 * Copies the words to `runWords`, so that each loop over them sees one type, and returns the ends.
 * @param {KeyName} name
 * @param {StoredValue} index
 */
function loadRuns(name, index) {
  const words = viewSection(index, 0, WORD_TYPES[name]);
  const ends = viewSection(index, 1, Uint16Array);
  runWords.set(words);
  return ends.length > 0 ? ends : UNIT_ENDS.subarray(0, words.length);
}

/**
 * @param {Uint16Array} ends of `runWords`
 * @param {Uint32Array} rows
 * @param {number} firstRow
 */
function intersectRuns(ends, rows, firstRow) {
  let count = 0;
  for (let index = 0, run = 0; index < rows.length; run++) {
    const rank = (rows[index] ?? 0) - firstRow;
    if ((ends[run] ?? 0) <= rank) run = countBelow(ends, rank + 1);
    const end = ends[run] ?? 0;
    // A listing mostly has a run whole.
    const wholeIndex = index + end - rank;
    if (wholeIndex <= rows.length && rows[wholeIndex - 1] === firstRow + end - 1)
      index = wholeIndex;
    else while (index < rows.length && (rows[index] ?? 0) < firstRow + end) index++;
    selectedWords[count] = runWords[run] ?? 0;
    selectedEnds[count++] = index;
  }
  return count;
}

/**
 * Returns the word of each slot.
 * @param {KeyName} name
 * @param {StoredValue[]} indexes
 */
function expandRuns(name, indexes) {
  if (slotWords.length < indexes.length * BLOCK_LENGTH)
    slotWords = new Float64Array(indexes.length * BLOCK_LENGTH);
  let slot = 0;
  for (const index of indexes) {
    const [ends, firstSlot, words] = [loadRuns(name, index), slot, slotWords];
    for (let run = 0; run < ends.length; run++) {
      const word = runWords[run] ?? 0;
      for (const end = firstSlot + (ends[run] ?? 0); slot < end; slot++) words[slot] = word;
    }
  }
  return slotWords;
}

/**
 * @param {Float64Array} words by slot
 * @param {Uint16Array | Uint32Array} slots
 * @param {Uint32Array} rows
 * @param {number} firstRow
 */
function gatherRuns(words, slots, rows, firstRow) {
  let count = 0;
  for (let index = 0; index < rows.length; index++) {
    const word = words[slots[(rows[index] ?? 0) - firstRow] ?? 0] ?? 0;
    if (count === 0 || word !== selectedWords[count - 1]) selectedWords[count++] = word;
    selectedEnds[count - 1] = index + 1;
  }
  return count;
}

// Reads and filters the sort keys of the rows of a listing; see key-runs.js.
/** @import { StoredTree } from "./stored-tree.js" */
import { BLOCK_LENGTH } from "./block-values.js";
import { countBelow } from "./sorted-arrays.js";

const blockSelection = new Uint32Array(BLOCK_LENGTH);

/**
 * Resolves to the results of `visitRuns`, in the order of the blocks.
 * @template Result
 * @param {StoredTree} tree
 * @param {KeyName} name
 * @param {Uint32Array} rows ascending
 * @param {(runs: KeyRuns, blockRows: Uint32Array, start: number) => Result} visitRuns `start` is
 *     the index of `blockRows` in `rows`
 */
export function mapKeyRuns(tree, name, rows, visitRuns) {
  return tree.mapBlocks((block, { firstRow, endRow }) => {
    const start = countBelow(rows, firstRow);
    const blockRows = rows.subarray(start, countBelow(rows, endRow));
    return block.visitKeyRuns(name, blockRows, firstRow, (runs) =>
      visitRuns(runs, blockRows, start),
    );
  }, rows);
}

/**
 * Resolves to the exact values, from the pages.
 * @param {StoredTree} tree
 * @param {NumberName} name
 * @param {Uint32Array} rows ascending
 */
export async function readNumbers(tree, name, rows) {
  const numbers = new Float64Array(rows.length);
  await tree.mapRanks(rows, (block, ranks, start) =>
    block.visitNumbers(ranks, (cursor, index) => (numbers[start + index] = cursor.getNumber(name))),
  );
  return numbers;
}

/**
 * @param {StoredTree} tree
 * @param {KeyName} name
 * @param {Uint32Array} rows ascending
 */
export async function readIndexWords(tree, name, rows) {
  const result = new Float64Array(rows.length);
  await mapKeyRuns(tree, name, rows, ({ words, ends, count }, _, start) => {
    for (let run = 0, index = start; run < count; run++) {
      for (const end = start + (ends[run] ?? 0); index < end; index++)
        result[index] = words[run] ?? 0;
    }
  });
  return result;
}

/**
 * Counts the rows whose words are less than `low`, and selects those up to `high`.
 * @param {StoredTree} tree
 * @param {KeyName} name
 * @param {Uint32Array} rows ascending
 * @param {number} low
 * @param {number} high
 */
export async function selectIndexRange(tree, name, rows, low, high) {
  const parts = await mapKeyRuns(tree, name, rows, (runs, blockRows) =>
    filterRuns(runs, blockRows, low, high),
  );
  const selected = new Uint32Array(parts.reduce((sum, part) => sum + part.selected.length, 0));
  let [lessCount, offset] = [0, 0];
  for (const part of parts) {
    selected.set(part.selected, offset);
    offset += part.selected.length;
    lessCount += part.lessCount;
  }
  return { lessCount, selected };
}

/**
 * @param {KeyRuns} runs
 * @param {Uint32Array} rows
 * @param {number} low
 * @param {number} high
 */
function filterRuns({ words, ends, count }, rows, low, high) {
  let lessCount = 0;
  let length = 0;
  for (let run = 0, start = 0; run < count; run++) {
    const word = words[run] ?? 0;
    const end = ends[run] ?? 0;
    if (word < low) lessCount += end - start;
    else if (word <= high) for (; start < end; start++) blockSelection[length++] = rows[start] ?? 0;
    start = end;
  }
  return { lessCount, selected: blockSelection.slice(0, length) };
}

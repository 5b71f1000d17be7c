// Counts the rows of a listing by the month in which they were taken, as the device's `MonthCounts`.
/** @import { StoredTree } from "./stored-tree.js" */
import { DAY_MILLIS } from "./rule-ranges.js";
import { partitionRows } from "./sorted-arrays.js";
import { formatMillis } from "./time-format.js";

const DAY_SECONDS = DAY_MILLIS / 1000;

/** @type {WeakMap<Uint32Array, MonthCount[]>} */
const countsByRows = new WeakMap();

/**
 * Resolves to the positive counts, oldest first. Directories are not counted.
 * @param {StoredTree} tree
 * @param {Uint32Array} rows
 */
export async function countMonths(tree, rows) {
  const counts = countsByRows.get(rows) ?? (await computeCounts(tree, rows));
  countsByRows.set(rows, counts);
  return counts;
}

/**
 * @param {StoredTree} tree
 * @param {Uint32Array} rows
 */
async function computeCounts(tree, rows) {
  const [, files = rows] = partitionRows(rows, await tree.listMembers("directories", rows));
  const seconds = await tree.readKeys("taken", files);
  /** @type {Map<number, number>} */
  const countsByDay = new Map();
  // Neighboring rows are mostly of one day.
  for (let start = 0, end = 0; start < seconds.length; start = end) {
    const day = Math.floor((seconds[start] ?? 0) / DAY_SECONDS);
    while (Math.floor((seconds[end] ?? NaN) / DAY_SECONDS) === day) end++;
    countsByDay.set(day, (countsByDay.get(day) ?? 0) + end - start);
  }
  /** @type {Map<string, number>} */
  const countsByMonth = new Map();
  for (const day of new Float64Array(countsByDay.keys()).sort()) {
    const month = formatMillis(day * DAY_MILLIS).slice(0, "2016-07".length);
    countsByMonth.set(month, (countsByMonth.get(month) ?? 0) + (countsByDay.get(day) ?? 0));
  }
  return Array.from(countsByMonth, ([month, count]) => ({ month, count }));
}

// Counts the rows of a listing by the month in which they were taken, as the device's `MonthCounts`.
/** @import { StoredTree } from "./stored-tree.js" */
import { mapKeyRuns } from "./key-scans.js";
import { DAY_MILLIS } from "./rule-ranges.js";
import { formatMillis } from "./time-format.js";

const MIN_MONTH_DAYS = 28;

/** @type {WeakMap<Uint32Array, MonthCount[]>} */
const countsByRows = new WeakMap();

/**
 * Resolves to the positive counts, oldest first.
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
  /** @type {Map<number, number>} */
  const countsByDay = new Map();
  await mapKeyRuns(tree, "taken", rows, ({ words, ends, count }) => {
    for (let run = 0, start = 0; run < count; start = ends[run++] ?? 0) {
      const day = (words[run] ?? 0) | 0;
      countsByDay.set(day, (countsByDay.get(day) ?? 0) + (ends[run] ?? 0) - start);
    }
  });
  /** @type {Map<string, number>} */
  const countsByMonth = new Map();
  let [month, nextMonthDay] = ["", -Infinity];
  for (const day of new Float64Array(countsByDay.keys()).sort()) {
    if (day >= nextMonthDay) {
      const date = formatMillis(day * DAY_MILLIS);
      month = date.slice(0, "2016-07".length);
      // Formatting each day takes longer than counting. Times before the year 1 format as its start.
      const dayOfMonth = month === "0001-01" ? MIN_MONTH_DAYS : Number(date.slice(8, 10));
      nextMonthDay = day + 1 + Math.max(0, MIN_MONTH_DAYS - dayOfMonth);
    }
    countsByMonth.set(month, (countsByMonth.get(month) ?? 0) + (countsByDay.get(day) ?? 0));
  }
  return Array.from(countsByMonth, ([month, count]) => ({ month, count }));
}

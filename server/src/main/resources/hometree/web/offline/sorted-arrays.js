// Binary searches, and sets of rows as arrays in ascending order.

/**
 * Returns the least index below `length` that `isReached` accepts, or `length`.
 * @param {number} length
 * @param {(index: number) => boolean} isReached monotonic
 */
export function findFirstIndex(length, isReached) {
  let [start, end] = [0, length];
  while (start < end) {
    const middle = (start + end) >>> 1;
    if (isReached(middle)) end = middle;
    else start = middle + 1;
  }
  return start;
}

/**
 * Returns the number of `values` that are less than `bound`, which is from `start` to `end`.
 * @param {ArrayLike<number>} values
 * @param {number} bound
 */
export function countBelow(values, bound, start = 0, end = values.length) {
  while (start < end) {
    const middle = (start + end) >>> 1;
    if ((values[middle] ?? 0) < bound) start = middle + 1;
    else end = middle;
  }
  return start;
}

/**
 * @param {Uint32Array} rows
 * @param {number} row
 */
export function hasRow(rows, row) {
  return rows[countBelow(rows, row)] === row;
}

/** @param {Iterable<number>} rows */
export function createRowSet(rows) {
  return new Uint32Array(new Set(rows)).sort();
}

/**
 * @param {Uint32Array} rows
 * @param {Map<number, boolean>} membershipByRow
 */
export function changeMembers(rows, membershipByRow) {
  if (membershipByRow.size === 0) return rows;
  const result = new Uint32Array(rows.length + membershipByRow.size);
  let [start, length] = [0, 0];
  for (const row of [...createRowSet(membershipByRow.keys()), Infinity]) {
    const end = countBelow(rows, row);
    result.set(rows.subarray(start, end), length);
    length += end - start;
    start = rows[end] === row ? end + 1 : end;
    if (membershipByRow.get(row)) result[length++] = row;
  }
  return result.subarray(0, length);
}

/**
 * Returns those of `rows` that are in `others`, and the rest.
 * @param {Uint32Array} rows
 * @param {Uint32Array} others
 * @returns {[Uint32Array, Uint32Array]}
 */
export function partitionRows(rows, others) {
  const common = [];
  for (let index = 0, otherIndex = 0; index < rows.length && otherIndex < others.length;) {
    const row = rows[index] ?? 0;
    const other = others[otherIndex] ?? 0;
    // Rows are distinct integers, which bounds how far ahead one can be.
    if (row < other)
      index = countBelow(rows, other, index, Math.min(rows.length, index + other - row));
    else if (other < row)
      otherIndex = countBelow(
        others,
        row,
        otherIndex,
        Math.min(others.length, otherIndex + row - other),
      );
    else common.push(rows[index++] ?? 0);
  }
  if (common.length === 0) return [new Uint32Array(0), rows];
  const rest = changeMembers(rows, new Map(common.map((row) => [row, false])));
  return [new Uint32Array(common), rest];
}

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
 * Returns the number of `values` that are less than `bound`.
 * @param {ArrayLike<number>} values
 * @param {number} bound
 */
export function countBelow(values, bound) {
  return findFirstIndex(values.length, (index) => (values[index] ?? 0) >= bound);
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
  return Uint32Array.from(new Set(rows)).sort();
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
  const [smaller, larger] = rows.length < others.length ? [rows, others] : [others, rows];
  const common = smaller.filter((row) => hasRow(larger, row));
  return [common, changeMembers(rows, new Map(Array.from(common, (row) => [row, false])))];
}

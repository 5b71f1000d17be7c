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
  const common = [];
  for (let index = 0, otherIndex = 0; index < rows.length && otherIndex < others.length;) {
    const difference = (rows[index] ?? 0) - (others[otherIndex] ?? 0);
    if (difference === 0) common.push(rows[index] ?? 0);
    if (difference <= 0) index++;
    if (difference >= 0) otherIndex++;
  }
  if (common.length === 0) return [new Uint32Array(0), rows];
  const rest = new Uint32Array(rows.length - common.length);
  for (let index = 0, commonIndex = 0; index < rows.length; index++) {
    if (commonIndex < common.length && rows[index] === common[commonIndex]) commonIndex++;
    else rest[index - commonIndex] = rows[index] ?? 0;
  }
  return [new Uint32Array(common), rest];
}

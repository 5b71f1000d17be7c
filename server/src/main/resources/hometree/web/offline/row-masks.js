// A mask is a set of rows, with one bit for each row of a snapshot.

/** @param {number} rowCount */
export function createMask(rowCount) {
  return new Int32Array(Math.ceil(rowCount / 32));
}

/**
 * @param {Mask} mask
 * @param {number} row
 */
export function hasBit(mask, row) {
  return ((mask[row >>> 5] ?? 0) & (1 << row)) !== 0;
}

/**
 * @param {Mask} mask
 * @param {number} row
 */
export function setBit(mask, row, isSet = true) {
  const word = mask[row >>> 5] ?? 0;
  mask[row >>> 5] = isSet ? word | (1 << row) : word & ~(1 << row);
}

/**
 * @param {Mask} mask
 * @param {number} start
 * @param {number} end
 */
export function setRange(mask, start, end) {
  for (let row = start; row < end; row = (row | 31) + 1) {
    const bits = end - row >= 32 ? -1 : ~(-1 << (end - row));
    mask[row >>> 5] = (mask[row >>> 5] ?? 0) | (bits << row);
  }
}

/**
 * Returns true if `mask` has a row from `start` to `end`, and perhaps also for one just outside.
 * @param {Mask} mask
 * @param {number} start
 * @param {number} end
 */
export function mayHaveRow(mask, start, end) {
  for (let index = start >>> 5; index * 32 < end; index++) if (mask[index] !== 0) return true;
  return false;
}

/** @type {(target: Mask, mask: Mask) => Mask} */
export function intersectMask(target, mask) {
  for (let index = 0; index < target.length; index++)
    target[index] = (target[index] ?? 0) & (mask[index] ?? 0);
  return target;
}

/** @type {(target: Mask, mask: Mask) => Mask} */
export function subtractMask(target, mask) {
  for (let index = 0; index < target.length; index++)
    target[index] = (target[index] ?? 0) & ~(mask[index] ?? 0);
  return target;
}

/** @type {(target: Mask, mask: Mask) => Mask} */
export function uniteMask(target, mask) {
  for (let index = 0; index < target.length; index++)
    target[index] = (target[index] ?? 0) | (mask[index] ?? 0);
  return target;
}

/** @param {Mask} mask */
export function listRows(mask) {
  let count = 0;
  for (let index = 0; index < mask.length; index++)
    for (let bits = mask[index] ?? 0; bits !== 0; bits &= bits - 1) count++;
  const rows = new Uint32Array(count);
  for (let index = 0, offset = 0; offset < count; index++) {
    for (let bits = mask[index] ?? 0; bits !== 0; bits &= bits - 1)
      rows[offset++] = index * 32 + 31 - Math.clz32(bits & -bits);
  }
  return rows;
}

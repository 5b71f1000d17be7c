// The format of each value of the stored tree: a checksum, and sections that typed arrays can view.
const ALIGNMENT = 8;
const HASH_MULTIPLIER = 0x9e3779b1;

/**
 * @param {number} hash
 * @param {number} value
 */
export function mixHash(hash, value) {
  const product = Math.imul(hash ^ value, HASH_MULTIPLIER);
  return product ^ (product >>> 15);
}

/**
 * @param {ArrayBufferView[]} sections
 * @returns {StoredValue}
 */
export function packSections(sections) {
  let offset = alignLength(4 * (2 + sections.length));
  const buffer = new ArrayBuffer(
    sections.reduce((sum, { byteLength }) => sum + alignLength(byteLength), offset),
  );
  const words = new Int32Array(buffer);
  const bytes = new Uint8Array(buffer);
  words.set([sections.length, ...sections.map(({ byteLength }) => byteLength)], 1);
  for (const section of sections) {
    bytes.set(new Uint8Array(section.buffer, section.byteOffset, section.byteLength), offset);
    offset += alignLength(section.byteLength);
  }
  return bytes;
}

/**
 * Writes the checksum of a value that is stored by itself, and returns that value.
 * @param {StoredValue} value
 */
export function sealValue(value) {
  const words = new Int32Array(value.buffer);
  words[0] = computeChecksum(words);
  return value;
}

/**
 * Returns whether `value` is an intact result of `sealValue`.
 * @param {StoredValue} value
 */
export function isIntact({ buffer, byteOffset, length }) {
  if (length % ALIGNMENT !== 0 || byteOffset % ALIGNMENT !== 0) return false;
  const words = new Int32Array(buffer, byteOffset, length / 4);
  return words[0] === computeChecksum(words);
}

/**
 * @template View
 * @param {StoredValue} value
 * @param {number} index
 * @param {ArrayType<View>} type
 */
export function viewSection({ buffer, byteOffset, length }, index, type) {
  const words = new Int32Array(buffer, byteOffset, length / 4);
  let offset = byteOffset + alignLength(4 * (2 + (words[1] ?? 0)));
  for (let other = 0; other < index; other++) offset += alignLength(words[2 + other] ?? 0);
  return new type(buffer, offset, (words[2 + index] ?? 0) / type.BYTES_PER_ELEMENT);
}

/**
 * Returns `count` sections as bytes, from the section `start` on.
 * @param {StoredValue} value
 * @param {number} start
 * @param {number} count
 */
export function viewSections({ buffer, byteOffset, length }, start, count) {
  const words = new Int32Array(buffer, byteOffset, length / 4);
  const sections = [];
  let offset = byteOffset + alignLength(4 * (2 + (words[1] ?? 0)));
  for (let index = 0; index < start + count; index++) {
    const byteCount = words[2 + index] ?? 0;
    if (index >= start) sections.push(new Uint8Array(buffer, offset, byteCount));
    offset += alignLength(byteCount);
  }
  return sections;
}

/** @param {number} length */
function alignLength(length) {
  return Math.ceil(length / ALIGNMENT) * ALIGNMENT;
}

/**
 * Two chains of multiplications run at once, and a value has an even number of words.
 * @param {Int32Array} words
 */
function computeChecksum(words) {
  let even = words.length + 1;
  let odd = words[1] ?? 0;
  for (let index = 2; index < words.length; index += 2) {
    even = mixHash(even, words[index] ?? 0);
    odd = mixHash(odd, words[index + 1] ?? 0);
  }
  return mixHash(mixHash(0, even), odd);
}

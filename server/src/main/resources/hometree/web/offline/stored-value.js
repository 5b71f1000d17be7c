// The format of each value of the stored tree: a checksum, and sections that typed arrays can view.
const ALIGNMENT = 8;
const HASH_MULTIPLIER = 0x9e3779b1;

/**
 * As `SegmentEncoder.mixHash` on the device.
 * @param {number} hash
 * @param {number} value
 */
export function mixHash(hash, value) {
  const product = Math.imul(hash ^ value, HASH_MULTIPLIER);
  return product ^ (product >>> 15);
}

/** @param {ArrayBufferView[]} sections */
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
  words[0] = computeChecksum(words);
  return buffer;
}

/**
 * Returns whether `value` is an intact result of `packSections`.
 * @param {unknown} value
 * @returns {value is ArrayBuffer}
 */
export function isIntact(value) {
  if (!(value instanceof ArrayBuffer) || value.byteLength % ALIGNMENT !== 0) return false;
  const words = new Int32Array(value);
  return words[0] === computeChecksum(words);
}

/**
 * @template View
 * @param {ArrayBuffer} value
 * @param {number} index
 * @param {{BYTES_PER_ELEMENT: number, new (buffer: ArrayBuffer, offset: number, length: number): View}} type
 */
export function viewSection(value, index, type) {
  const words = new Int32Array(value);
  let offset = alignLength(4 * (2 + (words[1] ?? 0)));
  for (let other = 0; other < index; other++) offset += alignLength(words[2 + other] ?? 0);
  return new type(value, offset, (words[2 + index] ?? 0) / type.BYTES_PER_ELEMENT);
}

/** @param {number} length */
function alignLength(length) {
  return Math.ceil(length / ALIGNMENT) * ALIGNMENT;
}

/** @param {Int32Array} words */
function computeChecksum(words) {
  let hash = words.length + 1;
  for (let index = 1; index < words.length; index++) hash = mixHash(hash, words[index] ?? 0);
  return hash;
}

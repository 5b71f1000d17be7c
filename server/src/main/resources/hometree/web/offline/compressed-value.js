// A value whose last sections are stored as the device has compressed them, because each byte that a
// sync inflates and stores costs more than inflating it for a read.
import { packSections, viewSection } from "./stored-value.js";

/**
 * @param {ArrayBufferView[]} sections the first ones, which are not compressed
 * @param {number[]} lengths of the other sections
 * @param {Uint8Array} payload those sections as one zlib stream
 */
export function packCompressedValue(sections, lengths, payload) {
  return packSections([new Uint32Array([sections.length, ...lengths]), payload, ...sections]);
}

/**
 * Resolves to the value with all of its sections.
 * @param {StoredValue} value a result of `packCompressedValue`
 */
export async function inflateValue(value) {
  const [plainCount = 0, ...lengths] = viewSection(value, 0, Uint32Array);
  const sections = Array.from({ length: plainCount }, (_, index) =>
    viewSection(value, 2 + index, Uint8Array),
  );
  const byteCount = lengths.reduce((sum, length) => sum + length, 0);
  const bytes = await inflateBytes(viewSection(value, 1, Uint8Array), byteCount);
  let offset = 0;
  for (const length of lengths) sections.push(bytes.subarray(offset, (offset += length)));
  return packSections(sections);
}

/**
 * @param {Uint8Array} payload a zlib stream
 * @param {number} byteCount of the result
 */
async function inflateBytes(payload, byteCount) {
  const { readable, writable } = new DecompressionStream("deflate");
  const writer = writable.getWriter();
  // The reader gets the same failure.
  writer.write(/** @type {Uint8Array<ArrayBuffer>} */ (payload)).catch(() => null);
  writer.close().catch(() => null);
  const [reader, bytes] = [readable.getReader(), new Uint8Array(byteCount)];
  for (let offset = 0, piece; (piece = (await reader.read()).value); offset += piece.length)
    bytes.set(piece, offset);
  return bytes;
}

// Applies what the device's `BytePatch` writes.
import { ByteReader } from "./byte-reader.js";

/**
 * @param {Uint8Array} base
 * @param {Uint8Array} patch
 */
export function applyPatch(base, patch) {
  const reader = new ByteReader(patch);
  const target = new Uint8Array(reader.readVarint());
  for (let [targetEnd, baseEnd] = [0, 0]; ;) {
    const literal = reader.readBytes();
    target.set(literal, targetEnd);
    targetEnd += literal.length;
    if (!reader.hasRemaining()) return target;
    const length = reader.readVarint();
    baseEnd += reader.readSignedVarint() + length;
    target.set(base.subarray(baseEnd - length, baseEnd), targetEnd);
    targetEnd += length;
  }
}

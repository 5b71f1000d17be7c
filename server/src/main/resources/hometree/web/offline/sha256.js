// SHA-256 (FIPS 180-4) of a stream of any size. `crypto.subtle.digest` needs all bytes in memory.
const BLOCK_BYTES = 64;

const PRIMES = Array.from({ length: 310 }, (_, index) => index + 2).filter((value, _, values) =>
  values.every((divisor) => divisor >= value || value % divisor !== 0),
);
const getFractionBits = (/** @type {number} */ root) => ((root % 1) * 2 ** 32) | 0;
const INITIAL_STATE = PRIMES.slice(0, 8).map((prime) => getFractionBits(Math.sqrt(prime)));
const ROUND_CONSTANTS = Int32Array.from(PRIMES, (prime) => getFractionBits(Math.cbrt(prime)));

/**
 * Resolves to the digest of `stream` in hexadecimal.
 * @param {ReadableStream<Uint8Array>} stream
 */
export async function computeSha256(stream) {
  const state = Int32Array.from(INITIAL_STATE);
  let remainder = new Uint8Array();
  const appendBytes = (/** @type {Uint8Array} */ bytes) => {
    const joined = new Uint8Array(remainder.length + bytes.length);
    joined.set(remainder);
    joined.set(bytes, remainder.length);
    const blockedLength = joined.length - (joined.length % BLOCK_BYTES);
    compressBlocks(state, new DataView(joined.buffer, 0, blockedLength));
    remainder = joined.slice(blockedLength);
  };
  let size = 0;
  const reader = stream.getReader();
  for (let bytes; (bytes = (await reader.read()).value); size += bytes.length) appendBytes(bytes);
  const padding = new Uint8Array(Math.ceil((size + 9) / BLOCK_BYTES) * BLOCK_BYTES - size);
  padding[0] = 0x80;
  new DataView(padding.buffer).setBigUint64(padding.length - 8, BigInt(size) * 8n);
  appendBytes(padding);
  return Array.from(state, (word) => (word >>> 0).toString(16).padStart(8, "0")).join("");
}

/**
 * @param {Int32Array} state
 * @param {DataView} blocks
 */
function compressBlocks(state, blocks) {
  const schedule = new Int32Array(64);
  for (let offset = 0; offset < blocks.byteLength; offset += BLOCK_BYTES) {
    for (let index = 0; index < 16; index++) schedule[index] = blocks.getInt32(offset + 4 * index);
    for (let index = 16; index < 64; index++) {
      const x = schedule[index - 15] ?? 0;
      const y = schedule[index - 2] ?? 0;
      const sigma0 = rotateRight(x, 7) ^ rotateRight(x, 18) ^ (x >>> 3);
      const sigma1 = rotateRight(y, 17) ^ rotateRight(y, 19) ^ (y >>> 10);
      schedule[index] = (schedule[index - 16] ?? 0) + sigma0 + (schedule[index - 7] ?? 0) + sigma1;
    }
    let [a = 0, b = 0, c = 0, d = 0, e = 0, f = 0, g = 0, h = 0] = state;
    for (let index = 0; index < 64; index++) {
      const sum0 = rotateRight(a, 2) ^ rotateRight(a, 13) ^ rotateRight(a, 22);
      const sum1 = rotateRight(e, 6) ^ rotateRight(e, 11) ^ rotateRight(e, 25);
      const choice = (e & f) ^ (~e & g);
      const majority = (a & b) ^ (a & c) ^ (b & c);
      const term = (h + sum1 + choice + (ROUND_CONSTANTS[index] ?? 0) + (schedule[index] ?? 0)) | 0;
      h = g;
      g = f;
      f = e;
      e = (d + term) | 0;
      d = c;
      c = b;
      b = a;
      a = (term + sum0 + majority) | 0;
    }
    [a, b, c, d, e, f, g, h].forEach((word, index) => (state[index] = (state[index] ?? 0) + word));
  }
}

/**
 * @param {number} word
 * @param {number} bitCount
 */
function rotateRight(word, bitCount) {
  return (word >>> bitCount) | (word << (32 - bitCount));
}

// `crypto.subtle.digest` needs all bytes in memory. The build unpacks js-sha256 into lib/.
import "../lib/sha256.min.js";

/**
 * Resolves to the digest of `stream` in hexadecimal.
 * @param {ReadableStream<Uint8Array>} stream
 */
export async function computeSha256(stream) {
  const digest = window.sha256.create();
  const reader = stream.getReader();
  for (let bytes; (bytes = (await reader.read()).value);) digest.update(bytes);
  return digest.hex();
}

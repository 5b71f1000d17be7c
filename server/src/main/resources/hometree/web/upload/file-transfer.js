// Sends one file in resumable parts, unless the host already has its content.
import { hasErrorCode, sendToDevice } from "../core/api.js";
import { computeSha256 } from "../offline/sha256.js";

/** `crypto.subtle` is several times faster than the streaming hash, but needs the file in memory. */
const MAX_BUFFERED_HASH_BYTES = 64 << 20;
const MIN_PART_BYTES = 128 << 10;
const MAX_PART_BYTES = 32 << 20;
/** Each part costs a round trip and an fsync, and only its end moves the progress bar. */
const PART_MILLIS = 1500;
const REQUEST_TIMEOUT_MILLIS = 120_000;
/** Once for the host's bytes of another file with this name and size, and once for a race. */
const MAX_RESTARTS = 2;

/** Follows the rate of the connection. */
let partBytes = 1 << 20;

/**
 * Resolves once the host has acknowledged the file. It can be called again after any failure.
 * @param {UploadItem} item
 * @param {Blob} content
 * @param {(byteCount: number) => void} reportProgress receives what the host has
 * @param {AbortSignal} signal
 * @returns {Promise<UploadOutcome>}
 */
export async function transferFile(item, content, reportProgress, signal) {
  const { directory, name, size, modified } = item;
  // It is needed only for the last part, unless the host has a file of this size.
  const digest = computeDigest(content);
  digest.catch(() => null);

  /** @param {string} [sha256] */
  async function offerFile(sha256) {
    const body = JSON.stringify({
      skip_known_media: true,
      files: [{ name, size, modified, sha256 }],
    });
    const headers = { "Content-Type": "application/json" };
    return (
      await sendUpload("POST", "uploads/offers", { query: { directory }, headers, body, signal })
    ).files[0];
  }

  /** @param {number} offset */
  async function sendPart(offset) {
    const end = Math.min(size, offset + partBytes);
    // A failure to read the file would otherwise look like a failure of the network.
    const body = await content.slice(offset, end).arrayBuffer();
    const sha256 = end === size ? await digest : undefined;
    const startMillis = performance.now();
    const query = { directory, name, size, modified, offset, sha256 };
    const result = await sendUpload("PUT", "uploads", { query, body, signal });
    if (end < size) {
      const suitableBytes = ((end - offset) * PART_MILLIS) / (performance.now() - startMillis);
      partBytes = Math.round(
        Math.max(MIN_PART_BYTES, Math.min(suitableBytes, 4 * partBytes, MAX_PART_BYTES)),
      );
    }
    return result;
  }

  let outcome = await offerFile();
  if (outcome.status === "digest_needed") outcome = await offerFile(await digest);
  for (let restartCount = 0; outcome.status === "incomplete";) {
    reportProgress(outcome.offset);
    try {
      outcome = await sendPart(outcome.offset);
    } catch (error) {
      if (error instanceof DOMException && error.name === "TimeoutError")
        partBytes = MIN_PART_BYTES;
      const isLost = hasErrorCode(error, "digest_mismatch") || hasErrorCode(error, "edit_conflict");
      if (!isLost || restartCount++ === MAX_RESTARTS) throw error;
      outcome = await offerFile(await digest);
    }
  }
  return outcome;
}

/**
 * An upload needs a connection, so it bypasses a phone's queue of edits.
 * @param {string} method
 * @param {string} operation
 * @param {RequestOptions & {signal: AbortSignal}} options
 */
async function sendUpload(method, operation, options) {
  const signal = AbortSignal.any([options.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)]);
  return (await sendToDevice(method, operation, { ...options, signal, isSilent: true })).json();
}

/** @param {Blob} content */
export async function computeDigest(content) {
  if (content.size > MAX_BUFFERED_HASH_BYTES) return computeSha256(content.stream());
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", await content.arrayBuffer()));
  return Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

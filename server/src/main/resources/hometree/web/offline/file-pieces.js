// Stores the bytes of pinned files in pieces, so that a download resumes and needs little memory,
// and a rename or a move copies no bytes. A piece's key is [content key, end offset]. Pieces share
// the object store of the records that refer to them, so one transaction can change both.
// A piece is an ArrayBuffer: Chromium keeps each new blob in memory until a full garbage collection,
// and WebKit stores none in a private window.
import { runTransaction } from "./database.js";

const MAX_PIECE_BYTES = 1 << 20;
/** On a slow link, a short visit must still store something. */
const MAX_PIECE_MILLIS = 2000;

/** @param {FileVersion} entry */
export function getContentKey({ contentVersion, revision }) {
  return String(contentVersion ?? revision);
}

/**
 * @param {string} contentKey
 * @param {number} [minEndOffset]
 */
function createPieceRange(contentKey, minEndOffset = 0) {
  return IDBKeyRange.bound([contentKey, minEndOffset], [contentKey, Infinity]);
}

/**
 * Resolves to the number of stored bytes, by content key.
 * @param {string} [contentKey] by default, all
 */
export async function readStoredLengths(contentKey) {
  const range = contentKey ? createPieceRange(contentKey) : IDBKeyRange.lowerBound([]);
  const request = await runTransaction("files", "readonly", (store) => store.getAllKeys(range));
  return new Map(/** @type {[string, number][]} */ (request.result));
}

/**
 * Returns the stored bytes from `start` to before `end`, of which it reads one piece at a time.
 * @param {string} contentKey
 * @param {number} start
 * @param {number} end
 * @returns {ReadableStream<Uint8Array<ArrayBuffer>>}
 */
export function streamPieces(contentKey, start, end) {
  let offset = start;
  return new ReadableStream({
    async pull(controller) {
      if (offset >= end) return controller.close();
      const range = createPieceRange(contentKey, offset + 1);
      const { key, value } = await runTransaction("files", "readonly", (store) => ({
        key: store.getKey(range),
        value: store.get(range),
      }));
      const [, pieceEnd = Infinity] =
        /** @type {[string, number] | undefined} */ (key.result) ?? [];
      const pieceStart = pieceEnd - (value.result?.byteLength ?? 0);
      if (pieceStart > offset) throw new Error(`The stored file lacks the byte at ${offset}.`);
      controller.enqueue(
        new Uint8Array(value.result).subarray(offset - pieceStart, end - pieceStart),
      );
      offset = pieceEnd;
    },
  });
}

/**
 * Stores `body` after the first `offset` bytes of the content.
 * @param {string} contentKey
 * @param {number} offset
 * @param {ReadableStream<Uint8Array<ArrayBuffer>>} body
 * @param {(byteCount: number) => Promise<void>} handlePiece may reject to end the download
 */
export async function appendPieces(contentKey, offset, body, handlePiece) {
  const reader = body.getReader();
  for (let piece; (piece = await readPiece(reader)).byteLength > 0; offset += piece.byteLength) {
    await appendPiece(contentKey, offset, piece);
    await handlePiece(piece.byteLength);
  }
}

/** @param {ReadableStreamDefaultReader<Uint8Array<ArrayBuffer>>} reader */
async function readPiece(reader) {
  const deadlineMillis = performance.now() + MAX_PIECE_MILLIS;
  const parts = [];
  let byteCount = 0;
  try {
    do {
      const { value } = await reader.read();
      if (!value) break;
      parts.push(value);
      byteCount += value.length;
    } while (byteCount < MAX_PIECE_BYTES && performance.now() < deadlineMillis);
  } catch (error) {
    // The received bytes are stored first. The next read rejects again.
    if (byteCount === 0) throw error;
  }
  const piece = new Uint8Array(byteCount);
  let offset = 0;
  for (const part of parts) {
    piece.set(part, offset);
    offset += part.length;
  }
  return piece.buffer;
}

/**
 * @param {string} contentKey
 * @param {number} offset
 * @param {ArrayBuffer} piece
 */
async function appendPiece(contentKey, offset, piece) {
  let isContiguous = false;
  await runTransaction("files", "readwrite", (store) => {
    const request = store.count([contentKey, offset]);
    request.onsuccess = () => {
      isContiguous = offset === 0 || request.result > 0;
      if (isContiguous) store.put(piece, [contentKey, offset + piece.byteLength]);
    };
  });
  if (!isContiguous) throw new Error(`The first ${offset} bytes were deleted during the download.`);
}

/** @param {string[]} contentKeys */
export function deletePieces(contentKeys) {
  return runTransaction("files", "readwrite", (store) =>
    contentKeys.forEach((key) => store.delete(createPieceRange(key))),
  );
}

/**
 * Deletes the pieces to which no record refers.
 * @param {Set<string>} plannedKeys the content keys that stay anyway, so that their downloads resume
 */
export async function deleteUnusedPieces(plannedKeys) {
  const unusedKeys = new Set(
    [...(await readStoredLengths()).keys()].filter((key) => !plannedKeys.has(key)),
  );
  if (unusedKeys.size === 0) return;
  await runTransaction("files", "readonly", (store) => {
    const request = store.openCursor(IDBKeyRange.bound("content ", "content \uffff"));
    request.onsuccess = () => {
      unusedKeys.delete(request.result?.value.contentKey);
      request.result?.continue();
    };
  });
  if (unusedKeys.size > 0) await deletePieces([...unusedKeys]);
}

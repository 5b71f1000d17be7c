// Splits the body of a delta into its frames, each of which follows its length.
import { ByteReader } from "./byte-reader.js";

const LENGTH_BYTES = 4;

/**
 * Yields frames that are valid until the next one: new memory costs a page fault for each 4 KB.
 * @param {ReadableStream<Uint8Array>} body
 * @param {(read: Promise<unknown>) => Promise<void>} [handleRead] runs while `read` waits for bytes
 */
export async function* iterateFrames(body, handleRead) {
  const reader = body.getReader();
  let buffer = new Uint8Array(LENGTH_BYTES);
  let [target, filledLength, isLength] = [buffer, 0, true];
  const readPiece = async () => {
    const read = reader.read();
    await handleRead?.(read);
    return (await read).value;
  };
  try {
    for (let piece; (piece = await readPiece());) {
      while (piece.length > 0) {
        const count = Math.min(piece.length, target.length - filledLength);
        target.set(piece.subarray(0, count), filledLength);
        piece = piece.subarray(count);
        if ((filledLength += count) < target.length) break;
        if (!isLength) yield new ByteReader(target);
        const length = isLength ? new DataView(target.buffer).getUint32(0) : LENGTH_BYTES;
        if (length > buffer.length) buffer = new Uint8Array(2 * length);
        [target, filledLength, isLength] = [buffer.subarray(0, length), 0, !isLength];
      }
    }
  } finally {
    reader.cancel().catch(() => null); // A failed stream has already reported its error.
  }
}

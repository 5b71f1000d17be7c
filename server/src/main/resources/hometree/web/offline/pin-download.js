// Downloads one file or thumbnail of a pin into the phone's storage.
import { hasErrorCode } from "../core/api.js";
import { IdleTimeout, startDownload } from "./download.js";
import { appendPieces, deletePieces, getContentKey, readStoredLengths } from "./file-pieces.js";
import { getFileKey, replaceFile } from "./stored-files.js";

/** The device may have to wait for the file's owner, and that for its disk. */
const idleTimeout = new IdleTimeout(20_000);

/**
 * Continues after the stored pieces. The file opens only once its record is stored, which is last.
 * @param {StoredEntry} entry
 * @param {(byteCount: number) => Promise<void>} handleProgress may reject to end the download
 */
export function downloadContent(entry, handleProgress) {
  return idleTimeout.runDownload((millis) => storeContent(entry, handleProgress, millis));
}

/**
 * @param {StoredEntry} entry
 * @param {(byteCount: number) => Promise<void>} handleProgress
 * @param {number} maxIdleMillis
 */
async function storeContent(entry, handleProgress, maxIdleMillis) {
  const { id, revision, size } = entry;
  const contentKey = getContentKey(entry);
  const readLength = async () => (await readStoredLengths(contentKey)).get(contentKey) ?? 0;
  let offset = await readLength();
  const request = new AbortController();
  try {
    const response = await startDownload(
      "content",
      {
        query: { id, revision: revision ?? undefined },
        // With all pieces stored, the record still needs the headers.
        headers:
          offset > 0
            ? { Range: `bytes=${Math.min(offset, size - 1)}-`, "If-Range": `"${contentKey}"` }
            : {},
        cache: "no-store",
        signal: request.signal,
      },
      maxIdleMillis,
    );
    if (offset > 0 && response.status !== 206) {
      await deletePieces([contentKey]);
      await handleProgress(-offset);
      offset = 0;
    }
    if (offset < size && response.body)
      await appendPieces(contentKey, offset, response.body, handleProgress);
    const length = await readLength();
    if (length !== size) throw new Error(`The download has ${length} bytes, expected ${size}.`);
    const headers = new Headers(response.headers);
    headers.delete("Content-Range");
    headers.set("Content-Length", String(size));
    await replaceFile(getFileKey("content", entry), { contentKey, size, headers: [...headers] });
  } finally {
    request.abort();
  }
}

/**
 * Stores null for a picture of which the device cannot make a thumbnail.
 * @param {StoredEntry} entry
 */
export async function downloadThumbnail(entry) {
  let file = null;
  try {
    file = await idleTimeout.runDownload(async (maxIdleMillis) => {
      const query = { id: entry.id };
      const response = await startDownload(
        "thumbnail",
        { query, cache: "no-store" },
        maxIdleMillis,
      );
      return { bytes: await response.arrayBuffer(), headers: [...response.headers] };
    });
  } catch (error) {
    if (!hasErrorCode(error, "unsupported_media") && !hasErrorCode(error, "limit_exceeded"))
      throw error;
  }
  await replaceFile(getFileKey("thumbnail", entry), file);
}

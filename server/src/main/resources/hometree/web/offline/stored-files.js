// Reads the content and thumbnails that are pinned on the phone.
import { deleteValues, readValues, runTransaction } from "./database.js";
import { relabelHeaders } from "./file-headers.js";
import { deletePieces, readStoredLengths, streamPieces } from "./file-pieces.js";

/**
 * Returns the key under which a download of `entry` is stored.
 * @param {string} operation `content` or `thumbnail`
 * @param {FileVersion} entry
 */
export function getFileKey(operation, { id, revision }) {
  return `${operation} ${id} ${revision}`;
}

/**
 * Returns the part of `key` that all revisions of its file share.
 * @param {string} key
 */
export function getKeyPrefix(key) {
  return key.slice(0, key.lastIndexOf(" ") + 1);
}

/** @param {string} key */
function createRevisionRange(key) {
  return IDBKeyRange.bound(getKeyPrefix(key), `${getKeyPrefix(key)}\uffff`);
}

/**
 * Stores `file`, and in the same transaction deletes its other revisions.
 * @param {string} key
 * @param {Stores["files"]} file
 */
export function replaceFile(key, file) {
  return runTransaction("files", "readwrite", (store) => {
    store.delete(createRevisionRange(key));
    store.put(file, key);
  });
}

/**
 * Deletes the records of every revision of the files `keys`.
 * @param {string[]} keys
 */
export function deleteRevisions(keys) {
  return deleteValues("files", keys.map(createRevisionRange));
}

/**
 * Makes the bytes of the record `sourceKey` those of `entry`.
 * @param {string} operation
 * @param {string} sourceKey
 * @param {FileVersion} entry
 * @param {string} diskName
 */
export async function relabelFile(operation, sourceKey, entry, diskName) {
  const [file] = await readValues("files", sourceKey);
  if (file === undefined) return false;
  const name = operation === "content" ? diskName : undefined;
  await replaceFile(
    getFileKey(operation, entry),
    file && { ...file, headers: relabelHeaders(file.headers, entry, name) },
  );
  return true;
}

/** @param {StoredFile} file */
export function getStoredSize(file) {
  return "contentKey" in file ? file.size : getInlineBlob(file).size;
}

/** @param {{blob: Blob} | {bytes: ArrayBuffer}} file */
function getInlineBlob(file) {
  return "blob" in file ? file.blob : new Blob([file.bytes]);
}

/**
 * Resolves to the bytes from `start` to before `end`, or to null if pieces of `file` are missing.
 * @param {StoredFile} file
 * @param {number} [start]
 * @param {number} [end]
 */
export async function openStoredBytes(file, start = 0, end = getStoredSize(file)) {
  if (!("contentKey" in file)) return new Response(getInlineBlob(file).slice(start, end)).body;
  const length = (await readStoredLengths(file.contentKey)).get(file.contentKey) ?? 0;
  return length === file.size ? streamPieces(file.contentKey, start, end) : null;
}

/**
 * Resolves, for each entry, to the key of a stored file with its content version, or to undefined.
 * A rename changes the revision but not that version, with which every entity tag begins.
 * @param {string} operation
 * @param {FileVersion[]} entries
 */
export async function findFileKeys(operation, entries) {
  const lookups = await runTransaction("files", "readonly", (store) =>
    entries.map((entry) => {
      const range = createRevisionRange(getFileKey(operation, entry));
      return { entry, keys: store.getAllKeys(range), files: store.getAll(range) };
    }),
  );
  return lookups.map(({ entry, keys, files }) =>
    keys.result.map(String).find((key, index) => {
      const entityTag = new Headers(files.result[index]?.headers).get("ETag") ?? "";
      const version = /[0-9a-f]{16}-\d+/.exec(entityTag)?.[0];
      return key === getFileKey(operation, entry) || (version && version === entry.contentVersion);
    }),
  );
}

/**
 * Resolves to whether the content of each entry is stored.
 * @param {FileVersion[]} entries
 */
export async function checkStoredContent(entries) {
  const firstKeys = await runTransaction("files", "readonly", (store) => store.getAllKeys(null, 1));
  if (firstKeys.result.length === 0) return entries.map(() => false);
  return (await findFileKeys("content", entries)).map(Boolean);
}

/**
 * Deletes the file `key` if it has fewer bytes than its record says, and resolves to whether it did.
 * @param {string} key
 */
export async function deleteIfTruncated(key) {
  const [file] = await readValues("files", key);
  if (!file || getStoredSize(file) === 0) return false;
  // In Chromium, Blob.arrayBuffer never settles for a slice beyond the end of the file.
  const tail =
    "blob" in file ? file.blob.slice(-1) : await openStoredBytes(file, getStoredSize(file) - 1);
  const lastByte = await new Response(tail).arrayBuffer().catch(() => null);
  if (lastByte?.byteLength) return false;
  if ("contentKey" in file) await deletePieces([file.contentKey]);
  await deleteValues("files", [key]);
  return true;
}

/**
 * Resolves to a response with the device's headers, which include its sandbox policy, or to null.
 * @param {string} operation
 * @param {FileVersion} entry
 * @param {string | null} [range] a `Range` header
 */
export async function findStoredFile(operation, entry, range) {
  const [key] = await findFileKeys(operation, [entry]);
  const [file] = key ? await readValues("files", key) : [];
  if (!file) return null;
  const size = getStoredSize(file);
  const [, first, last] = /^bytes=(\d+)-(\d*)$/.exec(range ?? "") ?? [];
  const start = Number(first);
  const end = last ? Math.min(Number(last) + 1, size) : size;
  const isPartial = start < end;
  const body = await (isPartial ? openStoredBytes(file, start, end) : openStoredBytes(file));
  if (!body) return null;
  const headers = new Headers(file.headers);
  if (!isPartial) return new Response(body, { headers });
  headers.set("Content-Length", String(end - start));
  headers.set("Content-Range", `bytes ${start}-${end - 1}/${size}`);
  return new Response(body, { status: 206, headers });
}

// Reads file content. Elements and downloads cannot show a problem document or send the session
// token, so a request for the first bytes precedes them.
import { IS_PAIRED, buildUrl, sendRequest } from "../core/api.js";
import { findStoredFile } from "../offline/stored-files.js";
import { saveFile } from "../ui/save-file.js";

/**
 * Reads up to `byteCount` bytes, and returns a URL that serves only the same revision.
 * @param {Entry} entry
 * @param {number} byteCount
 * @param {AbortSignal} [signal]
 */
export async function readPrefix(entry, byteCount, signal) {
  const headers = entry.size > 0 ? { Range: `bytes=0-${byteCount - 1}` } : undefined;
  const response = await sendRequest("GET", "content", {
    query: { id: entry.id },
    headers,
    signal,
  });
  const revision = response.headers.get("Hometree-Revision");
  const query = { id: entry.id, revision: revision ?? undefined };
  const bytes = new Uint8Array(await response.arrayBuffer());
  const size = Number(response.headers.get("Content-Range")?.split("/")[1] ?? bytes.length);
  return { bytes, isTruncated: size > bytes.length, revision, url: buildUrl("content", query) };
}

/** @param {Entry} entry */
export async function downloadFile(entry) {
  if (await saveStoredFile(entry)) return;
  // A file that was renamed is stored under an earlier revision, which the response names.
  const { url, revision } = await readPrefix(entry, 1);
  if (!(await saveStoredFile({ ...entry, revision }))) saveFile(`${url}&download=true`);
}

/**
 * Resolves to false unless this phone has stored `entry`. Downloads bypass the service worker.
 * @param {Entry} entry
 */
async function saveStoredFile(entry) {
  const stored = IS_PAIRED && (await findStoredFile("content", entry));
  if (!stored) return false;
  // The type keeps the file from running in this origin.
  const blob = new Blob([await stored.blob()], { type: "application/octet-stream" });
  saveFile(URL.createObjectURL(blob), entry.name);
  return true;
}

/**
 * Resolves to the URL of a screen-sized JPEG of a picture.
 * @param {Entry} entry
 * @param {AbortSignal} signal revokes the URL
 */
export async function loadPreviewUrl(entry, signal) {
  const response = await sendRequest("GET", "thumbnail", {
    query: { id: entry.id, size: "preview" },
    signal,
  });
  const url = URL.createObjectURL(await response.blob());
  signal.addEventListener("abort", () => URL.revokeObjectURL(url));
  return url;
}

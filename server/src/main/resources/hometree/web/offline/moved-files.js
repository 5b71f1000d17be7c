// Reuses stored bytes for a file that has a new ID: it changed volume, or a rule lists its copy.
import { hasErrorCode, isOutcomeUnknown, sendToDevice } from "../core/api.js";
import { deleteValues, readValues } from "./database.js";
import { loadDiskName } from "./pin-plan.js";
import { computeSha256 } from "./sha256.js";
import { getFileKey, getStoredSize, openStoredBytes, relabelFile } from "./stored-files.js";
import { useLocalView } from "./tree-reads.js";

const DIGEST_TIMEOUT_MILLIS = 60_000;

/**
 * Resolves to the files among `unusedKeys` that have the size of a missing one.
 * @param {PinDownload[]} downloads
 * @param {string[]} unusedKeys
 * @returns {Promise<Map<number, FileVersion[]>>} by size
 */
export async function findCandidates(downloads, unusedKeys) {
  const sizes = new Set(listMissingFiles(downloads).map(({ size }) => size));
  const candidates = [];
  for (const key of sizes.size > 0 ? unusedKeys : []) {
    const [operation, id = "", revision = ""] = key.split(" ");
    const [file] = operation === "content" ? await readValues("files", key) : [];
    if (file && sizes.has(getStoredSize(file)))
      candidates.push({ id, revision, size: getStoredSize(file) });
  }
  return Map.groupBy(candidates, ({ size }) => size);
}

/** @param {FileVersion} file */
export function listFileKeys(file) {
  return [getFileKey("content", file), getFileKey("thumbnail", file)];
}

/**
 * Gives each missing file the candidate that has its SHA-256.
 * @param {PinDownload[]} downloads
 * @param {Map<number, FileVersion[]>} candidatesBySize
 * @param {Set<string>} newKeys receives each key that is stored
 */
export async function adoptCandidates(downloads, candidatesBySize, newKeys) {
  /** @type {Map<string, FileVersion>} */
  const candidatesByDigest = new Map();
  for (const candidate of [...candidatesBySize.values()].flat())
    candidatesByDigest.set(await computeDigest(candidate).catch(() => ""), candidate);
  for (const entry of listMissingFiles(downloads)) {
    const digest = candidatesBySize.has(entry.size) && (await fetchDigest(entry));
    const source = digest && candidatesByDigest.get(digest);
    if (!source) continue;
    const diskName = await useLocalView((view) => loadDiskName(view, entry));
    for (const operation of ["content", "thumbnail"]) {
      if (await relabelFile(operation, getFileKey(operation, source), entry, diskName))
        newKeys.add(getFileKey(operation, entry));
    }
    const sourceKey = getFileKey("content", source);
    if (!newKeys.has(sourceKey)) await deleteValues("files", [sourceKey]);
    // Further missing files may have this digest.
    candidatesByDigest.set(digest, entry);
  }
}

/** @param {PinDownload[]} downloads */
function listMissingFiles(downloads) {
  return downloads.flatMap(({ entry, operations }) =>
    operations.includes("content") ? entry : [],
  );
}

/** @param {FileVersion} candidate */
async function computeDigest(candidate) {
  const [file] = await readValues("files", getFileKey("content", candidate));
  const bytes = file && (await openStoredBytes(file));
  return bytes ? computeSha256(bytes) : "";
}

/**
 * Resolves to null if the device gives this phone no digest of that version.
 * @param {StoredEntry} entry
 * @returns {Promise<string | null>}
 */
async function fetchDigest({ id, contentVersion }) {
  try {
    const options = {
      query: { id },
      isSilent: true,
      signal: AbortSignal.timeout(DIGEST_TIMEOUT_MILLIS),
    };
    const json = await (await sendToDevice("GET", "digest", options)).json();
    return json.content_version === contentVersion ? json.sha256 : null;
  } catch (error) {
    if (isOutcomeUnknown(error) || hasErrorCode(error, "replica_behind")) throw error;
    return null;
  }
}

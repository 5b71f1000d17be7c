// The pins of the phone itself: it stores the files or thumbnails below each pinned path.
import { hasErrorCode } from "../core/api.js";
import { formatError } from "../core/format.js";
import { deleteValues, isStorageFull, readKeys, readValues, writeValue } from "./database.js";
import { startDownload } from "./download.js";
import { deleteExcludedFiles } from "./excluded-files.js";
import { adoptCandidates, findCandidates, listFileKeys } from "./moved-files.js";
import { PinPlanner, updatePinPaths } from "./pin-plan.js";
import { createPin, updatePin } from "./pin-store.js";
import { getFileKey, getKeyPrefix, replaceFile } from "./stored-files.js";
import { useLocalView } from "./tree-reads.js";

const PROGRESS_INTERVAL_MILLIS = 1000;

/**
 * Plans every pin on the stored tree, and downloads what they lack.
 * @param {boolean} isOnline
 */
export async function syncPins(isOnline) {
  const { plans, candidates, retainedKeys, unlistedKeys } = await useLocalView((_, manifest) =>
    planPins(manifest),
  );
  for (const { pin } of plans) await updatePin(pin);
  if (!isOnline) return;
  // A failure must not hold up the downloads, and the next sync asks again.
  await deleteExcludedFiles(unlistedKeys).catch(() => null);
  const allDownloads = plans.flatMap((plan) => plan.downloads);
  const downloadedKeys = new Set();
  // After a failure the candidates stay for the next try, unless the downloads need their space.
  const adoption = adoptCandidates(allDownloads, candidates, downloadedKeys);
  const areCandidatesObsolete = await adoption.then(() => true, isStorageFull);
  if (areCandidatesObsolete) await deleteValues("files", retainedKeys);
  for (const { pin, downloads } of plans) {
    if (downloads.length === 0) continue;
    try {
      await downloadFiles(pin, downloads, downloadedKeys);
    } catch (error) {
      pin.problem = formatError(error);
      pin.queuedCount = 0;
    }
    await updatePin(pin);
  }
}

/**
 * Deletes the files that no pin needs, but only if the needs of every pin are known. A pin whose
 * path no longer exists needs the files of its last plan, or without one those that no other needs.
 * The candidates for the bytes of a missing file stay until they have been compared.
 * @param {Manifest} manifest
 */
async function planPins(manifest) {
  await updatePinPaths(manifest);
  /** @type {Record<string, string[]>} */
  const prefixesByPath = {};
  const planner = new PinPlanner(manifest, await readKeys("files"));
  const plans = [];
  const unresolvedPins = [];
  let isComplete = true;
  for (const pin of (await readValues("pins")).map(createPin)) {
    try {
      const { downloads, keyPrefixes } = await planner.planDownloads(pin);
      plans.push({ pin, downloads });
      prefixesByPath[pin.path] = keyPrefixes;
    } catch (error) {
      pin.problem = formatError(error);
      plans.push({ pin, downloads: [] });
      // The files of a moved folder still open by their IDs. A limited phone may have lost access.
      if (!hasErrorCode(error, "not_found")) isComplete = false;
      else if (!manifest.isScoped) unresolvedPins.push(pin);
    }
  }
  const [storedText = "{}"] = await readValues("state", "pin-prefixes");
  /** @type {Record<string, string[]>} */
  const storedPrefixes = JSON.parse(String(storedText));
  for (const { path } of unresolvedPins)
    prefixesByPath[path] = storedPrefixes[path] ?? planner.listUnusedKeys().map(getKeyPrefix);
  const retained = new Set(unresolvedPins.flatMap(({ path }) => prefixesByPath[path]));
  const unusedKeys = planner.listUnusedKeys().filter((key) => !retained.has(getKeyPrefix(key)));
  const thumbnailsByPath = new Map(plans.map(({ pin }) => [pin.path, pin.thumbnails]));
  const hasNewPin = (await readValues("pins")).some(
    (pin) => thumbnailsByPath.get(pin.path) !== pin.thumbnails,
  );
  const obsoleteKeys = isComplete && !hasNewPin ? unusedKeys : [];
  const allDownloads = plans.flatMap((plan) => plan.downloads);
  const candidates = await findCandidates(allDownloads, obsoleteKeys);
  const candidateKeys = new Set([...candidates.values()].flat().flatMap(listFileKeys));
  await deleteValues(
    "files",
    obsoleteKeys.filter((key) => !candidateKeys.has(key)),
  );
  const text = JSON.stringify(prefixesByPath);
  if (isComplete && text !== storedText) await writeValue("state", text, "pin-prefixes");
  const unlistedKeys = manifest.isScoped ? [] : planner.listUnusedKeys();
  return {
    plans,
    candidates,
    unlistedKeys,
    retainedKeys: obsoleteKeys.filter((key) => candidateKeys.has(key)),
  };
}

/**
 * @param {Stores["pins"]} pin
 * @param {PinDownload[]} downloads
 * @param {Set<string>} downloadedKeys those since the plan, because pins and folders may overlap
 */
async function downloadFiles(pin, downloads, downloadedKeys) {
  const requiredBytes = downloads
    .filter(
      ({ entry, operations }) =>
        operations.includes("content") && !downloadedKeys.has(getFileKey("content", entry)),
    )
    .reduce((sum, { entry }) => sum + entry.size, 0);
  const { quota = 0, usage = 0 } = await navigator.storage.estimate();
  if (requiredBytes > quota - usage) throw new Error("It does not fit in this browser's storage.");
  let reportMillis = -Infinity;
  for (const { entry, operations } of downloads) {
    if (performance.now() - reportMillis > PROGRESS_INTERVAL_MILLIS) {
      if (!(await updatePin(pin))) return;
      reportMillis = performance.now();
    }
    try {
      for (const operation of operations) {
        const key = getFileKey(operation, entry);
        if (!downloadedKeys.has(key)) await replaceFile(key, await downloadFile(operation, entry));
        downloadedKeys.add(key);
        if (operation === "content") pin.missing_bytes -= entry.size;
      }
    } catch (error) {
      if (hasErrorCode(error, "unreachable") || error instanceof DOMException) throw error;
      addMissingFile(pin, entry, formatError(error));
    }
    pin.queuedCount--;
  }
  pin.ready = pin.missing.length === 0;
}

/**
 * Resolves to null for a picture of which the device cannot make a thumbnail.
 * @param {string} operation
 * @param {Entry} entry
 */
async function downloadFile(operation, { id, revision }) {
  const query = operation === "content" ? { id, revision: revision ?? undefined } : { id };
  try {
    const response = await startDownload(operation, { query, cache: "no-store" });
    return { blob: await response.blob(), headers: [...response.headers] };
  } catch (error) {
    const isLasting =
      hasErrorCode(error, "unsupported_media") || hasErrorCode(error, "limit_exceeded");
    if (operation === "thumbnail" && isLasting) return null;
    throw error;
  }
}

/**
 * @param {Pin} pin
 * @param {Entry} entry
 * @param {string} error
 */
function addMissingFile(pin, { device, size }, error) {
  let group = pin.missing.find((other) => other.device === device);
  if (!group) pin.missing.push((group = { device: device ?? "", file_count: 0, bytes: 0, error }));
  group.file_count++;
  group.bytes += pin.thumbnails ? 0 : size;
}

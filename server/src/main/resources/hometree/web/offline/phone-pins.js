// The pins of the phone itself: it stores the files or thumbnails below each pinned path.
/** @import { LocalView } from "./local-view.js" */
import { hasErrorCode } from "../core/api.js";
import { formatError } from "../core/format.js";
import { deleteValues, isStorageFull, readKeys, readValues, writeValue } from "./database.js";
import { deleteExcludedFiles } from "./excluded-files.js";
import { deleteUnusedPieces, readStoredLengths } from "./file-pieces.js";
import { adoptCandidates, findCandidates, listFileKeys } from "./moved-files.js";
import { downloadContent, downloadThumbnail } from "./pin-download.js";
import { PinPlanner, updatePinPaths } from "./pin-plan.js";
import { createPin, updatePin } from "./pin-store.js";
import { estimateStorage } from "./storage-manager.js";
import { deleteRevisions, getFileKey, getKeyPrefix } from "./stored-files.js";
import { useLocalView } from "./tree-reads.js";

const PROGRESS_INTERVAL_MILLIS = 1000;
/** By the path of each pin, the key prefixes of the files in its last plan. */
const PREFIXES_KEY = "pin-prefixes";

/**
 * Plans every pin on the stored tree, and downloads what they lack.
 * @param {boolean} isOnline
 */
export async function syncPins(isOnline) {
  const { plans, candidates, retainedKeys, unlistedKeys, contentKeys } =
    await useLocalView(planPins).catch(reportFailedPlan);
  const freePieces = () => contentKeys && deleteUnusedPieces(contentKeys);
  await freePieces();
  for (const { pin } of plans) await updatePin(pin);
  if (!isOnline) return;
  // A failure must not hold up the downloads, and the next sync asks again.
  await deleteExcludedFiles(unlistedKeys).catch(() => null);
  const allDownloads = plans.flatMap((plan) => plan.downloads);
  const downloadedKeys = new Set();
  // After a failure the candidates stay for the next try, unless the downloads need their space.
  const adoption = adoptCandidates(allDownloads, candidates, downloadedKeys);
  const areCandidatesObsolete = await adoption.then(() => true, isStorageFull);
  if (areCandidatesObsolete && retainedKeys.length > 0) {
    await deleteValues("files", retainedKeys);
    await freePieces();
  }
  for (const { pin, downloads } of plans) {
    if (downloads.length === 0) continue;
    try {
      await downloadFiles(pin, downloads, downloadedKeys, freePieces);
    } catch (error) {
      pin.problem = formatError(error);
      pin.queuedCount = 0;
    }
    await freePieces();
    await updatePin(pin);
  }
}

/** Deletes the files of the removed pins by the last plans, for which it needs no stored tree. */
export async function deleteUnpinnedFiles() {
  const [storedText = "{}"] = await readValues("state", PREFIXES_KEY);
  /** @type {Record<string, string[]>} */
  const prefixesByPath = JSON.parse(String(storedText));
  const pins = await readValues("pins");
  const paths = new Set(pins.map(({ path }) => path));
  if (pins.length > 0 && Object.keys(prefixesByPath).every((path) => paths.has(path))) return;
  // The files of a pin that was renamed after that record are unknown.
  if (pins.some((pin) => pin.file_count > 0 && !prefixesByPath[pin.path])) return;
  const retained = new Set(pins.flatMap(({ path }) => prefixesByPath[path] ?? []));
  const keys = [...(await readKeys("files"))].filter((key) => !retained.has(getKeyPrefix(key)));
  await deleteValues("files", keys);
  await deleteUnusedPieces(new Set());
}

/**
 * Shows `error` on every pin, and rejects with it. A damaged tree fails before any pin is planned.
 * @param {unknown} error
 * @returns {Promise<never>}
 */
async function reportFailedPlan(error) {
  for (const pin of await readValues("pins"))
    await updatePin({ ...pin, ready: false, problem: formatError(error) });
  throw error;
}

/**
 * Deletes the files that no pin needs, but only if the needs of every pin are known. A pin whose
 * path no longer exists needs the files of its last plan, or without one those that no other needs.
 * The candidates for the bytes of a missing file stay until they have been compared.
 * @param {LocalView} view
 * @param {Manifest} manifest
 */
async function planPins(view, manifest) {
  await updatePinPaths(manifest);
  /** @type {Record<string, string[]>} */
  const prefixesByPath = {};
  const planner = new PinPlanner(
    view,
    manifest,
    await readKeys("files"),
    await readStoredLengths(),
  );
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
  const [storedText = "{}"] = await readValues("state", PREFIXES_KEY);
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
  // Full storage must not keep the pieces of the deleted files from being freed.
  if (isComplete && text !== storedText)
    await writeValue("state", text, PREFIXES_KEY).catch(
      (error) => isStorageFull(error) || Promise.reject(error),
    );
  const unlistedKeys = manifest.isScoped ? [] : planner.listUnusedKeys();
  return {
    plans,
    candidates,
    unlistedKeys,
    retainedKeys: obsoleteKeys.filter((key) => candidateKeys.has(key)),
    contentKeys: isComplete && !hasNewPin ? planner.contentKeys : null,
  };
}

/**
 * @param {Stores["pins"]} pin
 * @param {PinDownload[]} downloads
 * @param {Set<string>} downloadedKeys those since the plan, because pins and folders may overlap
 * @param {() => unknown} freePieces deletes the bytes to which no record refers
 */
async function downloadFiles(pin, downloads, downloadedKeys, freePieces) {
  const missingFiles = downloads.filter(
    ({ entry, operations }) =>
      operations.includes("content") && !downloadedKeys.has(getFileKey("content", entry)),
  );
  const requiredBytes = missingFiles.reduce((sum, { missingBytes }) => sum + missingBytes, 0);
  // The page serves no outdated version, and there may be no room for both.
  await deleteRevisions(missingFiles.map(({ entry }) => getFileKey("content", entry)));
  await freePieces();
  if (requiredBytes > (await estimateStorage()).freeBytes)
    throw new Error("It does not fit in this browser's storage.");
  let reportMillis = -Infinity;
  const reportProgress = async (/** @type {number} */ byteCount) => {
    pin.missing_bytes -= byteCount;
    if (performance.now() - reportMillis < PROGRESS_INTERVAL_MILLIS) return;
    if (!(await updatePin(pin))) throw new DOMException("The pin was removed.", "AbortError");
    reportMillis = performance.now();
  };
  for (const { entry, operations, missingBytes } of downloads) {
    await reportProgress(downloadedKeys.has(getFileKey("content", entry)) ? missingBytes : 0);
    try {
      for (const operation of operations) {
        const key = getFileKey(operation, entry);
        if (downloadedKeys.has(key)) continue;
        if (operation === "content") await downloadContent(entry, reportProgress);
        else await downloadThumbnail(entry);
        downloadedKeys.add(key);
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

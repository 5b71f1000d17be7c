// Uploads picked files a few at a time, waits while the host is unreachable, and continues the
// uploads of a page that has ended.
import { apiEvents, hasErrorCode } from "../core/api.js";
import { formatError } from "../core/format.js";
import { joinPath } from "../core/paths.js";
import { mapConcurrently, sleep } from "../core/tasks.js";
import { computeDigest, transferFile } from "./file-transfer.js";
import { deleteItems, loadItems, saveItems } from "./queue-store.js";

const PARALLEL_FILES = 3;
const RETRY_MILLIS = 2000;
const TRANSIENT_CODES = ["unreachable", "owner_unreachable", "replica_behind", "page_outdated"];
const UNREADABLE_MESSAGE = "pick it again, and it continues where it stopped";
const RELOCATED_KEY = "unfinished-uploads";
/** The list travels in a URL, whose length browsers limit. */
const MAX_RELOCATED_CHARACTERS = 100_000;

/** Dispatches `change` when `uploadState` has changed. */
export const uploadEvents = new EventTarget();

/** What has happened since the panel was last closed. */
export const uploadState = createState();

let lifetime = new AbortController();
let lastBatch = Promise.resolve();
const pendingItems = /** @type {Set<UploadItem>} */ (new Set());

// After a restart of its device the page moves to a new origin, which has neither these files nor
// this database.
addEventListener("relocate", () => {
  const items = [...uploadState.failures.map(({ item }) => item), ...pendingItems];
  let length = 0;
  const listed = items
    .map(removeContent)
    .filter((item) => (length += JSON.stringify(item).length) <= MAX_RELOCATED_CHARACTERS);
  const unlistedCount = uploadState.unlistedCount + items.length - listed.length;
  sessionStorage.setItem(RELOCATED_KEY, JSON.stringify({ items: listed, unlistedCount }));
});

/** @param {UploadItem} item */
function removeContent(item) {
  return { ...item, content: null };
}

function createState() {
  return {
    pendingCount: 0,
    addedCount: 0,
    knownCount: 0,
    totalBytes: 0,
    completedBytes: 0,
    directory: "",
    /** Where the files are that were already in another directory, by their picked names. */
    knownPaths: /** @type {{name: string, path: string}[]} */ ([]),
    /** The files that were not uploaded, beyond `failures`. */
    unlistedCount: 0,
    /** Why the uploads wait. */
    waitReason: "",
    failures: /** @type {{item: UploadItem, reason: string}[]} */ ([]),
  };
}

/**
 * @param {string} directory in the tree
 * @param {{name: string, file: File}[]} files each name is relative to `directory`
 */
export function uploadFiles(directory, files) {
  const batch = crypto.randomUUID();
  const items = files.map(({ name, file }, index) => ({
    key: `${batch} ${String(index).padStart(7, "0")}`,
    batch,
    directory,
    name,
    size: file.size,
    modified: new Date(file.lastModified).toISOString(),
    content: file,
  }));
  startBatch(batch, async () => items, /* isNew= */ true);
}

/** Each batch has a lock, so its files continue here once the page that holds it has ended. */
export async function resumeUploads() {
  const relocated = JSON.parse(sessionStorage.getItem(RELOCATED_KEY) ?? "null");
  if (relocated) {
    await saveItems(relocated.items.map(removeContent));
    sessionStorage.removeItem(RELOCATED_KEY);
    uploadState.unlistedCount = relocated.unlistedCount;
  }
  for (const batch of new Set((await loadItems()).map((item) => item.batch))) {
    const loadBatch = async () => (await loadItems()).filter((item) => item.batch === batch);
    startBatch(batch, loadBatch, /* isNew= */ false);
  }
}

export function retryFailures() {
  const items = takeFailures(() => true);
  startBatch(crypto.randomUUID(), async () => items, /* isNew= */ false);
}

/** Abandons the unfinished and the failed uploads, and forgets the finished ones. */
export function clearUploads() {
  lifetime.abort();
  lifetime = new AbortController();
  pendingItems.clear();
  deleteItems(takeFailures(() => true));
  Object.assign(uploadState, createState());
  notifyChange();
}

/** @param {(item: UploadItem) => boolean} isTaken */
function takeFailures(isTaken) {
  const items = uploadState.failures.map(({ item }) => item).filter(isTaken);
  uploadState.failures = uploadState.failures.filter(({ item }) => !isTaken(item));
  return items;
}

/**
 * @param {string} batch
 * @param {() => Promise<UploadItem[]>} loadBatch
 * @param {boolean} isNew
 */
function startBatch(batch, loadBatch, isNew) {
  navigator.locks.request(`upload ${batch}`, async () => {
    const items = await loadBatch();
    const { signal } = lifetime;
    if (isNew) saveItems(items);
    if (uploadState.pendingCount === 0) {
      const { failures, unlistedCount } = uploadState;
      Object.assign(uploadState, createState(), { failures, unlistedCount });
    }
    for (const item of items) {
      pendingItems.add(item);
      uploadState.pendingCount++;
      uploadState.totalBytes += item.size;
      uploadState.directory = item.directory;
    }
    notifyChange();
    lastBatch = lastBatch.then(async () => {
      await mapConcurrently(items, PARALLEL_FILES, (item) => uploadItem(item, signal));
      if (signal.aborted) await deleteItems(items);
      apiEvents.dispatchEvent(new Event("write"));
    });
    await lastBatch;
  });
}

/**
 * @param {UploadItem} item
 * @param {AbortSignal} signal
 */
async function uploadItem(item, signal) {
  let countedBytes = 0;
  const reportProgress = (/** @type {number} */ byteCount) => {
    if (signal.aborted) return;
    uploadState.completedBytes += byteCount - countedBytes;
    uploadState.waitReason = "";
    countedBytes = byteCount;
    notifyChange();
  };
  while (!signal.aborted) {
    try {
      if (!item.content) throw new DOMException("The file was not stored.", "NotFoundError");
      const outcome = await transferFile(item, item.content, reportProgress, signal);
      deleteItems([item]);
      if (signal.aborted) return;
      await deleteEarlierAttempts(item, outcome.sha256);
      if (signal.aborted) return;
      countOutcome(item, outcome);
      break;
    } catch (error) {
      if (signal.aborted) return;
      if (!isTransient(error)) {
        const reason = error instanceof DOMException ? UNREADABLE_MESSAGE : formatError(error);
        uploadState.failures.push({ item, reason });
        break;
      }
      uploadState.waitReason =
        error instanceof DOMException ? "The connection has stalled" : formatError(error);
      notifyChange();
      await sleep(RETRY_MILLIS);
    }
  }
  if (signal.aborted) return;
  pendingItems.delete(item);
  uploadState.pendingCount--;
  reportProgress(item.size);
}

/**
 * @param {UploadItem} item
 * @param {UploadOutcome} outcome
 */
function countOutcome({ directory, name }, { status, path }) {
  uploadState[status === "created" ? "addedCount" : "knownCount"]++;
  if (status !== "created" && path !== joinPath(directory, name)) {
    uploadState.knownPaths.push({ name, path });
  }
}

/**
 * Forgets the failures that were attempts to upload the file of `item`, which is now stored. A name
 * proves nothing: iOS calls every new photo "image.jpg".
 * @param {UploadItem} item
 * @param {string} sha256
 */
async function deleteEarlierAttempts({ directory, name, size, modified }, sha256) {
  for (const { item } of uploadState.failures) {
    if (item.directory !== directory || item.name !== name || item.size !== size) continue;
    const digest = item.content && (await computeDigest(item.content).catch(() => null));
    if (digest ? digest === sha256 : item.modified === modified) {
      deleteItems(takeFailures((other) => other === item));
    }
  }
}

/** @param {unknown} error */
function isTransient(error) {
  return (
    TRANSIENT_CODES.some((code) => hasErrorCode(error, code)) ||
    (error instanceof DOMException && error.name === "TimeoutError") ||
    // The connection ended during a response.
    error instanceof TypeError
  );
}

function notifyChange() {
  uploadEvents.dispatchEvent(new Event("change"));
}

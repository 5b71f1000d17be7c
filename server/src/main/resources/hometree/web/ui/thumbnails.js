// Loads thumbnails through a queue, so that they never occupy all of the browser's six connections:
// the visible ones first, then those that are about to be.
import { ApiError, sendRequest } from "../core/api.js";
import { getFileType, mayHaveThumbnail } from "../core/file-types.js";
import { liveState, subscribe } from "../core/live.js";
import { createElement } from "./dom.js";
import { createIcon } from "./icons.js";

const MAX_CONCURRENT_REQUESTS = 4;
const MAX_CACHED_RESULTS = 2000;
const RETRY_DELAY_MILLIS = 10_000;
/** These failures are retried only after a device has returned, perhaps with another decoder. */
const LASTING_ERROR_CODES = ["unsupported_media", "limit_exceeded"];

/**
 * An object URL or a failure by cache key, least recently used first.
 * @type {Map<string, {url: string} | {retryTime: number, availability: string}>}
 */
const results = new Map();
/** @type {Map<HTMLElement, Entry>} */
const waitingElements = new Map();
/** @type {Map<string, AbortController>} */
const activeRequests = new Map();
let upcomingEntries = /** @type {Entry[]} */ ([]);
let isUpdateScheduled = false;

subscribe("status", scheduleUpdate);
subscribe("connection", () => {
  results.forEach((result, key) => "url" in result || results.delete(key));
  scheduleUpdate();
});

/**
 * Creates the icon of `entry`, which its thumbnail replaces. The caller attaches it synchronously.
 * @param {Entry} entry
 */
export function createThumbnail(entry) {
  const type = getFileType(entry);
  const element = createElement("span", { class: `thumbnail type-${type}` }, createIcon(type));
  if (mayHaveThumbnail(entry) && !showCachedImage(entry, element)) {
    waitingElements.set(element, entry);
    scheduleUpdate();
  }
  return element;
}

/**
 * Loads the thumbnails of `entries` after all that have an element. Replaces the previous call.
 * @param {Entry[]} entries
 */
export function prefetchThumbnails(entries) {
  upcomingEntries = entries.filter(mayHaveThumbnail);
  scheduleUpdate();
}

/** @param {Entry} entry */
function getCacheKey(entry) {
  return `${entry.id} ${entry.revision}`;
}

/**
 * Returns false if the cache has no image for `entry`.
 * @param {Entry} entry
 * @param {HTMLElement} element
 */
function showCachedImage(entry, element) {
  const key = getCacheKey(entry);
  const result = results.get(key);
  if (!result || !("url" in result)) return false;
  results.delete(key);
  results.set(key, result);
  element.replaceChildren(
    createElement("img", { src: result.url, alt: "", draggable: "false" }),
    getFileType(entry) === "video" ? createIcon("play") : "",
  );
  return true;
}

function scheduleUpdate() {
  if (!isUpdateScheduled) queueMicrotask(updateRequests);
  isUpdateScheduled = true;
}

function updateRequests() {
  isUpdateScheduled = false;
  const visibleEntries = [];
  const hiddenEntries = [];
  for (const [element, entry] of waitingElements) {
    if (!element.isConnected || showCachedImage(entry, element)) waitingElements.delete(element);
    else if (isInViewport(element)) visibleEntries.push(entry);
    else hiddenEntries.push(entry);
  }
  const entriesAhead = [...hiddenEntries, ...upcomingEntries].filter(
    (entry) => !liveState.status?.metered || ["local", "cached"].includes(entry.availability),
  );
  const entries = [...visibleEntries, ...entriesAhead].filter(needsRequest);
  const keys = new Set(entries.map(getCacheKey));
  activeRequests.forEach((controller, key) => keys.has(key) || controller.abort());
  for (const entry of entries) {
    if (activeRequests.size >= MAX_CONCURRENT_REQUESTS) break;
    if (!activeRequests.has(getCacheKey(entry))) loadThumbnail(entry);
  }
}

/** @param {HTMLElement} element */
function isInViewport(element) {
  const { top, bottom } = (element.closest(".entry") ?? element).getBoundingClientRect();
  const viewport = (element.closest(".scroller") ?? document.body).getBoundingClientRect();
  return bottom > viewport.top && top < viewport.bottom;
}

/** @param {Entry} entry */
function needsRequest(entry) {
  const result = results.get(getCacheKey(entry));
  if (!result || "url" in result) return !result;
  return (
    performance.now() >= result.retryTime ||
    (result.availability === "offline" && entry.availability !== "offline")
  );
}

/** @param {Entry} entry */
async function loadThumbnail(entry) {
  const key = getCacheKey(entry);
  const controller = new AbortController();
  activeRequests.set(key, controller);
  try {
    const options = { query: { id: entry.id }, signal: controller.signal };
    const response = await sendRequest("GET", "thumbnail", options);
    results.set(key, { url: URL.createObjectURL(await response.blob()) });
  } catch (error) {
    const isLasting = error instanceof ApiError && LASTING_ERROR_CODES.includes(error.code);
    const retryTime = isLasting ? Infinity : performance.now() + RETRY_DELAY_MILLIS;
    if (!controller.signal.aborted)
      results.set(key, { retryTime, availability: entry.availability });
  }
  activeRequests.delete(key);
  evictResults();
  scheduleUpdate();
}

function evictResults() {
  for (const [key, result] of results) {
    if (results.size <= MAX_CACHED_RESULTS) break;
    results.delete(key);
    if ("url" in result) URL.revokeObjectURL(result.url);
  }
}

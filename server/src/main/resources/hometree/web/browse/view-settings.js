// The view, order, position and selection of each recently visited listing, for the life of the tab.
import { isPhotoOrVideo } from "../core/file-types.js";
import { DEVICES_PATH, isWithin } from "../core/paths.js";
import { interpretSearch } from "../core/search-words.js";

const TIMELINE_KEY = "timeline";
export const TIMELINE_SETTINGS = /** @type {const} */ ({
  sort: "taken",
  order: "desc",
  view: "grid",
});
const SETTINGS_KEY = "view-settings";
const POSITIONS_KEY = "view-positions";
const MAX_STORED_CHARACTERS = 500_000;

/**
 * @param {Source} source
 * @returns {ViewSettings}
 */
export function readViewSettings(source) {
  const key = getSettingsKey(source);
  return (
    readValues(SETTINGS_KEY).get(key) ??
    (key === TIMELINE_KEY ? { ...TIMELINE_SETTINGS } : { sort: "name", order: "asc" })
  );
}

/** @param {Source} source */
function hasViewSettings(source) {
  return readValues(SETTINGS_KEY).has(getSettingsKey(source));
}

/**
 * The searches for photos share their settings, and so do all other searches.
 * @param {Source} source
 */
function getSettingsKey({ path, rule = "" }) {
  return path ?? (interpretSearch(rule).isTimeline ? TIMELINE_KEY : "");
}

/**
 * @param {Source} source
 * @param {ViewSettings} settings
 */
export function writeViewSettings(source, settings) {
  writeValue(SETTINGS_KEY, getSettingsKey(source), settings);
}

/**
 * @param {Source} source
 * @returns {ViewPosition | undefined}
 */
export function readViewPosition(source) {
  return readValues(POSITIONS_KEY).get(JSON.stringify(source));
}

/**
 * @param {Source} source
 * @param {ViewPosition} position
 */
export function writeViewPosition(source, position) {
  writeValue(POSITIONS_KEY, JSON.stringify(source), position);
}

/**
 * @param {string} storageKey
 * @returns {Map<string, any>}
 */
function readValues(storageKey) {
  return new Map(JSON.parse(sessionStorage.getItem(storageKey) ?? "[]"));
}

/**
 * @param {string} storageKey
 * @param {string} key
 * @param {object} value
 */
function writeValue(storageKey, key, value) {
  const values = readValues(storageKey);
  values.delete(key);
  let items = [...values.set(key, value)];
  while (JSON.stringify(items).length > MAX_STORED_CHARACTERS)
    items = items.slice(Math.ceil(items.length / 2));
  sessionStorage.setItem(storageKey, JSON.stringify(items));
}

/**
 * A virtual folder with pictures of several months opens by date, unless the user has chosen an order.
 * @param {Source} source
 * @param {Entry[]} entries of its first response
 */
export function prefersTimeline(source, entries) {
  if (!source.path || isWithin(source.path, DEVICES_PATH) || hasViewSettings(source)) return false;
  const months = new Set(entries.map(({ taken }) => taken?.slice(0, "2016-07".length)));
  return months.size > 1 && entries.every(isPhotoOrVideo);
}

/**
 * Folders of pictures, and virtual folders of folders such as the root, open as a grid. Searches do
 * not, or the view would flip while typing.
 * @param {Source} source
 * @param {Entry[]} entries
 */
export function prefersGrid({ path }, entries) {
  if (path === undefined) return false;
  const hasOnlyFolders = entries.every((entry) => entry.type === "directory");
  const pictureCount = entries.filter(isPhotoOrVideo).length;
  return (hasOnlyFolders && !isWithin(path, DEVICES_PATH)) || pictureCount * 2 > entries.length;
}

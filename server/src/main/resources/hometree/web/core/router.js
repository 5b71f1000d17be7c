// The URL's fragment names the view: #/PAGE?PARAMETERS.
import { getParentPath } from "./paths.js";

/** `history.back` is asynchronous, and a second call would leave the listing. */
let isGoingBack = false;
addEventListener("hashchange", () => (isGoingBack = false));

export function getRoute() {
  const [, page = "", query = ""] = /^#\/([^?]*)\??(.*)$/.exec(location.hash) ?? [];
  return { page: page || "files", parameters: new URLSearchParams(query) };
}

/**
 * @param {string} page
 * @param {Record<string, string>} [parameters]
 */
export function buildLink(page, parameters) {
  return parameters ? `#/${page}?${new URLSearchParams(parameters)}` : `#/${page}`;
}

/** @param {string} path */
export function buildPathLink(path) {
  return buildLink("files", { path });
}

/** @param {string} rule */
export function buildSearchLink(rule) {
  return buildLink("files", { rule });
}

/**
 * Makes the current history entry name the new path of its folder.
 * @param {string} path
 */
export function replaceListedPath(path) {
  const { page, parameters } = getRoute();
  parameters.set("path", path);
  // The entry below an overlay has the old path, so closing the overlay must not go back to it.
  history.replaceState({}, "", buildLink(page, Object.fromEntries(parameters)));
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/** Returns the path being listed, or null on another page or in a search. */
export function getListedPath() {
  const { page, parameters } = getRoute();
  return page === "files" && !parameters.get("rule") ? parameters.get("path") || "/" : null;
}

/**
 * Returns a link to the directory of the entry at `path`, with that entry selected.
 * @param {string} path
 * @param {string} id
 */
export function buildEntryLink(path, id) {
  return buildLink("files", { path: getParentPath(path), select: id });
}

/** Marks the history entry, and returns whether Back, Forward or a reload has led to it again. */
export function recordVisit() {
  if (history.state) return true;
  history.replaceState({}, "");
  return false;
}

/** Returns what covers the listing. It has its own history entry, so that Back closes it. */
export function getOverlay() {
  return getRoute().parameters.get("overlay");
}

/** @param {"preview" | "details" | null} overlay */
export function setOverlay(overlay) {
  const previousOverlay = getOverlay();
  if (overlay === previousOverlay) return;
  if (!overlay && history.state?.coversPreviousEntry) {
    if (!isGoingBack) history.back();
    isGoingBack = true;
    return;
  }
  const { page, parameters } = getRoute();
  if (overlay) parameters.set("overlay", overlay);
  else parameters.delete("overlay");
  const link = buildLink(page, Object.fromEntries(parameters));
  if (previousOverlay) history.replaceState(history.state, "", link);
  else history.pushState({ coversPreviousEntry: true }, "", link);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

// After a restart the device redirects the page to a new origin. The fragment carries the tab's
// storage there, so that the session, the selection and the position continue.
const STATE_SEPARATOR = "&tab-state=";

export function reloadAtNewOrigin() {
  dispatchEvent(new Event("relocate"));
  const state = encodeURIComponent(JSON.stringify(Object.entries(sessionStorage)));
  const [route] = location.hash.split(STATE_SEPARATOR);
  history.replaceState(history.state, "", `${route || "#/"}${STATE_SEPARATOR}${state}`);
  location.reload();
}

/** Call it before the first view is shown. */
export function restoreTabState() {
  const [route = "", state] = location.hash.split(STATE_SEPARATOR);
  if (state === undefined) return;
  history.replaceState({}, "", route);
  try {
    for (const [key, value] of JSON.parse(decodeURIComponent(state)))
      sessionStorage.setItem(key, value);
  } catch {
    // A truncated link still opens its view.
  }
}

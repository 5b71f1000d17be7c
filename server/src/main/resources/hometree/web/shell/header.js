// The search box and the summary of this device's sync state.
import { IS_PAIRED } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { isReachable, liveState, subscribe } from "../core/live.js";
import { buildLink, buildPathLink, buildSearchLink, getRoute } from "../core/router.js";
import { isOnlineOnly, isTreeCurrent, phoneState } from "../offline/background.js";
import { PICTURES_RULE } from "../core/search-words.js";
import { createIconButton } from "../ui/controls.js";
import { createBox, createElement, updateChildren } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";
import { createUploadButton } from "../upload/upload-input.js";

export function createHeader() {
  const summary = createElement("div");
  const renderSummary = () => updateChildren(summary, createSyncSummary());
  subscribe("status", renderSummary);
  subscribe("change", () => liveState.status && renderSummary());
  const openMenu = () => {
    document.body.classList.add("menu-open");
    /** @type {HTMLElement | null} */ (document.querySelector(".sidebar a"))?.focus();
  };
  return createElement(
    "header",
    { class: "app-header" },
    createIconButton("menu", "Menu", openMenu, { id: "menu-button" }),
    createSearchBox(),
    createUploadButton(),
    summary,
  );
}

function createSearchBox() {
  let returnLink = buildPathLink("/");
  const input = createElement("input", {
    id: "search",
    type: "search",
    placeholder: "Search every device",
    "aria-label": "Search every device, by name, by month or with a rule",
    autocomplete: "off",
    autocapitalize: "off",
    spellcheck: "false",
    oninput: showResults,
    onkeydown: (/** @type {KeyboardEvent} */ event) => {
      if (event.isComposing || (event.key !== "ArrowDown" && event.key !== "Enter")) return;
      event.preventDefault();
      document.getElementById("entries")?.focus();
    },
  });

  /** A whole search adds one entry to the history, not one per key. */
  function showResults() {
    const link = input.value.trim() ? buildSearchLink(input.value) : returnLink;
    if (isSearchShown()) location.replace(link);
    else location.assign(link);
  }

  function showRoute() {
    const rule = getRoute().parameters.get("rule");
    if (!isSearchShown()) returnLink = location.hash || returnLink;
    // The view "Photos" leaves the box empty for a search.
    const text = rule === PICTURES_RULE && input.value.trim() !== rule ? "" : (rule ?? "");
    if (input.value.trim() !== text.trim()) input.value = text;
  }

  addEventListener("hashchange", showRoute);
  showRoute();
  return createBox("search-box", createIcon("search"), input, createElement("kbd", {}, "/"));
}

function isSearchShown() {
  return (getRoute().parameters.get("rule") ?? PICTURES_RULE) !== PICTURES_RULE;
}

function createSyncSummary() {
  const [tone, text] = describeSyncState();
  return createElement(
    "a",
    {
      id: "sync-state",
      class: `sync-state ${tone}`,
      href: buildLink(liveState.status?.scoped ? "pins" : "devices"),
      title: text,
      "aria-label": text,
    },
    createElement("span", {}, text),
  );
}

/** @returns {["good" | "busy" | "warning", string]} */
function describeSyncState() {
  const { status, errorCode } = liveState;
  if (!status || errorCode) return ["warning", "Not connected"];
  if (status.paused) return ["warning", "Sync paused"];
  if (status.state === "recovering") return ["busy", "Catching up"];
  if (IS_PAIRED && isOnlineOnly()) return ["warning", "Online only"];
  if (IS_PAIRED && !isTreeCurrent()) return ["busy", "Updating"];
  if (phoneState.pendingCount > 0)
    return ["busy", `Sending ${formatCount(phoneState.pendingCount, "edit")}`];
  if (status.scoped) return ["good", "Connected"];
  const peers = status.peers.filter((peer) => !peer.retired);
  const connectedCount = peers.filter(isReachable).length;
  if (peers.length > 0 && connectedCount === 0) return ["warning", "Working offline"];
  if (status.pending_changes > 0)
    return ["busy", `Receiving ${formatCount(status.pending_changes, "change")}`];
  if (status.scanning) return ["busy", "Scanning"];
  if (connectedCount < peers.length)
    return ["good", `${connectedCount + 1} of ${peers.length + 1} devices online`];
  return ["good", "Up to date"];
}

// Connects the listing of a folder or search with its toolbar, details panel and preview.
import { getFileType } from "../core/file-types.js";
import { subscribe } from "../core/live.js";
import { DEVICES_PATH, getBaseName, getParentPath, isWithin, joinPath } from "../core/paths.js";
import { buildPathLink } from "../core/router.js";
import { createDetailsPanel } from "../details/details-panel.js";
import { openPreview } from "../preview/preview-dialog.js";
import { createBox, createElement, updateChildren } from "../ui/dom.js";
import { EntryList } from "./entry-list.js";
import { EntryWindow } from "./entry-window.js";
import { createListingMessage } from "./listing-message.js";
import { createToolbar } from "./toolbar.js";
import { readViewSettings, writeViewSettings } from "./view-settings.js";

/** Where details.css turns the details panel into a sheet. */
const NARROW_LAYOUT = matchMedia("(max-width: 1099px)");

/**
 * @typedef {object} Listing
 * @property {Source} source
 * @property {ViewSettings} settings
 * @property {EntryWindow} window
 * @property {AbortController} lifetime
 * @property {boolean} [prefersGrid] set by the first successful response
 */

/** @param {AbortSignal} signal aborted when the page is replaced */
export function createBrowsePage(signal) {
  const toolbar = createBox("listing-toolbar");
  const message = createBox("listing-message");
  const details = createDetailsPanel(signal);
  const list = new EntryList({ handleSelection, handleClick, handleOpen: openEntry });
  const listingElement = createElement(
    "section",
    { class: "listing" },
    toolbar,
    createBox("listing-body", list.element, message),
  );
  /** `shown` stays on screen until `requested` has its first response. */
  let shown = /** @type {Listing | null} */ (null);
  let requested = /** @type {Listing | null} */ (null);
  let preview = /** @type {ReturnType<typeof openPreview> | null} */ (null);

  /**
   * @param {Source} source
   * @param {ViewSettings} settings
   */
  function loadListing(source, settings) {
    requested?.lifetime.abort();
    const lifetime = new AbortController();
    const query = { ...source, sort: settings.sort, order: settings.order };
    const window = new EntryWindow(query, settings.firstIndex, lifetime.signal, () =>
      renderListing(listing),
    );
    const listing = { source, settings, window, lifetime };
    requested = listing;
    listingElement.ariaBusy = "true";
    window.reload();
  }

  /** @param {Listing} listing */
  function renderListing(listing) {
    const { source, settings, window } = listing;
    const isNew = listing !== shown;
    shown = listing;
    listingElement.ariaBusy = null;
    if (isNew) {
      preview?.close();
      list.clearSelection();
    }
    if (window.entries.length > 0) listing.prefersGrid ??= prefersGrid(source, window.entries);
    const isGrid = settings.view ? settings.view === "grid" : listing.prefersGrid === true;
    const messageContent = createListingMessage(source, window);
    const totalCount = window.error && messageContent ? null : window.totalCount;
    updateChildren(
      toolbar,
      createToolbar({ source, settings, isGrid, totalCount, changeSettings, openDetails }),
    );
    updateChildren(message, messageContent);
    list.showWindow(window, {
      isGrid,
      showsTaken: settings.sort === "taken",
      parentPath: source.path,
    });
    if (isNew) list.scroller.scrollToIndex(settings.firstIndex);
  }

  function saveSettings() {
    if (!shown || shown !== requested) return;
    writeViewSettings(shown.source, {
      ...shown.settings,
      firstIndex: list.scroller.firstVisibleIndex,
    });
  }

  /** @param {Partial<ViewSettings>} changes */
  function changeSettings(changes) {
    if (!requested) return;
    const settings = { ...requested.settings, ...changes };
    writeViewSettings(requested.source, settings);
    if (changes.view && shown === requested) renderListing(Object.assign(requested, { settings }));
    else loadListing(requested.source, settings);
  }

  function openDetails() {
    list.clearSelection();
    details.openSheet();
  }

  /** @param {Entry | null} entry */
  function handleSelection(entry) {
    const path = shown?.source.path;
    if (entry?.type === "file") details.showTarget({ id: entry.id });
    else details.showTarget(path ? { path: entry ? joinPath(path, entry.name) : path } : null);
    if (entry) preview?.showEntry(entry, list.selectedIndex, shown?.window.totalCount ?? 0);
  }

  /** @param {Entry} entry */
  function handleClick(entry) {
    if (entry.type === "directory" || NARROW_LAYOUT.matches) openEntry(entry);
  }

  /** @param {Entry} entry */
  function openEntry(entry) {
    if (entry.type === "directory") {
      location.assign(buildPathLink(entry.path ?? joinPath(shown?.source.path ?? "/", entry.name)));
      return;
    }
    preview ??= openPreview({
      moveSelection: (step) => list.selectIndex(list.selectedIndex + step),
      openDetails: details.openSheet,
      handleClose: () => (preview = null),
    });
    handleSelection(entry);
  }

  /** @param {Source} source */
  function showSource(source) {
    saveSettings();
    document.title = `${source.rule ?? getBaseName(source.path ?? "/")} · hometree`;
    details.closeSheet();
    loadListing(source, readViewSettings(source));
  }

  list.element.addEventListener("keydown", (event) => {
    const path = shown?.source.path;
    if (event.key === "Backspace" && path) location.assign(buildPathLink(getParentPath(path)));
  });
  subscribe("change", () => requested?.window.reload(), signal);
  addEventListener("pagehide", saveSettings, { signal });
  signal.addEventListener("abort", () => {
    saveSettings();
    requested?.lifetime.abort();
    preview?.close();
  });
  return { element: createBox("browse-page", listingElement, details.element), showSource };
}

/**
 * Folders of pictures, and virtual folders of folders such as the root, open as a grid. Searches do
 * not, or the view would flip while typing.
 * @param {Source} source
 * @param {Entry[]} entries
 */
function prefersGrid({ path }, entries) {
  if (path === undefined) return false;
  const hasOnlyFolders = entries.every((entry) => entry.type === "directory");
  const photoCount = entries.filter((entry) => getFileType(entry) === "photo").length;
  return (hasOnlyFolders && !isWithin(path, DEVICES_PATH)) || photoCount * 2 > entries.length;
}

// Connects the listing of a folder or search with its toolbar, details panel and preview.
import { hasErrorCode } from "../core/api.js";
import { subscribe } from "../core/live.js";
import { getBaseName, getLocation, getParentPath, joinPath } from "../core/paths.js";
import {
  buildPathLink,
  getListedPath,
  getOverlay,
  recordVisit,
  replaceListedPath,
  setOverlay,
} from "../core/router.js";
import { PICTURES_RULE, interpretSearch } from "../core/search-words.js";
import { createDetailsPanel } from "../details/details-panel.js";
import { openPreview } from "../preview/preview-dialog.js";
import { createBox, createElement, updateChildren } from "../ui/dom.js";
import { prefetchThumbnails } from "../ui/thumbnails.js";
import { EntryList } from "./entry-list.js";
import { EntrySelection } from "./entry-selection.js";
import { EntryWindow } from "./entry-window.js";
import { watchFolder } from "./folder-watcher.js";
import { installListInput } from "./list-input.js";
import { createListingMessage } from "./listing-message.js";
import { createListingNotes } from "./listing-notes.js";
import { createSelectionBar } from "./selection-bar.js";
import { createToolbar } from "./toolbar.js";
import {
  TIMELINE_SETTINGS,
  prefersGrid,
  prefersTimeline,
  readViewPosition,
  readViewSettings,
  writeViewPosition,
  writeViewSettings,
} from "./view-settings.js";

/** Where details.css turns the details panel into a sheet. */
const NARROW_LAYOUT = matchMedia("(max-width: 1099px)");
/** @type {ViewPosition} */
const TOP_POSITION = { anchors: [], pivotTop: 0, selectedIds: [] };
/** An entry that a link selects appears this far below the top, after its predecessors. */
const LINKED_ENTRY_TOP_PIXELS = 160;

/**
 * @typedef {object} Listing
 * @property {Source} source
 * @property {ViewSettings} settings
 * @property {EntryWindow} window
 * @property {EntrySelection} selection
 * @property {AbortController} lifetime
 * @property {ViewPosition | null} initialPosition null after the first successful response
 * @property {boolean} [prefersGrid] set by the first response that has entries
 */

/** @param {AbortSignal} signal aborted when the page is replaced */
export function createBrowsePage(signal) {
  const toolbar = createBox("listing-toolbar");
  const notes = createListingNotes(signal);
  const message = createBox("listing-message");
  const selectionBar = createBox("selection-bar");
  const details = createDetailsPanel(() => {
    setOverlay(null);
    list.element.focus();
  }, signal);
  const list = new EntryList();
  const listingElement = createElement(
    "section",
    { class: "listing" },
    toolbar,
    notes.element,
    createBox("listing-body", list.element, list.scrubber.element, message),
    selectionBar,
  );
  /** `shown` stays on screen until `requested` has its first response. */
  let shown = /** @type {Listing | null} */ (null);
  let requested = /** @type {Listing | null} */ (null);
  let preview = /** @type {ReturnType<typeof openPreview> | null} */ (null);
  let previewedEntry = /** @type {Entry | null} */ (null);

  /**
   * @param {Source} source
   * @param {ViewPosition} position
   */
  function loadListing(source, position) {
    requested?.lifetime.abort();
    const lifetime = new AbortController();
    const settings = readViewSettings(source);
    const target = source.rule ? { rule: interpretSearch(source.rule).rule } : source;
    const query = { ...target, sort: settings.sort, order: settings.order };
    const window = new EntryWindow(query, position.anchors, lifetime.signal, () =>
      showResponse(listing),
    );
    const selection = new EntrySelection(window, position.selectedIds, renderSelection);
    const listing = { source, settings, window, selection, lifetime, initialPosition: position };
    requested = listing;
    listingElement.ariaBusy = "true";
    window.reload();
    if (source.path && source.path !== "/")
      watchFolder(source.path, (path) => followFolder(listing, path), lifetime.signal);
  }

  /**
   * @param {Listing} listing
   * @param {string} path where its folder has moved
   */
  function followFolder(listing, path) {
    if (getListedPath() !== listing.source.path) return;
    writeViewSettings({ path }, listing.settings);
    writeViewPosition({ path }, listing.initialPosition ?? list.getPosition());
    replaceListedPath(path);
  }

  /** @param {Listing} listing */
  function showResponse(listing) {
    const { source, window, initialPosition } = listing;
    if (initialPosition && prefersTimeline(source, window.entries)) {
      writeViewSettings(source, TIMELINE_SETTINGS);
      return loadListing(source, initialPosition);
    }
    if (listing !== shown) list.setListing(window, listing.selection);
    shown = listing;
    listingElement.ariaBusy = null;
    if (window.entries.length > 0) listing.prefersGrid ??= prefersGrid(source, window.entries);
    list.showResponse(getCellOptions(listing), listing.initialPosition?.pivotTop);
    if (!window.error) listing.initialPosition = null;
    renderSelection();
  }

  function renderSelection() {
    if (!shown) return;
    const { source, settings, window, selection } = shown;
    const messageContent = createListingMessage(source, window);
    const totalCount = window.error && messageContent ? null : window.totalCount;
    const { isGrid } = getCellOptions(shown);
    updateChildren(
      toolbar,
      createToolbar({
        source,
        settings,
        selection,
        isGrid,
        totalCount,
        changeSettings,
        openDetails,
      }),
    );
    notes.showListing(source, window.summary);
    updateChildren(message, messageContent);
    updateChildren(
      selectionBar,
      selection.isMultiple && createSelectionBar(selection, source, shown.lifetime.signal),
    );
    list.renderCells();
    const [id] = selection.ids;
    // An entry that is replaced or leaves the listing while its note is being typed keeps the panel.
    if (!details.hasFocusedInput()) {
      if (selection.isMultiple) details.showSelectionHint();
      else details.showTarget(source, id);
    }
    renderOverlay();
  }

  function renderOverlay() {
    details.toggleSheet(getOverlay() === "details");
    if (getOverlay() !== "preview" || shown !== requested) closePreview();
    else if (preview && hasErrorCode(shown?.window.error, "not_found")) preview.showUnlisted(0, 0);
    else if (shown?.selection.focusedEntry) {
      const { selection, window } = shown;
      preview ??= openPreview({
        moveSelection: (step) => {
          const distance = selection.isFocusUnlisted ? Math.min(step, 0) : step;
          selection.moveFocus(list.revealIndex(selection.focusedIndex + distance));
        },
        openDetails: () => {
          selection.selectFocusedEntry();
          openDetails();
        },
        handleClose: () => setOverlay(null),
      });
      previewedEntry = shown.selection.focusedEntry;
      preview.showEntry(previewedEntry, selection.focusedIndex, window.totalCount);
    } else if (preview && shown?.selection.isFocusUnlisted) previewSuccessor(shown);
    else if (!preview && shown?.initialPosition === null) setOverlay(null);
  }

  /**
   * The previewed file has left the listing, and may return: some programs save by deleting first.
   * @param {Listing} listing
   */
  function previewSuccessor({ selection, window }) {
    const index = window.entries.findIndex(
      (entry) =>
        previewedEntry &&
        (entry.id === previewedEntry.id || getLocation(entry) === getLocation(previewedEntry)),
    );
    if (index >= 0) selection.moveFocus(window.offset + index);
    else preview?.showUnlisted(selection.focusedIndex, window.totalCount);
  }

  function closePreview() {
    preview?.close();
    preview = null;
  }

  function savePosition() {
    if (shown?.initialPosition === null && shown === requested)
      writeViewPosition(shown.source, list.getPosition());
  }

  /** @param {Partial<ViewSettings>} changes */
  function changeSettings(changes) {
    if (!requested) return;
    writeViewSettings(requested.source, Object.assign(requested.settings, changes));
    if (changes.view && shown === requested) {
      list.setOptions(getCellOptions(requested));
      renderSelection();
    } else
      loadListing(requested.source, { ...TOP_POSITION, selectedIds: [...requested.selection.ids] });
  }

  /** @param {Entry} entry */
  function openEntry(entry) {
    if (entry.type !== "directory") setOverlay("preview");
    else
      location.assign(buildPathLink(entry.path ?? joinPath(shown?.source.path ?? "/", entry.name)));
  }

  /** @param {URLSearchParams} parameters */
  function showRoute(parameters) {
    const rule = parameters.get("rule");
    const source = rule?.trim() ? { rule } : { path: parameters.get("path") || "/" };
    const isRevisit = recordVisit();
    const id = isRevisit ? null : parameters.get("select");
    savePosition();
    document.title = `${source.rule ?? getBaseName(source.path ?? "/")} · hometree`;
    if (id) {
      loadListing(source, {
        anchors: [{ id, index: 0 }],
        pivotTop: LINKED_ENTRY_TOP_PIXELS,
        selectedIds: [id],
      });
    } else if (JSON.stringify(source) !== JSON.stringify(requested?.source)) {
      const isClearedSearch = source.rule === PICTURES_RULE && requested?.source.rule;
      const isNewSearch = source.rule && !isRevisit && !isClearedSearch;
      const position = (!isNewSearch && readViewPosition(source)) || TOP_POSITION;
      loadListing(source, isRevisit ? position : { ...position, selectedIds: [] });
    }
    renderOverlay();
  }

  installListInput(list, {
    handleClick: (entry) =>
      (entry.type === "directory" || NARROW_LAYOUT.matches) && openEntry(entry),
    handleOpen: openEntry,
  });
  list.element.addEventListener("keydown", (event) => {
    const path = shown?.source.path;
    if (event.key === "Backspace" && path && !shown?.selection.isMultiple)
      location.assign(buildPathLink(getParentPath(path)));
  });
  subscribe("change", () => requested?.window.reload(), signal);
  addEventListener("relocate", savePosition, { signal });
  // A phone may discard a hidden tab without a `pagehide` event.
  document.addEventListener("visibilitychange", savePosition, { signal });
  signal.addEventListener("abort", () => {
    savePosition();
    requested?.lifetime.abort();
    shown = null;
    closePreview();
    prefetchThumbnails([]);
  });
  return { element: createBox("browse-page", listingElement, details.element), showRoute };
}

/** A wide layout always shows the panel, unless the preview covers it. */
function openDetails() {
  setOverlay(NARROW_LAYOUT.matches ? "details" : null);
}

/** @param {Listing} listing */
function getCellOptions({ source, settings, prefersGrid }) {
  const isGrid = settings.view ? settings.view === "grid" : prefersGrid === true;
  return { isGrid, showsTaken: settings.sort === "taken", parentPath: source.path };
}

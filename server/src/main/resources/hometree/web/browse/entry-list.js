/** @import { EntrySelection } from "./entry-selection.js" */
/** @import { EntryWindow } from "./entry-window.js" */
/** @import { CellOptions } from "./entry-cell.js" */
import { formatCount } from "../core/format.js";
import { formatPeriod } from "../core/search-words.js";
import { createElement } from "../ui/dom.js";
import { prefetchThumbnails } from "../ui/thumbnails.js";
import { createDateScrubber } from "./date-scrubber.js";
import { createEntryContent } from "./entry-cell.js";
import { GridLayout } from "./grid-layout.js";
import { VirtualScroller } from "./virtual-scroller.js";

const ROW_HEIGHT = 52;
const MIN_TILE_WIDTH = 164;
const MIN_COLUMN_COUNT = 3;
const TILE_ASPECT_RATIO = 0.78;
const TILE_CAPTION_HEIGHT = 34;

/** @typedef {{entry: Entry, element: HTMLElement}} CellContent */

/** Draws a window and its selection as a list or grid. Only the cells near the viewport exist. */
export class EntryList {
  scroller = new VirtualScroller(() => this.renderCells());
  element = this.scroller.element;
  scrubber = createDateScrubber(this.scroller);
  selection = /** @type {EntrySelection | null} */ (null);
  window = /** @type {EntryWindow | null} */ (null);
  #options = /** @type {CellOptions} */ ({ isGrid: false, showsTaken: false });
  /** @type {Map<number, HTMLElement>} */
  #cells = new Map();
  /**
   * By entry ID, so that an entry keeps its loaded picture when its index changes.
   * @type {Map<string, CellContent>}
   */
  #contents = new Map();
  /** @type {Map<string, HTMLElement>} by month and count */
  #headings = new Map();
  #pivotIndex = 0;

  constructor() {
    Object.assign(this.element, {
      id: "entries",
      role: "listbox",
      tabIndex: 0,
      ariaLabel: "Files",
      ariaMultiSelectable: "true",
    });
    new ResizeObserver(() => this.#handleResize()).observe(this.element);
  }

  /**
   * Replaces the listing; `showResponse` draws it.
   * @param {EntryWindow} window
   * @param {EntrySelection} selection
   */
  setListing(window, selection) {
    this.window = window;
    this.selection = selection;
    this.#contents.clear();
  }

  /**
   * Draws the window's latest response.
   * @param {CellOptions} options
   * @param {number} [pivotTop] where to show the pivot; by default, where it was
   */
  showResponse(options, pivotTop) {
    if (!this.window) return;
    const { move } = this.window;
    this.#pivotIndex = move.to;
    this.setOptions(options, move);
    if (pivotTop !== undefined) this.scroller.scrollToIndex((this.#pivotIndex = move.to), pivotTop);
    this.selection?.followWindow();
  }

  /**
   * @param {CellOptions} options
   * @param {EntryWindow["move"]} [move]
   */
  setOptions(options, move) {
    if (options.isGrid !== this.#options.isGrid) this.#contents.clear();
    this.#options = options;
    this.element.dataset.view = options.isGrid ? "grid" : "list";
    this.#updateLayout(move);
  }

  /** @returns {ViewPosition} */
  getPosition() {
    const anchors = this.window?.anchors ?? [];
    const pivotTop = this.scroller.getViewportTop(anchors[0]?.index ?? 0);
    return { anchors, pivotTop, selectedIds: [...(this.selection?.ids ?? [])] };
  }

  /**
   * Scrolls to the entry at `index`, or to the nearest one, and returns its index.
   * @param {number} index
   */
  revealIndex(index) {
    const nearestIndex = Math.min(Math.max(0, index), (this.window?.totalCount ?? 0) - 1);
    this.scroller.revealIndex(nearestIndex);
    return nearestIndex;
  }

  renderCells() {
    const { window, selection } = this;
    if (!window || !selection) return;
    const range = this.scroller.getRenderRange();
    for (const [index, cell] of this.#cells) {
      if (index >= range.start && index < range.end) continue;
      cell.remove();
      this.#cells.delete(index);
    }
    const oldContents = this.#contents;
    this.#contents = new Map();
    for (let index = range.start; index < range.end; index++) {
      const entry = window.getEntry(index);
      this.#renderCell(index, entry && this.#updateContent(entry, oldContents.get(entry.id)));
    }
    this.#renderHeadings();
    this.scrubber.renderThumb();
    this.element.classList.toggle("multiple", selection.isMultiple);
    if (this.#cells.has(selection.focusedIndex))
      this.element.setAttribute("aria-activedescendant", `entry-${selection.focusedIndex}`);
    else this.element.removeAttribute("aria-activedescendant");
    window.requestRange(range, this.#choosePivot(window, selection));
    const nextStart = Math.max(0, range.end - window.offset);
    const isInWindow = window.getEntry(range.end) !== undefined;
    prefetchThumbnails(
      isInWindow ? window.entries.slice(nextStart, nextStart + this.scroller.pageSize) : [],
    );
  }

  /**
   * Returns the index of the entry that is to stay still, or -1 at the top, where new entries appear.
   * The pivot is kept while it is visible: in a grid, the first visible entry changes with each arrival.
   * @param {EntryWindow} window
   * @param {EntrySelection} selection
   */
  #choosePivot(window, { focusedEntry }) {
    const focusedIndex = focusedEntry ? window.findIndex(focusedEntry.id) : -1;
    if (this.scroller.isVisible(focusedIndex)) return (this.#pivotIndex = focusedIndex);
    const isAtTop = this.scroller.getViewportTop(0) === 0;
    if (isAtTop || !this.scroller.isVisible(this.#pivotIndex))
      this.#pivotIndex = this.scroller.firstVisibleIndex;
    return isAtTop ? -1 : this.#pivotIndex;
  }

  /** The selection bar must not hide the entry whose selection has made it appear. */
  #handleResize() {
    const focusedIndex = this.selection?.focusedIndex ?? -1;
    const wasVisible = this.scroller.isVisible(focusedIndex);
    this.#updateLayout();
    if (wasVisible && !this.scroller.isVisible(focusedIndex))
      this.scroller.revealIndex(focusedIndex);
  }

  #updateLayout(move = { from: this.#pivotIndex, to: this.#pivotIndex }) {
    const { isGrid } = this.#options;
    const months = (isGrid && this.window?.summary.months) || [];
    this.element.classList.toggle("timeline", months.length > 1);
    const width = this.scroller.content.clientWidth;
    const columnCount = isGrid ? Math.max(MIN_COLUMN_COUNT, Math.floor(width / MIN_TILE_WIDTH)) : 1;
    const tileHeight = Math.round((width / columnCount) * TILE_ASPECT_RATIO) + TILE_CAPTION_HEIGHT;
    const cellCount = this.window?.totalCount ?? 0;
    const rowHeight = isGrid ? tileHeight : ROW_HEIGHT;
    this.scroller.setLayout(new GridLayout(cellCount, columnCount, rowHeight, months), move);
    this.scrubber.renderScale();
    this.renderCells();
  }

  #renderHeadings() {
    const oldHeadings = this.#headings;
    this.#headings = new Map();
    for (const { month, count, top } of this.scroller.getRenderedSections()) {
      if (!month) continue;
      const key = `${month} ${count}`;
      const heading =
        oldHeadings.get(key) ?? this.scroller.content.appendChild(createHeading(month, count));
      heading.style.transform = this.scroller.getTransform(0, top);
      oldHeadings.delete(key);
      this.#headings.set(key, heading);
    }
    oldHeadings.forEach((heading) => heading.remove());
  }

  /**
   * @param {Entry} entry
   * @param {CellContent} [old]
   */
  #updateContent(entry, old) {
    const isCurrent =
      old && (old.entry === entry || JSON.stringify(old.entry) === JSON.stringify(entry));
    const content = {
      entry,
      element: isCurrent ? old.element : createEntryContent(entry, this.#options),
    };
    this.#contents.set(entry.id, content);
    return content;
  }

  /**
   * @param {number} index
   * @param {CellContent} [content] absent while the entry is loading
   */
  #renderCell(index, content) {
    const cell = this.#cells.get(index) ?? this.#insertCell(index);
    if (cell.firstChild !== (content?.element ?? null))
      cell.replaceChildren(...(content ? [content.element] : []));
    const { column, cellTop } = this.scroller.layout.locateCell(index);
    cell.style.transform = this.scroller.getTransform(column, cellTop);
    cell.classList.toggle("focused", index === this.selection?.focusedIndex);
    const setSize = String(this.window?.totalCount);
    if (cell.ariaSetSize !== setSize) cell.ariaSetSize = setSize;
    const selectedState = String(
      content !== undefined && this.selection?.ids.has(content.entry.id),
    );
    if (cell.ariaSelected !== selectedState) cell.ariaSelected = selectedState;
  }

  /**
   * Keeps the document in index order, for screen readers. Cells are rendered in ascending order.
   * @param {number} index
   */
  #insertCell(index) {
    const cell = createElement("div", {
      id: `entry-${index}`,
      class: "entry",
      role: "option",
      "aria-posinset": index + 1,
    });
    const previous = this.#cells.get(index - 1);
    if (previous) previous.after(cell);
    else this.scroller.content.prepend(cell);
    this.#cells.set(index, cell);
    return cell;
  }
}

/**
 * @param {string} month
 * @param {number} count
 */
function createHeading(month, count) {
  return createElement(
    "div",
    { class: "month-heading", role: "presentation" },
    createElement("span", { class: "strong" }, formatPeriod(month)),
    createElement("span", { class: "hint" }, formatCount(count, "item")),
  );
}

import { createBox } from "../ui/dom.js";
import { GridLayout } from "./grid-layout.js";
import { MAX_ELEMENT_HEIGHT, UNSCALED_MARGIN, mapPosition } from "./scroll-mapping.js";

/** A longer move within one scroll event is a drag of the scroll bar, not a wheel or a swipe. */
const MAX_STEP_PIXELS = 2000;
const REALIGN_DELAY_MILLIS = 200;
const OVERSCAN_PIXELS = 300;

/**
 * Tracks which cells of a layout are visible. The browser does the scrolling: steps move the
 * content 1:1, drags move it proportionally, and the scroll bar is realigned when scrolling pauses.
 */
export class VirtualScroller {
  content = createBox("scroller-content");
  element = createBox("scroller", this.content);
  layout = new GridLayout(0, 1, 1);
  #viewportHeight = 0;
  #scrollTop = 0;
  /** The position in the full content minus the position in the scrolled element. */
  #offset = 0;
  #realignTimer = 0;
  #renderCells;

  /** @param {() => void} renderCells called when the visible range or the cell positions change */
  constructor(renderCells) {
    this.#renderCells = renderCells;
    this.element.addEventListener("scroll", () => this.#handleScroll(), { passive: true });
  }

  /**
   * @param {GridLayout} layout
   * @param {{from: number, to: number}} move cell `to` appears at the height that `from` had
   */
  setLayout(layout, move) {
    const old = this.layout;
    const isSameGrid = layout.columnCount === old.columnCount && layout.rowHeight === old.rowHeight;
    // A scroll event may be pending.
    const oldPosition = this.element.scrollTop + this.#offset;
    const viewportTop = old.locateCell(move.from).top - oldPosition;
    this.layout = layout;
    this.#viewportHeight = this.element.clientHeight;
    this.content.style.height = `${Math.min(layout.height, MAX_ELEMENT_HEIGHT)}px`;
    this.content.style.setProperty("--column-count", String(layout.columnCount));
    this.content.style.setProperty("--row-height", `${layout.rowHeight}px`);
    const position =
      layout.locateCell(move.to).top - (isSameGrid ? viewportTop : Math.max(0, viewportTop));
    // Assigning scrollTop would interrupt a swipe each time a file arrives.
    if (position !== oldPosition || position > this.#contentRange) this.#scrollTo(position);
  }

  get firstVisibleIndex() {
    return this.layout.findRowStart(this.position);
  }

  /** The number of cells in the rows that fit the viewport. */
  get pageSize() {
    const { rowHeight, columnCount } = this.layout;
    return Math.max(1, Math.floor(this.#viewportHeight / rowHeight)) * columnCount;
  }

  get isScrollable() {
    return this.#contentRange > 0;
  }

  /** Returns the cells to draw, as [start, end). */
  getRenderRange() {
    const { layout, position } = this;
    const lastRowStart = layout.findRowStart(position + this.#viewportHeight + OVERSCAN_PIXELS - 1);
    return {
      start: layout.findRowStart(position - OVERSCAN_PIXELS),
      end: Math.min(layout.cellCount, lastRowStart + layout.columnCount),
    };
  }

  /** Returns the sections whose headings may be visible. */
  getRenderedSections() {
    const { layout, position } = this;
    return layout.sections.slice(
      layout.findSectionIndex(position - OVERSCAN_PIXELS),
      layout.findSectionIndex(position + this.#viewportHeight + OVERSCAN_PIXELS) + 1,
    );
  }

  /**
   * Returns the CSS transform that positions a cell or a heading in `content`.
   * @param {number} column
   * @param {number} top
   */
  getTransform(column, top) {
    return `translate(${column * 100}%, ${top - this.#offset}px)`;
  }

  /**
   * Returns the distance of the row of cell `index` from the top of the viewport.
   * @param {number} index
   */
  getViewportTop(index) {
    return this.layout.locateCell(index).top - this.position;
  }

  /** @param {number} index */
  isVisible(index) {
    const { top, bottom } = this.layout.locateCell(index);
    return index >= 0 && bottom > this.position && top < this.position + this.#viewportHeight;
  }

  /**
   * @param {number} index
   * @param {number} viewportTop
   */
  scrollToIndex(index, viewportTop) {
    this.#scrollTo(this.layout.locateCell(index).top - viewportTop);
  }

  /**
   * Scrolls the least distance that shows cell `index`.
   * @param {number} index
   */
  revealIndex(index) {
    const { top, bottom } = this.layout.locateCell(index);
    this.#scrollTo(Math.min(top, Math.max(this.position, bottom - this.#viewportHeight)));
  }

  /** The distance of the viewport from the top of the layout. */
  get position() {
    return this.#scrollTop + this.#offset;
  }

  get #contentRange() {
    return Math.max(0, this.layout.height - this.#viewportHeight);
  }

  get #scrollRange() {
    return Math.min(this.#contentRange, MAX_ELEMENT_HEIGHT - this.#viewportHeight);
  }

  /** @param {number} requestedPosition */
  #scrollTo(requestedPosition) {
    const position = Math.max(0, Math.min(requestedPosition, this.#contentRange));
    this.element.scrollTop = mapPosition(position, this.#contentRange, this.#scrollRange);
    this.#scrollTop = this.element.scrollTop;
    this.#offset = Math.round(position - this.#scrollTop);
    this.#renderCells();
  }

  #realignScrollBar() {
    // A scroll whose event is still pending would be undone; that event restarts the timer.
    if (this.element.scrollTop === this.#scrollTop) this.#scrollTo(this.position);
  }

  #handleScroll() {
    const scrollTop = this.element.scrollTop;
    if (scrollTop === this.#scrollTop) return;
    const mappedOffset = Math.round(
      mapPosition(scrollTop, this.#scrollRange, this.#contentRange) - scrollTop,
    );
    if (Math.abs(scrollTop - this.#scrollTop) > MAX_STEP_PIXELS) this.#offset = mappedOffset;
    this.#scrollTop = scrollTop;
    clearTimeout(this.#realignTimer);
    if (this.#offset !== mappedOffset) {
      const isNearEnd = Math.min(scrollTop, this.#scrollRange - scrollTop) < UNSCALED_MARGIN / 2;
      this.#realignTimer = setTimeout(() => this.#realignScrollBar(), REALIGN_DELAY_MILLIS);
      if (isNearEnd) this.#scrollTo(this.position);
    }
    this.#renderCells();
  }
}

// The positions of the cells of a list or grid, in which each month starts a row below a heading.
export const HEADING_HEIGHT = 44;

/**
 * @typedef {object} Section
 * @property {string | null} month null for cells without a heading, such as the leading directories
 * @property {number} start the index of its first cell
 * @property {number} count
 * @property {number} top
 */

/** Immutable. The top of a section's first row is that of its heading. */
export class GridLayout {
  /** @type {Section[]} */
  sections = [];
  height = 0;

  /**
   * @param {number} cellCount
   * @param {number} columnCount
   * @param {number} rowHeight
   * @param {MonthCount[]} months of the last cells
   */
  constructor(cellCount, columnCount, rowHeight, months = []) {
    this.cellCount = cellCount;
    this.columnCount = columnCount;
    this.rowHeight = rowHeight;
    const undatedCount = months.reduce((rest, { count }) => rest - count, cellCount);
    let start = 0;
    for (const { month, count } of [{ month: null, count: undatedCount }, ...months]) {
      this.sections.push({ month, start, count, top: this.height });
      start += count;
      this.height += (month ? HEADING_HEIGHT : 0) + Math.ceil(count / columnCount) * rowHeight;
    }
  }

  /**
   * Returns the index in `sections` of the one at `position`, or of the nearest.
   * @param {number} position
   */
  findSectionIndex(position) {
    return this.#findLast(({ top }) => top <= position);
  }

  /**
   * Returns the first cell of the row at `position`. Beyond the last row, it exceeds every cell.
   * @param {number} position
   */
  findRowStart(position) {
    const { month, start, top } = this.#getSection(this.findSectionIndex(position));
    const row = Math.floor((position - top - (month ? HEADING_HEIGHT : 0)) / this.rowHeight);
    return start + Math.max(0, row) * this.columnCount;
  }

  /**
   * Returns the column of cell `index`, the edges of its row, and its own top.
   * @param {number} index
   */
  locateCell(index) {
    const section = this.#getSection(this.#findLast(({ start }) => start <= index));
    const row = Math.floor((index - section.start) / this.columnCount);
    const cellTop = section.top + (section.month ? HEADING_HEIGHT : 0) + row * this.rowHeight;
    return {
      column: (index - section.start) % this.columnCount,
      top: row === 0 ? section.top : cellTop,
      cellTop,
      bottom: cellTop + this.rowHeight,
    };
  }

  /**
   * Returns the cell of the next or previous row that is nearest to the column of cell `index`.
   * @param {number} index
   * @param {1 | -1} direction
   */
  findAdjacentCell(index, direction) {
    const { column, top, bottom } = this.locateCell(index);
    const position = direction > 0 ? bottom : top - 1;
    if (position < 0 || position >= this.height) return direction * Infinity;
    const { start, count } = this.#getSection(this.findSectionIndex(position));
    return Math.min(this.findRowStart(position) + column, start + count - 1);
  }

  /** @param {number} index */
  #getSection(index) {
    return /** @type {Section} */ (this.sections[index]);
  }

  /** @param {(section: Section) => boolean} isAtOrBefore holds for a prefix of `sections` */
  #findLast(isAtOrBefore) {
    let [low, high] = [0, this.sections.length - 1];
    while (low < high) {
      const middle = (low + high + 1) >> 1;
      if (isAtOrBefore(this.#getSection(middle))) low = middle;
      else high = middle - 1;
    }
    return low;
  }
}

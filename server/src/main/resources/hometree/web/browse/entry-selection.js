/** @import { EntryWindow } from "./entry-window.js" */
import { formatInteger } from "../core/format.js";
import { mapConcurrently, throttleCalls } from "../core/tasks.js";
import { DeletedSelection } from "./deleted-selection.js";

/** The most that one request may list or edit. */
const MAX_SELECTED_COUNT = 10_000;
/** One request checks a selected entry and those that follow it in the listing. */
const MAX_CHECK_PAGE_SIZE = 500;
const MAX_CONCURRENT_CHECKS = 4;
const CHECK_PAUSE_FACTOR = 3;
/** Entries loaded on each side of a range, for those that have arrived inside it. */
const RANGE_MARGIN_COUNT = 1000;

/** The selected entries of one listing. They are kept by ID, so they need not be in the window. */
export class EntrySelection {
  ids;
  /** Whether a plain click toggles an entry. */
  isToggling = false;
  /** The entry that keys act on. Outside the window, its index is an estimate. */
  focusedEntry = /** @type {Entry | null} */ (null);
  focusedIndex = -1;
  /** Whether the entry at `focusedIndex` is to get the focus once it has loaded. */
  #isPending = false;
  /** Where a range starts. */
  #originId = /** @type {string | undefined} */ (undefined);
  /** The entries of the window before the focused one, which locate it after it has left the listing. */
  #precedingEntries = /** @type {Entry[]} */ ([]);
  #choice = new AbortController();
  #checkedReloadCount = 0;
  #changeCount = 0;
  #deleted;
  #window;
  #handleChange;

  /**
   * @param {EntryWindow} window
   * @param {string[]} ids
   * @param {() => void} handleChange
   */
  constructor(window, ids, handleChange) {
    this.ids = new Set(ids);
    this.#originId = ids[0];
    this.#deleted = new DeletedSelection(window);
    this.#window = window;
    this.#handleChange = handleChange;
  }

  get isMultiple() {
    return this.isToggling || this.ids.size > 1;
  }

  /** Aborted when the user next changes the selection. */
  get signal() {
    return this.#choice.signal;
  }

  /** Whether the focused entry has left the listing. `focusedIndex` is then that of the next entry. */
  get isFocusUnlisted() {
    return !this.focusedEntry && !this.#isPending && this.focusedIndex >= 0;
  }

  /** Follows the entries after a response. */
  followWindow() {
    this.#deleted.recordPaths(this.ids);
    const id = this.focusedEntry?.id ?? this.#originId;
    const index = id === undefined ? -1 : this.#window.findIndex(id);
    if (this.#isPending) this.moveFocus(Math.min(this.focusedIndex, this.#window.totalCount - 1));
    else if (index >= 0) this.#focusIndex(index);
    else if (this.isFocusUnlisted) this.#followPrecedingEntries();
    if (this.#checkedReloadCount === this.#window.reloadCount) return;
    this.#checkedReloadCount = this.#window.reloadCount;
    this.#checkEntries();
  }

  /** After a failure, the entries stay selected until the next check. */
  #checkEntries = throttleCalls(
    () =>
      this.replaceUnlisted()
        .then(() => this.#selectSuccessors())
        .catch(() => null),
    CHECK_PAUSE_FACTOR,
  );

  async #selectSuccessors() {
    for (let successor; (successor = await this.#deleted.takeSuccessor());) {
      this.ids = new Set(this.ids).add(successor.entry.id);
      this.#deleted.recordPaths(this.ids);
      this.#originId ??= successor.entry.id;
      if (this.isFocusUnlisted) {
        this.#focusIndex(successor.index);
        this.focusedEntry = successor.entry;
      }
      this.#handleChange();
    }
  }

  /** Deselects the entries that have left the listing, and selects what is listed instead. */
  async replaceUnlisted() {
    const uncheckedIds = new Set(this.#listIdsOutsideWindow());
    /** @type {Map<string, {entry?: Entry, index: number}>} */
    const results = new Map();
    await mapConcurrently([...uncheckedIds], MAX_CONCURRENT_CHECKS, async (id) => {
      if (!uncheckedIds.delete(id) || !this.ids.has(id)) return;
      const limit = Math.min(uncheckedIds.size + 1, MAX_CHECK_PAGE_SIZE);
      const { entries, offset } = await this.#window.loadPageFrom(id, limit);
      results.set(id, { entry: entries[0], index: offset });
      entries.forEach((entry, index) => {
        if (uncheckedIds.delete(entry.id)) results.set(entry.id, { entry, index: offset + index });
      });
    });
    // An entry may have returned, or been deselected, during the requests.
    const staleIds = new Set(this.#listIdsOutsideWindow().filter((id) => results.has(id)));
    if (staleIds.size === 0) return;
    const getListedId = (/** @type {string} */ id) =>
      staleIds.has(id) ? results.get(id)?.entry?.id : id;
    for (const id of staleIds) if (!getListedId(id)) this.#deleted.addDeletion(id);
    this.#originId &&= getListedId(this.#originId);
    if (this.focusedEntry && staleIds.has(this.focusedEntry.id)) {
      const result = results.get(this.focusedEntry.id);
      this.focusedEntry = result?.entry ?? null;
      if (result?.entry) {
        this.focusedIndex = result.index;
        this.#precedingEntries = [];
      } else this.#followPrecedingEntries();
    }
    this.ids = new Set([...this.ids].flatMap((id) => getListedId(id) ?? []));
    this.#handleChange();
  }

  /** Makes the focused entry the only selected one. */
  selectFocusedEntry() {
    this.isToggling = false;
    this.#originId = this.focusedEntry?.id;
    this.#setIds(this.#originId ? [this.#originId] : []);
  }

  /** @param {number} index -1 selects nothing */
  selectIndex(index) {
    this.#focusIndex(index);
    this.isToggling = false;
    this.#originId = this.focusedEntry?.id;
    this.#isPending = index >= 0 && !this.focusedEntry;
    if (!this.#isPending) this.selectFocusedEntry();
  }

  /**
   * Selects only the entry at `index`, unless several are selected: those stay selected.
   * @param {number} index
   */
  moveFocus(index) {
    if (!this.isMultiple) return this.selectIndex(index);
    this.#focusIndex(index);
    this.#isPending = index >= 0 && !this.focusedEntry;
    this.#handleChange();
  }

  startToggling() {
    this.isToggling = true;
    this.#setIds([]);
  }

  /** @param {number} index */
  async toggleIndex(index) {
    const id = this.#window.getEntry(index)?.id;
    if (!id) return;
    this.#focusIndex(index);
    const ids = this.ids.has(id)
      ? [...this.ids].filter((other) => other !== id)
      : [...this.ids, id];
    const lastId = (this.#originId = ids.at(-1));
    if (lastId === id) return this.#setIds(ids);
    // Keys must not act on the deselected entry.
    this.focusedEntry = null;
    this.#setIds(ids);
    const { signal } = this;
    const last = lastId === undefined ? null : await this.#window.locateEntry(lastId);
    if (signal.aborted || !last?.entry || last.entry.id !== lastId) return;
    this.#focusIndex(last.index);
    this.focusedEntry = last.entry;
    this.#handleChange();
  }

  /**
   * Selects from the entry that was last chosen alone up to `index`.
   * @param {number} index
   */
  async extendTo(index) {
    const changeCount = ++this.#changeCount;
    this.#focusIndex(index);
    const target = { id: this.focusedEntry?.id, index };
    const origin = this.#originId ? await this.#window.locateEntry(this.#originId) : null;
    if (!origin?.entry) return this.selectIndex(index);
    const ids = await this.#loadRangeIds({ id: origin.entry.id, index: origin.index }, target);
    if (changeCount === this.#changeCount)
      this.#setIds(this.isToggling ? [...this.ids, ...ids] : ids);
  }

  async selectAll() {
    const changeCount = ++this.#changeCount;
    const ids = await this.#loadIds(0, this.#window.totalCount);
    if (changeCount === this.#changeCount) this.#setIds(ids);
  }

  /**
   * Finds both ends by ID in one response, because their indexes may be of older listings.
   * @param {Anchor} origin
   * @param {{id?: string, index: number}} target has no ID while it is outside the window
   */
  async #loadRangeIds(origin, target) {
    const distance = target.index - origin.index;
    const count = Math.abs(distance) + 1;
    checkCount(count);
    let ids = this.#window.entries.map((entry) => entry.id);
    if (!ids.includes(origin.id) || !ids.includes(target.id ?? "")) {
      const margin = Math.min(RANGE_MARGIN_COUNT, (MAX_SELECTED_COUNT - count) >> 1);
      const offset = Math.max(0, Math.min(origin.index, target.index) - margin);
      const page = await this.#window.loadPage(offset, count + 2 * margin, [origin]);
      ids = page.entries.map((entry) => entry.id);
    }
    const originIndex = ids.indexOf(origin.id);
    const targetIndex = target.id ? ids.indexOf(target.id) : Math.max(0, originIndex + distance);
    if (originIndex < 0 || targetIndex < 0)
      throw new Error("The listing has just changed. Select the range again.");
    return ids.slice(Math.min(originIndex, targetIndex), Math.max(originIndex, targetIndex) + 1);
  }

  /**
   * @param {number} start
   * @param {number} end
   */
  async #loadIds(start, end) {
    checkCount(end - start);
    const { offset, entries } = this.#window;
    const range =
      start >= offset && end <= offset + entries.length
        ? entries.slice(start - offset, end - offset)
        : (await this.#window.loadPage(start, end - start, [])).entries;
    return range.map((entry) => entry.id);
  }

  /** @param {number} index */
  #focusIndex(index) {
    this.#isPending = false;
    this.focusedIndex = index;
    this.focusedEntry = this.#window.getEntry(index) ?? null;
    const { entries, offset } = this.#window;
    this.#precedingEntries = this.focusedEntry ? entries.slice(0, index - offset) : [];
  }

  #listIdsOutsideWindow() {
    const windowIds = new Set(this.#window.entries.map((entry) => entry.id));
    return [...this.ids].filter((id) => !windowIds.has(id));
  }

  #followPrecedingEntries() {
    const previous = this.#precedingEntries.findLast(({ id }) => this.#window.findIndex(id) >= 0);
    if (previous) this.focusedIndex = this.#window.findIndex(previous.id) + 1;
    else if (this.#precedingEntries.length === this.focusedIndex) this.focusedIndex = 0;
  }

  /** @param {string[]} ids */
  #setIds(ids) {
    const distinctIds = new Set(ids);
    checkCount(distinctIds.size);
    this.#changeCount++;
    this.ids = distinctIds;
    this.#deleted.clearDeletions();
    this.#deleted.recordPaths(distinctIds);
    this.#choice.abort();
    this.#choice = new AbortController();
    this.#handleChange();
  }
}

/** @param {number} count */
function checkCount(count) {
  if (count > MAX_SELECTED_COUNT) {
    throw new Error(
      `Cannot select ${formatInteger(count)} items: the limit is ${formatInteger(MAX_SELECTED_COUNT)}.`,
    );
  }
}

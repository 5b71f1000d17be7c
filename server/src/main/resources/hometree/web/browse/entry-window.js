import { getJson } from "../core/api.js";
import { addBackupHost } from "../core/backed-up-directories.js";
import { liveState } from "../core/live.js";
import { joinPath } from "../core/paths.js";
import { coalesceCalls, sleep } from "../core/tasks.js";

/** Entries loaded on each side of the requested range. */
const MARGIN_ENTRY_COUNT = 150;
/** The window moves once fewer entries than this remain on one side. */
const MIN_MARGIN_ENTRY_COUNT = 60;
/** The pause after a reload, relative to its duration, so that a slow rule cannot saturate the device. */
const RELOAD_PAUSE_FACTOR = 3;
/** A phone's load is slow for its own reasons, and a sync already precedes each reload. */
const MAX_PHONE_PAUSE_MILLIS = 250;
/** The entries at these distances on both sides of the pivot outvote it if it is reordered alone. */
const ANCHOR_DISTANCES = [1, 40];
const INDEX_PAST_THE_END = 999_999_999;

/**
 * The part of a listing or search around the viewport. It is always one response, so its entries
 * come from one snapshot and none is shown twice. One request is in flight, for the newest range.
 * As others arrive and leave, the window follows one visible entry, the pivot.
 */
export class EntryWindow {
  totalCount = 0;
  offset = 0;
  entries = /** @type {Entry[]} */ ([]);
  /** What the latest response says about the whole listing. */
  summary = /** @type {Partial<EntryPage>} */ ({});
  /** The failure of the latest request. */
  error = /** @type {unknown} */ (null);
  /** The index of the pivot before and after the latest response. */
  move = { from: 0, to: 0 };
  /** Counts the responses to `reload`, after which entries outside the window may differ too. */
  reloadCount = 0;
  /** The pivot and then its neighbors; empty if the window follows no entry. */
  anchors;
  #query;
  #signal;
  #handleUpdate;
  #range;
  #isOutdated = true;
  #loadMillis = 0;

  /**
   * @param {ListingQuery} query
   * @param {Anchor[]} anchors where to start
   * @param {AbortSignal} signal stops loading
   * @param {() => void} handleUpdate called after each response or failure
   */
  constructor(query, anchors, signal, handleUpdate) {
    const pivotIndex = anchors[0]?.index ?? 0;
    this.anchors = anchors;
    this.#query = query;
    this.#range = { start: pivotIndex, end: pivotIndex };
    this.#signal = signal;
    this.#handleUpdate = handleUpdate;
  }

  /** @param {number} index */
  getEntry(index) {
    return this.entries[index - this.offset];
  }

  /** @param {Entry} entry */
  getPath(entry) {
    return entry.path ?? joinPath(this.#query.path ?? "/", entry.name);
  }

  /**
   * Returns -1 unless the entry is in the window.
   * @param {string} id
   */
  findIndex(id) {
    const index = this.entries.findIndex((entry) => entry.id === id);
    return index < 0 ? -1 : this.offset + index;
  }

  /**
   * Finds an entry anywhere in the listing, or the successor or copy that is listed instead.
   * @param {string} id
   */
  async locateEntry(id) {
    const index = this.findIndex(id);
    if (index >= 0) return { index, entry: this.getEntry(index) };
    const page = await this.loadPageFrom(id, 1);
    return { index: page.offset, entry: page.entries[0] };
  }

  /**
   * Reads the page that starts with what `locateEntry` finds. It is empty if that is nothing.
   * @param {string} id
   * @param {number} limit
   */
  loadPageFrom(id, limit) {
    return this.loadPage(INDEX_PAST_THE_END, limit, [{ id, index: INDEX_PAST_THE_END }]);
  }

  /**
   * Reads any part of the listing, without moving the window.
   * @param {number} offset
   * @param {number} limit
   * @param {Anchor[]} anchors
   * @param {boolean} [months] whether to count the entries of each month
   */
  loadPage(offset, limit, anchors, months) {
    const query = {
      ...this.#query,
      offset,
      limit,
      directories_first: true,
      annotations: true,
      months: months || undefined,
      anchors: anchors.map(({ id, index }) => `${index}:${id}`).join(",") || undefined,
    };
    return getJson(query.rule === undefined ? "list" : "search", query, this.#signal);
  }

  /**
   * @param {{start: number, end: number}} range
   * @param {number} pivotIndex -1 to stay at the indexes of `range`
   */
  requestRange(range, pivotIndex) {
    const findAnchors = (/** @type {number[]} */ ...indexes) => {
      const anchors = indexes.map((index) => ({ id: this.getEntry(index)?.id ?? "", index }));
      return anchors.every(({ id }) => id) ? anchors : [];
    };
    // Before the first response, `range` describes an empty listing.
    if (this.error && this.totalCount === 0) return;
    this.#range = range;
    this.anchors = [
      ...findAnchors(pivotIndex),
      ...ANCHOR_DISTANCES.flatMap((distance) =>
        findAnchors(pivotIndex - distance, pivotIndex + distance),
      ),
    ];
    if (!this.error && !this.#coversRange()) this.#loadRange();
  }

  reload = coalesceCalls(async () => {
    this.#isOutdated = true;
    await this.#loadRange();
    const maxMillis = liveState.hasStoredTree ? MAX_PHONE_PAUSE_MILLIS : Infinity;
    await sleep(Math.min(maxMillis, RELOAD_PAUSE_FACTOR * this.#loadMillis));
  });

  /** @param {Anchor[]} anchors */
  #getMedianShift(anchors) {
    const shifts = anchors
      .filter(({ id }) => this.findIndex(id) >= 0)
      .map(({ id, index }) => this.findIndex(id) - index)
      .sort((left, right) => left - right);
    return shifts[shifts.length >> 1] ?? 0;
  }

  #coversRange() {
    const start = Math.max(0, this.#range.start - MIN_MARGIN_ENTRY_COUNT);
    const end = Math.min(this.totalCount, this.#range.end + MIN_MARGIN_ENTRY_COUNT);
    return start >= end || (this.offset <= start && end <= this.offset + this.entries.length);
  }

  #loadRange = coalesceCalls(async () => {
    if (!this.#isOutdated && this.#coversRange()) return;
    const isReload = this.#isOutdated || this.error !== null;
    this.#isOutdated = false;
    const offset = Math.max(0, this.#range.start - MARGIN_ENTRY_COUNT);
    const limit = Math.max(this.#range.start, this.#range.end) + MARGIN_ENTRY_COUNT - offset;
    const { anchors } = this;
    const pivotIndex = anchors[0]?.index ?? 0;
    this.move = { from: pivotIndex, to: pivotIndex };
    try {
      const startMillis = performance.now();
      const page = await this.loadPage(offset, limit, anchors, this.#query.sort === "taken");
      this.#loadMillis = performance.now() - startMillis;
      this.offset = page.offset;
      this.entries = page.entries.map((entry) => addBackupHost(entry, this.getPath(entry)));
      this.summary = page;
      this.totalCount = page.total_count;
      // An offset cannot move below 0.
      this.move.to += page.offset > 0 ? page.offset - offset : this.#getMedianShift(anchors);
      this.error = null;
      if (isReload) this.reloadCount++;
    } catch (error) {
      this.error = error;
    }
    if (!this.#signal.aborted) this.#handleUpdate();
  });
}

// Some programs save a file by deleting it first, which gives it a new ID at the same path.
/** @import { EntryWindow } from "./entry-window.js" */
import { getJson, ignoreErrorCode } from "../core/api.js";

/** A file that takes the path later than this is not the result of a save. */
const SUCCESSOR_TIMEOUT_MILLIS = 120_000;
/** Each costs one request per change of the tree. */
const MAX_DELETED_COUNT = 20;

/** Finds the successors of the selected files that have left one listing. */
export class DeletedSelection {
  /** @type {Map<string, string>} of the selected files that the window has had */
  #pathsById = new Map();
  /** @type {Map<string, {path: string, deadlineMillis: number}>} by former ID */
  #deletions = new Map();
  #window;

  /** @param {EntryWindow} window */
  constructor(window) {
    this.#window = window;
  }

  /** @param {Set<string>} selectedIds */
  recordPaths(selectedIds) {
    this.#pathsById = new Map([...this.#pathsById].filter(([id]) => selectedIds.has(id)));
    for (const entry of this.#window.entries) {
      if (selectedIds.has(entry.id) && entry.type === "file")
        this.#pathsById.set(entry.id, this.#window.getPath(entry));
    }
  }

  /** @param {string} id of a selected entry that has left the listing */
  addDeletion(id) {
    const path = this.#pathsById.get(id);
    if (path && this.#deletions.size < MAX_DELETED_COUNT)
      this.#deletions.set(id, { path, deadlineMillis: Date.now() + SUCCESSOR_TIMEOUT_MILLIS });
  }

  clearDeletions() {
    this.#deletions.clear();
  }

  /** Resolves to a listed successor, whose deletion it forgets, or to null. */
  async takeSuccessor() {
    for (const [formerId, { path, deadlineMillis }] of this.#deletions) {
      const current = await getJson("stat", { path }).catch(ignoreErrorCode("not_found"));
      // An entry that still has its ID has only stopped matching the rule.
      if (current?.id === formerId || Date.now() > deadlineMillis) this.#deletions.delete(formerId);
      else if (current?.type === "file") {
        const { entry, index } = await this.#window.locateEntry(current.id);
        if (entry && this.#deletions.delete(formerId)) return { entry, index };
      }
    }
    return null;
  }
}

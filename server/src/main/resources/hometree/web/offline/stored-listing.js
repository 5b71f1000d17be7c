// Reads listings from the stored chunks. The device has chosen, named and ordered their entries.
import { ApiError } from "../core/api.js";
import { foldCase, getBaseName, getParentPath, joinPath } from "../core/paths.js";
import { scanChunks } from "./chunk-scan.js";
import { findTableValue, readChunk } from "./chunks.js";
import { EntryChunk } from "./entry-chunk.js";
import { omitRows } from "./entry-rows.js";
import { PackedOrder } from "./packed-order.js";
import { TieBreakers } from "./tie-breakers.js";

const MAX_CHUNKS_WITHOUT_WORKERS = 2;

/** Sorting by size or date reads every chunk of a listing, so the last such order is kept. */
let recentOrder = { key: "", positions: new PackedOrder(0) };
/** Likewise for the positions of hidden entries. */
let recentHidden = { key: "", positions: /** @type {Set<number>} */ (new Set()) };

/** A position is an index in the stored order: directories by name, then files by name. */
export class StoredListing {
  /** True for a directory that was reached through a virtual folder. */
  omitsHidden = false;
  #references;
  #subfolderCount;
  #directoryCount;

  /**
   * @param {string} path
   * @param {ChunkReference[]} references each with the position of its first entry of this listing
   * @param {Pick<Run, "count" | "directory_count" | "subfolder_count">} run
   */
  constructor(path, references, run) {
    this.path = path;
    this.count = run.count;
    this.#references = references;
    this.#subfolderCount = run.subfolder_count ?? 0;
    this.#directoryCount = run.directory_count ?? 0;
  }

  /** Yields every entry. */
  async *iterateEntries() {
    for (const reference of this.#references) {
      const { chunk, start, end } = await this.#readSlice(reference);
      for (let index = start; index < end; index++) {
        if (!(this.omitsHidden && chunk.isHidden(index))) yield chunk.decodeEntry(index, this.path);
      }
    }
  }

  /** @param {(chunk: EntryChunk, index: number) => boolean} isMatch */
  async findEntry(isMatch) {
    for (const reference of this.#references) {
      const { chunk, start, end } = await this.#readSlice(reference);
      for (let index = start; index < end; index++) {
        if (isMatch(chunk, index) && !(this.omitsHidden && chunk.isHidden(index)))
          return {
            entry: chunk.decodeEntry(index, this.path),
            position: reference.offset + index - start,
          };
      }
    }
    return null;
  }

  /** @param {string} id */
  findById(id) {
    return this.findEntry((chunk, index) => chunk.getEntryId(index) === id);
  }

  /**
   * @param {string} sort
   * @param {boolean} isDescending
   * @returns {Promise<EntryRows>}
   */
  async sortRows(sort, isDescending) {
    const sorted = sort === "name" ? null : await this.#sortPositions(sort);
    // Subfolders, directories and files are reversed separately. The function is its own inverse.
    const orientIndex = (/** @type {number} */ index) => {
      if (!isDescending) return index;
      if (index < this.#subfolderCount) return this.#subfolderCount - 1 - index;
      const otherBound = index < this.#directoryCount ? this.#subfolderCount : this.count;
      return this.#directoryCount + otherBound - 1 - index;
    };
    const getPosition = (/** @type {number} */ index) =>
      sorted?.getPosition(orientIndex(index)) ?? orientIndex(index);
    /** @type {EntryRows} */
    const rows = {
      count: this.count,
      readEntries: (start, end) =>
        this.#readPositions(
          Array.from({ length: Math.min(end, this.count) - start }, (_, index) =>
            getPosition(start + index),
          ),
        ),
      findIndex: async (id) => {
        const match = await this.findById(id);
        return match ? orientIndex(sorted?.findIndex(match.position) ?? match.position) : -1;
      },
    };
    const hiddenPositions = this.omitsHidden ? await this.#findHiddenPositions() : new Set();
    const hiddenIndexes = [];
    for (let index = 0; hiddenIndexes.length < hiddenPositions.size; index++) {
      if (hiddenPositions.has(getPosition(index))) hiddenIndexes.push(index);
    }
    return omitRows(rows, hiddenIndexes);
  }

  async #findHiddenPositions() {
    const key = JSON.stringify(this.#references);
    if (recentHidden.key === key) return recentHidden.positions;
    const positions = new Set();
    for (const reference of this.#references) {
      const { chunk, start, end } = await this.#readSlice(reference);
      for (let index = start; index < end; index++) {
        if (chunk.isHidden(index)) positions.add(reference.offset + index - start);
      }
    }
    recentHidden = { key, positions };
    return positions;
  }

  /** @param {string} sort */
  async #sortPositions(sort) {
    const key = JSON.stringify([sort, this.#references]);
    if (recentOrder.key === key) return recentOrder.positions;
    const positions = new PackedOrder(this.count);
    const ties = new TieBreakers(this.count);
    await scanChunks(
      this.#references.map((reference) => ({ ...reference, sort })),
      (/** @type {SortKeys} */ keys, taskIndex) => {
        const offset = this.#references[taskIndex]?.offset ?? 0;
        ties.setKeys(offset, keys);
        keys.values.forEach((value, index) => positions.setValue(offset + index, value));
      },
    );
    const compareTies = ties.comparePositions.bind(ties);
    positions.sortRange(this.#subfolderCount, this.#directoryCount, compareTies);
    positions.sortRange(this.#directoryCount, this.count, compareTies);
    recentOrder = { key, positions };
    return positions;
  }

  /** @param {number[]} positions */
  async #readPositions(positions) {
    const entries = new Map();
    const tasks = this.#references
      .map((reference, index) => {
        const end = this.#references[index + 1]?.offset ?? this.count;
        const contained = positions.filter(
          (position) => position >= reference.offset && position < end,
        );
        return { ...reference, indexes: contained.map((position) => position - reference.offset) };
      })
      .filter(({ indexes }) => indexes.length > 0);
    const addEntries = (/** @type {StoredEntry[]} */ result, /** @type {number} */ taskIndex) => {
      const { offset = 0, indexes = [] } = tasks[taskIndex] ?? {};
      indexes.forEach((index, resultIndex) => entries.set(offset + index, result[resultIndex]));
    };
    if (tasks.length > MAX_CHUNKS_WITHOUT_WORKERS) await scanChunks(tasks, addEntries);
    else {
      for (const [taskIndex, task] of tasks.entries()) {
        const { chunk, start } = await this.#readSlice(task);
        addEntries(
          task.indexes.map((index) => chunk.decodeEntry(start + index, this.path)),
          taskIndex,
        );
      }
    }
    return positions.map((position) => entries.get(position));
  }

  /** @param {ChunkReference} reference */
  async #readSlice(reference) {
    const chunk = await loadChunk(reference);
    const { start, end } = chunk.getRange(this.path);
    return { chunk, start, end };
  }
}

/** @param {ChunkReference} reference */
async function loadChunk({ hashes }) {
  return new EntryChunk(await Promise.all(hashes.map(readChunk)));
}

/**
 * Resolves to null if nothing is stored under exactly `path`, as for an empty listing.
 * @param {Manifest} manifest
 * @param {string} path
 */
async function findListing({ entry_chunks: references }, path) {
  // With the least character as the separator, strings compare segment by segment.
  const toKey = (/** @type {string} */ text) => text.replaceAll("/", "\0");
  const key = toKey(path);
  let end = references.length;
  for (let start = 0; start < end;) {
    const middle = (start + end) >> 1;
    const other = /** @type {ChunkReference} */ (references[middle]);
    if (other.path === path ? other.offset === 0 : toKey(other.path) < key) start = middle + 1;
    else end = middle;
  }
  const first = references[end - 1];
  const run = first && (await loadChunk(first)).runs.find((other) => other.path === path);
  if (!run) return null;
  const others = references.filter((other) => other.path === path && other.offset > 0);
  return new StoredListing(path, [{ hashes: first.hashes, path, offset: 0 }, ...others], run);
}

/**
 * @param {Manifest} manifest
 * @param {string} path
 * @returns {Promise<StoredListing>}
 */
export async function openListing(manifest, path) {
  const listing = await findListing(manifest, path);
  if (listing || path === "/") return listing ?? new StoredListing(path, [], { count: 0 });
  const parent = await openListing(manifest, getParentPath(path));
  return openChildListing(manifest, parent, await resolveChild(parent, path));
}

/**
 * A directory in a virtual folder is stored at its canonical path, except for a limited phone.
 * @param {Manifest} manifest
 * @param {StoredListing} parent
 * @param {StoredEntry} entry of `parent`
 */
export async function openChildListing(manifest, parent, entry) {
  const path = joinPath(parent.path, entry.name);
  let listing = await findListing(manifest, path);
  if (listing) listing.omitsHidden = parent.omitsHidden;
  else if (entry.containerId) {
    listing = await findListing(manifest, await loadCanonicalPath(manifest, entry));
    // A rule that lists a hidden directory has asked for hidden entries.
    if (listing) listing.omitsHidden = !(await isPathHidden(manifest, listing.path));
  }
  return listing ?? new StoredListing(path, [], { count: 0 });
}

/**
 * @param {Manifest} manifest
 * @param {string} canonicalPath
 */
async function isPathHidden(manifest, canonicalPath) {
  for (let path = canonicalPath; path !== "/"; path = getParentPath(path)) {
    if ((await resolvePath(manifest, path)).details?.hidden) return true;
  }
  return false;
}

/**
 * @param {Manifest} manifest
 * @param {string} path not the root
 */
export async function resolvePath(manifest, path) {
  return resolveChild(await openListing(manifest, getParentPath(path)), path);
}

/**
 * @param {StoredListing} parent
 * @param {string} path
 */
async function resolveChild(parent, path) {
  const name = foldCase(getBaseName(path));
  const match = await parent.findEntry((chunk, index) => foldCase(chunk.getName(index)) === name);
  if (!match) throw new ApiError("not_found", `this phone's copy of the tree has no entry ${path}`);
  return match.entry;
}

/**
 * Resolves to the entry `id` of any listing, or to null. Reads every chunk in the worst case.
 * @param {Manifest} manifest
 * @param {string} id
 */
export async function findListedEntry(manifest, id) {
  for (const reference of manifest.entry_chunks) {
    const chunk = await loadChunk(reference);
    for (const { path, start, end } of chunk.runs) {
      for (let index = start; index < end; index++) {
        if (chunk.getEntryId(index) === id) return chunk.decodeEntry(index, path);
      }
    }
  }
  return null;
}

/**
 * @param {Manifest} manifest
 * @param {StoredEntry} entry
 */
export async function loadCanonicalPath(manifest, { id, name, path, parentPath, containerId }) {
  /** @type {string | undefined} */
  const containerPath = containerId && (await findTableValue(manifest.path_chunks, containerId));
  if (!containerPath) return path ?? joinPath(parentPath, name);
  const match = await (await findListing(manifest, containerPath))?.findById(id);
  return joinPath(containerPath, match?.entry.name ?? name);
}

// Reads listings from the stored chunks. The device has chosen, named and ordered their entries.
import { ApiError } from "../core/api.js";
import { getBaseName, getParentPath, joinPath } from "../core/paths.js";
import {
  decodeEntry,
  expandColumns,
  getEntryId,
  getSortValue,
  listRuns,
  readChunk,
} from "./chunks.js";

/** Sorting by size or date reads every chunk of a listing, so the last such order is kept. */
let recentOrder = { key: "", positions: new Uint32Array() };

/** A position is an index in the stored order: directories by name, then files by name. */
class StoredListing {
  #references;
  #directoryCount;

  /**
   * @param {string} path
   * @param {ChunkReference[]} references each with the position of its first entry of this listing
   * @param {Pick<Run, "total_count" | "directory_count">} run
   */
  constructor(path, references, run) {
    this.path = path;
    this.count = run.total_count;
    this.#references = references;
    this.#directoryCount = run.directory_count;
  }

  /** Yields every entry. */
  async *iterateEntries() {
    for (const reference of this.#references) {
      const { chunk, start, end } = await this.#readSlice(reference);
      for (let index = start; index < end; index++) yield decodeEntry(chunk, index, this.path);
    }
  }

  /** @param {(chunk: EntryChunk, index: number) => boolean} isMatch */
  async findEntry(isMatch) {
    for (const reference of this.#references) {
      const { chunk, start, end } = await this.#readSlice(reference);
      for (let index = start; index < end; index++) {
        if (isMatch(chunk, index))
          return {
            entry: decodeEntry(chunk, index, this.path),
            position: reference.offset + index - start,
          };
      }
    }
    return null;
  }

  /** @param {string} id */
  findById(id) {
    return this.findEntry((chunk, index) => getEntryId(chunk, index) === id);
  }

  /**
   * @param {string} sort
   * @param {boolean} isDescending
   * @returns {Promise<EntryRows>}
   */
  async sortRows(sort, isDescending) {
    const positions =
      sort === "name" ? this.#listPositions() : (await this.#sortPositions(sort)).slice();
    if (isDescending) this.#splitByType(positions).forEach((part) => part.reverse());
    return {
      count: this.count,
      readEntries: (start, end) => this.#readPositions([...positions.subarray(start, end)]),
      findIndex: async (id) => positions.indexOf((await this.findById(id))?.position ?? -1),
    };
  }

  #listPositions() {
    const positions = new Uint32Array(this.count);
    for (let position = 0; position < positions.length; position++) positions[position] = position;
    return positions;
  }

  /** @param {Uint32Array} positions */
  #splitByType(positions) {
    return [positions.subarray(0, this.#directoryCount), positions.subarray(this.#directoryCount)];
  }

  /** @param {string} sort */
  async #sortPositions(sort) {
    const key = JSON.stringify([sort, this.#references]);
    if (recentOrder.key === key) return recentOrder.positions;
    const values = new Float64Array(this.count);
    for (const reference of this.#references) {
      const { chunk, start, end } = await this.#readSlice(reference);
      for (let index = start; index < end; index++)
        values[reference.offset + index - start] = getSortValue(chunk, index, sort);
    }
    const positions = this.#listPositions();
    for (const part of this.#splitByType(positions))
      part.sort((left, right) => (values[left] ?? 0) - (values[right] ?? 0));
    recentOrder = { key, positions };
    return positions;
  }

  /** @param {number[]} positions */
  async #readPositions(positions) {
    const entries = /** @type {StoredEntry[]} */ ([]);
    const references = positions.map((position) =>
      this.#references.findLast(({ offset }) => offset <= position),
    );
    for (const reference of new Set(references)) {
      if (!reference) continue;
      const { chunk, start } = await this.#readSlice(reference);
      positions.forEach((position, index) => {
        if (references[index] === reference)
          entries[index] = decodeEntry(chunk, start + position - reference.offset, this.path);
      });
    }
    return entries;
  }

  /** @param {ChunkReference} reference */
  async #readSlice({ hash }) {
    const chunk = expandColumns(await readChunk(hash));
    const { start = 0, end = 0 } = listRuns(chunk).find(({ path }) => path === this.path) ?? {};
    return { chunk, start, end };
  }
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
  const first = references.findLast((other) =>
    other.path === path ? other.offset === 0 : toKey(other.path) < key,
  );
  const run = first && listRuns(await readChunk(first.hash)).find((other) => other.path === path);
  if (!run) return null;
  const others = references.filter((other) => other.path === path && other.offset > 0);
  return new StoredListing(path, [{ hash: first.hash, path, offset: 0 }, ...others], run);
}

/**
 * @param {Manifest} manifest
 * @param {string} path
 * @returns {Promise<StoredListing>}
 */
export async function openListing(manifest, path) {
  const listing = await findListing(manifest, path);
  if (listing) return listing;
  const canonicalPath =
    path === "/" ? path : await loadCanonicalPath(manifest, await resolvePath(manifest, path));
  return (
    (await findListing(manifest, canonicalPath)) ??
    new StoredListing(canonicalPath, [], { total_count: 0, directory_count: 0 })
  );
}

/**
 * @param {Manifest} manifest
 * @param {string} path not the root
 */
export async function resolvePath(manifest, path) {
  const parent = await openListing(manifest, getParentPath(path));
  const name = getBaseName(path).toLowerCase();
  const match = await parent.findEntry(
    (chunk, index) => chunk.names[index]?.toLowerCase() === name,
  );
  if (!match) throw new ApiError("not_found", `this phone's copy of the tree has no entry ${path}`);
  return match.entry;
}

/**
 * @param {Manifest} manifest
 * @param {StoredEntry} entry
 */
export async function loadCanonicalPath(manifest, { id, name, path, parentPath, containerId }) {
  const rangeStart = containerId?.replace(/\d+$/, (digits) =>
    String(Number(digits) - (Number(digits) % manifest.sequences_per_path_chunk)),
  );
  const hash = manifest.path_chunks[rangeStart ?? ""];
  /** @type {string | undefined} */
  const containerPath = hash && (await readChunk(hash))[containerId ?? ""];
  if (!containerPath) return path ?? joinPath(parentPath, name);
  const match = await (await findListing(manifest, containerPath))?.findById(id);
  return joinPath(containerPath, match?.entry.name ?? name);
}

// Answers reads from the stored snapshot and the queued edits that it lacks.
import { ApiError, ignoreErrorCode } from "../core/api.js";
import {
  foldCase,
  getBaseName,
  getParentPath,
  isWithin,
  joinPath,
  normalizePath,
} from "../core/paths.js";
import { checkIncludesCopies, getRating, getTags, scopeDetails } from "../details/entry-edits.js";
import { findTableValue } from "./chunks.js";
import { findAnchorShift, sortEntries, wrapEntries } from "./entry-rows.js";
import { listedEntries, rememberCopies, rememberEntries } from "./listed-entries.js";
import { searchNames } from "./name-search.js";
import { applyQueuedEdits, readEdits, selectLaterEdits } from "./outbox.js";
import { checkStoredContent } from "./stored-files.js";
import { loadCanonicalPath, openListing, resolvePath } from "./stored-listing.js";

/** A larger folder shows a queued link only once it has been delivered. */
const MAX_EDITED_FOLDER_ENTRIES = 50_000;
const DEFAULT_LIMIT = 200;

/** @param {Manifest} manifest */
export async function openLocalView(manifest) {
  return new LocalView(manifest, await readEdits());
}

export class LocalView {
  #manifest;
  #edits;

  /**
   * @param {Manifest} manifest
   * @param {QueuedEdit[]} edits
   */
  constructor(manifest, edits) {
    this.#manifest = manifest;
    this.#edits = selectLaterEdits(edits, manifest);
  }

  /** @param {Query} query */
  async listPage(query) {
    const path = normalizePath(String(query.path ?? "/"));
    const listing = await this.#findListing(path);
    if (!listing && !this.#listNewFolders().includes(path))
      throw new ApiError("not_found", `this phone's copy of the tree has no folder ${path}`);
    const rows = listing ? await sortListing(listing, query) : wrapEntries([]);
    return this.#readPage(await this.#applyLinks(path, rows), query);
  }

  /**
   * @param {Query} query
   * @param {AbortSignal} [signal]
   */
  async searchPage(query, signal) {
    const { entries, isTruncated } = await searchNames(this.#manifest, String(query.rule), signal);
    const sort = /** @type {"name" | "size" | "modified" | "taken"} */ (query.sort ?? "name");
    const sorted = sort === "name" ? [...entries] : sortEntries(entries, sort);
    if (query.order === "desc") sorted.reverse();
    return { ...(await this.#readPage(wrapEntries(sorted), query)), name_search: { isTruncated } };
  }

  /** @param {Query} target `id` or `path` */
  resolveEntry(target) {
    return target.id
      ? this.#resolveId(String(target.id))
      : this.#resolvePath(normalizePath(String(target.path)));
  }

  /** @param {Query} target `id` or `path` */
  async loadDetails(target) {
    const entry = await this.resolveEntry(target);
    const details = this.#createDetails({
      ...(await this.#loadAnnotations(entry)),
      path: await loadCanonicalPath(this.#manifest, entry),
    });
    rememberEntries([{ ...entry, path: details.path }], this.#manifest);
    rememberCopies(details);
    await setAvailability([details]);
    return details;
  }

  /**
   * Replaces the summary that a listing has of the annotations of `entry`.
   * @param {StoredEntry} entry
   * @returns {Promise<StoredEntry>}
   */
  async #loadAnnotations(entry) {
    const details = await findTableValue(this.#manifest.details_chunks ?? {}, entry.id);
    return details ? { ...entry, details } : entry;
  }

  /** @param {string} id */
  async #resolveId(id) {
    const entry = listedEntries.get(id);
    const isCurrent = entry?.syncMillis === this.#manifest.syncMillis;
    // An entry that the device has listed has no containerId, and lacks its note, links and revisions.
    if (isCurrent && entry.containerId !== undefined) return entry;
    const parentPaths = [entry?.path && getParentPath(entry.path), entry?.parentPath];
    for (const path of new Set(parentPaths)) {
      if (!path) continue;
      const listing = await openListing(this.#manifest, path).catch(ignoreErrorCode("not_found"));
      const match = await listing?.findById(id);
      if (match) return match.entry;
    }
    if (isCurrent) return entry;
    throw new ApiError("unreachable", `device "${this.#manifest.deviceName}" is unreachable`);
  }

  /** @param {string} path */
  async #resolvePath(path) {
    if (path === "/") return createFolderEntry(path);
    return resolvePath(this.#manifest, path).catch((error) => {
      const linkedPath = this.#findLinkedPath(path);
      if (linkedPath) return resolvePath(this.#manifest, linkedPath);
      const folderPath = this.#listNewFolders().find((other) => foldCase(other) === foldCase(path));
      if (!folderPath) throw error;
      return createFolderEntry(folderPath);
    });
  }

  /** @param {string} path */
  async #findListing(path) {
    const listing = await openListing(this.#manifest, path).catch(ignoreErrorCode("not_found"));
    const linkedPath = !listing && this.#findLinkedPath(path);
    if (!linkedPath) return listing;
    return Object.assign(await openListing(this.#manifest, linkedPath), { omitsHidden: true });
  }

  /**
   * Returns the stored path of an entry that `path` names through a queued link, or null.
   * @param {string} path
   */
  #findLinkedPath(path) {
    // A folder keeps its name beside a linked entry of that name.
    if (this.#listNewFolders().includes(path)) return null;
    for (const { request, entry } of this.#edits) {
      if (request.action !== "link" || !entry?.details?.path) continue;
      const linkPath = joinPath(request.folder ?? "/", entry.name);
      if (isWithin(path, linkPath)) return entry.details.path + path.slice(linkPath.length);
    }
    return null;
  }

  /**
   * Returns the delivery ID of the queued edit that creates the folder `path`.
   * @param {string} path
   */
  findFolderDelivery(path) {
    return this.#edits.find(
      ({ request }) => request.action === "create_folder" && request.folder === path,
    )?.deliveryId;
  }

  /** Returns the paths of the folders that queued edits create, with their ancestors. */
  #listNewFolders() {
    const paths = new Set();
    for (const { request } of this.#edits) {
      if (request.action !== "create_folder") continue;
      for (let path = request.folder ?? "/"; path !== "/"; path = getParentPath(path))
        paths.add(path);
    }
    return [...paths];
  }

  /**
   * @param {string} path
   * @param {EntryRows} rows
   */
  async #applyLinks(path, rows) {
    const edits = this.#edits.filter(({ request }) => request.folder === path);
    const folders = this.#listNewFolders().filter((folder) => getParentPath(folder) === path);
    if (edits.length + folders.length === 0 || rows.count > MAX_EDITED_FOLDER_ENTRIES) return rows;
    const listed = await rows.readEntries(0, rows.count);
    const added = folders
      .map(createFolderEntry)
      .filter(({ name }) => !listed.some((entry) => entry.name === name));
    const entries = new Map([...added, ...listed].map((entry) => [entry.id, entry]));
    const idsByName = new Map([...entries.values()].map(({ name, id }) => [foldCase(name), id]));
    for (const { request, entry } of edits) {
      if (request.action === "unlink") entries.delete(request.id ?? "");
      else if (entry) {
        const name = foldCase(entry.name);
        if (!idsByName.has(name)) idsByName.set(name, entry.id);
        // A name resolves to its first entry, so a later one must open by its own path.
        const ownPath = idsByName.get(name) === entry.id ? undefined : entry.details?.path;
        if (!entries.has(entry.id)) entries.set(entry.id, { ...entry, path: ownPath });
      }
    }
    return wrapEntries([...entries.values()]);
  }

  /**
   * @param {EntryRows} rows
   * @param {Query} query
   * @returns {Promise<EntryPage>}
   */
  async #readPage(rows, query) {
    const offset = Math.max(
      0,
      Number(query.offset ?? 0) + (await findAnchorShift(rows, String(query.anchors))),
    );
    const stored = await rows.readEntries(offset, offset + Number(query.limit ?? DEFAULT_LIMIT));
    rememberEntries(stored, this.#manifest);
    const includesCopies = await checkIncludesCopies(/** @type {Source} */ (query), (target) =>
      this.resolveEntry(target),
    );
    const entries = [];
    for (const entry of stored) {
      const annotated = entry.details?.oversized ? await this.#loadAnnotations(entry) : entry;
      entries.push(this.#createListedEntry(annotated, includesCopies));
    }
    await setAvailability(entries);
    return { entries, offset, total_count: rows.count };
  }

  /**
   * @param {StoredEntry} entry
   * @param {boolean} includesCopies
   */
  #createListedEntry(entry, includesCopies) {
    const details = scopeDetails(this.#createDetails(entry), includesCopies);
    const hasTags = details.tags.length + details.annotated_copies.length > 0;
    return {
      ...entry,
      details: undefined,
      tags: hasTags ? getTags(details) : [],
      rating: String(getRating(details)),
      pending: details.pending,
    };
  }

  /** @param {StoredEntry} entry */
  #createDetails({ details, ...entry }) {
    const { type, name, revision, device, modified, rating, tags } = entry;
    return applyQueuedEdits(
      {
        ...entry,
        path: entry.path ?? joinPath(entry.parentPath, name),
        attribute_revisions: {},
        links: [],
        conflicts: [],
        history: [
          {
            field: type,
            value: name,
            revision: revision ?? "",
            device: device ?? "",
            timestamp: modified,
          },
        ],
        annotated_copies: [],
        ...details,
        attributes: { ...details?.attributes, ...(rating && { rating }) },
        tags: tags ?? details?.tags ?? [],
      },
      this.#edits,
    );
  }
}

/**
 * @param {Awaited<ReturnType<typeof openListing>>} listing
 * @param {Query} query
 */
function sortListing(listing, { sort = "name", order }) {
  return listing.sortRows(String(sort), order === "desc");
}

/** @param {Entry[]} entries */
async function setAvailability(entries) {
  const isStored = await checkStoredContent(entries);
  entries.forEach((entry, index) => (entry.availability = isStored[index] ? "cached" : "offline"));
}

/**
 * Returns the root, or a folder that the device has not created yet. Its path stands for its ID.
 * @param {string} path
 * @returns {StoredEntry}
 */
function createFolderEntry(path) {
  const name = getBaseName(path);
  const facts = { size: 0, modified: "1970-01-01T00:00:00Z", taken: null, device: null };
  const location = { parentPath: getParentPath(path), containerId: null, details: { history: [] } };
  return {
    id: path,
    name,
    type: "directory",
    revision: "",
    availability: "local",
    ...facts,
    ...location,
  };
}

// Answers reads from three layers: the stored tree, newer responses of the device, and queued edits.
import { ApiError, ignoreErrorCode } from "../core/api.js";
import { getBaseName, getParentPath, joinPath, normalizePath } from "../core/paths.js";
import { getRating, getTags, scopeDetails } from "../details/entry-edits.js";
import { readValues } from "./database.js";
import { findAnchorShift, wrapEntries } from "./entry-rows.js";
import { listedEntries, rememberEntries } from "./listed-entries.js";
import { searchNames } from "./name-search.js";
import { applyQueuedEdits, selectLaterEdits } from "./outbox.js";
import { readSeenResponses } from "./seen-responses.js";
import { checkStoredContent } from "./stored-files.js";
import { loadCanonicalPath, openListing, resolvePath } from "./stored-listing.js";

/** A larger folder shows a queued link only once it has been delivered. */
const MAX_EDITED_FOLDER_ENTRIES = 50_000;
const DEFAULT_LIMIT = 200;

/** @param {Manifest} manifest */
export async function openLocalView(manifest) {
  return new LocalView(
    manifest,
    ...(await Promise.all([readSeenResponses(), readValues("outbox")])),
  );
}

export class LocalView {
  #manifest;
  #seenResponses;
  #edits;

  /**
   * @param {Manifest} manifest
   * @param {SeenResponse[]} seenResponses
   * @param {QueuedEdit[]} edits
   */
  constructor(manifest, seenResponses, edits) {
    this.#manifest = manifest;
    this.#seenResponses = seenResponses;
    this.#edits = selectLaterEdits(edits, manifest.syncMillis);
  }

  /** @param {Query} query */
  async listPage(query) {
    const path = normalizePath(String(query.path ?? "/"));
    const listing = await openListing(this.#manifest, path).catch(ignoreErrorCode("not_found"));
    const { page, sentMillis = 0 } = (await this.#findNewerResponse(path, listing)) ?? {};
    if (!listing && !page && !this.#listNewFolders().includes(path))
      throw new ApiError("not_found", `this phone's copy of the tree has no folder ${path}`);
    const rows =
      listing && !page
        ? await sortListing(listing, query)
        : wrapEntries(page?.entries.map((entry) => ({ ...entry, parentPath: path })) ?? []);
    const result = await this.#readPage(await this.#applyLinks(path, rows, sentMillis), query);
    return { ...result, unsynced_count: page && page.total_count - page.entries.length };
  }

  /**
   * @param {Query} query
   * @param {AbortSignal} [signal]
   */
  async searchPage(query, signal) {
    const { entries, isTruncated } = await searchNames(this.#manifest, String(query.rule), signal);
    const sort = /** @type {"name" | "size" | "modified" | "taken"} */ (query.sort ?? "name");
    const isAfter = (/** @type {Entry} */ left, /** @type {Entry} */ right) =>
      Number((left[sort] ?? "") > (right[sort] ?? ""));
    const sorted = entries.filter((entry) => !this.#wasSeenRemoved(entry));
    if (sort !== "name") sorted.sort((left, right) => isAfter(left, right) - isAfter(right, left));
    if (query.order === "desc") sorted.reverse();
    return { ...(await this.#readPage(wrapEntries(sorted), query)), name_search: { isTruncated } };
  }

  /** @param {Query} target `id` or `path` */
  async loadDetails(target) {
    const entry = target.id
      ? await this.#resolveId(String(target.id))
      : await this.#resolvePath(normalizePath(String(target.path)));
    const details = this.#createDetails({
      ...entry,
      path: await loadCanonicalPath(this.#manifest, entry),
    });
    rememberEntries([entry]);
    await setAvailability([details]);
    return details;
  }

  /** @param {string} id */
  async #resolveId(id) {
    const seen = this.#findSeenDetails(id)?.details;
    if (seen) return { ...seen, parentPath: getParentPath(seen.path) };
    const entry = listedEntries.get(id);
    if (!entry)
      throw new ApiError("unreachable", `device "${this.#manifest.deviceName}" is unreachable`);
    if (entry.containerId !== undefined) return entry;
    // An entry that the device has listed lacks its note, links and revisions.
    const listing = await openListing(this.#manifest, entry.parentPath).catch(
      ignoreErrorCode("not_found"),
    );
    return { ...(await listing?.findById(id))?.entry, ...entry };
  }

  /** @param {string} path */
  async #resolvePath(path) {
    const seen = this.#seenResponses.findLast(({ details }) => details?.path === path)?.details;
    if (seen) return this.#resolveId(seen.id);
    if (path === "/") return createFolderEntry(path);
    return resolvePath(this.#manifest, path).catch((error) => {
      if (!this.#listNewFolders().includes(path)) throw error;
      return createFolderEntry(path);
    });
  }

  /** @param {string} id */
  #findSeenDetails(id) {
    return this.#seenResponses.find(({ details }) => details?.id === id);
  }

  /** @param {StoredEntry} entry */
  #wasSeenRemoved({ id, name, parentPath }) {
    const page = this.#seenResponses.findLast(({ path }) => path === parentPath)?.page;
    return (
      page &&
      page.entries.length === page.total_count &&
      !page.entries.some((other) => other.id === id && other.name === name)
    );
  }

  /** Returns the paths of the folders that queued edits create, with their ancestors. */
  #listNewFolders(sentMillis = 0) {
    const paths = new Set();
    for (const { request } of selectLaterEdits(this.#edits, sentMillis)) {
      if (request.action !== "create_folder") continue;
      for (let path = request.folder ?? "/"; path !== "/"; path = getParentPath(path))
        paths.add(path);
    }
    return [...paths];
  }

  /**
   * Resolves to the last page of `path` that was seen, if any such page differs from `listing`.
   * @param {string} path
   * @param {Awaited<ReturnType<typeof openListing>> | null} listing
   */
  async #findNewerResponse(path, listing) {
    const responses = this.#seenResponses.filter((response) => response.path === path);
    const describeEntries = (/** @type {Entry[]} */ entries) =>
      JSON.stringify(
        entries.map((entry) => {
          const { id, name, revision, tags, rating } = this.#createListedEntry(
            { ...entry, parentPath: path },
            { path },
          );
          return [id, name, revision, tags, rating];
        }),
      );
    for (const { query, page } of responses) {
      const rows = listing && (await sortListing(listing, query));
      if (!page || rows?.count !== page.total_count) return responses.at(-1);
      const entries = await rows.readEntries(page.offset, page.offset + page.entries.length);
      if (describeEntries(entries) !== describeEntries(page.entries)) return responses.at(-1);
    }
    return undefined;
  }

  /**
   * @param {string} path
   * @param {EntryRows} rows
   * @param {number} sentMillis when the device was asked for `rows`
   */
  async #applyLinks(path, rows, sentMillis) {
    const edits = selectLaterEdits(this.#edits, sentMillis).filter(
      ({ request }) => request.folder === path,
    );
    const folders = this.#listNewFolders(sentMillis).filter(
      (folder) => getParentPath(folder) === path,
    );
    if (edits.length + folders.length === 0 || rows.count > MAX_EDITED_FOLDER_ENTRIES) return rows;
    const listed = await rows.readEntries(0, rows.count);
    const added = folders
      .map(createFolderEntry)
      .filter(({ name }) => !listed.some((entry) => entry.name === name));
    const entries = new Map([...added, ...listed].map((entry) => [entry.id, entry]));
    for (const { request, entry } of edits) {
      if (request.action === "unlink") entries.delete(request.id ?? "");
      else if (entry && !entries.has(entry.id)) entries.set(entry.id, entry);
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
    rememberEntries(stored);
    const entries = stored.map((entry) =>
      this.#createListedEntry(entry, /** @type {Source} */ (query)),
    );
    await setAvailability(entries);
    return { entries, offset, total_count: rows.count };
  }

  /**
   * @param {StoredEntry} entry
   * @param {Source} source
   */
  #createListedEntry(entry, source) {
    const details = scopeDetails(this.#createDetails(entry), source);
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
    const seen = this.#findSeenDetails(entry.id);
    return applyQueuedEdits(
      seen?.details ?? {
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
      selectLaterEdits(this.#edits, seen?.sentMillis ?? 0),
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

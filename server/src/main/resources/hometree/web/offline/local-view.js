// Answers the API's reads from the stored snapshot and the queued edits that it lacks.
/** @import { TreeView } from "./tree-view.js" */
import { ApiError } from "../core/api.js";
import { getRating, getTags, scopeDetails } from "../details/entry-edits.js";
import { applyQueuedEdits } from "./edited-details.js";
import { readListingPage } from "./listing-page.js";
import { readEdits, selectLaterEdits } from "./outbox.js";
import { UnsupportedRuleError } from "./rule-parser.js";
import { checkStoredContent } from "./stored-files.js";
import { openTreeView, resolveLocation } from "./stored-listing.js";

/** @param {Manifest} manifest */
export async function openLocalView(manifest) {
  const edits = selectLaterEdits(await readEdits(), manifest);
  return new LocalView(manifest.deviceName, await openTreeView(manifest, edits), edits);
}

export class LocalView {
  #deviceName;
  #view;
  #edits;

  /**
   * @param {string} deviceName
   * @param {TreeView} view
   * @param {QueuedEdit[]} edits those of `view`
   */
  constructor(deviceName, view, edits) {
    this.#deviceName = deviceName;
    this.#view = view;
    this.#edits = edits;
  }

  /** @param {Query} query */
  async listPage(query) {
    const location = await resolveLocation(this.#view, String(query.path ?? "/"));
    const contents = await this.#view.loadContents(location);
    if (!contents) throw new ApiError("not_a_directory", `${location.path} is not a directory`);
    return this.#readPage(location, contents, query);
  }

  /** @param {Query} query */
  async searchPage(query) {
    const matches = await this.#view.loadMatches(String(query.rule)).catch((error) => {
      if (!(error instanceof UnsupportedRuleError)) throw error;
      throw new ApiError(
        "unreachable",
        `this rule needs device "${this.#deviceName}", which is unreachable: offline, a search cannot use ${error.message}`,
      );
    });
    return this.#readPage(null, matches, query);
  }

  /** @param {Query} target `id` or `path` */
  async resolveEntry(target) {
    return this.#view.createEntry(await this.#resolveTarget(target));
  }

  /** @param {Query} target `id` or `path` */
  async loadDetails(target) {
    const location = await this.#resolveTarget(target);
    const { path } = location.listed ? await this.#view.locateRow(location.listed) : location;
    const entry = await this.#view.createEntry({ ...location, isInFolder: true });
    const annotations = await this.#view.loadAnnotations(location, true);
    const details = this.#createDetails(entry, path, annotations);
    await setAvailability([details]);
    return details;
  }

  /**
   * Returns the delivery ID of the queued edit that creates the folder `path`.
   * @param {string} path
   */
  findFolderDelivery(path) {
    return this.#view.edited.nodesById.get(path)?.deliveryId;
  }

  /** @param {Query} target */
  async #resolveTarget({ id, path }) {
    if (!id) return resolveLocation(this.#view, String(path));
    const location = await this.#view.findId(String(id));
    if (location) return location;
    // The device may know a newer entry, or the successor of a moved one.
    throw new ApiError("unreachable", `device "${this.#deviceName}" is unreachable`);
  }

  /**
   * @param {TreeLocation | null} parent
   * @param {ListingContents} contents
   * @param {Query} query
   * @returns {Promise<EntryPage>}
   */
  async #readPage(parent, contents, query) {
    const view = this.#view;
    const { locations, offset, totalCount, months } = await readListingPage(
      view,
      parent,
      contents,
      query,
    );
    const entries = await Promise.all(
      locations.map(async (location) => {
        const entry = await view.createEntry(location);
        const annotations = await view.loadAnnotations(location, false);
        const all = this.#createDetails(entry, location.path, annotations);
        const details = scopeDetails(all, !contents.isDirectory);
        const hasTags = details.tags.length + details.annotated_copies.length > 0;
        return {
          ...entry,
          path: parent ? undefined : location.path,
          tags: hasTags ? getTags(details) : [],
          rating: String(getRating(details)),
          pending: details.pending,
        };
      }),
    );
    await setAvailability(entries);
    return { entries, offset, total_count: totalCount, months };
  }

  /**
   * @param {StoredEntry} entry
   * @param {string} path
   * @param {Partial<Details> | null} annotations
   */
  #createDetails(entry, path, annotations) {
    const { type, name, revision, device, modified } = entry;
    const winner = { revision: revision ?? "", device: device ?? "", timestamp: modified };
    const current = { field: type, value: name, ...winner };
    return applyQueuedEdits(
      {
        ...entry,
        path,
        attributes: {},
        attribute_revisions: {},
        tags: [],
        links: [],
        conflicts: [],
        annotated_copies: [],
        ...annotations,
        history: [...(annotations?.history ?? []), ...(entry.contentVersion ? [current] : [])],
      },
      this.#edits,
    );
  }
}

/** @param {Entry[]} entries */
async function setAvailability(entries) {
  const isStored = await checkStoredContent(entries);
  entries.forEach((entry, index) => (entry.availability = isStored[index] ? "cached" : "offline"));
}

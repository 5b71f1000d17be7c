// Opens views of a stored snapshot, and walks its listings without the queued edits.
import { ApiError } from "../core/api.js";
import { memoizeResult } from "./memoize.js";
import { hasRow } from "./sorted-arrays.js";
import { StoredTree } from "./stored-tree.js";
import { valueCache } from "./tree-store.js";
import { TreeView } from "./tree-view.js";

/** Naming a batch scans the whole listing. */
const BATCH_ROWS = 8192;

/** @type {Map<Manifest, Promise<StoredTree>>} the latest */
const trees = new Map();
/** @type {WeakMap<StoredTree, Map<string, Promise<TreeView>>>} by the delivery IDs of their edits */
const viewsByTree = new WeakMap();

/**
 * @param {Manifest} manifest
 * @param {QueuedEdit[]} edits
 */
export async function openTreeView(manifest, edits = []) {
  const [previous] = trees.values();
  const openTree = async () =>
    StoredTree.open(valueCache, manifest, await previous?.catch(() => null));
  const tree = await memoizeResult(trees, manifest, openTree, 1);
  const views = viewsByTree.get(tree) ?? new Map();
  viewsByTree.set(tree, views);
  const key = edits.map(({ deliveryId }) => deliveryId).join();
  return /** @type {Promise<TreeView>} */ (
    memoizeResult(views, key, () => TreeView.open(tree, edits), 2)
  );
}

/**
 * @param {TreeView} view
 * @param {string} path
 */
export async function resolveLocation(view, path) {
  const location = await view.findPath(path);
  if (location) return location;
  throw new ApiError("not_found", `this phone's copy of the tree has no entry ${path}`);
}

export class StoredListing {
  #view;
  #location;
  /** @type {WeakMap<StoredEntry, TreeLocation>} */
  #locationsByEntry = new WeakMap();

  /**
   * @param {TreeView} view
   * @param {TreeLocation} location a file has no entries
   */
  constructor(view, location) {
    this.#view = view;
    this.#location = location;
    this.path = location.path;
  }

  /** Yields every entry, in no order. */
  async *iterateEntries() {
    const view = this.#view;
    const contents = await view.loadContents(this.#location);
    for (const node of contents?.subfolders ?? [])
      yield this.#createEntry(await view.locateNode(node));
    for (let start = 0; contents && start < contents.rows.length; start += BATCH_ROWS) {
      const members = await view.tree.readRows(contents.rows.subarray(start, start + BATCH_ROWS));
      for (const location of await view.locateMembers(this.#location, contents, members))
        yield this.#createEntry(location);
    }
  }

  /** @param {(entry: StoredEntry) => boolean} isMatch */
  async findEntry(isMatch) {
    for await (const entry of this.iterateEntries()) {
      if (isMatch(entry)) return { entry };
    }
    return null;
  }

  /** @param {string} id */
  async findById(id) {
    const view = this.#view;
    const [contents, row] = await Promise.all([
      view.loadContents(this.#location),
      view.tree.findRow(id),
    ]);
    const node = contents?.subfolders.find((subfolder) => subfolder.id === id);
    const [location] =
      contents && hasRow(contents.rows, row)
        ? await view.locateMembers(this.#location, contents, [await view.tree.readRow(row)])
        : [node && (await view.locateNode(node))];
    return location ? { entry: await this.#createEntry(location) } : null;
  }

  /** @param {StoredEntry} entry that this listing has returned */
  openChild(entry) {
    return new StoredListing(
      this.#view,
      /** @type {TreeLocation} */ (this.#locationsByEntry.get(entry)),
    );
  }

  /** @param {TreeLocation} location */
  async #createEntry(location) {
    const entry = await this.#view.createEntry(location);
    this.#locationsByEntry.set(entry, location);
    return entry;
  }
}

/**
 * @param {Manifest} manifest
 * @param {string} path
 */
export async function openListing(manifest, path) {
  const view = await openTreeView(manifest);
  return new StoredListing(view, await resolveLocation(view, path));
}

/**
 * @param {Manifest} manifest
 * @param {string} path
 */
export async function resolvePath(manifest, path) {
  const view = await openTreeView(manifest);
  return view.createEntry(await resolveLocation(view, path));
}

/**
 * Resolves to the entry `id` as one of the listings has it, or to null.
 * @param {Manifest} manifest
 * @param {string} id
 */
export async function findListedEntry(manifest, id) {
  return (await findListing(await openTreeView(manifest), id))?.entry ?? null;
}

/**
 * A limited phone may know an entry's directory, and yet list the entry only in a folder.
 * @param {TreeView} view
 * @param {string} id
 * @returns {Promise<{listing: StoredListing, entry: StoredEntry} | null>}
 */
async function findListing(view, id) {
  const { tree, edited } = view;
  const row = await tree.findRow(id);
  const parentIds = [edited.nodesById.get(id)?.parent_id];
  if (row >= 0) {
    const { values, rank } = await tree.locateRow(row);
    if (!values.hasMember("lost", rank)) parentIds.push(await tree.readParentId(row));
    parentIds.push(
      ...tree.outline.nodes.map((node) => node.id).filter((each) => values.hasMember(each, rank)),
    );
  }
  for (const parentId of parentIds) {
    if (!parentId) continue;
    const node = edited.nodesById.get(parentId);
    const parent = node ? null : await findListing(view, parentId);
    const listing = node
      ? new StoredListing(view, await view.locateNode(node))
      : parent?.listing.openChild(parent.entry);
    const match = await listing?.findById(id);
    if (listing && match) return { listing, entry: match.entry };
  }
  return null;
}

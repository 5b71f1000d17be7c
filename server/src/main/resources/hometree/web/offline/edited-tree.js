// The structure of a stored snapshot with queued edits on top: its folders, their members and the
// display names. Every listing, search and path is computed from this, so all of them show an edit.
/** @import { StoredTree } from "./stored-tree.js" */
import { foldCase, joinPath, splitPath } from "../core/paths.js";
import { CopyGroups } from "./copy-groups.js";
import { isValidName } from "./name-suffix.js";
import { changeMembers, hasRow } from "./sorted-arrays.js";

export const ROOT_ID = "root";
/** What Java's `String.strip` removes. `trim` also removes no-break spaces. */
const OUTER_SPACE = /^[^\S\u00a0\u2007\u202f\ufeff]+|[^\S\u00a0\u2007\u202f\ufeff]+$/g;

export class EditedTree {
  /** @type {Map<string, OutlineNode>} */
  nodesById = new Map();
  /** @type {Map<string | null, OutlineNode[]>} */
  #childrenById = new Map();
  /** @type {Map<number, DisplayName | null>} by row; null removes a display name */
  #displayNames = new Map();
  /** @type {Map<string, Map<number, boolean>>} by folder and row, whether it is listed */
  #memberships = new Map();
  /** @type {Map<string, Map<number, boolean>>} by folder and row, whether it is linked */
  #links = new Map();
  /** @type {Map<number, RuleValues>} by row */
  #values = new Map();

  /** @param {StoredTree} tree */
  constructor(tree) {
    this.tree = tree;
    tree.outline.nodes.forEach((node) => this.#addNode(node));
  }

  /**
   * Must be called in the order of the queue, and before any read. An edit whose entry or folder
   * the snapshot lacks changes nothing.
   * @param {Pick<QueuedEdit, "request" | "deliveryId">} edit
   */
  async applyEdit({ request, deliveryId }) {
    if (request.action === "create_folder") {
      const folder = this.#findFolder(request, true);
      if (folder?.id.startsWith("/")) folder.deliveryId ??= deliveryId;
      return;
    }
    const displayName = request.set?.display_name;
    const { id = "" } = request;
    const row = await this.tree.findRow(id);
    if (row < 0) return;
    if (request.action === "annotate") {
      await this.#changeValues(row, request);
      const name = String(displayName ?? "").replace(OUTER_SPACE, "");
      if (displayName !== undefined && (!name || isValidName(name)))
        this.#displayNames.set(row, name ? { name, orderId: id } : null);
      return;
    }
    const folder = request.folder_id
      ? this.nodesById.get(request.folder_id)
      : this.#findFolder(request, false);
    if (!folder || (await this.#isHidden(row))) return;
    const links = this.#links.get(folder.id) ?? new Map();
    this.#links.set(folder.id, links.set(row, request.action === "link"));
    await this.#updateMemberships(folder.id, row, links);
  }

  /**
   * A link replaces the match of the folder's rule that is the same file, or a copy of it.
   * @param {string} folderId
   * @param {number} editedRow
   * @param {Map<number, boolean>} links
   */
  async #updateMemberships(folderId, editedRow, links) {
    const rows = this.tree.outline.merging_folder_ids.includes(folderId)
      ? (await CopyGroups.load(this.tree)).listMembers(editedRow)
      : [editedRow];
    const copies = await Promise.all(
      rows.map(async (row) => {
        const { values, rank } = await this.tree.locateRow(row);
        const wasLinked = values.hasMember(`linked ${folderId}`, rank);
        const isReplaced = values.hasMember(`matched ${folderId}`, rank);
        return { row, wasLinked, isReplaced, isLinked: links.get(row) ?? wasLinked };
      }),
    );
    const hasLink = copies.some(({ isLinked }) => isLinked);
    const memberships = this.#memberships.get(folderId) ?? new Map();
    this.#memberships.set(folderId, memberships);
    for (const { row, wasLinked, isReplaced, isLinked } of copies) {
      const isListed = hasLink ? isLinked : isReplaced;
      // Without any link, a match that the snapshot lists stays.
      if (isListed ? wasLinked : !hasLink && !wasLinked) memberships.delete(row);
      else memberships.set(row, isListed);
    }
  }

  /**
   * Resolves to whether the entry, or a directory above it, is hidden.
   * @param {number} entryRow
   */
  async #isHidden(entryRow) {
    const { tree } = this;
    for (let row = entryRow; row >= 0; row = await tree.findRow(await tree.readParentId(row))) {
      const { values, rank } = await tree.locateRow(row);
      if (values.hasMember("hidden", rank)) return true;
      if (values.hasMember("lost", rank)) break;
    }
    return false;
  }

  /** @param {string} id of a node */
  listSubfolders(id) {
    return this.#childrenById.get(id) ?? [];
  }

  /**
   * @param {string} id of a node
   * @param {string} name
   */
  findSubfolder(id, name) {
    const folded = foldCase(name);
    return this.listSubfolders(id).find((child) => foldCase(child.name) === folded);
  }

  /**
   * @param {OutlineNode} node
   * @returns {string}
   */
  getPath(node) {
    const parent = this.nodesById.get(node.parent_id ?? "");
    return parent ? joinPath(this.getPath(parent), node.name) : "/";
  }

  /**
   * Resolves to the disk entries of a folder or group. Only a device assigns groups, so a new link
   * of a grouped folder is listed beside them.
   * @param {OutlineNode} node
   */
  async listMembers({ id }) {
    const groupedFolderId = id.slice(0, Math.max(0, id.indexOf("/")));
    const changes = [...(this.#memberships.get(groupedFolderId || id) ?? [])];
    const applicable = changes.filter(([, isListed]) => !(isListed && groupedFolderId));
    return changeMembers(await this.tree.listMembers(id), new Map(applicable));
  }

  /**
   * Resolves to the display names of those of `rows` that have one.
   * @param {Uint32Array} rows
   */
  async loadDisplayNames(rows) {
    /** @type {Map<number, DisplayName>} */
    const names = new Map();
    await this.tree.mapBlocks(({ values }, { firstRow }) => {
      values.forEachText("display name", (rank, text) => {
        const [orderId = ""] = text.split(" ", 1);
        if (hasRow(rows, firstRow + rank))
          names.set(firstRow + rank, { orderId, name: text.slice(orderId.length + 1) });
      });
    }, rows);
    for (const [row, name] of this.#displayNames) {
      if (name && hasRow(rows, row)) names.set(row, name);
      else names.delete(row);
    }
    return names;
  }

  /**
   * Visits the display names that a search matches, also those that an entry only inherits.
   * @param {(row: number, name: string) => unknown} visitName
   */
  async forEachSearchedName(visitName) {
    await this.tree.mapBlocks(({ values }, { firstRow }) => {
      const visitStored = (/** @type {number} */ rank, /** @type {string} */ name) =>
        this.#displayNames.has(firstRow + rank) || visitName(firstRow + rank, name);
      values.forEachText("inherited name", visitStored);
      values.forEachText("display name", (rank, text) =>
        visitStored(rank, text.slice(text.indexOf(" ") + 1)),
      );
    });
    this.#displayNames.forEach((display, row) => display && visitName(row, display.name));
  }

  /**
   * Visits the attributes and tags of every entry that has any.
   * @param {(row: number, values: RuleValues) => unknown} visitEntry
   */
  async forEachAnnotated(visitEntry) {
    await this.tree.forEachAnnotated(
      (row, values) => this.#values.has(row) || visitEntry(row, values),
    );
    this.#values.forEach((values, row) => visitEntry(row, values));
  }

  /**
   * @param {number} row
   * @param {QueuedEdit["request"]} request
   */
  async #changeValues(row, { id = "", set = {}, add_tags: added = [], remove_tags: removed = [] }) {
    const { attributes = {}, tags = [] } =
      this.#values.get(row) ?? (await this.tree.readAnnotations(id)) ?? {};
    const removedKeys = new Set(removed.map((tag) => foldCase(tag.trim())));
    const entries = Object.entries({ ...attributes, ...set }).filter(([, value]) => value);
    this.#values.set(row, {
      attributes: Object.fromEntries(entries.map(([field, value]) => [field, String(value)])),
      tags: [
        ...tags.filter((tag) => !removedKeys.has(foldCase(tag))),
        ...added.map((tag) => tag.trim()),
      ],
    });
  }

  /** @param {OutlineNode} node */
  #addNode(node) {
    const siblings = this.#childrenById.get(node.parent_id) ?? [];
    siblings.push(node);
    this.#childrenById.set(node.parent_id, siblings);
    this.nodesById.set(node.id, node);
    return node;
  }

  /**
   * A folder that the device has not created yet has its path as its ID.
   * @param {QueuedEdit["request"]} request
   * @param {boolean} createsMissing
   */
  #findFolder({ folder = "/", seen_ancestor: ancestor }, createsMissing) {
    const start =
      ancestor && this.nodesById.has(ancestor.id) ? ancestor : { id: ROOT_ID, path: "" };
    let node = this.nodesById.get(start.id);
    for (const name of splitPath(folder.slice(start.path.length))) {
      if (node?.members !== "set") return undefined;
      const parent = node;
      node = this.findSubfolder(parent.id, name);
      if (node || !createsMissing) continue;
      const id = joinPath(this.getPath(parent), name);
      node = this.#addNode({
        id,
        name,
        parent_id: parent.id,
        members: "set",
        revision: "",
        device: null,
      });
    }
    return node;
  }
}

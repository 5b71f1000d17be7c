// Resolves paths and computes listings from an edited tree, as a device's `Navigator` and `EntrySource`
// do from its index. It needs no browser.
/** @import { StoredTree } from "./stored-tree.js" */
import { getParentPath, joinPath, splitPath } from "../core/paths.js";
import { EditedTree, ROOT_ID } from "./edited-tree.js";
import { ListingNames } from "./listing-names.js";
import { memoizeResult } from "./memoize.js";
import { appendSuffix } from "./name-suffix.js";
import { findMatches } from "./rule-evaluator.js";
import { partitionRows } from "./sorted-arrays.js";
import { formatMillis } from "./time-format.js";

const MAX_CACHED_FOLDERS = 8;
const MAX_CACHED_DIRECTORIES = 1000;
const MAX_CACHED_PATHS = 10_000;
const LOST_ID = "lost";

export class TreeView {
  /** @type {Map<string, Promise<ListingContents>>} */
  #folders = new Map();
  /** @type {Map<string, Promise<ListingContents>>} */
  #directories = new Map();
  /** @type {Map<number, Promise<{path: string, diskName: string, isCanonical: boolean}>>} */
  #paths = new Map();

  /**
   * @param {StoredTree} tree
   * @param {Pick<QueuedEdit, "request" | "deliveryId">[]} edits that `tree` lacks
   */
  static async open(tree, edits) {
    const edited = new EditedTree(tree);
    for (const edit of edits) await edited.applyEdit(edit);
    return new TreeView(edited);
  }

  /** @param {EditedTree} edited */
  constructor(edited) {
    this.edited = edited;
    this.tree = edited.tree;
  }

  /** @param {string} path */
  async findPath(path) {
    let location = await this.findId(ROOT_ID);
    for (const name of splitPath(path)) location &&= await this.#findChild(location, name);
    return location;
  }

  /**
   * Resolves to the entry `id` at the path that a device would report, or to null.
   * @param {string} id
   * @returns {Promise<TreeLocation | null>}
   */
  async findId(id) {
    const node = this.edited.nodesById.get(id);
    if (node) return this.locateNode(node);
    const row = await this.tree.findRow(id);
    return row < 0 ? null : this.locateRow(await this.tree.readRow(row));
  }

  /**
   * @param {OutlineNode} node
   * @returns {Promise<TreeLocation>}
   */
  async locateNode(node) {
    const row = await this.tree.findRow(node.id);
    const listed = row < 0 ? undefined : await this.tree.readRow(row);
    return { name: node.name, path: this.edited.getPath(node), node, listed };
  }

  /**
   * @param {ListedRow} listed
   * @returns {Promise<TreeLocation>}
   */
  async locateRow(listed) {
    const { path, diskName } = await this.#loadPath(listed.row);
    return { name: diskName, path, listed };
  }

  /**
   * @param {TreeLocation} parent
   * @param {ListingContents} contents of `parent`
   * @param {ListedRow[]} members
   * @returns {Promise<TreeLocation[]>}
   */
  async locateMembers(parent, contents, members) {
    const names = await new ListingNames(this.tree, contents).getUniqueNames(members);
    return Promise.all(
      members.map(async (listed, index) => {
        const name = names[index] ?? "";
        const { values, rank } = await this.tree.locateRow(listed.row);
        const isInFolder = !contents.isDirectory;
        const omitsHidden = isInFolder
          ? !values.hasMember("shows hidden", rank)
          : parent.omitsHidden;
        return { name, path: joinPath(parent.path, name), listed, isInFolder, omitsHidden };
      }),
    );
  }

  /**
   * Resolves to null for a file or symbolic link.
   * @param {TreeLocation} location
   * @returns {Promise<ListingContents | null>}
   */
  async loadContents({ node, listed, omitsHidden }) {
    if (node?.members === "set")
      return this.#loadFolder(node.id, () => this.edited.listMembers(node));
    if (node?.members === "none") return this.#createContents(node.id, new Uint32Array(0));
    const id = node?.id ?? (listed?.kind === "directory" && listed.id);
    const contents = id ? await this.#loadDirectory(id) : null;
    if (!contents || !omitsHidden) return contents;
    const [, rows] = partitionRows(
      contents.rows,
      await this.tree.listMembers("hidden", contents.rows),
    );
    return { ...contents, rows };
  }

  /** @param {string} text a rule */
  loadMatches(text) {
    return this.#loadFolder(`search ${text}`, () => findMatches(this.edited, text));
  }

  /**
   * @param {TreeLocation} location
   * @returns {Promise<StoredEntry>}
   */
  async createEntry({ name, path, node, listed, isInFolder }) {
    const common = {
      name,
      parentPath: getParentPath(path),
      availability: /** @type {const} */ ("offline"),
    };
    if (!listed) {
      const { id, revision, device } = /** @type {OutlineNode} */ (node);
      const facts = { size: 0, modified: `${formatMillis(0)}Z`, taken: null };
      return { ...common, ...facts, id, type: "directory", revision, device };
    }
    const { values, rank } = await this.tree.locateRow(listed.row);
    const type = listed.kind === "directory" || listed.kind === "symlink" ? listed.kind : "file";
    const hasCopyCount = isInFolder && type === "file";
    return {
      ...common,
      id: listed.id,
      type,
      kind: type === "file" ? /** @type {Entry["kind"]} */ (listed.kind) : undefined,
      size: listed.size,
      modified: `${formatMillis(listed.modified)}Z`,
      taken: type === "directory" ? null : formatMillis(listed.taken * 1000).slice(0, 19),
      revision: listed.revision,
      contentVersion: listed.contentVersion,
      device: values.getText("device", rank) || null,
      copy_count: hasCopyCount ? Number(values.getText("copy count", rank) || 1) : undefined,
    };
  }

  /**
   * Resolves to an entry's own annotations and those of its copies, without queued edits.
   * @param {TreeLocation} location
   * @param {boolean} includesPaths false leaves the paths of the copies empty
   * @returns {Promise<Partial<Details> | null>}
   */
  async loadAnnotations({ node, listed }, includesPaths) {
    if (!listed) return node?.details ?? { history: [] };
    const stored = await this.tree.readAnnotations(listed.id);
    if (!stored) return null;
    const { copy_ids: copyIds, ...annotations } = stored;
    const copies = copyIds.map(async (id) => {
      const { attributes = {}, tags = [] } = (await this.tree.readAnnotations(id)) ?? {};
      const copy = includesPaths ? await this.findId(id) : null;
      return { id, path: copy?.path ?? "", attributes, tags };
    });
    return { ...annotations, annotated_copies: await Promise.all(copies) };
  }

  /**
   * @param {TreeLocation} parent
   * @param {string} name
   */
  async #findChild(parent, name) {
    const subfolder = parent.node && this.edited.findSubfolder(parent.node.id, name);
    if (subfolder) return this.locateNode(subfolder);
    const contents = await this.loadContents(parent);
    const member = contents && (await new ListingNames(this.tree, contents).findMember(name));
    return (member && (await this.locateMembers(parent, contents, [member]))[0]) ?? null;
  }

  /**
   * @param {string} id
   * @param {() => Promise<Uint32Array>} loadRows
   */
  #loadFolder(id, loadRows) {
    const compute = async () => this.#createContents(id, await loadRows());
    return memoizeResult(this.#folders, id, compute, MAX_CACHED_FOLDERS);
  }

  /**
   * @param {string} id
   * @param {Uint32Array} rows
   */
  async #createContents(id, rows) {
    const subfolders = this.edited
      .listSubfolders(id)
      .map((node) => ({ node, key: this.tree.nameKeys.loadText(node.name).computeKey() }))
      .sort((left, right) => (left.key < right.key ? -1 : 1))
      .map(({ node }) => node);
    const displayNames = await this.edited.loadDisplayNames(rows);
    return { subfolders, rows, displayNames, isDirectory: false };
  }

  /** @param {string} id */
  #loadDirectory(id) {
    const compute = async () => {
      const rows = await (id === LOST_ID ? this.tree.listMembers(id) : this.tree.listChildren(id));
      return { subfolders: [], rows, displayNames: new Map(), isDirectory: true };
    };
    return memoizeResult(this.#directories, id, compute, MAX_CACHED_DIRECTORIES);
  }

  /** @param {number} row */
  #loadPath(row) {
    return memoizeResult(this.#paths, row, () => this.#computePath(row), MAX_CACHED_PATHS);
  }

  /**
   * A limited phone may lack a directory above `row`. The path then leads through the first folder
   * that lists the entry, or its nearest listed ancestor.
   * @param {number} row
   * @returns {Promise<{path: string, diskName: string, isCanonical: boolean}>}
   */
  async #computePath(row) {
    const { tree, edited } = this;
    const [listed, { values, rank }] = await Promise.all([tree.readRow(row), tree.locateRow(row)]);
    const ownNode = edited.nodesById.get(listed.id);
    if (ownNode)
      return { path: edited.getPath(ownNode), diskName: ownNode.name, isCanonical: true };
    const parentId = values.hasMember(LOST_ID, rank) ? LOST_ID : listed.parentId;
    const parentNode = edited.nodesById.get(parentId);
    const parentRow = parentNode ? -1 : await tree.findRow(parentId);
    const getName = async (/** @type {Promise<ListingContents>} */ contents) =>
      (await new ListingNames(tree, await contents).getUniqueNames([listed]))[0] ?? "";
    const [diskName, parent] = await Promise.all([
      values.hasMember("suffixed", rank)
        ? appendSuffix(listed.name, listed.id)
        : getName(this.#loadDirectory(parentId)),
      parentRow >= 0
        ? this.#loadPath(parentRow)
        : { path: parentNode ? edited.getPath(parentNode) : "/", isCanonical: Boolean(parentNode) },
    ]);
    const folderId =
      !parent.isCanonical &&
      tree.outline.path_folder_ids.find(
        (id) => values.hasMember(id, rank) && !values.hasMember(`ungranted ${id}`, rank),
      );
    const folder = folderId && edited.nodesById.get(folderId);
    if (!folder)
      return { path: joinPath(parent.path, diskName), diskName, isCanonical: parent.isCanonical };
    const name = await getName(this.#loadFolder(folder.id, () => edited.listMembers(folder)));
    return { path: joinPath(edited.getPath(folder), name), diskName, isCanonical: false };
  }
}

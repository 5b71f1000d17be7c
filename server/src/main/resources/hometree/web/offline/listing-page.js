// Reads one page of a folder, directory or search, with the parameters of the device's `/v1/list`.
/** @import { TreeView } from "./tree-view.js" */
import { CopyGroups } from "./copy-groups.js";
import { countMonths } from "./month-counts.js";
import { RowOrder } from "./row-order.js";
import { hasRow, partitionRows } from "./sorted-arrays.js";

const DEFAULT_LIMIT = 200;
const SORT_KEYS = /** @type {const} */ (["name", "modified", "taken", "size"]);

/** @type {WeakMap<Uint32Array, [Uint32Array, Uint32Array]>} */
const sectionsByRows = new WeakMap();

/**
 * @param {TreeView} view
 * @param {TreeLocation | null} parent null for a search, whose results have their own paths
 * @param {ListingContents} contents
 * @param {Query} query
 */
export async function readListingPage(view, parent, contents, query) {
  const { tree } = view;
  const { rows, displayNames } = contents;
  const isDescending = query.order === "desc";
  const sort = SORT_KEYS.find((key) => key === query.sort) ?? "name";
  const order = new RowOrder(tree, sort, displayNames);
  const subfolders = isDescending ? contents.subfolders.toReversed() : contents.subfolders;
  // Each section is ordered, and reversed, by itself.
  const sections = query.directories_first ? await separateDirectories(tree, rows) : [rows];

  /** @param {string} id */
  async function findIndex(id) {
    let row = await tree.findRow(id);
    if (row < 0) return subfolders.findIndex((node) => node.id === id);
    // A rule may list a copy instead of the entry.
    if (!hasRow(rows, row) && !contents.isDirectory)
      row = (await CopyGroups.load(tree)).listMembers(row).find((copy) => hasRow(rows, copy)) ?? -1;
    let start = subfolders.length;
    for (const section of sections) {
      if (hasRow(section, row)) {
        const index = await order.findIndex(section, row);
        return start + (isDescending ? section.length - 1 - index : index);
      }
      start += section.length;
    }
    return -1;
  }

  const shift = await findAnchorShift(String(query.anchors ?? ""), findIndex);
  const offset = Math.max(0, Number(query.offset ?? 0) + shift);
  const end = offset + Number(query.limit ?? DEFAULT_LIMIT);
  const locations = await Promise.all(
    subfolders.slice(offset, end).map((node) => view.locateNode(node)),
  );
  const members = [];
  let sectionStart = subfolders.length;
  for (const section of sections) {
    const { length } = section;
    const [from, to] = [Math.max(0, offset - sectionStart), Math.min(length, end - sectionStart)];
    members.push(
      ...(isDescending
        ? (await order.readRange(section, length - to, length - from)).reverse()
        : await order.readRange(section, from, to)),
    );
    sectionStart += length;
  }
  const locateResult = async (/** @type {ListedRow} */ member) => {
    const location = await view.locateRow(member);
    return { ...location, name: (displayNames.get(member.row) ?? location).name, isInFolder: true };
  };
  locations.push(
    ...(await (parent
      ? view.locateMembers(parent, contents, members)
      : Promise.all(members.map(locateResult)))),
  );
  const counts = query.months
    ? await countMonths(tree, (await separateDirectories(tree, rows))[1])
    : undefined;
  const months = isDescending ? counts?.toReversed() : counts;
  return { locations, offset, totalCount: sectionStart, months };
}

/**
 * Resolves to the directories among `rows`, and the rest.
 * @param {TreeView["tree"]} tree
 * @param {Uint32Array} rows
 */
async function separateDirectories(tree, rows) {
  const sections =
    sectionsByRows.get(rows) ?? partitionRows(rows, await tree.listMembers("directories", rows));
  sectionsByRows.set(rows, sections);
  return sections;
}

/**
 * Resolves to the median distance that the anchors which are still listed have moved.
 * @param {string} anchors each is an index, a colon and an ID
 * @param {(id: string) => Promise<number>} findIndex
 */
async function findAnchorShift(anchors, findIndex) {
  const shifts = [];
  for (const [, digits, id = ""] of anchors.matchAll(/(\d+):(.+?)(?:,(?=\d+:)|$)/gs)) {
    const index = await findIndex(id);
    if (index >= 0) shifts.push(index - Number(digits));
  }
  shifts.sort((left, right) => left - right);
  const [lower = 0, upper = 0] = [shifts[(shifts.length - 1) >> 1], shifts[shifts.length >> 1]];
  return Math.abs(lower) <= Math.abs(upper) ? lower : upper;
}

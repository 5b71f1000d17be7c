// Finds the entries of directories in one stored snapshot, whose rows name only their parents.
/** @import { ParentRuns } from "./parent-runs.js" */
/** @import { StoredBlock } from "./stored-block.js" */
import { splitId } from "./name-suffix.js";

/** @typedef {{block: StoredBlock, firstRow: number, parents: ParentRuns[]}} LoadedBlock */

export class Hierarchy {
  /** @type {Map<string, {loaded: LoadedBlock, segmentIndex: number, runs: ParentRuns, min: number, max: number}[]>} */
  #segmentsByParentStream = new Map();
  /** @type {Map<string, {loaded: LoadedBlock, rank: number}[]>} a limited phone's rows without their parents */
  #orphansByAncestorId = new Map();

  /** @param {LoadedBlock[]} blocks */
  constructor(blocks) {
    for (const loaded of blocks) {
      loaded.parents.forEach((runs, segmentIndex) => {
        for (const { stream, min, max } of runs.listParentRanges())
          appendItem(this.#segmentsByParentStream, stream, {
            loaded,
            segmentIndex,
            runs,
            min,
            max,
          });
      });
      loaded.block.values.forEachText("visible ancestor", (rank, id) =>
        appendItem(this.#orphansByAncestorId, id, { loaded, rank }),
      );
    }
  }

  /** @param {string} containerId */
  listChildren(containerId) {
    const rows = /** @type {number[]} */ ([]);
    this.#forEachChild(
      containerId,
      ({ block, firstRow }, rank) =>
        block.values.hasMember("lost", rank) || rows.push(firstRow + rank),
    );
    return rows;
  }

  /**
   * @param {string[]} ids of directories
   * @param {(row: number) => unknown} visitRow
   */
  forEachDescendant(ids, visitRow) {
    const pendingIds = new Set(ids);
    /** @type {(loaded: LoadedBlock, rank: number) => void} */
    const visitChild = ({ block: { values }, firstRow }, rank) => {
      visitRow(firstRow + rank);
      // The cut of a cycle has its recorded parent as an ancestor, but its own entries do not.
      if (values.hasMember("directories", rank) && !values.hasMember("lost", rank))
        pendingIds.add(values.getId(rank));
    };
    for (const id of pendingIds) {
      this.#forEachChild(id, visitChild);
      this.#orphansByAncestorId.get(id)?.forEach(({ loaded, rank }) => visitChild(loaded, rank));
    }
  }

  /**
   * @param {string} containerId
   * @param {(loaded: LoadedBlock, rank: number) => unknown} visitChild
   */
  #forEachChild(containerId, visitChild) {
    const parentId = splitId(containerId);
    for (const segment of this.#segmentsByParentStream.get(parentId.stream) ?? []) {
      if (parentId.sequence < segment.min || parentId.sequence > segment.max) continue;
      const { loaded, segmentIndex, runs } = segment;
      for (const index of runs.findChildren(parentId) ?? []) {
        const rank = loaded.block.findRank(segmentIndex, index);
        if (rank >= 0) visitChild(loaded, rank);
      }
    }
  }
}

/**
 * @template Item
 * @param {Map<string, Item[]>} lists
 * @param {string} key
 * @param {Item} item
 */
function appendItem(lists, key, item) {
  const list = lists.get(key);
  if (list) list.push(item);
  else lists.set(key, [item]);
}

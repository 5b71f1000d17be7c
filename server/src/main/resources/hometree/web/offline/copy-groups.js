// The groups of equal files in a stored snapshot; see the device's `DerivedValues.formatCopyGroup`.
/** @import { StoredTree } from "./stored-tree.js" */
import { splitId } from "./name-suffix.js";
import { hasBit, setBit } from "./row-masks.js";

/** @type {WeakMap<StoredTree, CopyGroups>} */
const groupsByTree = new WeakMap();

export class CopyGroups {
  /** @type {Map<string, number[]>} by the ID of their first member, the rows in order of preference */
  #rowsById = new Map();

  /** @param {StoredTree} tree */
  static async load(tree) {
    const known = groupsByTree.get(tree);
    if (known) return known;
    const groups = new CopyGroups();
    await tree.mapBlocks(({ values }, { firstRow }) =>
      values.forEachText("copy group", (rank, text) => {
        const [stream, distance, index] = text.split(" ");
        const id = `${stream}-${splitId(values.getId(rank)).sequence + Number(distance)}`;
        const rows = groups.#rowsById.get(id) ?? [];
        groups.#rowsById.set(id, rows);
        rows[Number(index)] = firstRow + rank;
      }),
    );
    groupsByTree.set(tree, groups);
    return groups;
  }

  /**
   * Adds the copies of the rows of `mask` to it.
   * @param {Mask} mask
   */
  addCopies(mask) {
    for (const rows of this.#rowsById.values()) {
      if (rows.some((row) => hasBit(mask, row))) rows.forEach((row) => setBit(mask, row));
    }
  }

  /**
   * Removes each row of `mask` to which another of them is preferred.
   * @param {Mask} mask
   */
  retainPreferred(mask) {
    for (const rows of this.#rowsById.values()) {
      const preferred = rows.find((row) => hasBit(mask, row));
      rows.forEach((row) => setBit(mask, row, row === preferred));
    }
  }

  /**
   * Returns `row` and its copies, in order of preference.
   * @param {number} row
   */
  listMembers(row) {
    for (const rows of this.#rowsById.values()) if (rows.includes(row)) return rows;
    return [row];
  }
}

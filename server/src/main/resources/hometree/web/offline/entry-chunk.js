// Decodes what the device's `PatchEncoder` and `EntryColumns` write.
import { TieBreakers } from "./tie-breakers.js";

const NO_ID = "0000000000000000-0";
/** The years 1 to 9999, as in the API. */
const MIN_SECONDS = -62_135_596_800;
const MAX_SECONDS = 253_402_300_799;

export class EntryChunk {
  /** By entry, the part that holds it and its row there. */
  #parts = /** @type {ChunkColumns[]} */ ([]);
  #rows = /** @type {number[]} */ ([]);

  /** @param {ChunkColumns[]} parts a whole chunk, or a patch and then its bases */
  constructor(parts) {
    parts.forEach(expandColumns);
    const { runs, sizes, copies = [0, 0, sizes.length] } = /** @type {ChunkColumns} */ (parts[0]);
    const nextRows = parts.map(() => 0);
    for (let index = 0; index < copies.length; index += 3) {
      const [part = 0, skipCount = 0, takeCount = 0] = copies.slice(index, index + 3);
      const firstRow = (nextRows[part] ?? 0) + skipCount;
      for (let row = firstRow; row < firstRow + takeCount; row++) {
        this.#parts.push(/** @type {ChunkColumns} */ (parts[part]));
        this.#rows.push(row);
      }
      nextRows[part] = firstRow + takeCount;
    }
    let end = 0;
    /** Each run with the range of its indexes. */
    this.runs = runs.map((run) => {
      const start = end;
      end = Math.min(this.#rows.length, start + run.count);
      return { ...run, start, end };
    });
  }

  /** @param {string} path */
  getRange(path) {
    return this.runs.find((run) => run.path === path) ?? { start: 0, end: 0 };
  }

  /** @param {number} index */
  getName(index) {
    const { part, row } = this.#locateEntry(index);
    return part.names[row] ?? "";
  }

  /** @param {number} index */
  getFoldedName(index) {
    const { part, row } = this.#locateEntry(index);
    return part.folded_names[row] ?? this.getName(index).toLowerCase();
  }

  /** @param {number} index */
  getFoldedDisplayName(index) {
    const { part, row } = this.#locateEntry(index);
    return part.details[row]?.folded_display_name ?? "";
  }

  /** @param {number} index */
  getEntryId(index) {
    const { part, row } = this.#locateEntry(index);
    return part.details[row]?.id ?? getId(part.ids, row);
  }

  /** @param {number} index */
  isHidden(index) {
    const { part, row } = this.#locateEntry(index);
    return part.details[row]?.hidden === true;
  }

  /**
   * @param {number} index
   * @param {string} sort `size`, `modified` or `taken`
   */
  getSortValue(index, sort) {
    const { part, row } = this.#locateEntry(index);
    if (sort === "size") return part.sizes[row] ?? 0;
    return (part.modified[row] ?? 0) + (sort === "taken" ? (part.taken_offsets[row] ?? 0) : 0);
  }

  /**
   * @param {string} path of one of the runs
   * @param {string} sort
   * @returns {SortKeys}
   */
  getSortKeys(path, sort) {
    const { start, end } = this.getRange(path);
    const values = new Float64Array(end - start);
    const ties = new TieBreakers(end - start);
    for (let index = start; index < end; index++) {
      const { part, row } = this.#locateEntry(index);
      const millis = sort === "modified" ? (part.modified_millis?.[row] ?? 0) : 0;
      values[index - start] = this.getSortValue(index, sort);
      ties.setKey(
        index - start,
        millis,
        getValue(part.ids.streams, row),
        part.ids.sequences[row] ?? 0,
      );
    }
    return { values, ...ties };
  }

  /**
   * @param {number} index
   * @param {string} parentPath
   * @returns {StoredEntry}
   */
  decodeEntry(index, parentPath) {
    const { part, row } = this.#locateEntry(index);
    const type = /** @type {Entry["type"]} */ (getValue(part.types, row));
    const findId = (/** @type {IdColumn} */ column) =>
      getId(column, row) === NO_ID ? null : getId(column, row);
    const revision = findId(part.revisions) ?? findId(part.ids);
    return {
      id: this.getEntryId(index),
      name: this.getName(index),
      type,
      kind: /** @type {Entry["kind"]} */ (
        part.kinds && type === "file" ? getValue(part.kinds, row) : undefined
      ),
      size: this.getSortValue(index, "size"),
      modified: `${formatSeconds(this.getSortValue(index, "modified"), part.modified_millis?.[row])}Z`,
      taken: type === "directory" ? null : formatSeconds(this.getSortValue(index, "taken")),
      revision,
      contentVersion: (part.content_versions && findId(part.content_versions)) ?? revision,
      device: getValue(part.devices, row) || null,
      availability: "offline",
      copy_count: part.copy_counts[row] || undefined,
      parentPath,
      containerId: findId(part.containers),
      details: part.details[row],
    };
  }

  /** @param {number} index */
  #locateEntry(index) {
    return { part: /** @type {ChunkColumns} */ (this.#parts[index]), row: this.#rows[index] ?? 0 };
  }
}

/**
 * Replaces the differences in the columns of `part` with their sums, once.
 * @param {ChunkColumns} part
 */
function expandColumns(part) {
  if (part.isExpanded) return;
  const idColumns = [part.ids, part.revisions, part.content_versions, part.containers];
  for (const column of [...idColumns.map((ids) => ids?.sequences), part.modified]) {
    let sum = 0;
    column?.forEach((delta, row) => (column[row] = sum += delta));
  }
  part.isExpanded = true;
}

/**
 * @param {DictionaryColumn} column
 * @param {number} row
 */
function getValue({ values, indexes }, row) {
  return values[indexes[row] ?? 0] ?? "";
}

/**
 * @param {IdColumn} column
 * @param {number} row
 */
function getId({ streams, sequences }, row) {
  return `${getValue(streams, row)}-${sequences[row]}`;
}

/**
 * @param {number} seconds
 * @param {number} [millis]
 */
function formatSeconds(seconds, millis = 0) {
  const clamped = Math.max(MIN_SECONDS, Math.min(MAX_SECONDS, seconds));
  return new Date(clamped * 1000 + millis).toISOString().replace(/(\.000)?Z/, "");
}

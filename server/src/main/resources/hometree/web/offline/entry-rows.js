/**
 * @param {StoredEntry[]} entries
 * @returns {EntryRows}
 */
export function wrapEntries(entries) {
  return {
    count: entries.length,
    readEntries: async (start, end) => entries.slice(start, end),
    findIndex: async (id) => entries.findIndex((entry) => entry.id === id),
  };
}

/**
 * @param {StoredEntry[]} entries
 * @param {"size" | "modified" | "taken"} sort
 */
export function sortEntries(entries, sort) {
  const keyed = entries.map((entry) => {
    const time = sort === "taken" && entry.taken ? `${entry.taken}Z` : entry.modified;
    const id = entry.id.replace(/\d+$/, (sequence) => sequence.padStart(10, "0"));
    return { entry, id, value: sort === "size" ? entry.size : Date.parse(time) };
  });
  keyed.sort((left, right) => left.value - right.value || (left.id < right.id ? -1 : 1));
  return keyed.map(({ entry }) => entry);
}

/**
 * @param {EntryRows} rows
 * @param {number[]} omittedIndexes in ascending order
 * @returns {EntryRows}
 */
export function omitRows(rows, omittedIndexes) {
  const omitted = new Set(omittedIndexes);
  const getSourceIndex = (/** @type {number} */ index) =>
    omittedIndexes.reduce((result, other) => result + Number(other <= result), index);
  return {
    count: rows.count - omitted.size,
    readEntries: async (start, end) => {
      const sourceStart = getSourceIndex(start);
      const entries = await rows.readEntries(sourceStart, getSourceIndex(end));
      return entries.filter((_, index) => !omitted.has(sourceStart + index));
    },
    findIndex: async (id) => {
      const index = await rows.findIndex(id);
      return index - omittedIndexes.filter((other) => other < index).length;
    },
  };
}

/**
 * Resolves to the distance that the first of `anchors` has moved.
 * @param {EntryRows} rows
 * @param {string} anchors
 */
export async function findAnchorShift(rows, anchors) {
  const [, digits, id] = /^(\d+):(.+?)(?:,\d+:|$)/s.exec(anchors) ?? [];
  const expectedIndex = Number(digits);
  if (!id || (await rows.readEntries(expectedIndex, expectedIndex + 1))[0]?.id === id) return 0;
  const index = await rows.findIndex(id);
  return index < 0 ? 0 : index - expectedIndex;
}

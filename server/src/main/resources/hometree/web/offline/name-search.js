// Searches the stored names for words. Rules are evaluated only by devices.
/** @import { EditedTree } from "./edited-tree.js" */
import { createByteFinder } from "./byte-reader.js";
import { viewSection } from "./stored-value.js";

const RULE_SYNTAX = /[:*?]|(^|\s)([-!#]\S|(OR|AND|NOT)\s)/;

/**
 * Returns whether `text` has more than words and quoted phrases.
 * @param {string} text
 */
export function hasRuleSyntax(text) {
  return RULE_SYNTAX.test(text.replace(/"[^"]*"/g, "x"));
}

/**
 * Resolves to the rows that have each word or quoted phrase of `text` in their name or display name.
 * The device has decided which rows a search omits as hidden or as clutter.
 * @param {EditedTree} edited
 * @param {string} text
 */
export async function findNameMatches(edited, text) {
  const { tree } = edited;
  const getSearchForm = (/** @type {string} */ name) => {
    const { searchForm, searchLength } = tree.nameKeys.loadText(name);
    return searchForm.slice(0, searchLength);
  };
  const finders = [...text.replace(/[“”„]/g, '"').matchAll(/"([^"]*)"|[^\s"]+/g)]
    .map(([word, phrase]) => getSearchForm(phrase ?? word))
    .filter((word) => word.length > 0)
    .map(createByteFinder);
  const rows = await tree.listMembers("searchable");
  const displayNames = Array.from(await edited.loadDisplayNames(rows), ([row, { name }]) => ({
    row,
    form: getSearchForm(name),
  }));
  const isMatch = new Uint8Array(tree.ranges.at(-1)?.endRow ?? 0).fill(1);
  await tree.mapBlocks(async (block, { firstRow, endRow }) => {
    const columns = await Promise.all(
      block.segments.map((each) => tree.cache.readValue(each, "search")),
    );
    const renamed = displayNames.filter(({ row }) => row >= firstRow && row < endRow);
    block.values.forEachText("inherited name", (rank, name) =>
      renamed.push({ row: firstRow + rank, form: getSearchForm(name) }),
    );
    const matches = isMatch.subarray(firstRow, endRow);
    for (const findWord of finders) {
      const previous = matches.slice();
      const keepRank = (/** @type {number} */ rank) =>
        rank >= 0 && (matches[rank] = previous[rank] ?? 0);
      matches.fill(0);
      columns.forEach((column, segmentIndex) =>
        forEachMatch(column, findWord, (index) => keepRank(block.findRank(segmentIndex, index))),
      );
      renamed.forEach(({ row, form }) => findWord(form) >= 0 && keepRank(row - firstRow));
    }
  }, rows);
  let count = 0;
  for (let index = 0; index < rows.length; index++) {
    const row = rows[index] ?? 0;
    if (isMatch[row]) rows[count++] = row;
  }
  return rows.slice(0, count);
}

/**
 * @param {ArrayBuffer} column a segment's value `search`
 * @param {ReturnType<typeof createByteFinder>} findWord
 * @param {(index: number) => unknown} visitRow
 */
function forEachMatch(column, findWord, visitRow) {
  const text = viewSection(column, 0, Uint8Array);
  const lengths = viewSection(column, 1, Uint16Array);
  for (let index = 0, end = 0, offset; (offset = findWord(text, end)) >= 0;) {
    while (end <= offset) end += lengths[index++] ?? text.length;
    visitRow(index - 1);
  }
}

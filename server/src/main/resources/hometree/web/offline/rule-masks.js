// Tests the terms of a rule on the rows of an edited tree. Each result is a new mask.
/** @import { EditedTree } from "./edited-tree.js" */
import { foldCase } from "../core/paths.js";
import { BLOCK_LENGTH } from "./block-values.js";
import { MAX_SIZE_WORD } from "./key-runs.js";
import { readNumbers } from "./key-scans.js";
import { hashString } from "./name-keys.js";
import { findExtensionDot } from "./name-suffix.js";
import { searchPage } from "./name-text.js";
import { createPageSelector } from "./name-trigrams.js";
import { PAGE_ROWS } from "./row-cursor.js";
import {
  createMask,
  intersectMask,
  listRows,
  mayHaveRow,
  setBit,
  setRange,
  subtractMask,
} from "./row-masks.js";
import { DAY_MILLIS } from "./rule-ranges.js";
import { countBelow } from "./sorted-arrays.js";
import { viewSection } from "./stored-value.js";
import { TEXT_END, compilePattern, matchesText } from "./text-pattern.js";

const ALL_RANKS = new Uint32Array(BLOCK_LENGTH).map((_, rank) => rank);

export class MaskSource {
  #edited;
  #tree;

  /** @param {EditedTree} edited */
  constructor(edited) {
    this.#edited = edited;
    this.#tree = edited.tree;
  }

  /** @param {string} name of a set */
  async loadSet(name) {
    const mask = this.#createMask();
    await this.#tree.mapBlocks(({ values }, { firstRow }) =>
      values.forEachRun(name, (start, end) => setRange(mask, firstRow + start, firstRow + end)),
    );
    return mask;
  }

  /**
   * Tests `kind`, `size`, `taken` or `modified`.
   * @param {RuleTerm} term
   * @param {Mask} candidates
   */
  async selectNumber({ key, value = "", min = 0, max = 0 }, candidates) {
    if (key === "kind")
      return this.#selectWords(key, candidates, hashString(value), hashString(value));
    if (key === "taken") return this.#selectWords(key, candidates, min, max);
    if (key === "size") {
      const mask = await this.#selectWords(key, candidates, min, Math.min(max, MAX_SIZE_WORD - 1));
      if (max < MAX_SIZE_WORD) return mask;
      const large = await this.#selectWords(key, candidates, MAX_SIZE_WORD, MAX_SIZE_WORD);
      return this.#addExactMatches(mask, large, key, (size) => size >= min && size <= max);
    }
    // The index has days of UTC, from which a local time is less than a day away.
    const { zone_offsets: offsets } = this.#tree.outline;
    const mask = await this.#selectWords("modified", candidates, min + 1, max - 1);
    const near = subtractMask(
      await this.#selectWords("modified", candidates, min - 1, max + 1),
      mask,
    );
    return this.#addExactMatches(mask, near, "modified", (millis) => {
      const offset = offsets.millis[countBelow(offsets.transitions, millis + 1)] ?? 0;
      return millis + offset >= min * DAY_MILLIS && millis + offset < (max + 1) * DAY_MILLIS;
    });
  }

  /**
   * Resolves to the candidates whose words in the index `name` are from `min` to `max`.
   * @param {KeyName} name
   * @param {Mask} candidates
   * @param {number} min
   * @param {number} max
   */
  async #selectWords(name, candidates, min, max) {
    const mask = this.#createMask();
    await this.#tree.mapBlocks(async (block, { firstRow, endRow }) => {
      if (!mayHaveRow(candidates, firstRow, endRow)) return;
      await block.visitKeyRuns(
        name,
        ALL_RANKS.subarray(0, endRow - firstRow),
        0,
        ({ words, ends, count }) => {
          for (let run = 0, start = 0; run < count; start = ends[run++] ?? 0) {
            const word = words[run] ?? 0;
            if (word >= min && word <= max)
              setRange(mask, firstRow + start, firstRow + (ends[run] ?? 0));
          }
        },
      );
    });
    return intersectMask(mask, candidates);
  }

  /**
   * @param {Mask} mask
   * @param {Mask} undecided the rows to test
   * @param {NumberName} name
   * @param {(number: number) => boolean} isMatch
   */
  async #addExactMatches(mask, undecided, name, isMatch) {
    const rows = listRows(undecided);
    const numbers = await readNumbers(this.#tree, name, rows);
    rows.forEach((row, index) => isMatch(numbers[index] ?? 0) && setBit(mask, row));
    return mask;
  }

  /**
   * Tests `name` or `ext`.
   * @param {RuleTerm} term
   * @param {Mask} candidates
   */
  async selectName({ pattern, value }, candidates) {
    const glob = pattern ?? `*?.${value}`;
    const expression = this.#compilePattern(glob, false);
    if (pattern !== undefined)
      return this.#addDisplayNames(await this.#scanNames(candidates, glob, expression), expression);
    // An extension keeps the accents that the search form lacks.
    const hasExtension = (/** @type {string} */ name) =>
      foldCase(name.slice(findExtensionDot(name) + 1)) === value;
    return this.#scanNames(candidates, glob, expression, hasExtension);
  }

  /**
   * Tests a bare word on names, display names and the directories above each row.
   * @param {RuleTerm} term
   */
  async selectWord({ pattern = "" }) {
    const expression = this.#compilePattern(pattern, true);
    const mask = await this.#scanNames(null, pattern, expression);
    // A directory must have the text as whole words.
    const wholeWords = this.#compilePattern(`* ${pattern.slice(1, -1)} *`, true);
    const directories = listRows(intersectMask(await this.loadSet("directories"), mask));
    const ids = (await this.#tree.readRows(directories))
      .filter(({ name }) => this.#matchesText(wholeWords, ` ${name} `))
      .map(({ id }) => id);
    await this.#tree.forEachDescendant(ids, (row) => setBit(mask, row));
    return this.#addDisplayNames(mask, expression);
  }

  /**
   * Tests `tag`, `note` or `rating`, or a bare word on tags and notes.
   * @param {RuleTerm} term
   */
  async selectAnnotated({ key, pattern = "", min = 0, max = 0 }) {
    const expression = this.#compilePattern(pattern, key === "text");
    /** @type {Map<string, boolean>} */
    const resultsByTag = new Map();
    const isMatch = (/** @type {string} */ text) => this.#matchesText(expression, text);
    const isMatchingTag = (/** @type {string} */ tag) =>
      resultsByTag.get(tag) ?? resultsByTag.set(tag, isMatch(tag)).get(tag);
    const mask = this.#createMask();
    await this.#edited.forEachAnnotated((row, { attributes: { note, rating }, tags }) => {
      setBit(
        mask,
        row,
        key === "rating"
          ? Number(rating) >= min && Number(rating) <= max
          : (key !== "note" && tags.some(isMatchingTag)) ||
              (key !== "tag" && note !== undefined && isMatch(note)),
      );
    });
    return mask;
  }

  #createMask() {
    return createMask(this.#tree.ranges.at(-1)?.endRow ?? 0);
  }

  /**
   * @param {string} pattern
   * @param {boolean} matchesWords
   */
  #compilePattern(pattern, matchesWords) {
    return compilePattern(this.#tree.nameKeys.foldText(pattern).replace(/\*+/g, "*"), matchesWords);
  }

  /**
   * @param {RegExp} expression
   * @param {string} text
   */
  #matchesText(expression, text) {
    return matchesText(expression, this.#tree.nameKeys.foldText(text));
  }

  /**
   * @param {Mask} mask
   * @param {RegExp} expression
   */
  async #addDisplayNames(mask, expression) {
    await this.#edited.forEachSearchedName((row, name) => {
      if (this.#matchesText(expression, name)) setBit(mask, row);
    });
    return mask;
  }

  /**
   * @param {Mask | null} candidates a block that has none of them is skipped
   * @param {string} pattern of `expression`
   * @param {RegExp} expression
   * @param {(name: string) => boolean} [isMatch] decides for a name that is not in ASCII
   */
  async #scanNames(candidates, pattern, expression, isMatch) {
    const { cache, nameKeys } = this.#tree;
    const listPages = createPageSelector(nameKeys.foldText(pattern));
    const mask = this.#createMask();
    await this.#tree.mapBlocks(async (block, { firstRow, endRow }) => {
      if (candidates && !mayHaveRow(candidates, firstRow, endRow)) return;
      const scans = block.segments.map(async (segment, segmentIndex) => {
        const scanPage = async (/** @type {number} */ page) => {
          const value = await cache.loadPage(segment, "names", page);
          const rowCount = Math.min(PAGE_ROWS, segment.rowCount - page * PAGE_ROWS);
          this.#scanPage(value, rowCount, expression, isMatch, (index) => {
            const rank = block.findRank(segmentIndex, page * PAGE_ROWS + index);
            if (rank >= 0) setBit(mask, firstRow + rank);
          });
        };
        const filters = viewSection(await cache.loadValue(segment, "trigrams"), 0, Int32Array);
        await Promise.all(listPages(filters).map(scanPage));
      });
      await Promise.all(scans);
    });
    return mask;
  }

  /**
   * @param {PageColumns} page
   * @param {number} rowCount
   * @param {RegExp} expression
   * @param {((name: string) => boolean) | undefined} isMatch
   * @param {(index: number) => void} addIndex
   */
  #scanPage(page, rowCount, expression, isMatch, addIndex) {
    const { otherIndexes, otherText } = searchPage(page, rowCount, expression, addIndex);
    if (otherIndexes.length === 0) return;
    // Folding has a high cost for each call.
    const texts = (isMatch ? otherText : this.#tree.nameKeys.foldText(otherText)).split(TEXT_END);
    otherIndexes.forEach((index, position) => {
      const text = texts[position] ?? "";
      if (isMatch ? isMatch(text) : matchesText(expression, text)) addIndex(index);
    });
  }
}

// Tests the terms of a rule on the rows of an edited tree. Each result is a new mask, which has one
// byte for each row.
/** @import { EditedTree } from "./edited-tree.js" */
/** @import { StoredBlock } from "./stored-block.js" */
import { foldCase } from "../core/paths.js";
import { findExtensionDot } from "./name-suffix.js";
import { NameText } from "./name-text.js";
import { createPageSelector } from "./name-trigrams.js";
import { PAGE_ROWS } from "./row-cursor.js";
import { openNumbers } from "./row-segment.js";
import { DAY_MILLIS } from "./rule-ranges.js";
import { countBelow } from "./sorted-arrays.js";
import { viewSection } from "./stored-value.js";
import { compilePattern, matchesText } from "./text-pattern.js";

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
      values.forEachRun(name, (start, end) => mask.fill(1, firstRow + start, firstRow + end)),
    );
    return mask;
  }

  /**
   * Tests `kind`, `size`, `taken` or `modified`.
   * @param {RuleTerm} term
   * @param {Uint8Array} candidates
   */
  selectNumber({ key, value = "", min = 0, max = 0 }, candidates) {
    const { zone_offsets: offsets } = this.#tree.outline;
    const scale = { taken: DAY_MILLIS / 1000, modified: DAY_MILLIS }[key] ?? 1;
    return this.#scanSegments(candidates, async (segment, addIndex) => {
      const cursor = openNumbers(await this.#tree.cache.loadValue(segment, "numbers"));
      const kindIndex = cursor.kinds.indexOf(value);
      const [start, end] =
        key === "kind" ? [kindIndex, kindIndex + 1] : [min * scale, (max + 1) * scale];
      const keys = cursor.readKeys(key, segment.rowCount);
      for (let index = 0; index < keys.length; index++) {
        let number = keys[index] ?? 0;
        // The offset of the time zone matters only near a bound.
        if (
          key === "modified" &&
          Math.min(Math.abs(number - start), Math.abs(number - end)) < scale
        )
          number += offsets.millis[countBelow(offsets.transitions, number + 1)] ?? 0;
        if (number >= start && number < end) addIndex(index);
      }
    });
  }

  /**
   * Tests `name` or `ext`.
   * @param {RuleTerm} term
   * @param {Uint8Array} candidates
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
    const directories = (await this.#tree.listMembers("directories")).filter((row) => mask[row]);
    const ids = (await this.#tree.readRows(directories))
      .filter(({ name }) => this.#matchesText(wholeWords, ` ${name} `))
      .map(({ id }) => id);
    await this.#tree.forEachDescendant(ids, (row) => (mask[row] = 1));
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
      mask[row] = Number(
        key === "rating"
          ? Number(rating) >= min && Number(rating) <= max
          : (key !== "note" && tags.some(isMatchingTag)) ||
              (key !== "tag" && note !== undefined && isMatch(note)),
      );
    });
    return mask;
  }

  #createMask() {
    return new Uint8Array(4 * Math.ceil((this.#tree.ranges.at(-1)?.endRow ?? 0) / 4));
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
   * @param {Uint8Array} mask
   * @param {RegExp} expression
   */
  async #addDisplayNames(mask, expression) {
    await this.#edited.forEachSearchedName((row, name) => {
      if (this.#matchesText(expression, name)) mask[row] = 1;
    });
    return mask;
  }

  /**
   * @param {Uint8Array | null} candidates
   * @param {string} pattern of `expression`
   * @param {RegExp} expression
   * @param {(name: string) => boolean} isMatch decides for a name that is not in ASCII
   */
  #scanNames(
    candidates,
    pattern,
    expression,
    isMatch = (name) => this.#matchesText(expression, name),
  ) {
    const { cache, nameKeys } = this.#tree;
    const listPages = createPageSelector(nameKeys.foldText(pattern));
    return this.#scanSegments(candidates, async (segment, addIndex) => {
      const indexes = /** @type {number[]} */ ([]);
      for (const page of listPages(
        viewSection(await cache.loadValue(segment, "trigrams"), 0, Int32Array),
      )) {
        const end = Math.min(segment.rowCount, (page + 1) * PAGE_ROWS);
        for (let index = page * PAGE_ROWS; index < end; index++) indexes.push(index);
      }
      if (indexes.length === 0) return;
      const addName = (/** @type {number} */ index) => addIndex(indexes[index] ?? 0);
      const text = new NameText(await cache.loadValue(segment, "names"), indexes);
      text.forEachMatch(expression, addName);
      text.unicodeNames.forEach((name, index) => isMatch(name) && addName(index));
    });
  }

  /**
   * @param {Uint8Array | null} candidates a block that has none of them is skipped
   * @param {(segment: StoredSegment, addIndex: (index: number) => void) => Promise<void>} scanSegment
   */
  async #scanSegments(candidates, scanSegment) {
    const mask = this.#createMask();
    await this.#tree.mapBlocks(async (/** @type {StoredBlock} */ block, { firstRow, endRow }) => {
      if (candidates && !candidates.subarray(firstRow, endRow).includes(1)) return;
      const scans = block.segments.map((segment, segmentIndex) =>
        scanSegment(segment, (index) => {
          const rank = block.findRank(segmentIndex, index);
          if (rank >= 0) mask[firstRow + rank] = 1;
        }),
      );
      await Promise.all(scans);
    });
    return mask;
  }
}

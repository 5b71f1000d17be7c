// A segment's indexes spare a scan from decoding its columns. A sync stores none: each is derived
// when it is first read, and stored once the page is idle.
/** @import { NameKeys } from "./name-keys.js" */
/** @import { ValueCache } from "./value-cache.js" */
import { deriveNameIndexes, deriveNumberIndexes } from "./index-derivation.js";
import { countPages } from "./row-cursor.js";
import { packPage, slicePage, viewPage } from "./row-segment.js";
import { packSections } from "./stored-value.js";
import { yieldToLargeSync } from "./sync-priority.js";

/**
 * Each function returns the sections of the indexes `names`, in their order, from the value `source`.
 * @type {{source: ColumnsName, names: string[], derive: (pages: PageColumns[], rowCount: number, nameKeys: NameKeys) => ArrayBufferView[][]}[]}
 */
const DERIVATIONS = [
  { source: "names", names: ["hash", "name0", "trigrams"], derive: deriveNameIndexes },
  { source: "numbers", names: ["size", "taken", "modified", "kind"], derive: deriveNumberIndexes },
];

export const INDEX_NAMES = DERIVATIONS.flatMap(({ names }) => names);

/** The values of one snapshot's parts, with the indexes of its segments. */
export class IndexedValues {
  #cache;
  #nameKeys;
  /** @type {Map<string, Promise<StoredValue[]>>} the running derivations, by segment and names */
  #derivations = new Map();

  /**
   * @param {ValueCache} cache
   * @param {NameKeys} nameKeys
   */
  constructor(cache, nameKeys) {
    this.#cache = cache;
    this.#nameKeys = nameKeys;
    this.store = cache.store;
  }

  /**
   * As `ValueCache.readValue`.
   * @param {StoredPart} part
   * @param {string} name
   */
  readValue(part, name = "bytes") {
    return INDEX_NAMES.includes(name)
      ? this.loadValue(part, name)
      : this.#cache.readValue(part, name);
  }

  /**
   * As `ValueCache.loadValue`.
   * @param {StoredPart} part
   * @param {string} name
   */
  loadValue(part, name = "bytes") {
    const derivation = DERIVATIONS.find(({ names }) => names.includes(name));
    if (!derivation) return this.#cache.loadValue(part, name);
    return this.#cache.loadIndex(part, name, async () => {
      const values = await this.#deriveValues(/** @type {StoredSegment} */ (part), derivation);
      return /** @type {StoredValue} */ (values[derivation.names.indexOf(name)]);
    });
  }

  /**
   * Resolves to one page of the value `name`, which is read whole until the pages are stored.
   * @param {StoredSegment} segment
   * @param {ColumnsName} name
   * @param {number} page
   */
  async loadPage(segment, name, page) {
    const value = await this.#cache.findPage(segment, page);
    return value
      ? viewPage(value, name)
      : slicePage(await this.#cache.loadValue(segment, name), name, page);
  }

  /**
   * Resolves to the pages to store.
   * @param {StoredSegment} segment
   */
  async computePages(segment) {
    const [numbers, names] = await Promise.all([
      this.#cache.readValue(segment, "numbers"),
      this.#cache.readValue(segment, "names"),
    ]);
    return Array.from({ length: countPages(segment.rowCount) }, (_, page) =>
      packPage(numbers, names, page),
    );
  }

  /**
   * Resolves to the indexes `names` of `segment` by name, without caching them.
   * @param {StoredSegment} segment
   * @param {string[]} names
   */
  async computeIndexes(segment, names) {
    /** @type {Map<string, StoredValue>} */
    const valuesByName = new Map();
    for (const derivation of DERIVATIONS.filter((each) =>
      each.names.some((name) => names.includes(name)),
    )) {
      (await this.#computeValues(segment, derivation)).forEach((value, index) => {
        const name = derivation.names[index] ?? "";
        if (names.includes(name)) valuesByName.set(name, value);
      });
    }
    return valuesByName;
  }

  /**
   * Caches the other results too, which cost nothing further.
   * @param {StoredSegment} segment
   * @param {DERIVATIONS[number]} derivation
   */
  #deriveValues(segment, derivation) {
    const key = `${segment.id} ${derivation.names}`;
    let result = this.#derivations.get(key);
    if (!result) {
      result = this.#computeValues(segment, derivation);
      this.#derivations.set(key, result);
      result
        .then((values) =>
          derivation.names.forEach((name, index) =>
            this.#cache.addIndex(segment, name, /** @type {StoredValue} */ (values[index])),
          ),
        )
        .catch(() => null) // The caller gets the failure.
        .finally(() => this.#derivations.delete(key));
    }
    return result;
  }

  /**
   * @param {StoredSegment} segment
   * @param {DERIVATIONS[number]} derivation
   */
  async #computeValues(segment, { source, derive }) {
    await yieldToLargeSync();
    const value = await this.#cache.readValue(segment, source);
    await yieldToLargeSync(); // One may have started during the read.
    const pages = Array.from({ length: countPages(segment.rowCount) }, (_, page) =>
      slicePage(value, source, page),
    );
    return derive(pages, segment.rowCount, this.#nameKeys).map(packSections);
  }
}

// Reads and verifies the values of stored parts, and keeps the recent ones. A part never changes.
// IndexedDB takes as long for one value as for 30 KB, so the values of a small part share a bundle.
import { decodeText } from "./byte-reader.js";
import { inflateValue } from "./compressed-value.js";
import { isIntact, packSections, sealValue, viewSection } from "./stored-value.js";

const MAX_CACHED_BYTES = 32 << 20;
const MAX_BUNDLE_BYTES = 16 << 10;
const BUNDLE = "bundle";
const COMPRESSED_NAMES = ["names", "entries"];
const INDEX_PREFIX = "index.";
/** An empty index, which says that each page of its segment is also stored by itself. */
export const PAGES_MARKER = "pages";
/** The first listing after a sync reads these values of every new part. */
const PRELOADED_NAMES = ["bytes", "parents"];

/**
 * @param {StoredPart} segment
 * @param {string} name of an index; see segment-indexes.js
 */
export function formatIndexKey({ id }, name) {
  return `${id} ${INDEX_PREFIX}${name}`;
}

/**
 * @param {StoredPart} segment
 * @param {number} page
 */
export function formatPageKey(segment, page) {
  return formatIndexKey(segment, `page${page}`);
}

/** @param {string} key */
export function isIndexKey(key) {
  return key.includes(` ${INDEX_PREFIX}`);
}

export class DamagedTreeError extends Error {
  constructor() {
    super("A part of this phone's copy of the tree is damaged. It returns with the next sync.");
  }
}

export class ValueCache {
  /** @type {Map<string, {value: Promise<StoredValue>, byteCount: number}>} oldest first */
  #entries = new Map();
  #byteCount = 0;

  /** @param {TreeStore} store */
  constructor(store) {
    this.store = store;
  }

  /**
   * Returns the values to store for a new part, by key, and caches those that a listing reads next.
   * @param {string} id of the part
   * @param {Map<string, StoredValue>} valuesByName
   */
  packPart(id, valuesByName) {
    const values = [...valuesByName.values()];
    if (
      values.length > 1 &&
      values.reduce((sum, { length }) => sum + length, 0) > MAX_BUNDLE_BYTES
    ) {
      for (const [name, value] of valuesByName)
        if (PRELOADED_NAMES.includes(name)) this.#loadKey(`${id} ${name}`, async () => value);
      return new Map(
        Array.from(valuesByName, ([name, value]) => [`${id} ${name}`, sealValue(value)]),
      );
    }
    const names = new TextEncoder().encode([...valuesByName.keys()].join());
    const bundle = sealValue(packSections([names, ...values]));
    this.#loadKey(`${id} ${BUNDLE}`, async () => bundle);
    return new Map([[`${id} ${BUNDLE}`, bundle]]);
  }

  /**
   * Resolves to a value that the caller may retain, and that takes no room in the cache. Reports a
   * damaged or missing value to the store, and rejects.
   * @param {StoredPart} part
   * @param {string} name
   */
  async readValue(part, name = "bytes") {
    return this.#entries.get(`${part.id} ${name}`)?.value ?? this.#readNamedValue(part, name);
  }

  /** @param {StoredPart} part */
  async readJson(part) {
    return JSON.parse(decodeText(viewSection(await this.readValue(part), 0, Uint8Array)));
  }

  /**
   * As `readValue`, but caches the value.
   * @param {StoredPart} part
   * @param {string} name
   */
  async loadValue(part, name = "bytes") {
    if (part.valueCount === 1 && !COMPRESSED_NAMES.includes(name))
      return this.#loadBundledValue(part, name);
    return this.#loadKey(`${part.id} ${name}`, () => this.#readNamedValue(part, name));
  }

  /**
   * @param {StoredPart} part
   * @param {string} name
   */
  async #readNamedValue(part, name) {
    const value =
      part.valueCount === 1
        ? (await this.#loadBundledValue(part, name)).slice()
        : await this.#readKey(`${part.id} ${name}`);
    return COMPRESSED_NAMES.includes(name) ? inflateValue(value) : value;
  }

  /**
   * @param {StoredPart} part
   * @param {string} name
   */
  async #loadBundledValue({ id }, name) {
    const key = `${id} ${BUNDLE}`;
    const bundle = await this.#loadKey(key, () => this.#readKey(key));
    const names = decodeText(viewSection(bundle, 0, Uint8Array)).split(",");
    return viewSection(bundle, 1 + names.indexOf(name), Uint8Array);
  }

  /**
   * Resolves to an index, which `deriveIndex` computes unless it is cached, or stored and intact.
   * @param {StoredPart} segment
   * @param {string} name
   * @param {() => Promise<StoredValue>} deriveIndex
   */
  loadIndex(segment, name, deriveIndex) {
    const key = formatIndexKey(segment, name);
    return this.#loadKey(key, async () => {
      const value = await this.store.findIndex(key);
      if (value && isIntact(value)) return value;
      if (value) await this.store.reportDamage(key);
      return deriveIndex();
    });
  }

  /**
   * Resolves to a result of `packPage`, or to null unless that is stored and intact.
   * @param {StoredPart} segment
   * @param {number} page
   */
  async findPage(segment, page) {
    if (!(await this.store.hasIndex(formatIndexKey(segment, PAGES_MARKER)))) return null;
    const key = formatPageKey(segment, page);
    const value = await this.#loadKey(key, async () => {
      const stored = await this.store.findRecord(key);
      return stored && isIntact(stored) ? stored : new Uint8Array(0);
    });
    return value.length > 0 ? value : null;
  }

  /**
   * @param {StoredPart} segment
   * @param {string} name
   * @param {StoredValue} value
   */
  addIndex(segment, name, value) {
    this.#loadKey(formatIndexKey(segment, name), async () => value);
  }

  /** @param {string} key */
  async #readKey(key) {
    const value = await this.store.readValue(key);
    if (value && isIntact(value)) return value;
    await this.store.reportDamage(key);
    throw new DamagedTreeError();
  }

  /**
   * @param {string} key
   * @param {() => Promise<StoredValue>} readValue
   */
  #loadKey(key, readValue) {
    const known = this.#entries.get(key);
    const entry = known ?? { value: readValue(), byteCount: 0 };
    this.#entries.delete(key);
    this.#entries.set(key, entry);
    if (!known) {
      entry.value.then(
        ({ byteLength }) => {
          if (this.#entries.get(key) === entry) this.#byteCount += entry.byteCount = byteLength;
          this.#evictOldest();
        },
        () => this.#entries.delete(key),
      );
    }
    return entry.value;
  }

  #evictOldest() {
    for (const [key, { byteCount }] of this.#entries) {
      if (this.#byteCount <= MAX_CACHED_BYTES) return;
      this.#entries.delete(key);
      this.#byteCount -= byteCount;
    }
  }
}

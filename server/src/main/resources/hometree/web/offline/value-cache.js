// Reads and verifies the values of stored parts, and keeps the recent ones. A part never changes.
import { decodeText } from "./byte-reader.js";
import { isIntact, viewSection } from "./stored-value.js";

const MAX_CACHED_BYTES = 72 << 20;

export class DamagedTreeError extends Error {
  constructor() {
    super("A part of this phone's copy of the tree is damaged. It returns with the next sync.");
  }
}

/**
 * @param {StoredPart} part
 * @param {string} name
 */
export function getValueKey(part, name) {
  return `${part.id} ${name}`;
}

export class ValueCache {
  /** @type {Map<string, {value: Promise<ArrayBuffer>, byteCount: number}>} oldest first */
  #entries = new Map();
  #byteCount = 0;

  /** @param {TreeStore} store */
  constructor(store) {
    this.store = store;
  }

  /**
   * Bypasses the cache. Reports a damaged or missing value to the store, and rejects.
   * @param {StoredPart} part
   * @param {string} name
   */
  async readValue(part, name = "bytes") {
    const value = await this.store.readValue(getValueKey(part, name));
    if (isIntact(value)) return value;
    await this.store.reportDamage(getValueKey(part, name));
    throw new DamagedTreeError();
  }

  /** @param {StoredPart} part */
  async readJson(part) {
    return JSON.parse(decodeText(viewSection(await this.readValue(part), 0, Uint8Array)));
  }

  /**
   * @param {StoredPart} part
   * @param {string} name
   */
  loadValue(part, name = "bytes") {
    const key = getValueKey(part, name);
    const known = this.#entries.get(key);
    const entry = known ?? { value: this.readValue(part, name), byteCount: 0 };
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

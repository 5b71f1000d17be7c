// Collects the values that a sync has received, and stores them with its inventory at intervals.
const MAX_UNSTORED_BYTES = 4 << 20;
const MAX_UNSTORED_MILLIS = 1500;

export class StagedValues {
  /** @type {Map<string, StoredValue>} those that no write has taken yet */
  values = new Map();
  /** Of the last write. */
  completion = Promise.resolve();
  #byteCount = 0;
  #dueMillis = Infinity;
  #writeValues;

  /** @param {(values: Map<string, StoredValue>) => Promise<void>} writeValues */
  constructor(writeValues) {
    this.#writeValues = writeValues;
  }

  /** @param {Map<string, StoredValue>} values by key */
  addValues(values) {
    for (const [key, value] of values) {
      this.values.set(key, value);
      this.#byteCount += value.byteLength;
    }
  }

  /** @param {number} [delayMillis] until the next write is due */
  scheduleWrite(delayMillis = MAX_UNSTORED_MILLIS) {
    this.#dueMillis = performance.now() + delayMillis;
  }

  async writeIfDue() {
    const isLate = this.#byteCount > 0 && performance.now() > this.#dueMillis;
    if (isLate || this.#byteCount > MAX_UNSTORED_BYTES) await this.startWrite();
  }

  /** @param {Promise<unknown>} read of the response's next bytes, during which a write may be due */
  async writeDuringStall(read) {
    if (this.#byteCount === 0) return;
    const isDue = await new Promise((resolve) => {
      const timer = setTimeout(resolve, this.#dueMillis - performance.now(), true);
      const cancelTimer = () => resolve(clearTimeout(timer));
      read.then(cancelTimer, cancelTimer);
    });
    if (isDue) await this.startWrite();
  }

  /** Waits for the previous write, so that decoding overlaps with only one. */
  async startWrite() {
    await this.completion;
    this.completion = this.#writeValues(this.values);
    this.completion.catch(() => null); // The next wait reports it.
    this.values = new Map();
    this.#byteCount = 0;
    this.scheduleWrite();
  }
}

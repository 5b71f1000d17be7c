// Runs in each page of the phone benchmark, and records when the page reaches a state. It waits for
// events, because polling from outside would use the phone's CPU quota.
window.probe = {
  loadModule: async (name) => (await import(new URL("main.js", location))).modules[name],

  /** In milliseconds since the epoch. `published` and `listed` are of the last `waitForNote`. */
  events: { launched: performance.timeOrigin, requests: [], deltas: [], writes: [], published: 0, listed: 0 },

  listEvents() {
    return JSON.stringify(this.events);
  },

  /** Resolves to the events once `wait` has ended, or else after `timeoutMillis`. */
  async finishWait(timeoutMillis) {
    const timeout = new Promise((resolve) => setTimeout(resolve, timeoutMillis, null));
    if ((await Promise.race([this.wait, timeout])) === null)
      Object.assign(this.events, { timedOut: true, published: Date.now(), listed: Date.now() });
    return this.listEvents();
  },

  /** Resolves to the digests of all stored parts, and to the start of the last complete sync. */
  async readStoredParts() {
    const getResult = (request) =>
      new Promise((resolve, reject) =>
        Object.assign(request, { onsuccess: () => resolve(request.result), onerror: reject }),
      );
    const database = await getResult(indexedDB.open("hometree"));
    const readJson = async (store, key) =>
      JSON.parse((await getResult(database.transaction(store).objectStore(store).get(key))) ?? "{}");
    const [manifest, inventory] = [await readJson("state", "tree"), await readJson("chunks", "inventory")];
    const digests = [manifest, inventory].flatMap(({ parts = {} }) =>
      Object.entries(parts).map(([key, { digest }]) => `${key} ${digest}`),
    );
    return JSON.stringify({ digests, syncMillis: manifest.syncMillis ?? 0 });
  },

  /** Answers from the stored tree alone. */
  async readStored(operation, query) {
    const { readLocally } = await this.loadModule("offline/tree-reads.js");
    return (await readLocally(operation, { query })).json();
  },

  /** Resolves to the time at which the stored tree first gives `path` the note `note`. */
  async waitForNote(path, note) {
    const { subscribe } = await this.loadModule("core/live.js");
    const { loadManifest } = await this.loadModule("offline/tree-sync.js");
    const subscription = new AbortController();
    let checkedManifest = null;
    return new Promise((resolve) => {
      const checkNote = async () => {
        const manifest = await loadManifest();
        if (!manifest || manifest === checkedManifest) return;
        // Reading the tree of an earlier launch would only delay this one's sync.
        if (manifest.syncMillis < Math.floor(performance.timeOrigin)) return;
        checkedManifest = manifest;
        const published = Date.now();
        const details = await this.readStored("stat", { path }).catch(() => null);
        if (details?.attributes.note !== note || subscription.signal.aborted) return;
        Object.assign(this.events, { published, listed: Date.now() });
        resolve(Date.now());
      };
      subscribe("change", checkNote, subscription.signal);
      checkNote();
    }).finally(() => subscription.abort());
  },

  /** Resolves to the time at which an element `selector` first contains `text`. */
  waitForText(selector, text) {
    return new Promise((resolve) => {
      const checkText = () => {
        const elements = [...document.querySelectorAll(selector)];
        if (!elements.some(({ textContent }) => textContent.includes(text))) return;
        observer.disconnect();
        resolve(Date.now());
      };
      const observer = new MutationObserver(checkText);
      observer.observe(document, { childList: true, subtree: true, characterData: true });
      checkText();
    });
  },

  async timeIndexWrites() {
    const startMillis = performance.now();
    await (await this.loadModule("offline/index-writer.js")).writeIndexes();
    return Math.round(performance.now() - startMillis);
  },

  async timeRead(operation, query) {
    const startMillis = performance.now();
    // The driver mistakes an error with a `code` for one of its own.
    const page = await this.readStored(operation, query).catch((error) =>
      Promise.reject(new Error(error.message)),
    );
    return JSON.stringify({ ...page, millis: Math.round(performance.now() - startMillis) });
  },
};
window.probe.firstPageMillis = window.probe
  .waitForText(".entry-name", "")
  .then((millis) => Math.round(millis - performance.timeOrigin));

new PerformanceObserver((entries) => {
  for (const { name, responseStart, responseEnd, encodedBodySize } of entries.getEntries()) {
    if (!name.endsWith("offline/delta")) continue;
    const [start, end] = [responseStart, responseEnd].map((each) => each + performance.timeOrigin);
    window.probe.events.deltas.push({ start, end, bytes: encodedBodySize });
  }
}).observe({ type: "resource" });

const { fetch: sendRequest } = window;
window.fetch = (resource, options) => {
  const response = sendRequest(resource, options);
  if (!String(resource).endsWith("offline/delta")) return response;
  const request = { start: Date.now() };
  window.probe.events.requests.push(request);
  response.then(
    ({ ok, url }) => ok && Object.assign(request, { answered: Date.now(), url }),
    () => null,
  );
  return response;
};

const { transaction: beginTransaction } = IDBDatabase.prototype;
IDBDatabase.prototype.transaction = function (...parameters) {
  const [transaction, start] = [beginTransaction.apply(this, parameters), Date.now()];
  if (transaction.mode === "readwrite") {
    transaction.addEventListener("complete", () =>
      window.probe.events.writes.push({ start, end: Date.now() }),
    );
  }
  return transaction;
};

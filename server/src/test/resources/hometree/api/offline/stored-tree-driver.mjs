// Runs the page's stored tree in Node.js for `PageProcess`, with a store in memory. Each line of the
// standard input is a command in JSON, and each line of the output a result or a request to the device.
import { createInterface } from "node:readline";

const loadModule = (name) => import(new URL(`${name}.js`, process.argv[2]));
const { fetchDelta, listStoredParts } = await loadModule("tree-delta");
const { ValueCache, DamagedTreeError, PAGES_MARKER, formatIndexKey, formatPageKey } = await loadModule("value-cache");
const { StoredTree } = await loadModule("stored-tree");
const { TreeView } = await loadModule("tree-view");
const { readListingPage } = await loadModule("listing-page");
const { UnsupportedRuleError } = await loadModule("rule-parser");
const { interpretSearch } = await loadModule("../core/search-words");
const { openNumbers, slicePage } = await loadModule("row-segment");
const { sealValue } = await loadModule("stored-value");
const { NameKeys } = await loadModule("name-keys");
const { NameCursor } = await loadModule("name-cursor");
const { PAGE_ROWS } = await loadModule("row-cursor");
const { PARTITION_COUNT, buildPartitions, createHeader } = await loadModule("name-index");

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const [values, nameValues] = [new Map(), new Map()];
let syncCount = 0;
let inventoryText = JSON.stringify({ vectors: {}, parts: {} });
let [tree, view] = [null, null];
const store = {
  readValue: async (key) => values.get(key),
  findIndex: async (key) => values.get(key),
  hasIndex: async (key) => values.has(key),
  findRecord: async (key) => values.get(key) ?? nameValues.get(key[1]),
  deleteRecords: async () => nameValues.clear(),
  async writeValues(newValues, inventory) {
    newValues.forEach((value, key) => values.set(key, value));
    inventoryText = JSON.stringify(inventory);
  },
  reportDamage: () => Promise.reject(new DamagedTreeError()),
};
let cache = new ValueCache(store);

async function sendRequest(request) {
  console.log(JSON.stringify({ request: JSON.stringify(request) }));
  const bytes = Buffer.from((await lines.next()).value, "base64");
  return new ReadableStream({
    start(controller) {
      for (let start = 0, length = 1; start < bytes.length; start += length, length += 1 + length)
        controller.enqueue(bytes.subarray(start, start + length));
      controller.close();
    },
  });
}

/** In turn, the name index is absent, current, older than the tree, replaced, and damaged. Pages are stored with it. */
async function changeIndexes() {
  const step = syncCount++ % 6;
  // A store returns copies, so damage must not reach the values that the page has already verified.
  for (const [number, value] of step === 5 ? nameValues : [])
    if (number % 2 === 0) nameValues.set(number, value.with(-1, value.at(-1) + 1));
  if (step !== 1 && step !== 4) return;
  const segments = tree.ranges.flatMap(({ part }) => part.segments);
  const built = await buildPartitions(createHeader(segments), PARTITION_COUNT, segments, tree.cache);
  built.forEach((value, [, number]) => nameValues.set(number, value));
  for (const segment of segments) {
    // The last page of a longer segment is missing, as after damage.
    const pages = await tree.cache.computePages(segment);
    pages.slice(0, Math.max(1, pages.length - 1)).forEach((value, page) => values.set(formatPageKey(segment, page), sealValue(value)));
    values.set(formatIndexKey(segment, PAGES_MARKER), new Uint8Array(0));
  }
}

async function describeEntry(location) {
  return { ...(await view.createEntry(location)), path: location.path };
}

const commands = {
  async sync() {
    const inventory = JSON.parse(inventoryText);
    try {
      const delta = await fetchDelta(cache, inventory, sendRequest, {});
      await cache.store.writeValues(delta.values, inventory);
    } catch (error) {
      if (error.message.includes("ended early")) return false;
      throw error;
    }
    const usedIds = new Set(listStoredParts(inventory).map(({ id }) => id));
    for (const key of values.keys()) usedIds.has(key.split(" ")[0]) || values.delete(key);
    tree = await StoredTree.open(cache, inventory, tree);
    view = await TreeView.open(tree, []);
    await changeIndexes();
    return true;
  },
  /** Forgets everything that is not stored. A sync may have been interrupted, so the next one opens the tree. */
  restart() {
    [cache, tree, view] = [new ValueCache(store), null, null];
    return true;
  },
  /** Also forgets everything that is stored. */
  clear() {
    values.clear();
    nameValues.clear();
    syncCount = 0;
    inventoryText = JSON.stringify({ vectors: {}, parts: {} });
    return commands.restart();
  },
  /** Returns a line for each entry of each listing and of the searches `rules`, with all that the page knows of it. */
  async dump({ rules }) {
    const result = [];
    async function addListing(label, parent, contents) {
      const query = { limit: Number.MAX_SAFE_INTEGER, months: true };
      const { locations, ...page } = await readListingPage(view, parent, contents, query);
      result.push(JSON.stringify([label, page]));
      for (const location of locations) {
        const entry = await describeEntry(location);
        const details = await view.loadAnnotations(location, true);
        result.push(JSON.stringify([label, entry, details, (await view.findId(entry.id))?.path]));
        if (parent && entry.type === "directory") await addListing(location.path, location, await view.loadContents(location));
      }
    }
    const root = await view.findPath("/");
    await addListing("/", root, await view.loadContents(root));
    for (const rule of rules) await addListing(rule, null, await view.loadMatches(rule));
    return result;
  },
  async queue({ requests }) {
    view = await TreeView.open(
      tree,
      requests.map((request, index) => ({ request, deliveryId: `queue/${index}` })),
    );
    return true;
  },
  async list(query) {
    const parent = query.rule ? null : await view.findPath(query.path);
    if (!parent && !query.rule) return null;
    const contents = await (parent ? view.loadContents(parent) : view.loadMatches(query.rule)).catch(
      (error) => (error instanceof UnsupportedRuleError ? null : Promise.reject(error)),
    );
    if (!contents) return { isRefused: true };
    const { locations, ...page } = await readListingPage(view, parent, contents, query);
    return { ...page, entries: await Promise.all(locations.map(describeEntry)) };
  },
  /** Returns the names whose stored bytes get other keys than their text, and how often a second pass normalizes. */
  foldNames({ names, table }) {
    const [keys, cursor] = [new NameKeys(JSON.parse(table)), new NameCursor(Array(4).fill(new Uint8Array(0)))];
    cursor.words = new Int32Array((cursor.bytes = new Uint8Array(4096)).buffer);
    const loadBytes = (name) => keys.loadName(Object.assign(cursor, { length: new TextEncoder().encodeInto(name, cursor.bytes).written }));
    const describeKeys = () => [keys.computeHash(), keys.computeKey(), keys.searchForm.subarray(0, keys.searchLength)].join();
    const wrongNames = names.filter((name) => describeKeys(loadBytes(name)) !== describeKeys(keys.loadText(name)));
    const { normalize } = String.prototype;
    let normalizeCount = 0;
    String.prototype.normalize = function (form) {
      normalizeCount++;
      return normalize.call(this, form);
    };
    names.forEach(loadBytes);
    String.prototype.normalize = normalize;
    return { wrongNames, normalizeCount };
  },
  interpret: ({ text }) => interpretSearch(text),
  async stat({ id, path }) {
    const location = await (id ? view.findId(id) : view.findPath(path));
    if (!location) return null;
    return { ...(await describeEntry(location)), details: await view.loadAnnotations(location, true) };
  },
  /** Includes the rows that are replaced or removed. */
  async listStoredIds() {
    const ids = [];
    for (const segment of tree.ranges.flatMap(({ part }) => part.segments)) {
      for (let index = 0, cursor; index < segment.rowCount; index++) {
        if (index % PAGE_ROWS === 0) cursor = openNumbers(slicePage(await cache.readValue(segment, "numbers"), "numbers", index / PAGE_ROWS));
        cursor.readNext();
        ids.push(cursor.getRow().id);
      }
    }
    return ids;
  },
};

for (let line; (line = (await lines.next()).value); ) {
  const { command, parameters } = JSON.parse(line);
  console.log(JSON.stringify({ result: await commands[command](parameters) }));
}

// Runs the page's stored tree in Node.js for `PageProcess`, with a store in memory. Each line of the
// standard input is a command in JSON, and each line of the output a result or a request to the device.
import { createInterface } from "node:readline";

const loadModule = (name) => import(new URL(`${name}.js`, process.argv[2]));
const { fetchDelta, listStoredParts } = await loadModule("tree-delta");
const { ValueCache, DamagedTreeError } = await loadModule("value-cache");
const { StoredTree } = await loadModule("stored-tree");
const { TreeView } = await loadModule("tree-view");
const { readListingPage } = await loadModule("listing-page");
const { UnsupportedRuleError } = await loadModule("rule-parser");
const { interpretSearch } = await loadModule("../core/search-words");
const { openNumbers, seekRows } = await loadModule("row-segment");

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const values = new Map();
let inventoryText = JSON.stringify({ vectors: {}, parts: {} });
let [tree, view] = [null, null];
const cache = new ValueCache({
  readValue: async (key) => values.get(key),
  findIndex: async (key) => values.get(key),
  async writeValues(newValues, inventory) {
    newValues.forEach((value, key) => values.set(key, value));
    inventoryText = JSON.stringify(inventory);
  },
  reportDamage: () => Promise.reject(new DamagedTreeError()),
});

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
    return true;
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
      const value = await cache.readValue(segment, "numbers");
      const cursor = openNumbers(value);
      seekRows(value, cursor, [...Array(segment.rowCount).keys()], () => ids.push(cursor.getRow().id));
    }
    return ids;
  },
};

for (let line; (line = (await lines.next()).value); ) {
  const { command, parameters } = JSON.parse(line);
  console.log(JSON.stringify({ result: await commands[command](parameters) }));
}

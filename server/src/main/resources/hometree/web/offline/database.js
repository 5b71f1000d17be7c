// The phone's IndexedDB database. `Stores` in offline-types.d.ts describes its object stores.
const STORE_NAMES = /** @type {const} */ (["state", "chunks", "outbox", "pins", "files"]);

let connection = /** @type {Promise<IDBDatabase> | null} */ (null);

/** @type {Set<IDBTransaction>} */
const openTransactions = new Set();
/** Pending while the page is in the back/forward cache. */
let pageShown = Promise.resolve();

// WebKit suspends a page that has been left, and its open transactions then block every other page.
globalThis.addEventListener?.("pagehide", () => {
  pageShown = new Promise((resolve) =>
    addEventListener("pageshow", () => resolve(), { once: true }),
  );
  for (const transaction of openTransactions) {
    try {
      if (transaction.mode === "readwrite" && transaction.objectStoreNames.contains("outbox"))
        transaction.commit();
      else transaction.abort();
    } catch {
      // It is already committing.
    }
  }
});

function openDatabase() {
  return (connection ??= new Promise((resolve, reject) => {
    const request = indexedDB.open("hometree");
    request.onupgradeneeded = () =>
      STORE_NAMES.forEach((name) =>
        request.result.createObjectStore(
          name,
          name === "outbox" ? { keyPath: "sequence", autoIncrement: true } : {},
        ),
      );
    request.onsuccess = () => {
      // An open connection would block a later release's change of the schema.
      request.result.onversionchange = () => request.result.close();
      resolve(request.result);
    };
    request.onerror = () => reject(request.error);
  }));
}

/**
 * Reconnects once, because a browser may close the connection of a hidden page without an event.
 * @param {(keyof Stores)[]} names
 * @param {IDBTransactionMode} mode
 */
async function beginTransaction(names, mode) {
  // A relaxed transaction does not sync large values, yet a later strict one makes its keys durable.
  const options = /** @type {const} */ ({ durability: "strict" });
  const firstConnection = openDatabase();
  try {
    const database = await firstConnection;
    await pageShown;
    return database.transaction(names, mode, options);
  } catch {
    if (connection === firstConnection) connection = null;
    return (await openDatabase()).transaction(names, mode, options);
  }
}

/** Includes the object stores that only an earlier version of the page has created. */
export async function listStoreNames() {
  return /** @type {(keyof Stores)[]} */ ([...(await openDatabase()).objectStoreNames]);
}

/**
 * Resolves to the result of `action` once its transaction has committed.
 * @template Result
 * @param {keyof Stores | [keyof Stores, ...(keyof Stores)[]]} scope `action` gets the first store
 * @param {IDBTransactionMode} mode
 * @param {(store: IDBObjectStore) => Result} action
 * @returns {Promise<Result>}
 */
export async function runTransaction(scope, mode, action) {
  const [name, ...otherNames] = typeof scope === "string" ? [scope] : scope;
  const transaction = await beginTransaction([name, ...otherNames], mode);
  openTransactions.add(transaction);
  const result = action(transaction.objectStore(name));
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => resolve(result);
    transaction.onabort = () =>
      reject(transaction.error ?? new DOMException("The page was left.", "AbortError"));
  }).finally(() => openTransactions.delete(transaction));
}

/**
 * @template {keyof Stores} Name
 * @param {Name} name
 * @param {IDBValidKey} [key] by default, all
 * @returns {Promise<Stores[Name][]>}
 */
export async function readValues(name, key) {
  return (await runTransaction(name, "readonly", (store) => store.getAll(key))).result;
}

/**
 * Omits compound keys, which name the pieces of files.
 * @param {"chunks" | "files"} name
 */
export async function readKeys(name) {
  const request = await runTransaction(name, "readonly", (store) =>
    store.getAllKeys(IDBKeyRange.upperBound([], true)),
  );
  return new Set(request.result.map(String));
}

/**
 * @template {keyof Stores} Name
 * @param {Name} name
 * @param {Stores[Name]} value
 * @param {IDBValidKey} [key]
 */
export function writeValue(name, value, key) {
  return runTransaction(name, "readwrite", (store) => store.put(value, key));
}

/**
 * @param {keyof Stores} name
 * @param {Iterable<IDBValidKey | IDBKeyRange>} keys
 */
export function deleteValues(name, keys) {
  return runTransaction(name, "readwrite", (store) => [...keys].map((key) => store.delete(key)));
}

/** @param {unknown} error */
export function isStorageFull(error) {
  return error instanceof DOMException && error.name === "QuotaExceededError";
}

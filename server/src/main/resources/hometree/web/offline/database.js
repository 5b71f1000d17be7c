// The phone's IndexedDB database. `Stores` in offline-types.d.ts describes its object stores.
const STORE_NAMES = /** @type {const} */ (["state", "chunks", "outbox", "pins", "files"]);

let connection = /** @type {Promise<IDBDatabase> | null} */ (null);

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
      request.result.onclose = () => (connection = null);
      resolve(request.result);
    };
    request.onerror = () => reject(request.error);
  }));
}

/** Includes the object stores that only an earlier version of the page has created. */
export async function listStoreNames() {
  return /** @type {(keyof Stores)[]} */ ([...(await openDatabase()).objectStoreNames]);
}

/**
 * Resolves to the result of `action` once its transaction has committed.
 * @template Result
 * @param {keyof Stores} name
 * @param {IDBTransactionMode} mode
 * @param {(store: IDBObjectStore) => Result} action
 * @returns {Promise<Result>}
 */
export async function runTransaction(name, mode, action) {
  // A relaxed transaction does not sync large values, yet a later strict one makes its keys durable.
  const transaction = (await openDatabase()).transaction(name, mode, { durability: "strict" });
  const result = action(transaction.objectStore(name));
  return new Promise((resolve, reject) => {
    transaction.oncomplete = () => resolve(result);
    transaction.onabort = () => reject(transaction.error);
  });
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

/** @param {"chunks" | "files"} name */
export async function readKeys(name) {
  const request = await runTransaction(name, "readonly", (store) => store.getAllKeys());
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
 * @param {Iterable<IDBValidKey>} keys
 */
export function deleteValues(name, keys) {
  return runTransaction(name, "readwrite", (store) => [...keys].map((key) => store.delete(key)));
}

/** @param {unknown} error */
export function isStorageFull(error) {
  return error instanceof DOMException && error.name === "QuotaExceededError";
}

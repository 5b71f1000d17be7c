// Keeps the unfinished uploads in IndexedDB, so that they continue after the page is killed.
// Uploads work without it, so a failure here only means that the files must be picked again.

/** A browser may copy each file that it stores. Beyond this, only the names are kept. */
const MAX_STORED_BYTES = 1 << 30;

let connection = /** @type {Promise<IDBDatabase> | null} */ (null);

/** @param {UploadItem[]} items */
export async function saveItems(items) {
  await changeItems((store) => items.forEach((item) => store.put({ ...item, content: null })));
  let storedBytes = 0;
  for (const item of items.filter(({ size }) => size <= MAX_STORED_BYTES)) {
    if ((storedBytes += item.size) > MAX_STORED_BYTES) return;
    // One transaction each, so that the deletion of a finished upload need not wait for them all.
    await changeItems((store) => {
      const request = store.getKey(item.key);
      request.onsuccess = () => request.result && store.put(item);
    });
  }
}

/** @param {UploadItem[]} items */
export function deleteItems(items) {
  return changeItems((store) => items.forEach(({ key }) => store.delete(key)));
}

/** @returns {Promise<UploadItem[]>} */
export async function loadItems() {
  const databases = await indexedDB.databases().catch(() => []);
  if (!databases.some(({ name }) => name === "hometree-uploads")) return [];
  return (await changeItems((store) => store.getAll()))?.result ?? [];
}

/**
 * Resolves to the result of `action` once it has committed, or to null.
 * @template Result
 * @param {(store: IDBObjectStore) => Result} action
 * @returns {Promise<Result | null>}
 */
async function changeItems(action) {
  try {
    const transaction = (await openDatabase()).transaction("items", "readwrite");
    const result = action(transaction.objectStore("items"));
    return await new Promise((resolve) => {
      transaction.oncomplete = () => resolve(result);
      transaction.onabort = () => resolve(null);
    });
  } catch {
    connection = null;
    return null;
  }
}

function openDatabase() {
  return (connection ??= new Promise((resolve, reject) => {
    const request = indexedDB.open("hometree-uploads");
    request.onupgradeneeded = () => request.result.createObjectStore("items", { keyPath: "key" });
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  }));
}

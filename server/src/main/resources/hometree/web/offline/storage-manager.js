// Wraps the Storage API: persistence and quota. WebKitGTK has no `navigator.storage`.

/** Unless `isPersistent`, the browser may evict all of the page's data, pending edits included. */
export const storageState = { isPersistent: false };

export async function requestPersistence() {
  await navigator.storage?.persist();
  await refreshStorageState();
}

export async function refreshStorageState() {
  storageState.isPersistent = (await navigator.storage?.persisted()) ?? false;
}

/** Without an estimate, `usedBytes` is undefined and only a failed write shows full storage. */
export async function estimateStorage() {
  const { quota = Infinity, usage } = (await navigator.storage?.estimate()) ?? {};
  return { usedBytes: usage, freeBytes: quota - (usage ?? 0) };
}

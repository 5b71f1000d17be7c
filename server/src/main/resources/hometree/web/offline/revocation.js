// Deletes a revoked phone's data. Each pairing has its own path, but all share this origin's data.
import { buildUrl, listSessionPaths } from "../core/api.js";
import { deleteValues, listStoreNames, runTransaction } from "./database.js";
import { SNAPSHOT_LOCK, deleteManifest } from "./tree-sync.js";

const PROBE_TIMEOUT_MILLIS = 5000;
const OWN_PATH = new URL(".", location.href).pathname;

let isHttpCacheCleared = false;

/** Deletes everything but the edits, which exist nowhere else and are delivered after a new pairing. */
export async function deleteDataIfRevoked() {
  const paths = new Set([OWN_PATH, ...listSessionPaths()]);
  // The page at "/" belongs to no pairing, and so is never revoked.
  const pairedPaths = [...paths].filter((path) => path.startsWith("/b/"));
  const results = await Promise.all(pairedPaths.map(isRevoked));
  if (results.length === 0 || results.includes(false)) return;
  await deleteManifest();
  await navigator.locks.request(SNAPSHOT_LOCK, () => null); // Indexes may still be written.
  await deleteValues("state", ["pin-prefixes"]);
  for (const name of await listStoreNames()) {
    if (name !== "outbox" && name !== "state")
      await runTransaction(name, "readwrite", (store) => store.clear());
  }
  isHttpCacheCleared ||= (await fetch("v1/offline/http-cache", { method: "DELETE" })).ok;
}

/**
 * A missing or expired cookie also gets 401, but without `invalid_token`.
 * @param {Response} response
 */
export function reportsRevocation(response) {
  return response.headers.get("WWW-Authenticate")?.includes("invalid_token") ?? false;
}

/** @param {string} pagePath */
async function isRevoked(pagePath) {
  const url = pagePath === OWN_PATH ? buildUrl("status") : `${pagePath}v1/status`;
  return reportsRevocation(await fetch(url, { signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLIS) }));
}

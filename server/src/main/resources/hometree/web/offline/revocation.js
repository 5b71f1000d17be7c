// Deletes the stored tree and files once the pairing to which they belong is revoked.
import { buildUrl } from "../core/api.js";
import { getOwnPath, readOwnerPath } from "./pairing-owner.js";
import { SYNC_LOCK } from "./tree-download.js";
import { deleteStoredData } from "./tree-sync.js";

const PROBE_TIMEOUT_MILLIS = 5000;

let isHttpCacheCleared = false;

/** Deletes everything but the edits, which exist nowhere else and are delivered after a new pairing. */
export async function deleteDataIfRevoked() {
  const ownerPath = await findOwnerPath();
  const isOwnerRevoked = await isRevoked(ownerPath);
  if (isOwnerRevoked) {
    await navigator.locks.request(SYNC_LOCK, async () => {
      if ((await findOwnerPath()) === ownerPath) await deleteStoredData([]);
    });
  }
  if (isHttpCacheCleared) return;
  if (isOwnerRevoked || (ownerPath !== getOwnPath() && (await isRevoked(getOwnPath()))))
    isHttpCacheCleared = (await fetch("v1/offline/http-cache", { method: "DELETE" })).ok;
}

/** Earlier releases stored only the path of the latest pairing; see login.js. */
async function findOwnerPath() {
  return (await readOwnerPath()) ?? localStorage.getItem("pairing-path") ?? getOwnPath();
}

/**
 * A missing or expired cookie, and a pairing that the device does not know, also get 401, but
 * without `invalid_token`.
 * @param {Response} response
 */
export function reportsRevocation(response) {
  return response.headers.get("WWW-Authenticate")?.includes("invalid_token") ?? false;
}

/** @param {string} pagePath */
async function isRevoked(pagePath) {
  const url = pagePath === getOwnPath() ? buildUrl("status") : `${pagePath}v1/status`;
  return reportsRevocation(await fetch(url, { signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLIS) }));
}

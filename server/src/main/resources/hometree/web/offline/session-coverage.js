// Asks the selected member whether it has the changes that the session or a stored tree has seen.
import { SESSION_HEADER, hasErrorCode, sendToDevice } from "../core/api.js";

const SESSION_TIMEOUT_MILLIS = 30_000;

/**
 * Makes the session cover `token`, which a kill may have kept from it. Rejects with
 * `replica_behind` if the selected member does not.
 * @param {string} token
 */
export async function extendSession(token) {
  const signal = AbortSignal.timeout(SESSION_TIMEOUT_MILLIS);
  const query = { path: "/" };
  await sendToDevice("GET", "stat", { query, signal, headers: { [SESSION_HEADER]: token } }).catch(
    (error) => isForeignToken(error) || Promise.reject(error),
  );
  await sendToDevice("GET", "stat", { query, signal });
}

/**
 * The device rejects the snapshot's token if another household has taken over its address.
 * @param {unknown} error
 */
export function isForeignToken(error) {
  return hasErrorCode(error, "invalid_request") && String(error).includes(SESSION_HEADER);
}

/**
 * Resolves to whether the session has seen a change that no member has any more.
 * @param {Manifest | null} manifest whose tree may be newer than the session
 */
export async function isSessionLost(manifest) {
  const signal = AbortSignal.timeout(SESSION_TIMEOUT_MILLIS);
  const token = manifest?.coveringToken;
  for (const headers of [undefined, ...(token ? [{ [SESSION_HEADER]: token }] : [])]) {
    const response = await sendToDevice("GET", "offline/session", { headers, signal });
    if ((await response.json()).lost) return true;
  }
  return false;
}

// Keeps the session of a page without a stored tree across a kill: a browser writes localStorage to
// its disk seconds late. If the database is full, the token goes into the navigation preload header
// of the service worker's registration, which has no quota. Preloading is off, so it is never sent.
import { getSessionToken, setSessionToken } from "../core/api.js";
import { readValues, writeValue } from "./database.js";
import { writeEssentialValue } from "./outbox-store.js";

const PAGE_PATH = new URL(".", location.href).pathname;
const STATE_KEY = `session ${PAGE_PATH}`;
/** In localStorage, the version of the durable token that the session there covers. */
const VERSION_KEY = `session-version:${PAGE_PATH}`;

let restoration = /** @type {Promise<unknown> | null} */ (null);
let savedToken = /** @type {string | null} */ (null);

/** Replaces a session that a kill has left older than the one that was saved last. */
export function restoreSession() {
  return (restoration ??= navigator.locks.request("session", async () => {
    const { version, token } = await readDurableSession();
    if (version <= Number(localStorage[VERSION_KEY] ?? 0)) return;
    setSessionToken(token);
    writeEssentialValue(VERSION_KEY, String(version));
  }));
}

/** Resolves once a kill cannot make the session older than it is now, if the browser stores anything. */
export async function saveSession() {
  await restoreSession();
  await navigator.locks.request("session", async () => {
    const token = getSessionToken() ?? "";
    if (token === savedToken) return;
    const { version } = await readDurableSession();
    const newVersion = Math.max(version, Number(localStorage[VERSION_KEY] ?? 0)) + 1;
    const text = `${newVersion} ${token}`;
    writeEssentialValue(VERSION_KEY, String(newVersion));
    try {
      await writeValue("state", text, STATE_KEY).catch(async (error) => {
        const manager = await findPreloadManager();
        return manager ? manager.setHeaderValue(text) : Promise.reject(error);
      });
      savedToken = token;
    } catch {
      // Neither is available, so only localStorage has the session.
    }
  });
}

async function readDurableSession() {
  const results = await Promise.allSettled([
    readValues("state", STATE_KEY).then(([text]) => text),
    findPreloadManager().then(async (manager) => (await manager?.getState())?.headerValue),
  ]);
  let latest = { version: 0, token: "" };
  for (const result of results) {
    const [version, token = ""] = String(result.status === "fulfilled" && result.value).split(" ");
    if (Number(version) > latest.version) latest = { version: Number(version), token };
  }
  return latest;
}

async function findPreloadManager() {
  const registration = await navigator.serviceWorker?.getRegistration();
  return registration?.scope.endsWith(PAGE_PATH) ? registration.navigationPreload : undefined;
}

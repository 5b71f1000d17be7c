// Stores the other members that this pairing can call. The page addresses one by the relative path
// `members/HOST:PORT/`, which the service worker forwards.
import { readValues, writeValue } from "./database.js";

export const PAIRED_DEVICE_PATH = "";
/** Each pairing has its own tokens, and its page and service worker share its path. */
const STORAGE_KEY = `members ${new URL(".", location.href).pathname}`;

/** @returns {Promise<StoredMember[]>} */
export async function loadMembers() {
  const [text = "[]"] = await readValues("state", STORAGE_KEY);
  return JSON.parse(String(text));
}

/** Only the service worker can reach the other members. */
export async function listMemberPaths() {
  const members = navigator.serviceWorker?.controller ? await loadMembers() : [];
  return [PAIRED_DEVICE_PATH, ...members.flatMap(({ urls }) => urls.map(buildMemberPath))];
}

/** @param {(members: StoredMember[]) => StoredMember[]} update */
export function updateMembers(update) {
  return navigator.locks.request("members", async () => {
    const members = await loadMembers();
    const text = JSON.stringify(update(members));
    if (text !== JSON.stringify(members)) await writeValue("state", text, STORAGE_KEY);
  });
}

/** @param {string} url a member's origin */
export function buildMemberPath(url) {
  return `members/${url.replace("https://", "")}/`;
}

/**
 * Splits a path relative to the page into a member's origin, if it names one, and the rest.
 * @param {string} path
 */
export function parseMemberPath(path) {
  const [, host, route = path] = /^members\/([^/]+)\/(v1\/.*)/.exec(path) ?? [];
  return { url: host && `https://${host}`, route };
}

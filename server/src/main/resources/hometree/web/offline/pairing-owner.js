// Each pairing has its own path, but all share this origin's database. Its tree and pinned files
// belong to the pairing that has synced last, and the page of no other one reads them.
import { readValues } from "./database.js";

export const OWNER_KEY = "owner";

/** The page and its service worker have the same path. */
export function getOwnPath() {
  return new URL(".", location.href).pathname;
}

/** Resolves to undefined for the data of earlier releases, which every pairing reads. */
export async function readOwnerPath() {
  const [path] = await readValues("state", OWNER_KEY);
  return path?.toString();
}

// Serves the page's own files, and pinned content for elements such as <video>, without a network,
// and forwards requests to the other members.
import { forwardRequest } from "./offline/member-proxy.js";
import { parseMemberPath } from "./offline/member-store.js";
import { findStoredFile } from "./offline/stored-files.js";
import { upgradeStoredTree } from "./offline/tree-upgrade.js";

/** The device fills this in. */
const RELEASE = { version: "", files: [""] };

const worker = /** @type {WorkerScope} */ (/** @type {unknown} */ (self));
const { scope } = worker.registration;
const cacheName = `${scope} ${RELEASE.version}`;

worker.addEventListener("install", (event) => event.waitUntil(installRelease()));
worker.addEventListener("activate", (event) => event.waitUntil(activateRelease()));
worker.addEventListener("fetch", (event) => {
  const { origin, pathname, search, searchParams } = new URL(event.request.url);
  const name = (origin + pathname).replace(scope, "") || "index.html";
  const id = searchParams.get("id");
  const revision = searchParams.get("revision");
  const { url, route } = parseMemberPath(name);
  const send = () =>
    url ? forwardRequest(event.request, url, route + search) : fetch(event.request);
  const respond = (/** @type {Promise<Response | null | undefined>} */ stored) =>
    event.respondWith(stored.then((response) => response ?? send()));
  // The cache comes first, because on a foreign network a connection hangs instead of failing.
  if (RELEASE.files.includes(name)) respond(caches.match(name, { cacheName }));
  else if (route === "v1/content" && id && revision && !searchParams.has("download"))
    respond(findStoredFile("content", { id, revision }, event.request.headers.get("Range")));
  else if (url) event.respondWith(send());
});

async function installRelease() {
  await (await caches.open(cacheName)).addAll(RELEASE.files);
  await upgradeStoredTree();
  await worker.skipWaiting();
}

async function activateRelease() {
  // The caches of other scopes belong to other pairings, of which one may be the current one.
  for (const name of await caches.keys()) {
    if (name.startsWith(`${scope} `) && name !== cacheName) await caches.delete(name);
  }
  await worker.clients.claim();
}

// Serves the page's own files, and pinned content for elements such as <video>, without a network,
// and forwards requests to the other members.
import { forwardRequest } from "./offline/member-proxy.js";
import { parseMemberPath } from "./offline/member-store.js";
import { findStoredFile } from "./offline/stored-files.js";
import { upgradeStoredTree } from "./offline/tree-upgrade.js";

/** The device fills this in. */
const RELEASE_VERSION = "";

/** All that the page loads. */
const START_FILES = ["", "index.html", "main.js", "main.css", "icon.svg", "manifest.webmanifest"];
const NETWORK_OPERATIONS = [
  "status",
  "events",
  "list",
  "search",
  "stat",
  "conflicts",
  "missing",
  "lan/members",
  "offline/*",
];

const worker = /** @type {WorkerScope} */ (/** @type {unknown} */ (self));
const { scope } = worker.registration;
const cacheName = `${scope} ${RELEASE_VERSION}`;

worker.addEventListener("install", (event) => event.waitUntil(installRelease(event)));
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
  if (START_FILES.includes(name)) respond(caches.match(name, { cacheName }));
  else if (route === "v1/content" && id && revision && !searchParams.has("download"))
    respond(findStoredFile("content", { id, revision }, event.request.headers.get("Range")));
  else if (url) event.respondWith(send());
});

/** @param {WorkerEvent} event */
async function installRelease(event) {
  // Where the browser has static routes, these requests neither start this worker nor wait for it.
  /** @type {(names: string[], source: unknown) => object[]} */
  const createRoutes = (names, source) =>
    names.map((name) => ({
      condition: {
        urlPattern: {
          pathname: new URL(scope).pathname + name,
          search: source === "network" ? "*" : "",
        },
      },
      source,
    }));
  await event.addRoutes?.([
    ...createRoutes(START_FILES, { cacheName }),
    ...createRoutes(
      NETWORK_OPERATIONS.map((name) => `v1/${name}`),
      "network",
    ),
  ]);
  await (await caches.open(cacheName)).addAll(START_FILES.map((name) => `./${name}`));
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

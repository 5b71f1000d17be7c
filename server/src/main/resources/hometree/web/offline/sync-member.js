// Sends the requests of a sync, and leaves a member that does not answer them for one that does. A
// device that has just started answers its status long before it can answer a sync.
/** @import { DownloadState } from "./download.js" */
import {
  ApiError,
  SESSION_HEADER,
  buildUrl,
  getMemberPath,
  getSessionToken,
  setMemberPath,
} from "../core/api.js";
import { liveState, subscribe } from "../core/live.js";
import { iterateFrames } from "./delta-frames.js";
import { startDownload } from "./download.js";
import { listMemberPaths } from "./member-store.js";
import { readManifest } from "./tree-store.js";

/** A device can send these frames before it has derived any block. */
const PREAMBLE_KEYS = ["header", "context", "folding"];
/** These failures are not the member's own, or make the status select another member. */
const UNRELATED_ERROR_CODES = ["invalid_request", "replica_behind", "unauthorized", "unreachable"];
const FAILOVER_TIMEOUT_MILLIS = 2000;

const { promise, resolve: reportRequest } = Promise.withResolvers();
/** Resolves when this page first requests a sync. */
export const firstRequest = promise;

/** The member that has answered the last sync, and the tokens of the trees before and after that. */
let coverage = /** @type {{path: string, tokens: (string | null)[]} | null} */ (null);
let lastAnswer = /** @type {Promise<unknown> | null} */ (null);
let isReceiving = false;
let search = new AbortController();

// A member may be restored while it is unreachable, or while the page is hidden.
subscribe("status", () => liveState.errorCode && (coverage = null));
document.addEventListener("visibilitychange", () => (coverage = null));

/** Returns whether a sync is running, and the selected member is answering it. */
export function isSyncReceiving() {
  return isReceiving;
}

/**
 * As `startDownload`. If the member changes, the request or its body rejects.
 * @param {string} body of a request to `offline/delta`
 * @param {string | null} token of the stored tree, as in `body`
 * @param {number} maxIdleMillis
 */
export async function requestDelta(body, token, maxIdleMillis) {
  reportRequest(null);
  const path = getMemberPath();
  const request = startDownload("offline/delta", { body }, maxIdleMillis, handleDownloadState);
  lastAnswer = request.then(
    ({ headers }) => (coverage = { path, tokens: [token, headers.get(SESSION_HEADER)] }),
    () => (coverage = null),
  );
  try {
    return await request;
  } catch (error) {
    if (error instanceof ApiError && !UNRELATED_ERROR_CODES.includes(error.code))
      await selectOtherMember(AbortSignal.timeout(FAILOVER_TIMEOUT_MILLIS));
    throw error;
  }
}

/**
 * Resolves to whether the selected member is known to have all of a stored tree, which the session
 * may not cover. Waits for the answer to a running sync if that decides it.
 * @param {Manifest} manifest
 */
export async function confirmCoverage({ coveringToken }) {
  const isCovered = () =>
    coverage?.path === getMemberPath() && coverage.tokens.includes(coveringToken);
  if (!isCovered()) await lastAnswer;
  return isCovered();
}

/**
 * The silent request stays open, and the first member that answers continues the sync.
 * @param {DownloadState} state
 */
function handleDownloadState(state) {
  isReceiving = state === "receiving";
  search.abort();
  if (state === "silent") selectOtherMember((search = new AbortController()).signal);
}

/** @param {AbortSignal} signal */
async function selectOtherMember(signal) {
  const paths = await listMemberPaths().catch(() => []);
  const probes = new AbortController();
  const path = await Promise.any(
    paths
      .filter((each) => each !== getMemberPath())
      .map((each) => probeSync(each, AbortSignal.any([signal, probes.signal])).then(() => each)),
  ).catch(() => null);
  probes.abort();
  if (path === null) return;
  // A probe of the members may have learned of its retirement meanwhile.
  if ((await listMemberPaths()).includes(path) && !signal.aborted) setMemberPath(path);
}

/**
 * Resolves once the member `path` sends the first part that the stored tree lacks, or says that
 * there is none. Rejects if it refuses or fails. Stores nothing, not even its session token.
 * @param {string} path
 * @param {AbortSignal} signal
 */
export async function probeSync(path, signal) {
  const manifest = await readManifest();
  const parts = Object.entries(manifest?.parts ?? {}).map(([key, part]) => `${key} ${part.digest}`);
  const response = await fetch(buildUrl("offline/delta", {}, path), {
    method: "POST",
    headers: { [SESSION_HEADER]: getSessionToken() ?? "" },
    body: JSON.stringify({ vectors: [], parts, token: manifest?.coveringToken ?? undefined }),
    signal,
  });
  if (response.ok && response.body) {
    for await (const reader of iterateFrames(response.body))
      if (!PREAMBLE_KEYS.includes(reader.readString())) return;
  }
  throw new Error(`offline/delta has returned status ${response.status} and no part`);
}

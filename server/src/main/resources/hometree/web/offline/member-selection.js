// Chooses the member that answers the page: the paired device if it is ready and answers syncs, and
// otherwise the first other member that covers the session. See also sync-member.js.
import {
  SESSION_HEADER,
  buildUrl,
  getMemberPath,
  getSessionToken,
  hasErrorCode,
  sendToDevice,
  setMemberPath,
} from "../core/api.js";
import { coalesceCalls, sleep } from "../core/tasks.js";
import {
  PAIRED_DEVICE_PATH,
  buildMemberPath,
  listMemberPaths,
  updateMembers,
} from "./member-store.js";
import { reportsRevocation } from "./revocation.js";
import { isSyncReceiving, probeSync } from "./sync-member.js";
import { SYNC_LOCK } from "./tree-download.js";

/** A computer that is off answers nothing, and a visit of 5 s must still sync. */
const PROMPT_MILLIS = 1000;
const PROBE_TIMEOUT_MILLIS = 4000;
const SYNC_PROBE_TIMEOUT_MILLIS = 30_000;
const SYNC_PROBE_RETRY_MILLIS = 3000;

/** @typedef {"ready" | "behind" | "unavailable"} MemberState */

let selection = /** @type {Promise<void> | null} */ (null);

/**
 * Requests the status of the selected member, and fails only if no other one takes its place.
 * @param {RequestOptions} options
 * @returns {Promise<Response>}
 */
export async function requestStatus(options) {
  const path = getMemberPath();
  // Without storage there is no other member.
  const currentSelection = (selection ??= selectMember()
    .catch(() => {})
    .finally(() => (selection = null)));
  try {
    return await sendToDevice("GET", "status", options);
  } catch (error) {
    if (!hasErrorCode(error, "unreachable")) throw error;
    if (path === getMemberPath() && (await listMemberPaths().catch(() => [])).length > 1)
      await currentSelection;
    if (path === getMemberPath()) throw error;
    return requestStatus(options);
  }
}

async function selectMember() {
  const currentPath = getMemberPath();
  const currentProbe = probeMember(currentPath);
  if (await isPromptlyReady(currentProbe)) {
    if (!currentPath) return;
    const isPairedDeviceReady = await isPromptlyReady(probeMember(PAIRED_DEVICE_PATH));
    const isRetired = !(await listMemberPaths()).includes(currentPath);
    if (isRetired && getMemberPath() === currentPath) setMemberPath(PAIRED_DEVICE_PATH);
    else if (isPairedDeviceReady) returnToPairedDevice();
    return;
  }
  const probes = (await listMemberPaths()).map((path) => ({
    path,
    state: path === currentPath ? currentProbe : probeMember(path),
  }));
  /** @param {MemberState} expected */
  const findPath = (expected) =>
    Promise.any(
      probes.map(async ({ path, state }) => ((await state) === expected ? path : Promise.reject())),
    ).catch(() => null);
  // One that is behind takes no edit and changes no listing, but the page can say why.
  const newPath =
    (await findPath("ready")) ??
    ((await currentProbe) === "behind" ? currentPath : await findPath("behind")) ??
    (probes.some(({ path }) => path === currentPath) ? currentPath : PAIRED_DEVICE_PATH);
  // A running sync can use all of a slow link or processor, and so delay its member's probe.
  if (getMemberPath() === currentPath && !isSyncReceiving()) setMemberPath(newPath);
}

/** Waits until that device answers a sync, and until the running one has ended. */
const returnToPairedDevice = coalesceCalls(async () => {
  if (getMemberPath() === PAIRED_DEVICE_PATH) return;
  try {
    await probeSync(PAIRED_DEVICE_PATH, AbortSignal.timeout(SYNC_PROBE_TIMEOUT_MILLIS));
    await navigator.locks.request(SYNC_LOCK, () => setMemberPath(PAIRED_DEVICE_PATH));
  } catch {
    await sleep(SYNC_PROBE_RETRY_MILLIS);
  }
});

/** @param {Promise<MemberState>} probe */
async function isPromptlyReady(probe) {
  return (await Promise.race([probe, sleep(PROMPT_MILLIS)])) === "ready";
}

/**
 * Stores what the member knows of the others, but not its session token, which would put the
 * selected member behind.
 * @param {string} path
 * @returns {Promise<MemberState>}
 */
async function probeMember(path) {
  try {
    const response = await fetch(buildUrl("lan/members", {}, path), {
      headers: { [SESSION_HEADER]: getSessionToken() ?? "" },
      signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLIS),
    });
    const json = await response.json();
    const isRevoked = reportsRevocation(response);
    await updateMembers((members) => {
      // A member that has not received the revocation would fill the storage again.
      if (isRevoked) return members.filter(({ urls }) => urls.map(buildMemberPath).includes(path));
      if (!response.ok) return members;
      // Another member could give its own URL for a third one, and receive that one's token.
      return path ? members.filter(({ id }) => !json.retired_ids.includes(id)) : json.members;
    }).catch(() => null);
    if (json.code === "replica_behind") {
      await removeRetiredMembers(path).catch(() => null);
      return "behind";
    }
    return response.ok || isRevoked || !path ? "ready" : "unavailable";
  } catch {
    return "unavailable";
  }
}

/**
 * Asks without the session, because the change that the member `path` lacks may be a retired one's.
 * @param {string} path
 */
async function removeRetiredMembers(path) {
  const response = await fetch(buildUrl("lan/members", {}, path), {
    signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLIS),
  });
  const { retired_ids: retiredIds = [] } = await response.json();
  await updateMembers((members) => members.filter(({ id }) => !retiredIds.includes(id)));
}

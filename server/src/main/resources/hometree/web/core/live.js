// Tells the views when to reload: after change events, this page's writes and changes of connectivity.
import { ApiError, apiEvents, buildUrl, getJson, getMemberPath } from "./api.js";
import { coalesceCalls } from "./tasks.js";

const STATUS_INTERVAL_MILLIS = 1500;
const STATUS_TIMEOUT_MILLIS = 5000;
const MIN_CHANGE_INTERVAL_MILLIS = 300;
const MIN_DIGEST_INTERVAL_MILLIS = 150;
/** Availability also changes without an event, as content is cached and drives are detached. */
const AVAILABILITY_INTERVAL_MILLIS = 15_000;

/** The latest status, and the code of the failure if the latest request for it failed. */
export const liveState = {
  status: /** @type {Status | null} */ (null),
  errorCode: /** @type {string | null} */ (null),
  /** A phone shows a change of the records only once it is stored, so its sync reports that. */
  hasStoredTree: false,
  /** Resolves once a phone has stored and shown a change, for which the reports leave it the processor. */
  waitForSync: async () => {},
};

const events = new EventTarget();
let eventSource = /** @type {EventSource | null} */ (null);
let treeDigest = "";
let statusMemberPath = "";

export const notifyChange = coalesceCalls(
  () => events.dispatchEvent(new Event("change")),
  MIN_CHANGE_INTERVAL_MILLIS,
);

const notifyViewsOfRecords = coalesceCalls(async () => {
  await liveState.waitForSync();
  events.dispatchEvent(new Event("records"));
}, MIN_CHANGE_INTERVAL_MILLIS);

const notifyRecords = coalesceCalls(() => {
  events.dispatchEvent(new Event("digest"));
  notifyViewsOfRecords();
}, MIN_DIGEST_INTERVAL_MILLIS);

/**
 * @param {"change" | "digest" | "records" | "status" | "connection"} type `change`: listings may differ;
 *     `digest`: the tree's digest differs; `records`: the same, after a phone's sync;
 *     `status`: `liveState` was polled;
 *     `connection`: this device or a peer has left or returned
 * @param {() => void} listener
 * @param {AbortSignal} [signal] ends the subscription
 */
export function subscribe(type, listener, signal) {
  events.addEventListener(type, listener, { signal });
}

export function startLiveUpdates() {
  apiEvents.addEventListener("write", () => {
    notifyChange();
    pollStatus();
  });
  document.addEventListener("visibilitychange", () => {
    // At once, because a page that is being left may be frozen before a running poll has ended.
    updateEventSource();
    pollStatus();
  });
  setInterval(pollStatus, STATUS_INTERVAL_MILLIS);
  setInterval(() => document.hidden || notifyChange(), AVAILABILITY_INTERVAL_MILLIS);
  pollStatus();
}

const pollStatus = coalesceCalls(async () => {
  updateEventSource();
  if (document.hidden && liveState.status) return;
  const previousConnectivity = describeConnectivity();
  try {
    liveState.status = await getJson("status", {}, AbortSignal.timeout(STATUS_TIMEOUT_MILLIS));
    liveState.errorCode = null;
  } catch (error) {
    liveState.errorCode = error instanceof ApiError ? error.code : "unreachable";
  }
  statusMemberPath = getMemberPath();
  events.dispatchEvent(new Event("status"));
  if (describeConnectivity() !== previousConnectivity) notifyConnection();
});

/** @param {MessageEvent<string>} event */
function handleChangeEvent(event) {
  const previousDigest = treeDigest;
  treeDigest = JSON.parse(event.data).tree_digest;
  if (treeDigest !== previousDigest) notifyRecords();
  if (treeDigest === previousDigest || !liveState.hasStoredTree) notifyChange();
}

function notifyConnection() {
  notifyRecords();
  events.dispatchEvent(new Event("connection"));
  notifyChange();
}

/** A browser opens six connections per server, so background tabs must not hold a stream each. */
function updateEventSource() {
  const isOtherMember = eventSource?.url !== new URL(buildUrl("events"), location.href).href;
  if (document.hidden || isOtherMember || eventSource?.readyState === EventSource.CLOSED) {
    eventSource?.close();
    eventSource = null;
  }
  if (!document.hidden && !eventSource && !liveState.errorCode) {
    eventSource = new EventSource(buildUrl("events"));
    eventSource.addEventListener("change", handleChangeEvent);
    // A restart between two polls shows only as a stream that has reconnected.
    eventSource.addEventListener("error", () =>
      eventSource?.addEventListener("open", notifyConnection),
    );
  }
}

function describeConnectivity() {
  const { status, errorCode } = liveState;
  return JSON.stringify([
    statusMemberPath,
    errorCode,
    status?.state,
    status?.peers?.map(isReachable),
  ]);
}

/**
 * Returns whether a route leads to `device`: a link of its own, other members, or a relay.
 * @param {Device} device
 */
export function isReachable(device) {
  return device.connected || Boolean(device.route);
}

// Sends API requests and carries the session token from each response to the next request.
export const SESSION_HEADER = "Hometree-Session";
const SESSION_STORAGE_KEY = `session:${location.pathname}`;
/** Only the LAN listener has TLS. */
export const IS_PAIRED = location.protocol === "https:";
/** A phone's session lasts as long as its stored tree. */
const tokenStorage = IS_PAIRED ? localStorage : sessionStorage;

/** Dispatches `problem` (a CustomEvent of an ApiError) for each failure, and `write` for each write. */
export const apiEvents = new EventTarget();

/** A problem document, or the code `unreachable` if the device did not answer. */
export class ApiError extends Error {
  /**
   * @param {string} code
   * @param {string} detail
   */
  constructor(code, detail) {
    super(detail);
    this.code = code;
  }
}

/**
 * @param {unknown} error
 * @param {string} code
 */
export function hasErrorCode(error, code) {
  return error instanceof ApiError && error.code === code;
}

/**
 * Returns whether a write that failed with `error` may nevertheless have taken effect.
 * @param {unknown} error
 */
export function isOutcomeUnknown(error) {
  return (
    !(error instanceof ApiError) ||
    ["unreachable", "storage_failure", "internal_error"].includes(error.code)
  );
}

/**
 * Returns a rejection handler that turns a failure with `code` into null.
 * @param {string} code
 */
export function ignoreErrorCode(code) {
  return (/** @type {unknown} */ error) => {
    if (hasErrorCode(error, code)) return null;
    throw error;
  };
}

/** Empty for the device that served the page; see offline/member-store.js for any other. */
let memberPath = "";
let memberRequests = new AbortController();
/** Nothing sends these again, so the former member gets this long to answer them. */
let unrepeatableRequests = new AbortController();
const UNREPEATABLE_TIMEOUT_MILLIS = 20_000;

export function getMemberPath() {
  return memberPath;
}

/**
 * Sends all further requests to another member, and aborts the open ones, which may never end.
 * @param {string} path
 */
export function setMemberPath(path) {
  if (path === memberPath) return;
  memberPath = path;
  const reason = new ApiError("unreachable", "the device has stopped answering");
  const formerRequests = unrepeatableRequests;
  memberRequests.abort(reason);
  setTimeout(() => formerRequests.abort(reason), UNREPEATABLE_TIMEOUT_MILLIS);
  memberRequests = new AbortController();
  unrepeatableRequests = new AbortController();
}

/**
 * Returns a relative URL, because the cookie is valid only below the page's path.
 * @param {string} operation such as `list`
 * @param {Query} [query] undefined values are omitted
 * @param {string} [path] of the member
 */
export function buildUrl(operation, query = {}, path = memberPath) {
  const parameters = new URLSearchParams();
  for (const [name, value] of Object.entries(query)) {
    if (value !== undefined) parameters.set(name, String(value));
  }
  // A literal "+" is already encoded, so each remaining one is a space.
  const text = parameters.toString().replaceAll("+", "%20");
  return `${path}v1/${operation}${text && "?"}${text}`;
}

/** @type {Transport} */
let transport = sendToDevice;

/** @param {Transport} newTransport */
export function setTransport(newTransport) {
  transport = newTransport;
}

export function getSessionToken() {
  return tokenStorage.getItem(SESSION_STORAGE_KEY);
}

/** @param {string} token an empty one lets a member answer from an older state than this page has shown */
export function setSessionToken(token) {
  tokenStorage.setItem(SESSION_STORAGE_KEY, token);
}

/** @type {Transport} */
export function sendRequest(method, operation, options) {
  return transport(method, operation, options);
}

/** @type {Transport} */
export async function sendToDevice(
  method,
  operation,
  { query, body, headers, signal, cache, isSilent, isUnrepeatable, isRead = method === "GET" },
) {
  const sentToken = headers?.[SESSION_HEADER] ?? getSessionToken();
  const memberSignal = (isUnrepeatable ? unrepeatableRequests : memberRequests).signal;
  let response;
  try {
    response = await fetch(buildUrl(operation, query), {
      method,
      body,
      signal: IS_PAIRED ? AbortSignal.any([memberSignal, signal ?? memberSignal]) : signal,
      // A browser's cache shortens a range to the length of the version that it holds.
      cache: headers?.Range ? "no-store" : cache,
      headers: sentToken ? { ...headers, [SESSION_HEADER]: sentToken } : headers,
    });
  } catch {
    signal?.throwIfAborted();
    throw publishProblem("unreachable", "hometree is not answering: check that it is running");
  }
  // Tokens are opaque and responses overtake each other. A read's token is known to cover the stored
  // one only if that was sent; a write's token is the only one known to cover the write.
  const token = response.headers.get(SESSION_HEADER);
  if (token && token !== getSessionToken() && (!isRead || sentToken === getSessionToken())) {
    setSessionToken(token);
  }
  if (!response.ok) {
    const problem = await response.json();
    throw publishProblem(problem.code, problem.detail);
  }
  if (!isRead && !isSilent) apiEvents.dispatchEvent(new Event("write"));
  return response;
}

/**
 * @template {keyof Responses} Operation
 * @param {Operation} operation
 * @param {Query} [query]
 * @param {AbortSignal} [signal]
 * @returns {Promise<Responses[Operation]>}
 */
export async function getJson(operation, query, signal) {
  return (await sendRequest("GET", operation, { query, signal })).json();
}

/**
 * As `getJson`, but resolves to null for a paired client, which may not manage the device.
 * @template {keyof Responses} Operation
 * @param {Operation} operation
 * @param {AbortSignal} [signal]
 */
export function findOwnerJson(operation, signal) {
  return getJson(operation, {}, signal).catch(ignoreErrorCode("forbidden"));
}

/**
 * @param {"POST" | "PUT" | "PATCH" | "DELETE"} method
 * @param {string} operation
 * @param {Query} [query]
 * @param {object} [body]
 */
export async function sendJson(method, operation, query, body) {
  const headers = body && { "Content-Type": "application/json" };
  const options = { query, headers, body: body && JSON.stringify(body) };
  return (await sendRequest(method, operation, options)).json();
}

/**
 * @param {string} code
 * @param {string} detail
 */
function publishProblem(code, detail) {
  const error = new ApiError(code, detail);
  apiEvents.dispatchEvent(new CustomEvent("problem", { detail: error }));
  return error;
}

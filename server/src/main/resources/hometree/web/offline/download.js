// Long requests hold a lock and have no timeout, so a connection that died silently must end them.
import { ApiError, sendToDevice } from "../core/api.js";
import { liveState, subscribe } from "../core/live.js";

/** Applies once there is another sign that the connection has died. */
const SUSPECT_IDLE_MILLIS = 10_000;
const MAX_IDLE_MILLIS = 300_000;
/** After this time without bytes, a download is "silent". */
const SILENCE_MILLIS = 800;
/** Setting a timer for each piece of a large response would cost a phone as much as reading it. */
const CHECK_INTERVAL_MILLIS = 200;

/** @typedef {"receiving" | "silent" | "ended"} DownloadState */

/** A download has received no bytes for its idle timeout. */
class IdleTimeoutError extends ApiError {
  constructor() {
    super("unreachable", "the device has stopped answering");
  }
}

/**
 * Sends a read whose response the caller must consume. Aborts it if no bytes follow a failed status
 * request, or a return to the page, which polls no status while it is hidden.
 * @param {string} operation
 * @param {RequestOptions} [options]
 * @param {number} [maxIdleMillis] also aborts it after that time without bytes, because one
 *     connection can die while the status arrives on another
 * @param {(state: DownloadState) => unknown} [handleState] gets each change of the state
 */
export async function startDownload(
  operation,
  options = {},
  maxIdleMillis = Infinity,
  handleState = undefined,
) {
  const request = new AbortController();
  const monitor = new AbortController();
  let [progressMillis, suspicionMillis] = [performance.now(), Infinity];
  let hasUnreadBytes = () => false;
  let state = /** @type {DownloadState | null} */ (null);
  const setState = (/** @type {DownloadState} */ newState) => {
    if (state !== newState && state !== "ended") handleState?.((state = newState));
  };
  const recordProgress = () => {
    progressMillis = performance.now();
    suspicionMillis = Infinity;
    setState("receiving");
  };
  const timer = setInterval(() => {
    // A slow phone reads late, which is not the connection's fault.
    if (hasUnreadBytes()) recordProgress();
    const millis = performance.now();
    if (millis >= progressMillis + SILENCE_MILLIS) setState("silent");
    if (millis < Math.min(progressMillis + maxIdleMillis, suspicionMillis + SUSPECT_IDLE_MILLIS))
      return;
    request.abort(new IdleTimeoutError());
    monitor.abort();
  }, CHECK_INTERVAL_MILLIS);
  const recordSuspicion = () => (suspicionMillis = Math.min(suspicionMillis, performance.now()));
  monitor.signal.addEventListener("abort", () => {
    clearInterval(timer);
    setState("ended");
  });
  options.signal?.addEventListener("abort", () => monitor.abort(), { signal: monitor.signal });
  subscribe(
    "status",
    () => liveState.errorCode === "unreachable" && recordSuspicion(),
    monitor.signal,
  );
  document.addEventListener("visibilitychange", () => document.hidden || recordSuspicion(), {
    signal: monitor.signal,
  });
  try {
    const signal = AbortSignal.any([request.signal, options.signal ?? request.signal]);
    const method = options.body ? "POST" : "GET";
    const response = await sendToDevice(method, operation, { ...options, signal, isRead: true });
    recordProgress();
    const { readable, writable } = new TransformStream(
      {
        start: (controller) => (hasUnreadBytes = () => controller.desiredSize === 0),
        transform(bytes, controller) {
          recordProgress();
          controller.enqueue(bytes);
        },
      },
      undefined,
      { highWaterMark: 1 },
    );
    // The reader of the result gets any failure.
    const completion = response.body?.pipeTo(writable).catch(() => null);
    Promise.resolve(completion).then(() => monitor.abort());
    return new Response(response.body && readable, response);
  } catch (error) {
    monitor.abort();
    throw error;
  }
}

/** An idle timeout that doubles each time it expires, because a busy device needs longer. */
export class IdleTimeout {
  #minMillis;
  #millis;

  /** @param {number} minMillis */
  constructor(minMillis) {
    this.#millis = this.#minMillis = minMillis;
  }

  /**
   * @template Result
   * @param {(maxIdleMillis: number) => Promise<Result>} download
   */
  async runDownload(download) {
    try {
      const result = await download(this.#millis);
      this.#millis = this.#minMillis;
      return result;
    } catch (error) {
      if (error instanceof IdleTimeoutError)
        this.#millis = Math.min(MAX_IDLE_MILLIS, 2 * this.#millis);
      throw error;
    }
  }
}

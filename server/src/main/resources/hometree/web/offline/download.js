// Long requests hold a lock and have no timeout, so a connection that died silently must end them.
import { ApiError, sendToDevice } from "../core/api.js";
import { liveState, subscribe } from "../core/live.js";

/** Applies once there is another sign that the connection has died. */
const SUSPECT_IDLE_MILLIS = 10_000;
const MAX_IDLE_MILLIS = 300_000;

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
 */
export async function startDownload(operation, options = {}, maxIdleMillis = Infinity) {
  const request = new AbortController();
  const monitor = new AbortController();
  let [timer, progressMillis, suspicionMillis] = [0, performance.now(), Infinity];
  // Setting a timer for each piece of a large response would cost a phone as much as reading it.
  const recordProgress = () => {
    progressMillis = performance.now();
    suspicionMillis = Infinity;
  };
  const checkProgress = () => {
    const remainingMillis =
      Math.min(progressMillis + maxIdleMillis, suspicionMillis + SUSPECT_IDLE_MILLIS) -
      performance.now();
    if (remainingMillis > 0)
      return void (timer = setTimeout(
        checkProgress,
        Math.min(remainingMillis, SUSPECT_IDLE_MILLIS),
      ));
    request.abort(new IdleTimeoutError());
    monitor.abort();
  };
  const recordSuspicion = () => (suspicionMillis = Math.min(suspicionMillis, performance.now()));
  monitor.signal.addEventListener("abort", () => clearTimeout(timer));
  options.signal?.addEventListener("abort", () => monitor.abort(), { signal: monitor.signal });
  subscribe(
    "status",
    () => liveState.errorCode === "unreachable" && recordSuspicion(),
    monitor.signal,
  );
  document.addEventListener("visibilitychange", () => document.hidden || recordSuspicion(), {
    signal: monitor.signal,
  });
  checkProgress();
  try {
    const signal = AbortSignal.any([request.signal, options.signal ?? request.signal]);
    const method = options.body ? "POST" : "GET";
    const response = await sendToDevice(method, operation, { ...options, signal, isRead: true });
    recordProgress();
    const { readable, writable } = new TransformStream({
      transform(bytes, controller) {
        recordProgress();
        controller.enqueue(bytes);
      },
    });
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

// Long requests hold a lock and have no timeout, so a connection that died silently must end them.
import { ApiError, sendToDevice } from "../core/api.js";
import { liveState, subscribe } from "../core/live.js";

const IDLE_TIMEOUT_MILLIS = 10_000;

/**
 * Sends a read whose response the caller must consume. Aborts it if no bytes follow a failed status
 * request, or a return to the page, which polls no status while it is hidden.
 * @param {string} operation
 * @param {RequestOptions} [options]
 * @param {number} [maxIdleMillis] also aborts it after that time without bytes, because one
 *     connection can die while the status arrives on another
 */
export async function startDownload(operation, options = {}, maxIdleMillis) {
  const request = new AbortController();
  const monitor = new AbortController();
  let [timer, progressMillis] = [0, 0];
  const clearTimer = () => {
    clearTimeout(timer);
    timer = 0;
  };
  // Setting a timer for each piece of a large response would cost a phone as much as reading it.
  const recordProgress = () => {
    progressMillis = performance.now();
    if (maxIdleMillis) startTimer();
    else if (timer) clearTimer();
  };
  const checkProgress = () => {
    const remainingMillis = maxIdleMillis ? progressMillis + maxIdleMillis - performance.now() : 0;
    if (remainingMillis > 0) return void (timer = setTimeout(checkProgress, remainingMillis));
    request.abort(new ApiError("unreachable", "the device has stopped answering"));
    monitor.abort();
  };
  const startTimer = () =>
    (timer ||= setTimeout(checkProgress, maxIdleMillis ?? IDLE_TIMEOUT_MILLIS));
  monitor.signal.addEventListener("abort", clearTimer);
  options.signal?.addEventListener("abort", () => monitor.abort(), { signal: monitor.signal });
  subscribe("status", () => liveState.errorCode === "unreachable" && startTimer(), monitor.signal);
  document.addEventListener("visibilitychange", () => document.hidden || startTimer(), {
    signal: monitor.signal,
  });
  try {
    const signal = AbortSignal.any([request.signal, options.signal ?? request.signal]);
    const method = options.body ? "POST" : "GET";
    recordProgress();
    const response = await sendToDevice(method, operation, { ...options, signal, isRead: true });
    recordProgress();
    const progress = new TransformStream({
      transform(bytes, controller) {
        recordProgress();
        controller.enqueue(bytes);
      },
      flush: () => monitor.abort(),
    });
    return new Response(response.body?.pipeThrough(progress), response);
  } catch (error) {
    monitor.abort();
    throw error;
  }
}

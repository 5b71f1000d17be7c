// Long requests hold a lock and have no timeout, so a connection that died silently must end them.
import { ApiError, sendToDevice } from "../core/api.js";
import { liveState, subscribe } from "../core/live.js";

const IDLE_TIMEOUT_MILLIS = 10_000;

/**
 * Sends a read whose response the caller must consume. Aborts it if no bytes follow a failed status
 * request, or a return to the page, which polls no status while it is hidden.
 * @param {string} operation
 * @param {RequestOptions} [options]
 */
export async function startDownload(operation, options = {}) {
  const request = new AbortController();
  const monitor = new AbortController();
  let timer = 0;
  const clearTimer = () => {
    clearTimeout(timer);
    timer = 0;
  };
  const startTimer = () =>
    (timer ||= setTimeout(() => {
      request.abort(new ApiError("unreachable", "the device has stopped answering"));
      monitor.abort();
    }, IDLE_TIMEOUT_MILLIS));
  monitor.signal.addEventListener("abort", clearTimer);
  options.signal?.addEventListener("abort", () => monitor.abort(), { signal: monitor.signal });
  subscribe("status", () => liveState.errorCode === "unreachable" && startTimer(), monitor.signal);
  document.addEventListener("visibilitychange", () => document.hidden || startTimer(), {
    signal: monitor.signal,
  });
  try {
    const signal = AbortSignal.any([request.signal, options.signal ?? request.signal]);
    const method = options.body ? "POST" : "GET";
    const response = await sendToDevice(method, operation, { ...options, signal, isRead: true });
    clearTimer();
    const progress = new TransformStream({
      transform(bytes, controller) {
        clearTimer();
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

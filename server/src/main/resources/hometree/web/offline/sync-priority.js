// Shares the processor. A large sync precedes the derivation of indexes, since a listing of the
// snapshot that it replaces would halve its speed. Syncs and reads precede background work.
import { sleep } from "../core/tasks.js";

/** Bounds the delay of a read. */
const MAX_PRIORITY_MILLIS = 4000;
/** The last values are stored and published after the download. */
const PUBLICATION_MILLIS = 400;
const POLL_MILLIS = 50;
/** A read follows a sync, or another read, within this time. */
const IDLE_MILLIS = 400;

/** As `performance.now`. Null unless a large download is running. */
let startMillis = /** @type {number | null} */ (null);
let endMillis = 0;
let foregroundCount = 0;
let foregroundEndMillis = -Infinity;

export function startLargeSync() {
  endMillis = (startMillis ??= performance.now()) + MAX_PRIORITY_MILLIS;
}

export function finishLargeSync() {
  if (startMillis !== null) endMillis = Math.min(endMillis, performance.now() + PUBLICATION_MILLIS);
  startMillis = null;
}

export async function yieldToLargeSync() {
  while (performance.now() < endMillis) await sleep(POLL_MILLIS);
}

/**
 * Returns the result of `task`, a sync or a read, during which `waitUntilIdle` waits.
 * @template Result
 * @param {Promise<Result>} task
 */
export function trackForegroundTask(task) {
  foregroundCount++;
  return task.finally(() => {
    foregroundCount--;
    foregroundEndMillis = performance.now();
  });
}

/** @param {number} maxMillis bounds the wait, so that background work gets a share of a busy page */
export async function waitUntilIdle(maxMillis) {
  const deadlineMillis = performance.now() + maxMillis;
  const getIdleMillis = () => (foregroundCount > 0 ? Infinity : foregroundEndMillis + IDLE_MILLIS);
  while (performance.now() < Math.min(deadlineMillis, getIdleMillis())) await sleep(POLL_MILLIS);
}

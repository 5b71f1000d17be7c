// A large sync gets the processor before the derivation of indexes. A listing of the snapshot that it
// replaces would otherwise halve its speed.
import { sleep } from "../core/tasks.js";

/** Bounds the delay of a read. */
const MAX_PRIORITY_MILLIS = 4000;
/** The last values are stored and published after the download. */
const PUBLICATION_MILLIS = 400;
const POLL_MILLIS = 50;

/** As `performance.now`. Null unless a large download is running. */
let startMillis = /** @type {number | null} */ (null);
let endMillis = 0;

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

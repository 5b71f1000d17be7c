/** @param {number} millis */
export function sleep(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}

/**
 * Returns a function that runs `task`, one run at a time. All calls during a run, or during the
 * `gapMillis` after it, cause one further run.
 * @param {() => unknown} task
 * @param {number} [gapMillis]
 */
export function coalesceCalls(task, gapMillis = 0) {
  let isRunning = false;
  let isRequested = false;
  return async () => {
    isRequested = true;
    if (isRunning) return;
    isRunning = true;
    try {
      while (isRequested) {
        isRequested = false;
        await task();
        if (gapMillis > 0) await sleep(gapMillis);
      }
    } finally {
      isRunning = false;
    }
  };
}

/**
 * As `coalesceCalls`, with a gap of `pauseFactor` times the duration of each run.
 * @param {() => unknown} task
 * @param {number} pauseFactor
 */
export function throttleCalls(task, pauseFactor) {
  return coalesceCalls(async () => {
    const startMillis = performance.now();
    await task();
    await sleep(pauseFactor * (performance.now() - startMillis));
  });
}

/**
 * Maps `items` with at most `workerCount` calls of `task` running at once.
 * @template Item, Result
 * @param {Item[]} items
 * @param {number} workerCount
 * @param {(item: Item) => Promise<Result>} task
 */
export async function mapConcurrently(items, workerCount, task) {
  const results = /** @type {Result[]} */ ([]);
  const remaining = items.entries();
  async function runWorker() {
    for (const [index, item] of remaining) results[index] = await task(item);
  }
  await Promise.all(Array.from({ length: workerCount }, runWorker));
  return results;
}

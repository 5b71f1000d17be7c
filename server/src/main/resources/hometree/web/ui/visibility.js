// A phone's layout hides the sidebar and the details, whose requests would compete with the listing.

/**
 * Returns a function that runs `task` at once if `element` is displayed, and otherwise once it is.
 * @param {HTMLElement} element
 * @param {() => unknown} task
 * @param {AbortSignal} [signal] ends the observation
 */
export function deferWhileHidden(element, task, signal) {
  let isDeferred = false;
  const runTask = () => {
    isDeferred = !element.checkVisibility();
    if (!isDeferred) task();
  };
  const observer = new ResizeObserver(() => isDeferred && runTask());
  observer.observe(element);
  signal?.addEventListener("abort", () => observer.disconnect());
  return runTask;
}

import { formatError } from "../core/format.js";
import { subscribe } from "../core/live.js";
import { coalesceCalls, throttleCalls } from "../core/tasks.js";
import { createEmptyState, createHint } from "../ui/controls.js";
import { createBox, createElement, updateChildren } from "../ui/dom.js";

/**
 * Creates a page that shows the result of `loadContent`, and again after each event of type `reloadOn`.
 * @param {object} options
 * @param {string} options.title
 * @param {string} options.description
 * @param {(reload: () => unknown) => Promise<Child>} options.loadContent
 * @param {"change" | "status"} options.reloadOn
 * @param {number} [options.pauseFactor] the pause after an automatic reload, relative to its duration
 * @param {AbortSignal} options.signal
 */
export function createReportPage({
  title,
  description,
  loadContent,
  reloadOn,
  pauseFactor = 0,
  signal,
}) {
  const content = createBox("page-content", createHint("Loading…"));
  const reload = coalesceCalls(async () => {
    if (signal.aborted) return;
    try {
      updateChildren(content, await loadContent(reload));
    } catch (error) {
      updateChildren(
        content,
        createEmptyState("warning", "Cannot show this page", createHint(formatError(error))),
      );
    }
  });
  const reloadAutomatically = throttleCalls(reload, pauseFactor);
  subscribe(reloadOn, reloadAutomatically, signal);
  reloadAutomatically();
  document.title = `${title} · hometree`;
  const header = createElement(
    "header",
    {},
    createElement("h1", {}, title),
    createHint(description),
  );
  return createBox("page", header, content);
}

/**
 * @param {string} title
 * @param {...Child} actions
 */
export function createSectionHeader(title, ...actions) {
  return createBox(
    "section-header",
    createElement("h2", { class: "grow" }, title),
    createBox("button-row", actions),
  );
}

// The expandable tree of folders and directories in the sidebar.
import { apiEvents, getJson } from "../core/api.js";
import { subscribe } from "../core/live.js";
import { DEVICES_PATH, getParentPath, isWithin, joinPath, splitPath } from "../core/paths.js";
import { buildPathLink, getListedPath } from "../core/router.js";
import { coalesceCalls } from "../core/tasks.js";
import { createElement, createUserText, updateChildren } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";
import { deferWhileHidden } from "../ui/visibility.js";

const MAX_ENTRIES_PER_NODE = 500;
const MIN_RELOAD_INTERVAL_MILLIS = 2000;

export function createFolderTree() {
  const element = createElement("ul", {
    class: "folder-tree",
    role: "tree",
    "aria-label": "Folders",
    onkeydown: handleKey,
  });
  const expandedPaths = new Set(["/"]);
  /** @type {Map<string, {names: string[], isTruncated: boolean}>} */
  const listings = new Map();

  /** @param {string} path */
  async function loadNode(path) {
    // A failure is temporary or the parent's next listing drops `path`, so the node stays as it is.
    const page = await getJson("list", {
      path,
      directories_first: true,
      limit: MAX_ENTRIES_PER_NODE,
    }).catch(() => null);
    if (!page) return;
    const names = page.entries
      .filter((entry) => entry.type === "directory")
      .map((entry) => entry.name);
    const mayHaveMore = names.length === page.entries.length;
    listings.set(path, {
      names,
      isTruncated: mayHaveMore && page.total_count > page.entries.length,
    });
    renderTree();
  }

  /** @param {string} path */
  async function loadVisibleNodes(path) {
    if (!expandedPaths.has(path)) return;
    await loadNode(path);
    for (const name of listings.get(path)?.names ?? [])
      await loadVisibleNodes(joinPath(path, name));
  }

  /** @param {string} path */
  function toggleNode(path) {
    if (!expandedPaths.delete(path)) expandedPaths.add(path);
    loadVisibleNodes(path);
    renderTree();
  }

  function revealListedPath() {
    for (let path = getListedPath() ?? "/"; path !== "/";) {
      path = getParentPath(path);
      if (!expandedPaths.has(path)) toggleNode(path);
    }
    renderTree();
  }

  function renderTree() {
    updateChildren(element, createChildNodes("/"));
    const items = getItems();
    const tabStop =
      items.find((item) => item === document.activeElement) ??
      items.find((item) => item.ariaCurrent) ??
      items[0];
    if (tabStop) tabStop.tabIndex = 0;
  }

  /**
   * @param {string} parentPath
   * @returns {Child[]}
   */
  function createChildNodes(parentPath) {
    const listing = listings.get(parentPath);
    const nodes = listing?.names.map((name) => createNode(joinPath(parentPath, name), name)) ?? [];
    const moreLink = createElement(
      "a",
      { class: "nav-item hint", role: "treeitem", tabindex: -1, href: buildPathLink(parentPath) },
      "Show all…",
    );
    return [nodes, listing?.isTruncated && createElement("li", { role: "none" }, moreLink)];
  }

  /**
   * @param {string} path
   * @param {string} name
   */
  function createNode(path, name) {
    const isExpanded = expandedPaths.has(path);
    const isDevice = isWithin(path, DEVICES_PATH) && splitPath(path).length <= 2;
    const toggleByClick = (/** @type {MouseEvent} */ event) => {
      event.preventDefault();
      event.stopPropagation();
      toggleNode(path);
    };
    return createElement(
      "li",
      { role: "none", "data-key": path },
      createElement(
        "a",
        {
          class: "nav-item",
          role: "treeitem",
          tabindex: -1,
          href: buildPathLink(path),
          "data-path": path,
          "aria-expanded": String(isExpanded),
          "aria-current": path === getListedPath() && "page",
        },
        createElement("span", { class: "expander", onclick: toggleByClick }, createIcon("next")),
        createIcon(isDevice ? "device" : "directory"),
        createUserText(name, "truncate"),
      ),
      isExpanded && createElement("ul", { role: "group" }, createChildNodes(path)),
    );
  }

  function getItems() {
    return [...element.querySelectorAll("a")];
  }

  /** @param {KeyboardEvent} event */
  function handleKey(event) {
    const items = getItems();
    const index = items.findIndex((item) => item === event.target);
    const path = items[index]?.dataset.path;
    const isExpanded = path !== undefined && expandedPaths.has(path);
    if (event.altKey || !event.key.startsWith("Arrow")) return;
    event.preventDefault();
    if (path && event.key === (isExpanded ? "ArrowLeft" : "ArrowRight")) toggleNode(path);
    else if (event.key === "ArrowUp") items[index - 1]?.focus();
    else if (event.key !== "ArrowLeft") items[index + 1]?.focus();
    else if (path) items.find((item) => item.dataset.path === getParentPath(path))?.focus();
  }

  const reloadTree = () => loadVisibleNodes("/");
  subscribe(
    "change",
    deferWhileHidden(element, coalesceCalls(reloadTree, MIN_RELOAD_INTERVAL_MILLIS)),
  );
  apiEvents.addEventListener("write", deferWhileHidden(element, reloadTree));
  addEventListener("hashchange", revealListedPath);
  revealListedPath();
  return element;
}

/** @import { IconName } from "../ui/icons.js" */
import { getJson } from "../core/api.js";
import { formatCount, formatInteger } from "../core/format.js";
import { liveState, subscribe } from "../core/live.js";
import { buildLink, buildSearchLink, getListedPath, getRoute } from "../core/router.js";
import { PICTURES_RULE } from "../core/search-words.js";
import { coalesceCalls, sleep } from "../core/tasks.js";
import { openRuleEditor } from "../folders/rule-editor.js";
import { createBadge, createIconButton } from "../ui/controls.js";
import { createBox, createElement, createUserText, updateChildren } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";
import { deferWhileHidden } from "../ui/visibility.js";
import { createFolderTree } from "./folder-tree.js";

/** @type {[page: string, icon: IconName, label: string][]} */
const PAGES = [
  ["files", "home", "Home"],
  ["photos", "photo", "Photos"],
  ["devices", "device", "Devices"],
  ["pins", "pin", "Offline"],
  ["backups", "archive", "Backups"],
  ["storage", "storage", "Storage"],
  ["duplicates", "copy", "Duplicates"],
  ["conflicts", "conflict", "Conflicts"],
  ["missing", "warning", "Missing"],
];
/** The others describe the whole household. */
const SCOPED_PAGES = ["files", "photos", "pins"];
const MIN_COUNT_INTERVAL_MILLIS = 1000;
/** Counting visits every annotated file, so during a sync it gets only this share of the time. */
const COUNT_DUTY_CYCLE = 0.1;

export function createSidebar() {
  const links = createElement("nav", { "aria-label": "Pages" });
  const footer = createElement("footer");
  /** @type {Map<string, number>} */
  const openCounts = new Map();

  function renderLinks() {
    const route = getRoute();
    const currentPage = route.parameters.get("rule") === PICTURES_RULE ? "photos" : route.page;
    const isCurrent = (/** @type {string} */ page) =>
      page === currentPage && (page !== "files" || getListedPath() === "/");
    updateChildren(
      links,
      PAGES.filter(([page]) => !liveState.status?.scoped || SCOPED_PAGES.includes(page)).map(
        ([page, icon, label]) =>
          createElement(
            "a",
            {
              class: "nav-item",
              href: page === "photos" ? buildSearchLink(PICTURES_RULE) : buildLink(page),
              "aria-current": isCurrent(page) && "page",
            },
            createIcon(icon),
            createElement("span", { class: "grow" }, label),
            Boolean(openCounts.get(page)) &&
              createBadge("warning", formatInteger(openCounts.get(page) ?? 0)),
          ),
      ),
    );
  }

  const loadOpenCounts = coalesceCalls(async () => {
    if (liveState.status?.scoped) return;
    const startMillis = performance.now();
    for (const page of /** @type {const} */ (["conflicts", "missing"])) {
      // The banner reports a failure, and the previous count stays.
      const response = await getJson(page, { limit: 1 }).catch(() => null);
      if (response) openCounts.set(page, response.total_count);
    }
    renderLinks();
    await sleep((performance.now() - startMillis) / COUNT_DUTY_CYCLE);
  }, MIN_COUNT_INTERVAL_MILLIS);

  subscribe("records", deferWhileHidden(links, loadOpenCounts));
  subscribe("connection", renderLinks);
  subscribe("status", () => {
    const { status } = liveState;
    if (!status) return;
    const fileCount =
      status.file_count !== undefined &&
      `${formatCount(status.file_count, "file")} in the household`;
    updateChildren(
      footer,
      createUserText(status.device_name, "strong"),
      createElement("p", {}, fileCount),
    );
  });
  addEventListener("hashchange", renderLinks);
  renderLinks();

  const sidebar = createElement(
    "aside",
    { class: "sidebar" },
    createBox("brand", createElement("img", { src: "icon.svg", alt: "" }), "hometree"),
    links,
    createBox(
      "section-title",
      createElement("h2", { class: "grow" }, "Folders"),
      createIconButton("plus", "New folder", () => openRuleEditor({}), {
        "data-requires": "household",
      }),
    ),
    createFolderTree(),
    footer,
  );
  return createElement(
    "div",
    { class: "sidebar-layer", onclick: closeMenu, onkeydown: closeMenu },
    sidebar,
  );
}

/**
 * Closes the drawer of the phone layout after Escape, or a click on a link or beside the drawer.
 * @param {MouseEvent | KeyboardEvent} event
 */
function closeMenu(event) {
  const target = /** @type {Element} */ (event.target);
  const isDismissal =
    event instanceof KeyboardEvent
      ? event.key === "Escape"
      : target === event.currentTarget || target.closest("a");
  if (isDismissal) document.body.classList.remove("menu-open");
}

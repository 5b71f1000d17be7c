/** @import { EntrySelection } from "./entry-selection.js" */
import { formatCount } from "../core/format.js";
import { getBaseName, getParentPath } from "../core/paths.js";
import { buildPathLink } from "../core/router.js";
import { PICTURES_RULE, interpretSearch } from "../core/search-words.js";
import { openRuleEditor } from "../folders/rule-editor.js";
import { createBreadcrumbs } from "../ui/breadcrumbs.js";
import { createButton, createIconButton, createSelect } from "../ui/controls.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";

/** @type {[string, string][]} */
const SORT_OPTIONS = [
  ["name", "Name"],
  ["taken", "Date taken"],
  ["modified", "Modified"],
  ["size", "Size"],
];

/**
 * @param {object} state
 * @param {Source} state.source
 * @param {ViewSettings} state.settings
 * @param {boolean} state.isGrid
 * @param {number | null} state.totalCount null if the listing failed
 * @param {(changes: Partial<ViewSettings>) => void} state.changeSettings
 * @param {EntrySelection} state.selection
 * @param {() => void} state.openDetails
 */
export function createToolbar({
  source,
  settings,
  isGrid,
  totalCount,
  changeSettings,
  selection,
  openDetails,
}) {
  const { path, rule } = source;
  const isAscending = settings.order === "asc";
  const changeSort = (/** @type {Event} */ event) => {
    const sort = /** @type {HTMLSelectElement} */ (event.target).value;
    changeSettings({ sort, order: sort === "name" ? "asc" : "desc" });
  };
  const reverseOrder = () => changeSettings({ order: isAscending ? "desc" : "asc" });
  const openFolderDetails = () => {
    selection.selectIndex(-1);
    openDetails();
  };
  const toggleSelecting = () =>
    selection.isMultiple ? selection.selectIndex(-1) : selection.startToggling();
  return [
    createBox(
      "listing-title",
      path && path !== "/" && createBreadcrumbs(getParentPath(path), buildPathLink),
      createElement(
        "h1",
        { class: "truncate" },
        path ? createUserText(getBaseName(path)) : rule === PICTURES_RULE ? "Photos" : "Search",
      ),
      createElement(
        "span",
        { id: "entry-count", class: "hint", role: "status" },
        totalCount !== null && formatCount(totalCount, path ? "item" : "result"),
      ),
    ),
    createBox(
      "listing-tools",
      rule &&
        createButton(
          "Save as folder",
          () => openRuleEditor({ rule: interpretSearch(rule).folderRule }),
          {
            icon: "newFolder",
            requires: "household",
          },
        ),
      path === "/" &&
        createButton("New folder", () => openRuleEditor({}), {
          icon: "newFolder",
          requires: "household",
        }),
      createIconButton("select", "Select several", toggleSelecting, {
        "aria-pressed": String(selection.isMultiple),
      }),
      createSelect(SORT_OPTIONS, settings.sort, {
        id: "sort",
        "aria-label": "Sort by",
        onchange: changeSort,
      }),
      createIconButton(isAscending ? "ascending" : "descending", "Reverse the order", reverseOrder),
      createBox(
        "segmented",
        createIconButton("list", "List", () => changeSettings({ view: "list" }), {
          "aria-pressed": String(!isGrid),
        }),
        createIconButton("grid", "Grid", () => changeSettings({ view: "grid" }), {
          "aria-pressed": String(isGrid),
        }),
      ),
      path && path !== "/" && createIconButton("info", "Folder details", openFolderDetails),
    ),
  ];
}

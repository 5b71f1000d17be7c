// The space that a directory and its largest children take.
import { getJson } from "../core/api.js";
import { getFileType } from "../core/file-types.js";
import { formatBytes, formatCount } from "../core/format.js";
import { DEVICES_PATH, joinPath } from "../core/paths.js";
import { buildLink, buildPathLink, buildSearchLink } from "../core/router.js";
import { createBreadcrumbs } from "../ui/breadcrumbs.js";
import { createHint, createProgressBar } from "../ui/controls.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";
import { createReportPage } from "./report-page.js";

const MAX_SHOWN_CHILDREN = 50;
const RELOAD_PAUSE_FACTOR = 15;

/**
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 */
export function createStoragePage(parameters, signal) {
  const path = parameters.get("path") ?? DEVICES_PATH;
  async function loadContent() {
    const usage = await getJson("du", { path, limit: MAX_SHOWN_CHILDREN }, signal);
    const hiddenCount = usage.total_count - usage.entries.length;
    return [
      createBox(
        "card row summary",
        createBox(
          "grow",
          createBreadcrumbs(path, buildStorageLink),
          createBox("statistic", formatBytes(usage.byte_count)),
          createHint(formatCount(usage.file_count, "file")),
          usage.uncompared_count > 0 &&
            createHint(
              `${formatBytes(usage.uncompared_bytes)} of this is not compared yet, and may share storage`,
            ),
        ),
        createBox(
          "button-row",
          createElement("a", { class: "button", href: buildPathLink(path) }, "Browse"),
          createElement(
            "a",
            { class: "button", href: buildSearchLink(buildSingleCopyRule(path)) },
            "Files on one device only",
          ),
        ),
      ),
      usage.entries.length > 0 &&
        createBox(
          "card rows",
          usage.entries.map((entry) => createUsageRow(path, entry, usage.byte_count)),
        ),
      hiddenCount > 0 && createHint(`and ${formatCount(hiddenCount, "smaller item")}`),
    ];
  }
  const description =
    "What takes the space on the household's disks, including those that are offline.";
  return createReportPage({
    title: "Storage",
    description,
    loadContent,
    reloadOn: "change",
    pauseFactor: RELOAD_PAUSE_FACTOR,
    signal,
  });
}

/**
 * The term "under:" takes only paths on disks, so a virtual folder searches the whole household.
 * @param {string} path
 */
function buildSingleCopyRule(path) {
  return path.startsWith(`${DEVICES_PATH}/`)
    ? `copies:1 hidden:true,false under:"${path.replace(/[\\"*?]/g, "\\$&")}"`
    : "copies:1 hidden:true,false";
}

/** @param {string} path */
function buildStorageLink(path) {
  return path === "/" ? buildPathLink(path) : buildLink("storage", { path });
}

/**
 * @param {string} parentPath
 * @param {Usage["entries"][number]} entry
 * @param {number} totalBytes
 */
function createUsageRow(parentPath, entry, totalBytes) {
  const isDirectory = entry.type === "directory";
  return createElement(
    "a",
    { class: "row usage", href: isDirectory && buildStorageLink(joinPath(parentPath, entry.name)) },
    createBox("avatar", createIcon(parentPath === DEVICES_PATH ? "device" : getFileType(entry))),
    createBox(
      "grow",
      createBox(
        "row",
        createUserText(entry.name, "strong grow truncate"),
        isDirectory && createHint(formatCount(entry.file_count, "file")),
        createBox("usage-size", formatBytes(entry.byte_count)),
      ),
      createProgressBar(entry.name, entry.byte_count, Math.max(1, totalBytes)),
    ),
  );
}

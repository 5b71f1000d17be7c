// The space that a directory and its largest children take.
import { getJson } from "../core/api.js";
import { getFileType } from "../core/file-types.js";
import { formatBytes, formatCount } from "../core/format.js";
import { DEVICES_PATH, isWithin, joinPath } from "../core/paths.js";
import { buildLink, buildPathLink, buildSearchLink } from "../core/router.js";
import { createBreadcrumbs } from "../ui/breadcrumbs.js";
import { createHint, createProgressBar } from "../ui/controls.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";
import { createReportPage } from "./report-page.js";
import { createIgnoredGroups, getVolumePath } from "./volumes.js";

const MAX_SHOWN_CHILDREN = 50;
const RELOAD_PAUSE_FACTOR = 15;

/**
 * @param {URLSearchParams} parameters
 * @param {AbortSignal} signal
 */
export function createStoragePage(parameters, signal) {
  const path = parameters.get("path") ?? DEVICES_PATH;
  async function loadContent() {
    const [usage, { volumes }] = await Promise.all([
      getJson("du", { path, limit: MAX_SHOWN_CHILDREN }, signal),
      getJson("volumes", {}, signal),
    ]);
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
      isWithin(path, DEVICES_PATH) && createOmissions(path, volumes),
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
 * Says why the disks below or around `path` hold more than the report shows.
 * @param {string} path
 * @param {Volume[]} volumes
 */
function createOmissions(path, volumes) {
  const related = volumes.filter(
    (volume) => isWithin(getVolumePath(volume), path) || isWithin(path, getVolumePath(volume)),
  );
  const otherDevices = new Set(
    related.filter((volume) => !volume.path).map(({ device }) => device),
  );
  return createBox(
    "card stack omissions",
    createElement("h2", {}, "Not counted"),
    createHint(
      "Only shared files are counted. A disk also holds what is outside its volumes, and what their scans leave out, such as caches, trash, snapshots, passwords and folders that are not shared.",
    ),
    related.map(({ name, ignored = [] }) => {
      const itemCount = ignored.reduce((sum, { count }) => sum + count, 0);
      return (
        itemCount > 0 &&
        createElement(
          "details",
          { class: "ignored-paths" },
          createElement(
            "summary",
            {},
            `${formatCount(itemCount, "item")} left out of `,
            createUserText(name),
          ),
          createIgnoredGroups(ignored),
        )
      );
    }),
    otherDevices.size > 0 &&
      createHint(
        "For the volumes of ",
        createUserText([...otherDevices].join(", ")),
        ", see this page on that device.",
      ),
  );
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

// Whether this device is ready to be used without a network.
import { IS_PAIRED, getJson, sendJson } from "../core/api.js";
import { formatBytes, formatCount, formatError } from "../core/format.js";
import { getBaseName, getParentPath } from "../core/paths.js";
import { buildPathLink } from "../core/router.js";
import {
  createBadge,
  createButton,
  createErrorText,
  createHint,
  createProgressBar,
} from "../ui/controls.js";
import { createBox, createElement, createKeyedBox, createUserText } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";
import { openLimitsDialog } from "./disk-limits.js";
import { loadPhoneSections } from "./phone-storage.js";
import { createReportPage, createSectionHeader } from "./report-page.js";

const HOLDER = IS_PAIRED ? "phone" : "device";

/**
 * @param {URLSearchParams} _parameters
 * @param {AbortSignal} signal
 */
export function createPinsPage(_parameters, signal) {
  async function loadContent() {
    const report = await getJson("pins", {}, signal);
    const pinSections = [
      createReadiness(report),
      report.pins.length > 0 && [
        createSectionHeader(`Pinned on this ${HOLDER}`),
        createBox("card rows", report.pins.map(createPinRow)),
      ],
    ];
    if (IS_PAIRED) return [pinSections, await loadPhoneSections()];
    const cache = await getJson("cache", {}, signal);
    return [
      pinSections,
      createSectionHeader(
        "Disk space",
        createButton("Change limits", () => openLimitsDialog(cache)),
      ),
      createBox(
        "card-grid",
        createStatistic(
          "Pinned files",
          report.total_bytes,
          cache.pin_budget === null ? "No limit" : `Limit: ${formatBytes(cache.pin_budget)}`,
        ),
        createStatistic(
          "Recently opened files",
          cache.used_bytes,
          `Limit: ${formatBytes(cache.size)}`,
        ),
        createStatistic(
          "Free on this device",
          cache.free_disk_bytes,
          "On the disk that holds the cache",
        ),
      ),
    ];
  }
  const description = IS_PAIRED
    ? "With no network, you can browse and search the saved list of files, and open pinned files."
    : "You can always browse and search everything. Pinned files also open with no network.";
  return createReportPage({
    title: "Offline",
    description,
    loadContent,
    reloadOn: "status",
    signal,
  });
}

/** @param {PinReport} report */
function createReadiness(report) {
  const [tone, icon, title, detail] = describeReadiness(report);
  const text = createBox("grow", createElement("h2", {}, title), createHint(detail));
  return createElement(
    "div",
    { id: "readiness", class: `card row summary ${tone}` },
    createBox("avatar", createIcon(icon)),
    text,
  );
}

/**
 * @param {PinReport} report
 * @returns {[tone: string, icon: import("../ui/icons.js").IconName, title: string, detail: string]}
 */
function describeReadiness({
  pins,
  ready,
  isChecking,
  queued_file_count: queuedCount,
  missing_bytes: missingBytes,
}) {
  if (pins.length === 0)
    return [
      "neutral",
      "pin",
      "Nothing is pinned yet",
      "Open a folder's or file's details and choose “Keep offline”.",
    ];
  if (ready && pins.every((pin) => pin.thumbnails))
    return [
      "good",
      "photo",
      "Thumbnails are ready",
      "The files themselves still need their devices.",
    ];
  if (ready && pins.some((pin) => pin.thumbnails))
    return [
      "good",
      "check",
      "Ready for your trip",
      `Pinned files are on this ${HOLDER}, except where only thumbnails are pinned.`,
    ];
  if (ready)
    return ["good", "check", "Ready for your trip", `Every pinned file is on this ${HOLDER}.`];
  if (queuedCount > 0)
    return [
      "neutral",
      "download",
      "Getting ready",
      `${formatCount(queuedCount, "file")} to fetch; ${formatBytes(missingBytes)} is missing.`,
    ];
  if (isChecking)
    return [
      "neutral",
      "refresh",
      "Checking for changes",
      "The list of files has to be saved first.",
    ];
  return [
    "warning",
    "warning",
    "Not ready yet",
    `${missingBytes > 0 ? `${formatBytes(missingBytes)} is missing. ` : ""}Each pin says what it needs.`,
  ];
}

/** @param {Pin} pin */
function createPinRow(pin) {
  // A pin of one file may be that file or its folder, and the parent can be listed in both cases.
  const { listedPath = pin.path } = pin;
  const link = buildPathLink(pin.file_count === 1 ? getParentPath(listedPath) : listedPath);
  return createKeyedBox(
    pin.path,
    "pin",
    createBox(
      "row",
      createBox("avatar", createIcon("pin")),
      createBox(
        "grow",
        createElement(
          "a",
          { href: link, title: pin.path },
          createUserText(getBaseName(pin.path), "strong"),
        ),
        getParentPath(pin.path) !== "/" && createUserText(getParentPath(pin.path), "hint truncate"),
        createHint(
          pin.thumbnails && "Thumbnails of ",
          formatCount(pin.file_count, "file"),
          pin.total_bytes > 0 && ` · ${formatBytes(pin.total_bytes)}`,
        ),
      ),
      pin.ready ? createBadge("good", "Ready") : createBadge("warning", "Incomplete"),
      createButton("Unpin", () => sendJson("DELETE", "pins", { path: pin.path })),
    ),
    !pin.ready &&
      pin.total_bytes > 0 &&
      createProgressBar(pin.path, pin.total_bytes - pin.missing_bytes, pin.total_bytes),
    pin.problem && createErrorText(pin.problem),
    pin.missing.map(({ device, file_count: fileCount, bytes, error }) => [
      createElement(
        "p",
        {},
        `${formatCount(fileCount, "file")} (${formatBytes(bytes)}) needed from `,
        createUserText(device, "strong"),
      ),
      error && createHint(formatError(error)),
    ]),
  );
}

/**
 * @param {string} label
 * @param {number} byteCount
 * @param {string} note
 */
function createStatistic(label, byteCount, note) {
  return createBox(
    "card",
    createElement("p", {}, label),
    createBox("statistic", formatBytes(byteCount)),
    createHint(note),
  );
}

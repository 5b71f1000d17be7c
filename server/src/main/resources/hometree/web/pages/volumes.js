import { sendJson } from "../core/api.js";
import { formatAge, formatCount, formatError, formatInteger } from "../core/format.js";
import { DEVICES_PATH, joinPath } from "../core/paths.js";
import { buildPathLink } from "../core/router.js";
import { openClutterEditor } from "../folders/clutter-editor.js";
import {
  createBadge,
  createButton,
  createErrorText,
  createHint,
  createIconButton,
  createProgressBar,
} from "../ui/controls.js";
import { confirmAction } from "../ui/dialog.js";
import { createBox, createElement, createKeyedBox, createUserText } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";
import { showToast } from "../ui/toast.js";
import { openVersionsDialog } from "../upload/versions-dialog.js";
import { createSectionHeader } from "./report-page.js";
import { resumeSharing } from "./sharing.js";
import { openAddVolumeDialog, openVolumeSettings } from "./volume-dialogs.js";

/**
 * @param {Responses["volumes"]} response
 * @param {boolean} isOwner
 */
export function createVolumesSection({ volumes, removed_volumes: removedVolumes }, isOwner) {
  const sortedVolumes = volumes.toSorted((left, right) => Number(!left.path) - Number(!right.path));
  return [
    createSectionHeader(
      "Volumes",
      createButton("Clutter patterns", openClutterEditor),
      isOwner && createButton("Add a volume", openAddVolumeDialog, { icon: "plus" }),
    ),
    createBox(
      "card rows",
      sortedVolumes.map((volume) => createVolumeRow(volume, isOwner)),
      isOwner && removedVolumes.map(createRemovedVolumeRow),
      volumes.length === 0 &&
        createHint("Add a directory or a drive, and its files appear on every device."),
    ),
  ];
}

/**
 * @param {Volume} volume
 * @param {boolean} isOwner
 */
function createVolumeRow(volume, isOwner) {
  const { id, name, state } = volume;
  const treePath = getVolumePath(volume);
  const rescanVolume = async () => {
    await sendJson("POST", "volumes/rescan", { volume: id });
    showToast(`Rescanned ${name}`);
  };
  const confirmRemove = () =>
    confirmAction(
      `Remove “${name}” of ${volume.device}?`,
      "Its files disappear from the tree on every device. Nothing on the disk is touched, and you can restore it here.",
      "Remove volume",
      () => sendJson("DELETE", "volumes", { volume: id }),
    );
  const confirmAccept = () =>
    confirmAction(
      `Accept “${name}” as it is now?`,
      "Files that are missing from the disk disappear from the tree on every device.",
      "Accept",
      () => sendJson("POST", "volumes/accept", { volume: id }),
    );
  return createElement(
    "div",
    { class: "row volume", "data-key": id, "data-name": name },
    createBox("avatar", createIcon("drive")),
    createBox(
      "grow",
      createElement("a", { href: buildPathLink(treePath) }, createUserText(name, "strong")),
      createHint(volume.path && [createUserText(volume.path), " · "], describeState(volume)),
      isScanning(volume) &&
        createProgressBar(`Scan of ${name}`, volume.scanned_count, volume.known_count),
      volume.errors?.map(createErrorText),
      volume.path && createSharingReport(volume),
      isOwner && createExcludedRows(volume),
    ),
    isOwner && volume.managed && createButton("Versions", () => openVersionsDialog(treePath)),
    isOwner && state === "old_copy" && createButton("Accept", confirmAccept),
    volume.path && createIconButton("refresh", `Rescan ${name}`, rescanVolume),
    isOwner &&
      volume.path &&
      createIconButton("edit", `Change ${name}`, () => openVolumeSettings(volume)),
    isOwner && createIconButton("trash", `Remove ${name}`, confirmRemove),
  );
}

/** @param {Pick<Volume, "id" | "name" | "device">} volume */
function createRemovedVolumeRow({ id, name, device }) {
  return createKeyedBox(
    `removed ${id}`,
    "row removed-volume",
    createBox("avatar", createIcon("trash")),
    createBox(
      "grow",
      createUserText(name, "strong"),
      createHint("Removed from ", createUserText(device)),
    ),
    createButton("Restore", () => sendJson("POST", "volumes/restore", { volume: id })),
  );
}

/** @param {Volume} volume */
export function getVolumePath({ portable, device, name }) {
  return joinPath(portable ? DEVICES_PATH : joinPath(DEVICES_PATH, device), name);
}

/** @param {Volume} volume */
function createExcludedRows(volume) {
  const paths = volume.ignored?.find(({ reason }) => reason === "excluded")?.paths ?? [];
  return paths.map((path) =>
    createKeyedBox(
      `excluded ${path}`,
      "row excluded-directory",
      createHint("Not shared: ", createUserText(path)),
      createButton("Share again", () => resumeSharing(joinPath(getVolumePath(volume), path)), {
        variant: "quiet",
      }),
    ),
  );
}

/**
 * Says what the scan has left out, and who can read the rest.
 * @param {Volume} volume
 */
function createSharingReport({
  ignored = [],
  readable_by: readers = [],
  include_credentials: includesCredentials,
}) {
  const ignoredCount = ignored.reduce((sum, group) => sum + group.count, 0);
  return [
    createHint("Readable by ", createUserText(readers.join(", ")), " and paired phones"),
    includesCredentials && createBadge("warning", "Includes passwords and keys"),
    ignoredCount > 0 &&
      createElement(
        "details",
        { class: "ignored-paths", "data-key": "ignored" },
        createElement("summary", {}, `${formatCount(ignoredCount, "item")} left out`),
        createIgnoredGroups(ignored),
      ),
  ];
}

/** @param {NonNullable<Volume["ignored"]>} ignored */
export function createIgnoredGroups(ignored) {
  return ignored.map(({ reason, description, count, paths }) => [
    createElement(
      "p",
      { class: "strong" },
      reason === "excluded" ? "Not shared" : formatError(description),
    ),
    createHint(
      createUserText(paths.join(", ")),
      count > paths.length && ` and ${formatInteger(count - paths.length)} more`,
    ),
  ]);
}

/** @param {Volume} volume */
function isScanning(volume) {
  return volume.state === "scanning" || (volume.state === "remote" && "scanned_count" in volume);
}

/** @param {Volume} volume */
function describeScan({ scanned_count: scannedCount, known_count: knownCount }) {
  const total = knownCount > scannedCount ? `of about ${formatInteger(knownCount)}` : "so far";
  return `${formatCount(scannedCount, "item")} ${total}`;
}

/** @param {Volume} volume */
function describeState(volume) {
  switch (volume.state) {
    case "remote":
      if (isScanning(volume)) return `Scanning on ${volume.device}: ${describeScan(volume)}`;
      return volume.portable
        ? `Portable drive, last attached to ${volume.device}`
        : `On ${volume.device}`;
    case "waiting":
      return "Waiting to scan";
    case "scanning":
      return `Scanning: ${describeScan(volume)}`;
    case "reading_dates":
      return `Reading the dates of ${formatCount(volume.pending_capture_date_count, "photo or video", "photos and videos")}`;
    case "idle":
      return `${formatCount(volume.known_count, "item")}${volume.last_scan ? `, scanned ${formatAge(volume.last_scan)}` : ""}`;
    case "unavailable":
      return "Not attached";
    case "old_copy":
      return "This looks like an older copy of the disk, so the scan has stopped";
    case "failed":
      return "The scan failed";
  }
}

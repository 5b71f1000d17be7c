// What is backed up, what has no current copy, and what a retired device has taken with it.
import { IS_PAIRED, getJson, sendJson } from "../core/api.js";
import { formatBytes, formatCount, formatTime } from "../core/format.js";
import { liveState } from "../core/live.js";
import { buildEntryLink, buildPathLink } from "../core/router.js";
import {
  createBadge,
  createButton,
  createEmptyState,
  createErrorText,
  createHint,
} from "../ui/controls.js";
import { createBox, createElement, createKeyedBox, createUserText } from "../ui/dom.js";
import { openRemoveBackupDialog, openRestoreDialog } from "./backup-dialogs.js";
import { createReportPage, createSectionHeader } from "./report-page.js";

/** @type {Record<Backup["state"], [tone: "good" | "warning" | "neutral", text: string]>} */
const BADGES = {
  current: ["good", "Current"],
  incomplete: ["warning", "Incomplete"],
  removed: ["neutral", "Stopped"],
};

/**
 * @param {URLSearchParams} _parameters
 * @param {AbortSignal} signal
 */
export function createBackupsPage(_parameters, signal) {
  async function loadContent() {
    const [{ backups }, lost] = await Promise.all([
      getJson("backups", {}, signal),
      getJson("backups/lost", {}, signal),
    ]);
    return [
      backups.length > 0
        ? createBox("card rows", backups.map(createBackupRow))
        : createEmptyState(
            "archive",
            "Nothing is backed up",
            createHint("On a computer, open a folder's details and choose “Back up”."),
          ),
      lost.total_count > 0 && createLostSection(lost),
    ];
  }
  return createReportPage({
    title: "Backups",
    description:
      "A backed-up file opens while its device is away, and its earlier versions can be restored.",
    loadContent,
    reloadOn: "change",
    pauseFactor: 9,
    signal,
  });
}

/** @param {Backup} backup */
function createBackupRow(backup) {
  const { path, to, host, version_count: versionCount, damaged_count: damagedCount } = backup;
  const isHost = host === liveState.status?.device_name;
  return createKeyedBox(
    `${path}\n${to}`,
    "pin",
    createBox(
      "row",
      createBox(
        "grow",
        createElement("a", { href: buildPathLink(path) }, createUserText(path, "strong")),
        createHint(
          `${formatCount(backup.file_count, "file")} · ${formatBytes(backup.byte_count)} · to `,
          createUserText(to),
          !backup.reachable && " (not reachable now)",
        ),
        createHint(
          `${formatCount(versionCount, "earlier version")} · ${formatBytes(backup.version_bytes)} · kept for ${formatCount(backup.keep_days, "day")}`,
        ),
      ),
      createBadge(...BADGES[backup.state]),
    ),
    backup.problem && createErrorText(backup.problem),
    damagedCount > 0 &&
      createErrorText(
        `${formatCount(damagedCount, "damaged copy", "damaged copies")}. Those of current files are fetched again.`,
      ),
    backup.expiry_suspended &&
      createErrorText(
        `${formatCount(backup.unaccepted_count, "file")} were overwritten or deleted, so no version expires. Restore them, or accept the changes on “${host}”.`,
      ),
    backup.missing.map(createMissingFiles),
    !IS_PAIRED &&
      createBox(
        "button-row",
        createButton("Restore", () => openRestoreDialog(backup), { icon: "download" }),
        isHost &&
          backup.expiry_suspended &&
          createButton("Accept the changes", () =>
            sendJson("POST", "backups/accept", { path, to }),
          ),
        backup.state === "removed" &&
          createButton("Resume", () => sendJson("PUT", "backups", { path, to })),
        isHost && createButton("Verify", () => sendJson("POST", "backups/verify", { path, to })),
        createButton("Remove", () => openRemoveBackupDialog(backup), { icon: "trash" }),
      ),
  );
}

/** @param {Backup["missing"][number]} files */
function createMissingFiles(files) {
  return createElement(
    "details",
    {},
    createElement(
      "summary",
      {},
      `No current copy of ${formatCount(files.file_count, "file")} (${formatBytes(files.byte_count)}) of `,
      createUserText(files.device, "strong"),
      ` since ${formatTime(files.since)}${files.reachable ? "" : ". It is not reachable"}`,
    ),
    files.example_paths.map((path) => createHint(createUserText(path))),
  );
}

/** @param {LostFiles} lost */
function createLostSection({ entries, total_count: fileCount, byte_count: byteCount }) {
  return [
    createSectionHeader("No backup or copy"),
    createHint(
      `${formatCount(fileCount, "file")} (${formatBytes(byteCount)}) of retired devices, with no copy and no backup on an active device. A pin may still hold some: download them there before you remove it.`,
    ),
    createBox(
      "card rows",
      entries.map(
        ({ id, path = "/", has_older_version: hasOlderVersion, detached_backups: drives }) =>
          createBox(
            "row",
            createElement(
              "a",
              { class: "grow", href: buildEntryLink(path, id) },
              createUserText(path),
            ),
            hasOlderVersion && createBadge("neutral", "An older version is backed up"),
            drives.length > 0 &&
              createHint(
                "Backed up on ",
                createUserText(drives.join(", ")),
                ". Attach it to another device.",
              ),
          ),
      ),
    ),
    fileCount > entries.length && createHint("“hometree backup lost” lists them all."),
  ];
}

import { IS_PAIRED, sendJson } from "../core/api.js";
import { DEVICES_PATH, isWithin } from "../core/paths.js";
import { buildLink } from "../core/router.js";
import { confirmDeleteFolder, openLinkDialog, openMoveDialog } from "../folders/folder-actions.js";
import { openRuleEditor } from "../folders/rule-editor.js";
import { confirmStopSharing } from "../pages/sharing.js";
import { downloadArchive } from "../preview/archive.js";
import { downloadFile } from "../preview/content.js";
import { createOpenButton, createRevealButton } from "../preview/open-in-program.js";
import { describeAvailability } from "../ui/availability.js";
import { openAddBackupDialog } from "../pages/backup-dialogs.js";
import { createButton } from "../ui/controls.js";
import { createBox, createElement } from "../ui/dom.js";
import { getPendingLabel } from "../ui/edit-confirmation.js";
import { createIcon } from "../ui/icons.js";
import { showToast } from "../ui/toast.js";
import { hasAttributes } from "./fields.js";

/**
 * Creates the availability line and the buttons of the details panel.
 * @param {Details} details
 * @param {PinReport} pins
 * @param {string} [parentPath] of the listing that shows the entry
 */
export function createEntryActions(details, pins, parentPath) {
  const { path, type } = details;
  const { icon, detail } = describeAvailability(details);
  return [
    details.device &&
      createElement(
        "p",
        { class: `availability ${details.availability}` },
        createIcon(icon),
        detail,
      ),
    details.pending &&
      createElement(
        "a",
        { class: "availability offline", href: buildLink("pins") },
        createIcon("refresh"),
        `${getPendingLabel()}: edited on this phone, not delivered yet`,
      ),
    details.conflicts.length > 0 &&
      createElement(
        "a",
        { class: "availability offline", href: buildLink("conflicts") },
        createIcon("conflict"),
        "Edited on two devices at once",
      ),
    createBox(
      "button-row",
      createOpenButton(details),
      hasAttributes(details) && createRevealButton(details),
      type === "file" &&
        createButton("Download", () => downloadFile(details), { icon: "download" }),
      type === "directory" &&
        createButton("Download", () => downloadDirectory(details, parentPath), {
          icon: "download",
        }),
      type !== "symlink" && createPinButtons(details, pins),
      type === "directory" &&
        !IS_PAIRED &&
        createButton("Back up", () => openAddBackupDialog(path), { icon: "archive" }),
      hasAttributes(details) &&
        createButton("Add to folder", () => openLinkDialog([details]), {
          icon: "newFolder",
          requires: "edit",
        }),
      type === "directory" &&
        isWithin(path, DEVICES_PATH) &&
        createElement(
          "a",
          { class: "button", href: buildLink("storage", { path }) },
          createIcon("storage"),
          "Space used",
        ),
      !IS_PAIRED &&
        type === "directory" &&
        details.availability === "local" &&
        hasAttributes(details) &&
        createButton("Stop sharing", () => confirmStopSharing(details), { icon: "cloudOff" }),
      details.rule !== undefined && [
        createButton("Edit folder", () => openRuleEditor({ folder: details }), {
          icon: "edit",
          requires: "household",
        }),
        createButton("New subfolder", () => openRuleEditor({ parent: details }), {
          icon: "newFolder",
          requires: "household",
        }),
        createButton("Move", () => openMoveDialog(details), {
          icon: "move",
          requires: "household",
        }),
        createButton("Delete", () => confirmDeleteFolder(details), {
          icon: "trash",
          requires: "household",
        }),
      ],
    ),
  ];
}

/**
 * @param {Details} details
 * @param {PinReport} report
 */
function createPinButtons({ id, path, type }, { pins }) {
  const pin = pins.find((pin) => pin.path === path || (pin.listedPath && pin.entryId === id));
  const addPin = async (/** @type {boolean} */ thumbnails) => {
    await sendJson("PUT", "pins", {
      path: pin?.path ?? path,
      thumbnails,
      id: IS_PAIRED ? id : undefined,
    });
    showToast("Pinned. “Offline” shows when it is ready.");
  };
  const removePin = async () => {
    await sendJson("DELETE", "pins", { path: pin?.path });
    showToast("Unpinned");
  };
  return [
    (!pin || pin.thumbnails) && createButton("Keep offline", () => addPin(false), { icon: "pin" }),
    !pin &&
      type === "directory" &&
      createButton("Keep thumbnails only", () => addPin(true), { icon: "photo" }),
    pin && createButton(pin.thumbnails ? "Unpin thumbnails" : "Unpin", removePin, { icon: "pin" }),
  ];
}

/**
 * Below a virtual folder, a disk directory omits the hidden entries that it has at its own path.
 * @param {Details} details
 * @param {string} [parent]
 */
async function downloadDirectory({ id, path }, parent = DEVICES_PATH) {
  const isLinked =
    isWithin(path, DEVICES_PATH) && !isWithin(parent, DEVICES_PATH) && parent !== "/";
  await downloadArchive(
    isLinked ? await sendJson("POST", "archive/selections", {}, { ids: [id], parent }) : { id },
  );
}

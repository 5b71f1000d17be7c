// What a paired phone has stored, whether the browser may delete it, and the edits that are not delivered.
import { formatAge, formatBytes, formatCount } from "../core/format.js";
import { liveState, notifyChange } from "../core/live.js";
import { describeField } from "../details/fields.js";
import { phoneState } from "../offline/background.js";
import { deleteEdits, isWaiting, readEdits } from "../offline/outbox.js";
import { exportEdits, importEdits } from "../offline/outbox-file.js";
import { isSecured } from "../offline/outbox-store.js";
import { estimateStorage, refreshStorageState, storageState } from "../offline/storage-manager.js";
import { syncProgress } from "../offline/tree-download.js";
import { loadManifest } from "../offline/tree-sync.js";
import {
  createBadge,
  createButton,
  createErrorText,
  createField,
  createHint,
  createProgressBar,
} from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createBox, createElement, createKeyedBox, createUserText } from "../ui/dom.js";
import { getPendingLabel } from "../ui/edit-confirmation.js";
import { saveFile } from "../ui/save-file.js";
import { showToast } from "../ui/toast.js";
import { createSectionHeader } from "./report-page.js";

export async function loadPhoneSections() {
  const [manifest, edits, registration, { usedBytes }] = await Promise.all([
    loadManifest(),
    readEdits(),
    navigator.serviceWorker?.getRegistration(),
    estimateStorage(),
    refreshStorageState(),
  ]);
  const { storedCount, totalCount } = syncProgress;
  const undelivered = edits.filter((edit) => edit.deliveredMillis === undefined);
  const unsecuredCount = edits.filter((edit) => !isSecured(edit)).length;
  const retainedCount = unsecuredCount - undelivered.length;
  return [
    createSectionHeader("On this phone"),
    createElement(
      "div",
      { id: "phone-storage", class: "card stack" },
      createElement(
        "strong",
        {},
        manifest
          ? `The list of files was saved ${formatAge(new Date(manifest.syncMillis).toISOString())}`
          : "The list of files is not saved yet",
      ),
      storedCount < totalCount &&
        createProgressBar("Saving the list of files", storedCount, totalCount),
      !liveState.errorCode && [...phoneState.errors.values()].map(createErrorText),
      registration?.active
        ? createHint(
            "This page opens without a network, and syncs only while it is open.",
            usedBytes !== undefined && ` It uses ${formatBytes(usedBytes)}.`,
          )
        : createHint(
            "This page cannot start without a network until the phone trusts the ",
            createElement("a", { href: "v1/lan/authority.crt" }, "device's certificate"),
            ".",
          ),
      createHint(
        storageState.isPersistent
          ? "The browser has promised to keep this data until you clear it."
          : "The browser may delete this data, with any pending edits, when space is low or the page is unused for a long time. Adding the page to the home screen makes that less likely.",
      ),
    ),
    createSectionHeader(
      "Edits that are not delivered",
      unsecuredCount > 0 && createButton("Export", saveEditsFile, { icon: "download" }),
      createButton("Import", openImportDialog, { requires: "edit" }),
    ),
    createBox(
      "card rows",
      undelivered.length > 0 ? undelivered.map(createEditRow) : createHint("None."),
    ),
    retainedCount > 0 &&
      createHint(
        `This phone also keeps ${formatCount(retainedCount, "delivered edit")} that no second device has confirmed yet.`,
      ),
  ];
}

async function saveEditsFile() {
  const blob = new Blob([await exportEdits()], { type: "application/json" });
  saveFile(URL.createObjectURL(blob), "hometree-edits.json");
}

function openImportDialog() {
  const input = createElement("input", { id: "edits-file", type: "file", required: true });
  async function importFile() {
    const [file] = input.files ?? [];
    if (!file) return;
    showToast(`Imported ${formatCount(await importEdits(file), "new edit")}`);
    notifyChange();
  }
  openDialog({
    title: "Import edits",
    content: createField(
      "Exported file",
      input,
      "An edit that was already delivered does not count again.",
    ),
    submit: { label: "Import", action: importFile },
  });
}

/** @param {QueuedEdit} edit */
function createEditRow({ sequence, deliveryId, name, request, error }) {
  const isEditWaiting = isWaiting({ deliveryId });
  return createKeyedBox(
    String(sequence),
    "row queued-edit",
    createBox(
      "grow",
      createUserText(name, "strong"),
      createHint(createUserText(describeRequest(request))),
      error && createErrorText(error),
      isEditWaiting &&
        createHint(
          "It builds on a change that no connected device has. Switch on all devices, or retire any that is lost.",
        ),
    ),
    error || isEditWaiting
      ? createButton("Discard", () => deleteEdits([sequence]).then(notifyChange))
      : createBadge("warning", getPendingLabel()),
  );
}

/** @param {QueuedEdit["request"]} request */
function describeRequest({
  action,
  folder,
  set = {},
  add_tags: added = [],
  remove_tags: removed = [],
}) {
  if (action === "create_folder") return "New folder";
  if (action !== "annotate") return `${action === "link" ? "Add to" : "Remove from"} ${folder}`;
  return [
    ...Object.entries(set).map(
      ([field, value]) => `${describeField(field)}: ${value || "removed"}`,
    ),
    ...added.map((tag) => `Tag: ${tag}`),
    ...removed.map((tag) => `Tag: ${tag} removed`),
  ].join(", ");
}

// Shows the progress and the failures of uploads, on every page.
import { formatBytes, formatCount } from "../core/format.js";
import { getParentPath, isWithin } from "../core/paths.js";
import { buildPathLink } from "../core/router.js";
import { coalesceCalls } from "../core/tasks.js";
import { createButton, createErrorText, createHint, createProgressBar } from "../ui/controls.js";
import { createBox, createElement, createUserText, updateChildren } from "../ui/dom.js";
import { clearUploads, retryFailures, uploadEvents, uploadState } from "./upload-queue.js";

const MAX_LISTED_FILES = 20;
const RENDER_INTERVAL_MILLIS = 100;

export function createUploadPanel() {
  const panel = createElement("aside", {
    id: "uploads",
    class: "card",
    "aria-label": "Uploads",
    hidden: true,
  });
  function renderPanel() {
    const { pendingCount, addedCount, knownCount, failures } = uploadState;
    panel.hidden = pendingCount + addedCount + knownCount + failures.length === 0;
    updateChildren(panel, !panel.hidden && createContent());
  }
  uploadEvents.addEventListener("change", coalesceCalls(renderPanel, RENDER_INTERVAL_MILLIS));
  return panel;
}

function createContent() {
  const { pendingCount, completedBytes, totalBytes, directory, waitReason, failures } = uploadState;
  const isRunning = pendingCount > 0;
  const storedCount = uploadState.addedCount + uploadState.knownCount;
  return [
    createElement("p", { class: "strong", role: "status" }, describeCounts()),
    // The link must not suggest that files are there which are all elsewhere.
    (isRunning || failures.length > 0 || storedCount > uploadState.knownPaths.length) &&
      createElement("a", { href: buildPathLink(directory) }, createUserText(directory)),
    isRunning && createProgressBar("Upload", completedBytes, totalBytes),
    isRunning &&
      createHint(
        waitReason
          ? `Waiting. ${waitReason}`
          : `${formatBytes(completedBytes)} of ${formatBytes(totalBytes)}. Keep this page open.`,
      ),
    createBox(
      "upload-failures",
      failures
        .slice(0, MAX_LISTED_FILES)
        .map(({ item, reason }) => createErrorText(`“${item.name}”: ${reason}`)),
    ),
    createBox(
      "upload-failures",
      uploadState.knownPaths
        .slice(0, MAX_LISTED_FILES)
        .map(({ name, path }) =>
          createElement(
            "p",
            {},
            createUserText(`“${name}”`),
            " is at ",
            createElement("a", { href: buildPathLink(getParentPath(path)) }, createUserText(path)),
          ),
        ),
    ),
    createBox(
      "upload-actions",
      !isRunning &&
        failures.some(({ item }) => item.content) &&
        createButton("Try again", retryFailures),
      createButton(isRunning ? "Cancel" : "Close", clearUploads),
    ),
  ];
}

function describeCounts() {
  const { pendingCount, addedCount, knownCount, failures, unlistedCount } = uploadState;
  const elsewhereCount = uploadState.knownPaths.filter(
    ({ path }) => !isWithin(path, uploadState.directory),
  ).length;
  const failedCount = failures.length + unlistedCount;
  return [
    pendingCount > 0 && `Uploading ${formatCount(pendingCount, "file")}`,
    addedCount > 0 && `${formatCount(addedCount, "file")} added`,
    knownCount > elsewhereCount &&
      `${formatCount(knownCount - elsewhereCount, "file")} already there`,
    elsewhereCount > 0 && `${formatCount(elsewhereCount, "file")} already in another folder`,
    failedCount > 0 && `${formatCount(failedCount, "file")} not uploaded`,
  ]
    .filter(Boolean)
    .join(" · ");
}

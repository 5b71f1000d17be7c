// Shows the progress and the failures of uploads, on every page.
import { formatBytes, formatCount } from "../core/format.js";
import { buildPathLink } from "../core/router.js";
import { coalesceCalls } from "../core/tasks.js";
import { createButton, createErrorText, createHint, createProgressBar } from "../ui/controls.js";
import { createBox, createElement, createUserText, updateChildren } from "../ui/dom.js";
import { clearUploads, retryFailures, uploadEvents, uploadState } from "./upload-queue.js";

const MAX_LISTED_FAILURES = 20;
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
  return [
    createElement("p", { class: "strong", role: "status" }, describeCounts()),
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
        .slice(0, MAX_LISTED_FAILURES)
        .map(({ item, reason }) => createErrorText(`“${item.name}”: ${reason}`)),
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
  const { pendingCount, addedCount, knownCount, failures } = uploadState;
  return [
    pendingCount > 0 && `Uploading ${formatCount(pendingCount, "file")}`,
    addedCount > 0 && `${formatCount(addedCount, "file")} added`,
    knownCount > 0 && `${formatCount(knownCount, "file")} already there`,
    failures.length > 0 && `${formatCount(failures.length, "file")} not uploaded`,
  ]
    .filter(Boolean)
    .join(" · ");
}

import { formatBytes, formatInteger } from "../core/format.js";
import { notifyChange } from "../core/live.js";
import { createAvailabilityMark } from "../ui/availability.js";
import { createEmptyState, createHint, createIconButton } from "../ui/controls.js";
import { showModal } from "../ui/dialog.js";
import { createBox, createElement, createUserText, updateChildren } from "../ui/dom.js";
import { downloadFile } from "./content.js";
import { canOpenInProgram, getOpenLabel, openInProgram } from "./open-in-program.js";
import { createPreviewStage } from "./preview-stage.js";

const MIN_SWIPE_PIXELS = 60;

/**
 * Opens the full-screen preview, which shows the entries passed to `showEntry`.
 * `handleClose` reports the user's request to close it, and is not called for `close`.
 * @param {{moveSelection: (step: number) => void, openDetails: () => void, handleClose: () => void}} handlers
 */
export function openPreview({ moveSelection, openDetails, handleClose }) {
  const header = createElement("header");
  const lifetime = new AbortController();
  const {
    element: stage,
    showEntry: showContent,
    showNotice,
  } = createPreviewStage(lifetime.signal);
  const previousButton = createIconButton("previous", "Previous", () => moveSelection(-1), {
    id: "preview-previous",
    "data-repeatable": true,
  });
  const nextButton = createIconButton("next", "Next", () => moveSelection(1), {
    id: "preview-next",
    "data-repeatable": true,
  });
  const dialog = createElement(
    "dialog",
    { class: "preview", "aria-label": "Preview" },
    header,
    stage,
    previousButton,
    nextButton,
  );
  const close = () => {
    lifetime.abort();
    dialog.close();
  };
  let swipeStartX = /** @type {number | undefined} */ (undefined);

  /**
   * @param {Entry} entry
   * @param {number} index
   * @param {number} totalCount
   */
  function showEntry(entry, index, totalCount) {
    const position = `${formatInteger(index + 1)} of ${formatInteger(totalCount)}`;
    updateChildren(
      header,
      createIconButton("close", "Close", handleClose),
      createBox(
        "grow",
        createUserText(entry.name, "strong truncate"),
        createHint(`${position} · ${formatBytes(entry.size)}`),
      ),
      createBox("row", entry.availability === "offline" && createAvailabilityMark(entry)),
      createIconButton("open", getOpenLabel(entry), () => openInProgram(entry), {
        hidden: !canOpenInProgram(entry),
      }),
      createIconButton("download", "Download", () => downloadFile(entry), {
        hidden: entry.type !== "file",
      }),
      createIconButton("info", "Details", openDetails),
    );
    previousButton.hidden = index === 0;
    nextButton.hidden = index === totalCount - 1;
    showContent(entry);
  }

  /**
   * Reports that the entry has left the listing.
   * @param {number} nextIndex
   * @param {number} totalCount
   */
  function showUnlisted(nextIndex, totalCount) {
    updateChildren(header, createIconButton("close", "Close", handleClose));
    previousButton.hidden = nextIndex === 0;
    nextButton.hidden = nextIndex >= totalCount;
    showNotice(
      createEmptyState(
        "warning",
        "This file is no longer here",
        createHint(
          "It was deleted or moved, is no longer shared, or has stopped matching the rule.",
        ),
      ),
    );
  }

  dialog.addEventListener("keydown", (event) => {
    if (event.target instanceof HTMLMediaElement || event.altKey) return;
    if (event.key === "ArrowLeft") moveSelection(-1);
    if (event.key === "ArrowRight") moveSelection(1);
  });
  stage.addEventListener(
    "touchstart",
    (event) => {
      const isSwipe =
        event.touches.length === 1 &&
        visualViewport?.scale === 1 &&
        event.target instanceof HTMLImageElement;
      swipeStartX = isSwipe ? event.touches[0]?.clientX : undefined;
    },
    { passive: true },
  );
  stage.addEventListener("touchend", (event) => {
    const endX = event.changedTouches[0]?.clientX;
    if (swipeStartX === undefined || endX === undefined) return;
    if (Math.abs(swipeStartX - endX) >= MIN_SWIPE_PIXELS)
      moveSelection(Math.sign(swipeStartX - endX));
  });
  dialog.addEventListener("close", () => {
    if (!lifetime.signal.aborted) handleClose();
    lifetime.abort();
    // Reading a file caches it, which changes its availability.
    notifyChange();
  });
  showModal(dialog);
  return { showEntry, showUnlisted, close };
}

// Shows one file's content, and tries again by itself when the cause of a failure may have passed.
import { ApiError, getJson, hasErrorCode } from "../core/api.js";
import { getFileType } from "../core/file-types.js";
import { formatError } from "../core/format.js";
import { notifyChange, subscribe } from "../core/live.js";
import { getLocation } from "../core/paths.js";
import { coalesceCalls } from "../core/tasks.js";
import { describeUnavailableOwner } from "../ui/availability.js";
import { createButton, createEmptyState, createHint } from "../ui/controls.js";
import { createBox, createElement } from "../ui/dom.js";
import { createThumbnail } from "../ui/thumbnails.js";
import { downloadFile, readPrefix } from "./content.js";
import { canOpenInProgram, createOpenButton } from "./open-in-program.js";
import { createViewer } from "./viewers.js";

/** @param {AbortSignal} signal aborted when the preview closes */
export function createPreviewStage(signal) {
  const element = createElement("div", { class: "preview-stage", tabindex: -1, autofocus: true });
  let shownEntry = /** @type {Entry | null} */ (null);
  let attempt = new AbortController();
  let hasFailed = false;
  let needsOwner = false;
  /** Whether a device or drive has left or returned since the latest attempt started. */
  let hasConnectionChanged = false;
  /** The position in `entry`, which a new revision or a successor at its location keeps. */
  let position = createPosition(null);

  /** @param {Entry} entry */
  function showEntry(entry) {
    const previous = shownEntry;
    shownEntry = entry;
    if (entry.id !== previous?.id || entry.revision !== previous.revision) {
      const isSameFile =
        position.entry &&
        (entry.id === position.entry.id ||
          (!previous && getLocation(entry) === getLocation(position.entry)));
      position = isSameFile ? { ...position, entry } : createPosition(entry);
      loadViewer(entry);
    } else if ((entry.availability === "offline") !== (previous.availability === "offline"))
      handleConnectionChange();
  }

  /** @param {HTMLElement} notice replaces the shown entry */
  function showNotice(notice) {
    if (!shownEntry) return;
    shownEntry = null;
    attempt.abort();
    replaceContent(notice);
    element.focus();
  }

  /** An owner that stalls can fail a read and recover without ever having been disconnected. */
  const probeOwner = coalesceCalls(async () => {
    if (!needsOwner || !shownEntry) return;
    const { signal } = attempt;
    const isReadable = await checkReadable(shownEntry, signal).catch(() => false);
    if (!isReadable || signal.aborted) return;
    handleConnectionChange();
    notifyChange();
  });

  /** @param {...Node} nodes */
  function replaceContent(...nodes) {
    const media = element.querySelector("video, audio");
    element.replaceChildren(...nodes);
    // A removed element keeps its transfer, even a failed one, for the next element with that URL.
    media?.removeAttribute("src");
    if (media instanceof HTMLMediaElement) media.load();
  }

  function handleConnectionChange() {
    hasConnectionChanged = true;
    if (hasFailed && shownEntry) loadViewer(shownEntry);
  }

  /** @param {Entry} entry */
  async function loadViewer(entry) {
    attempt.abort();
    const { signal } = (attempt = new AbortController());
    hasFailed = needsOwner = hasConnectionChanged = false;
    replaceContent(createThumbnail(entry));
    element.focus();

    /** @param {unknown} error */
    function showFailure(error) {
      if (signal.aborted) return;
      hasFailed = true;
      needsOwner = hasErrorCode(error, "owner_unreachable");
      replaceContent(createFailure(entry, error, () => loadViewer(entry)));
      if (hasConnectionChanged) loadViewer(entry);
    }

    try {
      const viewer = await createViewer(entry, signal, (event) =>
        diagnoseError(entry, event).catch(showFailure),
      );
      if (!signal.aborted) showViewer(viewer);
    } catch (error) {
      showFailure(error);
    }
  }

  /** @param {HTMLElement} viewer */
  function showViewer(viewer) {
    element.replaceChildren(viewer);
    if (position.isPaused) element.querySelector("video, audio")?.removeAttribute("autoplay");
    if (!viewer.matches(".text-viewer")) return;
    viewer.scrollTop = position.scrollTop;
    // The keys scroll the element that has the focus.
    if (document.activeElement === element) viewer.focus();
  }

  /** @param {Event} event */
  function savePosition({ target, type }) {
    if (!(target instanceof HTMLMediaElement)) {
      if (target instanceof Element && target.matches(".text-viewer"))
        position.scrollTop = target.scrollTop;
    } else if (type === "play" || type === "pause")
      position.isPaused = target.paused && !target.error;
    else position.playbackSeconds = target.currentTime;
  }

  /** @param {Event} event */
  function restorePlaybackTime({ target }) {
    if (target instanceof HTMLMediaElement && position.playbackSeconds > 0)
      target.currentTime = position.playbackSeconds;
  }

  // These events do not bubble.
  for (const type of ["timeupdate", "seeking", "play", "pause", "scroll"])
    element.addEventListener(type, savePosition, { capture: true });
  element.addEventListener("loadedmetadata", restorePlaybackTime, { capture: true });
  subscribe("connection", handleConnectionChange, signal);
  subscribe("status", probeOwner, signal);
  signal.addEventListener("abort", () => {
    attempt.abort();
    replaceContent();
  });
  return { element, showEntry, showNotice };
}

/** @param {Entry | null} entry */
function createPosition(entry) {
  return { entry, scrollTop: 0, playbackSeconds: 0, isPaused: false };
}

/**
 * @param {Entry} entry
 * @param {AbortSignal} signal
 */
async function checkReadable(entry, signal) {
  // The first byte alone may be cached.
  if ((await getJson("stat", { id: entry.id }, signal)).availability === "offline") return false;
  await readPrefix(entry, 1, signal);
  return true;
}

/**
 * Rejects with the cause of an element's `error` event, which does not include the response.
 * @param {Entry} entry
 * @param {Event} event
 */
async function diagnoseError(entry, { target }) {
  const { availability } = await getJson("stat", { id: entry.id });
  if (availability === "offline")
    throw new ApiError("owner_unreachable", `it needs ${describeUnavailableOwner(entry.device)}`);
  if (target instanceof HTMLMediaElement && target.error?.code === MediaError.MEDIA_ERR_NETWORK)
    throw new Error("The transfer was interrupted.");
  throw new ApiError("unsupported_media", "");
}

/**
 * @param {Entry} entry
 * @param {unknown} error
 * @param {() => unknown} retry
 */
function createFailure(entry, error, retry) {
  const isUnreachable = hasErrorCode(error, "owner_unreachable");
  const explanation = createHint(formatError(error));
  const notice = hasErrorCode(error, "unsupported_media")
    ? createEmptyState(
        getFileType(entry),
        "This browser cannot show the file",
        explanation,
        createOpenButton(entry),
        createButton("Download", () => downloadFile(entry), {
          icon: "download",
          variant: canOpenInProgram(entry) ? undefined : "primary",
        }),
      )
    : createEmptyState(
        isUnreachable ? "cloudOff" : "warning",
        isUnreachable ? `This file needs ${entry.device}` : "Cannot open this file",
        explanation,
        createButton("Try again", retry, { icon: "refresh" }),
      );
  return createBox("preview-failure", createThumbnail(entry), notice);
}

import { ApiError, getJson, ignoreErrorCode } from "../core/api.js";
import { getFileType, isBrowserImage, mayBeVideoOrCode } from "../core/file-types.js";
import { formatBytes } from "../core/format.js";
import { createEmptyState, createHint } from "../ui/controls.js";
import { createBox, createElement } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";
import { loadPreviewUrl, readPrefix } from "./content.js";
import { decodeText } from "./text-decoding.js";

const MAX_TEXT_BYTES = 256_000;

/**
 * Creates the element that shows `entry`; rejects if its content cannot be read or shown.
 * @param {Entry} entry
 * @param {AbortSignal} signal
 * @param {(event: Event) => unknown} onerror called if the element fails later
 * @returns {Promise<HTMLElement>}
 */
export async function createViewer(entry, signal, onerror) {
  // A display name may lack the extension, which the path on disk has.
  const listedType = getFileType(entry);
  const mayHaveSubtype =
    ["document", "code", "other"].includes(listedType) ||
    (listedType === "photo" && !isBrowserImage(entry));
  const diskEntry = mayHaveSubtype ? await getJson("stat", { id: entry.id }, signal) : entry;
  const type = getFileType(diskEntry);
  if (type === "directory") return createEmptyState(type, "This is a folder");
  if (type === "symlink") return createEmptyState(type, "This is a symbolic link");
  if (type === "photo" && !isBrowserImage(diskEntry)) {
    // Without a decoder on the devices, the original is tried: Safari decodes more formats.
    const src = await loadPreviewUrl(entry, signal).catch(ignoreErrorCode("unsupported_media"));
    if (src) return createElement("img", { class: "viewer", src, alt: entry.name });
  }
  // The server infers the kind from the name and size, but a preview has the bytes.
  const isAmbiguous = mayBeVideoOrCode(diskEntry);
  const isText = isAmbiguous || type === "text" || type === "code" || type === "other";
  const { url, bytes, isTruncated } = await readPrefix(entry, isText ? MAX_TEXT_BYTES : 1, signal);
  if (bytes.length === 0) return createEmptyState(type, "This file is empty");
  const text = isText ? decodeText(bytes, isTruncated) : null;
  const contentType = text === null ? "video" : "code";
  switch (isAmbiguous ? contentType : type) {
    case "photo":
      // In an img element, an SVG file runs no script and loads no resource.
      return createElement("img", {
        class: "viewer",
        src: url,
        alt: entry.name,
        onerror,
        onload: addBackdrop,
      });
    case "video":
      return createElement("video", {
        class: "viewer",
        src: url,
        controls: true,
        autoplay: true,
        playsinline: true,
        onerror,
      });
    case "audio":
      return createBox(
        "viewer audio-viewer",
        createIcon("audio"),
        createElement("audio", { src: url, controls: true, autoplay: true, onerror }),
      );
    case "pdf":
      if (!navigator.pdfViewerEnabled) break;
      // A sandbox would disable the PDF viewer; the response's own policy forbids scripts.
      return createElement("iframe", { class: "viewer", src: url, title: entry.name });
    case "html":
      // Without this flag the frame bypasses the service worker. The response's own policy, which a
      // pin stores too, makes the origin opaque.
      return createElement("iframe", {
        class: "viewer",
        sandbox: "allow-same-origin",
        src: url,
        title: entry.name,
      });
  }
  if (text === null) throw new ApiError("unsupported_media", "");
  return createElement(
    "div",
    { class: "viewer text-viewer", tabindex: 0 },
    createElement("pre", {}, text),
    isTruncated &&
      createHint(
        `This is the first ${formatBytes(MAX_TEXT_BYTES)}. Download the file to read the rest.`,
      ),
  );
}

/**
 * Shrinks an image's element to the picture, whose transparent parts then show its background.
 * @param {Event} event
 */
function addBackdrop({ target }) {
  const image = /** @type {HTMLImageElement} */ (target);
  image.style.setProperty("--aspect-ratio", String(image.naturalWidth / image.naturalHeight || 1));
  image.classList.add("backdrop");
}

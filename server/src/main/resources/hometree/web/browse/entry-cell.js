import { formatBytes, formatDate, formatLocalTime } from "../core/format.js";
import { DEVICES_PATH, getParentPath, isWithin, joinPath } from "../core/paths.js";
import { createAvailabilityMark } from "../ui/availability.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";
import { getPendingLabel } from "../ui/edit-confirmation.js";
import { createIcon } from "../ui/icons.js";
import { createThumbnail } from "../ui/thumbnails.js";
import { createFolderCover } from "./folder-cover.js";

/**
 * @typedef {object} CellOptions
 * @property {boolean} isGrid
 * @property {boolean} showsTaken whether the date column shows `taken` instead of `modified`
 * @property {string} [parentPath] absent in a search
 */

/**
 * Creates the content of a list row or a grid tile; the style sheet arranges it as either.
 * @param {Entry} entry
 * @param {CellOptions} options
 */
export function createEntryContent(entry, { isGrid, showsTaken, parentPath }) {
  return createBox(
    `entry-content ${entry.type}`,
    createThumbnail(entry),
    isGrid &&
      parentPath &&
      entry.type === "directory" &&
      createFolderCover(entry.path ?? joinPath(parentPath, entry.name)),
    createElement(
      "div",
      { class: "entry-title", title: entry.path ?? entry.name },
      createUserText(entry.name, "entry-name truncate"),
      entry.path &&
        createUserText(
          getParentPath(entry.path).slice(
            isWithin(entry.path, DEVICES_PATH) ? DEVICES_PATH.length + 1 : 1,
          ),
          "entry-location truncate",
        ),
    ),
    createMarks(entry),
    createElement("span", { class: "entry-checkbox", title: "Select" }, createIcon("check")),
    createBox("entry-availability", createAvailabilityMark(entry)),
    !isGrid && createRowColumns(entry, showsTaken),
  );
}

/**
 * @param {Entry} entry
 * @param {boolean} showsTaken
 */
function createRowColumns(entry, showsTaken) {
  const date =
    showsTaken && entry.taken ? formatLocalTime(entry.taken) : formatDate(entry.modified);
  return [
    createBox("entry-date truncate", date),
    createBox("entry-size", entry.type === "file" && formatBytes(entry.size)),
  ];
}

/** @param {Entry} entry */
function createMarks({ rating = "0", tags = [], copy_count: copyCount = 1, pending }) {
  /** @type {(icon: "star" | "copy" | "tag" | "refresh", text: string, title: string) => Child} */
  const createMark = (icon, text, title) =>
    createElement(
      "span",
      { class: `entry-mark mark-${icon}`, title, role: "img", "aria-label": title },
      createIcon(icon),
      createUserText(text, "truncate"),
    );
  return createBox(
    "entry-marks",
    pending && createMark("refresh", getPendingLabel(), "Has an edit that is not delivered yet"),
    rating !== "0" && createMark("star", rating, `Rated ${rating} of 5`),
    copyCount > 1 && createMark("copy", String(copyCount), `${copyCount} copies`),
    tags.length > 0 && createMark("tag", tags.join(", "), `Tagged ${tags.join(", ")}`),
  );
}

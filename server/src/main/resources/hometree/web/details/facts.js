import { sendJson } from "../core/api.js";
import { isPhotoOrVideo } from "../core/file-types.js";
import { formatBytes, formatLocalTime, formatTime } from "../core/format.js";
import { getParentPath } from "../core/paths.js";
import { buildEntryLink, buildPathLink } from "../core/router.js";
import { createHint, createIconButton } from "../ui/controls.js";
import { createBox, createElement, createKeyedBox, createUserText } from "../ui/dom.js";
import { createFieldValue, hasAttributes } from "./fields.js";

const MAX_HISTORY_ITEMS = 20;
const TAKEN_SOURCE_LABELS = {
  metadata: "Recorded in the file",
  sidecar: "From a sidecar file",
  name: "From the file's name",
  modified: "No date found: this is the modification time",
  unknown: "Or the modification time, if no date was found",
};

/** @param {Details} details */
export function createFacts(details) {
  const isFile = details.type === "file";
  // A phone's stored tree has the date but not its source.
  const takenSource = TAKEN_SOURCE_LABELS[details.taken_source ?? "unknown"];
  /** @param {string} folder */
  function removeLink(folder) {
    const body = { folder, folder_id: details.link_folder_ids?.[folder], ids: [details.id] };
    return sendJson("POST", "folders/unlink", {}, body);
  }
  const createFolderLink = (/** @type {string} */ folder) =>
    createKeyedBox(
      folder,
      "row",
      createPathLink(folder),
      createIconButton("close", `Remove from ${folder}`, () => removeLink(folder), {
        "data-requires": "edit",
      }),
    );
  /** @type {[label: string, value: Child][]} */
  const facts = [
    ["Size", isFile && formatBytes(details.size)],
    [
      "Taken",
      isPhotoOrVideo(details) &&
        details.taken && [formatLocalTime(details.taken), createHint(takenSource)],
    ],
    ["Modified", formatTime(details.modified)],
    ["Location", hasAttributes(details) && createLocationLink(details.path, details.id)],
    ["Added to", details.links.length > 0 && details.links.map(createFolderLink)],
    ["Rule", details.rule && createElement("code", {}, details.rule)],
    ["Grouped by", details.group_by?.join(", ")],
  ];
  return createElement(
    "dl",
    { class: "facts" },
    facts.map(
      ([label, value]) => value && [createElement("dt", {}, label), createElement("dd", {}, value)],
    ),
  );
}

/** @param {Details} details */
export function createHistory(details) {
  return [
    createElement("summary", {}, "History"),
    details.history
      .slice(0, MAX_HISTORY_ITEMS)
      .map(({ field, value, device, timestamp }) =>
        createBox(
          "history-item",
          createFieldValue(field, value),
          createHint(createUserText(device), ` · ${formatTime(timestamp)}`),
        ),
      ),
  ];
}

/**
 * Creates a link that names the directory of the entry at `path`, and selects the entry there.
 * @param {string} path
 * @param {string} id
 */
export function createLocationLink(path, id) {
  return createPathLink(getParentPath(path), buildEntryLink(path, id));
}

/**
 * @param {string} path
 * @param {string} [href]
 */
export function createPathLink(path, href = buildPathLink(path)) {
  const segments = path
    .split(/(?<=\/)/)
    .map((segment) => [createUserText(segment), createElement("wbr")]);
  return createElement("a", { href }, segments);
}

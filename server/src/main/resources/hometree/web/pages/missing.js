// Annotated entries that are gone, and deleted folders.
import { getJson, sendJson } from "../core/api.js";
import { formatAge, formatInteger } from "../core/format.js";
import { getBaseName } from "../core/paths.js";
import { createFieldValue } from "../details/fields.js";
import { restoreFolder } from "../folders/folder-actions.js";
import { createBadge, createButton, createEmptyState, createHint } from "../ui/controls.js";
import { confirmAction } from "../ui/dialog.js";
import { createBox, createKeyedBox, createUserText } from "../ui/dom.js";
import { openAttachDialog } from "./attach-dialog.js";
import { createReportPage, createSectionHeader } from "./report-page.js";
import { createSuggestionRows, openSuggestionsDialog } from "./suggestions.js";

const INITIAL_LIMIT = 50;
const MAX_LIMIT = 10_000;
const REASON_LABELS = {
  deleted: "Deleted or moved away",
  not_shared: "Not shared",
  volume_removed: "Its volume was removed",
  not_transferred: "Did not follow a move",
};

/**
 * @param {URLSearchParams} parameters `folder` limits the page to the entries of one virtual folder
 * @param {AbortSignal} signal
 */
export function createMissingPage(parameters, signal) {
  const folder = parameters.get("folder") ?? undefined;
  let limit = INITIAL_LIMIT;

  /** @param {() => unknown} reload */
  async function loadContent(reload) {
    const [missing, deletedFolders] = await Promise.all([
      getJson("missing", { folder, limit, suggestions: "true" }, signal),
      getJson("folders/deleted", { limit }, signal),
    ]);
    const raiseLimit = () => {
      limit = Math.min(4 * limit, MAX_LIMIT);
      return reload();
    };
    const createMoreButton = (/** @type {Page<unknown>} */ { total_count: totalCount }) =>
      totalCount > limit && createButton(`Show more of ${formatInteger(totalCount)}`, raiseLimit);
    return [
      missing.total_count === 0 && createEmptyState("check", "No files are missing"),
      missing.total_count > 0 &&
        createBox(
          "button-row",
          createButton("Review suggestions…", () => openSuggestionsDialog(folder), {
            requires: "household",
          }),
        ),
      missing.entries.map(createMissingCard),
      createMoreButton(missing),
      !folder &&
        deletedFolders.total_count > 0 && [
          createSectionHeader("Deleted folders"),
          createBox("card rows", deletedFolders.entries.map(createDeletedFolderRow)),
          createMoreButton(deletedFolders),
        ],
    ];
  }

  return createReportPage({
    title: folder ? `Missing from ${getBaseName(folder)}` : "Missing",
    description:
      "Tags, notes and album entries outlive their file, and come back with it. If it is not recognized, attach them yourself.",
    loadContent,
    reloadOn: "change",
    signal,
  });
}

/** @param {MissingEntry} entry */
function createMissingCard(entry) {
  const { id, last_path: lastPath, successor_path: successorPath } = entry;
  const name = entry.name ?? "Unknown name";
  const confirmDismiss = () =>
    confirmAction(
      `Dismiss “${name}”?`,
      "These tags, notes and album entries are removed on every device, even if the file comes back.",
      "Dismiss",
      () => sendJson("POST", "missing/dismiss", {}, { ids: [id] }),
    );
  return createKeyedBox(
    id,
    "card stack missing-entry",
    createBox(
      "section-header",
      createBox(
        "grow",
        createUserText(name, "strong"),
        lastPath && createHint("Last at ", createUserText(lastPath)),
        successorPath && createHint("Now at ", createUserText(successorPath)),
      ),
      createBadge("warning", REASON_LABELS[entry.reason]),
    ),
    createBox(
      "",
      entry.values.map(({ field, value }) => createFieldValue(field, value)),
    ),
    createSuggestionRows(entry),
    createBox(
      "button-row",
      successorPath
        ? createButton(
            "Apply to the moved file",
            () => sendJson("POST", "missing/attach", {}, { id }),
            { requires: "household" },
          )
        : createButton("Attach to…", () => openAttachDialog(entry), { requires: "household" }),
      createButton("Dismiss", confirmDismiss, { requires: "household" }),
    ),
  );
}

/** @param {DeletedFolder} folder */
function createDeletedFolderRow({ id, path, deleted, device }) {
  return createKeyedBox(
    id,
    "row deleted-folder",
    createBox(
      "grow",
      createUserText(path, "strong"),
      createHint(`Deleted ${formatAge(deleted)} on `, createUserText(device)),
    ),
    createButton("Restore", () => restoreFolder(id), { requires: "household" }),
  );
}

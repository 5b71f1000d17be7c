import { getJson, sendJson } from "../core/api.js";
import { formatBytes, formatDate, formatInteger } from "../core/format.js";
import { DEVICES_PATH, getParentPath, joinPath, quoteRuleValue } from "../core/paths.js";
import { coalesceCalls } from "../core/tasks.js";
import { hasAttributes } from "../details/fields.js";
import { createErrorText, createField, createHint } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";
import { createPathPicker } from "../ui/path-picker.js";
import { createThumbnail } from "../ui/thumbnails.js";
import { showToast } from "../ui/toast.js";

const MAX_CANDIDATE_FILES = 30;
const MAX_LISTED_DIRECTORIES = 500;

/**
 * Asks for the live entry that is to get the annotations of `missing`.
 * @param {MissingEntry} missing
 */
export function openAttachDialog(missing) {
  const { content, loadId } =
    missing.type === "directory" ? createDirectoryChooser() : createFileChooser(missing.name ?? "");
  const attachEntry = async () => attachMissingEntry(missing.id, await loadId());
  openDialog({
    title: `Where is “${missing.name ?? "it"}” now?`,
    content,
    submit: { label: "Attach", action: attachEntry },
  });
}

/**
 * @param {string} id the missing entry
 * @param {string} to the existing entry
 */
export async function attachMissingEntry(id, to) {
  const result = await sendJson("POST", "missing/attach", {}, { id, to });
  if (result.remaining_value_count > 0)
    showToast("Attached in part. Some values are still missing");
  else if (result.lost_value_count > 0)
    showToast("Attached in part. Some values lost to later ones: see Conflicts");
  else if (result.conflict_count > 0)
    showToast("Attached. The values that differed are in Conflicts");
  else showToast("Attached");
}

/** @param {string} name */
function createFileChooser(name) {
  const stem = name.replace(/(?<=.)\.[^.]*$/, "");
  const input = createElement("input", {
    id: "attach-search",
    value: stem,
    autofocus: true,
    autocomplete: "off",
  });
  const results = createBox("path-picker candidates");
  const loadResults = coalesceCalls(async () => {
    const text = input.value.trim();
    try {
      // A search that tests the size lists no directories.
      const rule = `${quoteRuleValue(text)} size:>=0 hidden:true,false show:copies clutter:include`;
      const query = { rule, limit: MAX_CANDIDATE_FILES };
      const page = text ? await getJson("search", query) : null;
      const entries = page?.entries ?? [];
      results.replaceChildren(
        page && page.total_count > entries.length
          ? createHint(
              `These are ${entries.length} of ${formatInteger(page.total_count)} matches: type more of the name.`,
            )
          : "",
        ...entries.map(createCandidate),
        entries.length > 0 ? "" : createHint("No files match."),
      );
    } catch (error) {
      results.replaceChildren(createErrorText(error));
    }
  });
  async function loadId() {
    const id = results.querySelector(":checked")?.getAttribute("value");
    if (!id) throw new Error("Choose a file from the list.");
    return id;
  }
  input.addEventListener("input", loadResults);
  loadResults();
  return { content: [createField("Part of its name", input), results], loadId };
}

/** @param {Entry} entry */
function createCandidate(entry) {
  return createElement(
    "label",
    { class: "row" },
    createElement("input", { type: "radio", name: "candidate", value: entry.id }),
    createThumbnail(entry),
    createBox(
      "grow",
      createUserText(entry.path ?? entry.name),
      createElement("small", {}, `${formatBytes(entry.size)} · ${formatDate(entry.modified)}`),
    ),
  );
}

function createDirectoryChooser() {
  const input = createElement("input", { value: DEVICES_PATH, required: true, autofocus: true });
  async function loadListing() {
    const path = input.value.trim();
    const page = await getJson("list", {
      path,
      directories_first: true,
      limit: MAX_LISTED_DIRECTORIES,
    });
    const directories = page.entries
      .filter(({ type }) => type === "directory")
      .map(({ name }) => ({ name, path: joinPath(path, name) }));
    const parent = path === DEVICES_PATH ? null : getParentPath(path);
    return { parent, directories, truncated: directories.length === MAX_LISTED_DIRECTORIES };
  }
  async function loadId() {
    const details = await getJson("stat", { path: input.value.trim() });
    if (!hasAttributes(details))
      throw new Error(`${details.path} is not inside a volume: choose a directory from the list.`);
    return details.id;
  }
  return {
    content: [createField("Directory", input), createPathPicker(input, loadListing)],
    loadId,
  };
}

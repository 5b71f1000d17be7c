// Creates or edits a virtual folder, and shows what its rule matches while it is typed.
import { getJson, sendJson } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { subscribe } from "../core/live.js";
import { getBaseName, joinPath } from "../core/paths.js";
import { buildPathLink } from "../core/router.js";
import { coalesceCalls } from "../core/tasks.js";
import { createField, createHint, createSelect } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";
import { createRuleError, createRuleWarnings } from "../ui/rule-error.js";
import { createThumbnail } from "../ui/thumbnails.js";
import { saveFolderEdit } from "./folder-edit.js";
import { createTermButtons } from "./term-buttons.js";

const SAMPLE_FILE_COUNT = 12;
const GROUPING_LABELS = new Map([
  ["", "No groups"],
  ["year", "Year"],
  ["year,month", "Year, then month"],
  ["month", "Month"],
  ["day", "Day"],
  ["kind", "Kind of file"],
  ["device", "Device"],
  ["ext", "Extension"],
]);

/** @param {{folder?: Details, parent?: Details, rule?: string}} options `folder` to edit; a new one is created in `parent` or the root */
export function openRuleEditor({ folder, parent, rule = folder?.rule ?? "" }) {
  const grouping = folder?.group_by?.join(",") ?? "";
  const groupings = new Map(GROUPING_LABELS).set(
    grouping,
    GROUPING_LABELS.get(grouping) ?? grouping,
  );
  const nameInput = createElement("input", {
    id: "folder-name",
    required: true,
    autofocus: true,
    autocomplete: "off",
    value: folder ? getBaseName(folder.path) : "",
  });
  const ruleInput = createElement(
    "textarea",
    {
      id: "folder-rule",
      class: "code",
      rows: 2,
      spellcheck: "false",
      autocapitalize: "off",
      placeholder: "kind:photo taken:2019",
    },
    rule,
  );
  const groupingSelect = createSelect([...groupings], grouping, { id: "folder-grouping" });
  const results = createElement("div", {
    id: "rule-results",
    class: "rule-results",
    role: "status",
  });
  const lifetime = new AbortController();
  let resultsKey = "";

  const loadResults = coalesceCalls(async () => {
    const text = ruleInput.value;
    if (!text.trim()) {
      resultsKey = "";
      results.replaceChildren(
        createHint("Without a rule, the folder holds only what you add to it."),
      );
      return;
    }
    try {
      const page = await loadFolderMatches(text, lifetime.signal);
      const key = JSON.stringify([page.total_count, page.entries, page.rule_warnings]);
      if (key !== resultsKey) results.replaceChildren(...createResults(page));
      resultsKey = key;
    } catch (error) {
      resultsKey = "";
      results.replaceChildren(createRuleError(text, error));
    }
  });

  async function saveFolder() {
    const name = nameInput.value.trim();
    if (!name || name.includes("/")) throw new Error("The name must not be blank or contain “/”.");
    const definition = { rule: ruleInput.value.trim(), group_by: groupingSelect.value };
    let path = joinPath(parent ? (await getJson("stat", { id: parent.id })).path : "/", name);
    if (folder) path = await saveFolderEdit(folder, { location: name, ...definition });
    else
      await sendJson(
        "PUT",
        "folders",
        { path, parent_id: parent?.id, exclusive: true },
        definition,
      );
    location.assign(buildPathLink(path));
  }

  const dialog = openDialog({
    title: folder ? "Edit folder" : "New folder",
    className: "wide",
    content: [
      createBox(
        "field-row",
        createField("Name", nameInput),
        createField("Group by", groupingSelect),
      ),
      createField(
        "Rule",
        ruleInput,
        "Files must match every term. OR gives a choice, and a leading - excludes.",
      ),
      createTermButtons(ruleInput),
      results,
    ],
    submit: { label: folder ? "Save" : "Create folder", action: saveFolder },
  });
  dialog.addEventListener("close", () => lifetime.abort());
  ruleInput.addEventListener("input", loadResults);
  subscribe("change", loadResults, lifetime.signal);
  loadResults();
}

/**
 * Resolves to the first files of a folder with `rule`.
 * @param {string} rule
 * @param {AbortSignal} signal
 */
async function loadFolderMatches(rule, signal) {
  const query = { rule, limit: SAMPLE_FILE_COUNT, directories_first: true };
  // Errors and warnings must refer to the rule as it was typed.
  const page = await getJson("search", query, signal);
  if (page.entries[0]?.type !== "directory") return page;
  // A search that tests the size lists only files, as a folder does.
  const files = await getJson("search", { ...query, rule: `(${rule}) size:>=0` }, signal);
  return { ...page, entries: files.entries, total_count: files.total_count };
}

/** @param {EntryPage} page */
function createResults(page) {
  const { total_count: totalCount, entries } = page;
  const samples = entries.map((entry) =>
    createElement(
      "li",
      { title: entry.path },
      createThumbnail(entry),
      createUserText(entry.name, "truncate"),
    ),
  );
  return [
    createElement("p", { class: "strong" }, formatCount(totalCount, "file matches", "files match")),
    ...createRuleWarnings(page),
    createElement("ul", {}, samples),
  ];
}

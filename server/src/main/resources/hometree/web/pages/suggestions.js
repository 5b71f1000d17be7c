// Previews and accepts the existing entries that are suggested for missing ones.
import { getJson, sendJson } from "../core/api.js";
import { formatInteger } from "../core/format.js";
import { createButton, createHint } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createBox, createUserText } from "../ui/dom.js";
import { attachMissingEntry } from "./attach-dialog.js";

const MAX_ATTACHMENTS = 10_000;
const EVIDENCE_LABELS = {
  digest: "content",
  size_and_mtime: "size and date",
  name: "name",
  position: "path",
};

/** @param {MissingEntry} entry */
export function createSuggestionRows({ id, suggestions }) {
  return (suggestions ?? []).map((suggestion) =>
    createBox(
      "row suggestion",
      createBox("grow", describeSuggestion(suggestion)),
      createButton("Accept", () => attachMissingEntry(id, suggestion.id), {
        requires: "household",
      }),
    ),
  );
}

/**
 * Lists the unambiguous suggestions, and attaches exactly those once the user accepts.
 * @param {string | undefined} folder limits them to the entries of one virtual folder
 */
export async function openSuggestionsDialog(folder) {
  /** @type {Page<MissingEntry>} */
  const page = await getJson("missing", { folder, suggestions: "true", limit: MAX_ATTACHMENTS });
  const pairs = page.entries.flatMap((entry) =>
    (entry.suggestions ?? [])
      .filter(({ unambiguous }) => unambiguous)
      .map((suggestion) => ({ entry, suggestion })),
  );
  const attachments = pairs.map(({ entry, suggestion }) => ({ id: entry.id, to: suggestion.id }));
  openDialog({
    title: "Suggestions",
    content: [
      createHint(
        `Unambiguous for ${formatInteger(pairs.length)} of ${formatInteger(page.entries.length)} missing entries.`,
      ),
      pairs.map(({ entry, suggestion }) =>
        createBox(
          "suggestion",
          createUserText(entry.last_path ?? "", "strong"),
          describeSuggestion(suggestion),
        ),
      ),
    ],
    submit:
      pairs.length > 0
        ? {
            label: "Attach all",
            action: () => sendJson("POST", "missing/attach", {}, { attachments }),
          }
        : undefined,
  });
}

/** @param {MissingSuggestion} suggestion */
function describeSuggestion({ path, evidence }) {
  const labels = evidence.map((name) => EVIDENCE_LABELS[name]).join(", ");
  return createHint(`Same ${labels}: `, createUserText(path));
}

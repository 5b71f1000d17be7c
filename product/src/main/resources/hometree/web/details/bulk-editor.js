import { hasErrorCode, sendJson } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { createField, createSelect } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createElement } from "../ui/dom.js";
import { showToast } from "../ui/toast.js";

/** @type {[string, string][]} */
const RATING_OPTIONS = [
  ["", "Unchanged"],
  ["5", "★★★★★"],
  ["4", "★★★★"],
  ["3", "★★★"],
  ["2", "★★"],
  ["1", "★"],
  ["0", "No rating"],
];

/**
 * Opens a dialog that tags and rates all of `entries` in one request.
 * @param {Details[]} entries
 */
export function openBulkEditor(entries) {
  const tags = [...new Set(entries.flatMap((entry) => entry.tags))].sort();
  const tagInput = createElement("input", {
    id: "added-tag",
    autofocus: true,
    autocomplete: "off",
  });
  const tagOptions = tags.map((tag) => /** @type {[string, string]} */ ([tag, tag]));
  const tagSelect = createSelect([["", "None"], ...tagOptions], "", { id: "removed-tag" });
  const ratingSelect = createSelect(RATING_OPTIONS, "", { id: "new-rating" });
  const subject = formatCount(entries.length, "item");

  async function saveEdits() {
    const changes = {
      add_tags: [tagInput.value.trim().normalize()].filter(Boolean),
      remove_tags: [tagSelect.value].filter(Boolean),
      set: ratingSelect.value ? { rating: Number(ratingSelect.value) || null } : {},
    };
    const tagFields = [...changes.add_tags, ...changes.remove_tags].map((tag) => `tag:${tag}`);
    const fields = [...tagFields, ...Object.keys(changes.set)];
    if (fields.length === 0) return;
    const edits = entries.map(({ id, attribute_revisions: revisions }) => ({
      id,
      ...changes,
      base_revisions: Object.fromEntries(fields.map((field) => [field, revisions[field] ?? null])),
    }));
    try {
      await sendJson("POST", "edits", {}, { edits });
    } catch (error) {
      if (!hasErrorCode(error, "edit_conflict")) throw error;
      throw new Error(
        "Not saved: one of them was just changed elsewhere. Cancel, check them and try again.",
      );
    }
    showToast(`Changed ${subject}`);
  }

  openDialog({
    title: `Tag or rate ${subject}`,
    content: [
      createField("Add a tag", tagInput),
      tags.length > 0 && createField("Remove a tag", tagSelect),
      createField("Rating", ratingSelect),
    ],
    submit: { label: "Save", action: saveEdits },
  });
}

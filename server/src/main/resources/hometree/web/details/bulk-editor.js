import { hasErrorCode, sendJson } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { createField, createSelect } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createElement } from "../ui/dom.js";
import { confirmEdit } from "../ui/edit-confirmation.js";
import { buildEdit, getTags, loadCopyEdits } from "./entry-edits.js";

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
  const tags = [...new Set(entries.flatMap(getTags))].sort();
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
    /** @type {Changes} */
    const changes = {
      add_tags: [tagInput.value.trim().normalize()].filter(Boolean),
      remove_tags: [tagSelect.value].filter(Boolean),
      set: ratingSelect.value ? { rating: Number(ratingSelect.value) || null } : {},
    };
    if (!tagInput.value.trim() && !tagSelect.value && !ratingSelect.value) return;
    // A copy of one selected entry may be selected itself.
    const edits = new Map(entries.map((entry) => [entry.id, buildEdit(entry, changes)]));
    for (const entry of entries) {
      for (const edit of await loadCopyEdits(entry, changes))
        edits.set(edit.id, edits.get(edit.id) ?? edit);
    }
    try {
      await sendJson("POST", "edits", {}, { edits: [...edits.values()] });
    } catch (error) {
      if (!hasErrorCode(error, "edit_conflict")) throw error;
      throw new Error(
        "Not saved: one of them was just changed elsewhere. Cancel, check them and try again.",
      );
    }
    confirmEdit(`Changed ${subject}`);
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

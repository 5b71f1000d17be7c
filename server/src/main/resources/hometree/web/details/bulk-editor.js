import { hasErrorCode, sendJson } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { createField, createSelect } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createElement } from "../ui/dom.js";
import { confirmEdit } from "../ui/edit-confirmation.js";
import { buildEdit, editRemainingCopies, getTags, loadCopyEdits } from "./entry-edits.js";
import { parseTags } from "./tag-text.js";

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
      add_tags: parseTags(tagInput.value),
      remove_tags: [tagSelect.value].filter(Boolean),
      set: ratingSelect.value ? { rating: Number(ratingSelect.value) || null } : {},
    };
    if (!changes.add_tags?.length && !tagSelect.value && !ratingSelect.value) return;
    // A copy of one selected entry may be selected itself.
    const edits = new Map(entries.map((entry) => [entry.id, buildEdit(entry, changes)]));
    for (const entry of entries) {
      for (const edit of await loadCopyEdits(entry, changes))
        edits.set(edit.id, edits.get(edit.id) ?? edit);
    }
    await sendEdits([...edits.values()]);
    for (const entry of entries) await editRemainingCopies(entry, changes);
    confirmEdit(`Changed ${subject}`);
  }

  openDialog({
    title: `Tag or rate ${subject}`,
    content: [
      createField("Add tags", tagInput, "Separate several with commas."),
      tags.length > 0 && createField("Remove a tag", tagSelect),
      createField("Rating", ratingSelect),
    ],
    submit: { label: "Save", action: saveEdits },
  });
}

/**
 * Opens a dialog that adds one text to the notes of all of `entries`, and replaces none.
 * @param {Details[]} entries
 */
export function openBulkNoteEditor(entries) {
  const input = createElement("textarea", {
    id: "added-note",
    rows: 3,
    required: true,
    autofocus: true,
  });
  const subject = formatCount(entries.length, "item");

  async function saveNotes() {
    const text = input.value.trim();
    const edits = entries.flatMap((entry) => {
      const { note } = entry.attributes;
      if (!text || `\n${note ?? ""}\n`.includes(`\n${text}\n`)) return [];
      return buildEdit(entry, { set: { note: note ? `${note}\n${text}` : text } });
    });
    if (edits.length > 0) await sendEdits(edits);
    confirmEdit(`Changed ${formatCount(edits.length, "item")}`);
  }

  openDialog({
    title: `Add a note to ${subject}`,
    content: createField("Note", input, "It goes below any note that an item already has."),
    submit: { label: "Save", action: saveNotes },
  });
}

/** @param {AnnotationEdit[]} edits */
async function sendEdits(edits) {
  try {
    await sendJson("POST", "edits", {}, { edits });
  } catch (error) {
    if (!hasErrorCode(error, "edit_conflict")) throw error;
    throw new Error(
      "Not saved: one of them was just changed elsewhere. Cancel, check them and try again.",
    );
  }
}

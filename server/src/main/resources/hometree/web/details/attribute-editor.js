// Edits the rating, tags, note and display name. Every edit names the revisions that it is based on.
import { getJson, hasErrorCode, sendJson } from "../core/api.js";
import { quoteRuleValue } from "../core/paths.js";
import { buildSearchLink } from "../core/router.js";
import { buildAnnotationRequest, describeEntry } from "../offline/edit-requests.js";
import { createButton, createField, createIconButton, runAction } from "../ui/controls.js";
import {
  createBox,
  createElement,
  createKeyedBox,
  createUserText,
  updateChildren,
} from "../ui/dom.js";
import { confirmMissingEdit } from "../ui/edit-confirmation.js";
import {
  buildEdit,
  editRemainingCopies,
  getRating,
  getTags,
  loadCopyEdits,
  scopeDetails,
} from "./entry-edits.js";
import { parseTags } from "./tag-text.js";
import { createTextAttribute } from "./text-attribute.js";

const RATINGS = [1, 2, 3, 4, 5];

/**
 * @param {Details} initialDetails
 * @param {boolean} includesCopies whether the entry stands for its copies in its listing
 */
export function createAttributeEditor(initialDetails, includesCopies) {
  const { id } = initialDetails;
  let details = initialDetails;
  /** Edits run in order, each based on the result of the previous one. */
  let lastEdit = Promise.resolve();
  let pendingEditCount = 0;
  const deliveryIds = /** @type {string[]} */ ([]);

  const rating = createElement("div", { class: "rating", role: "group", "aria-label": "Rating" });
  const tags = createBox("tags");
  const tagInput = createElement("input", {
    id: "new-tag",
    placeholder: "Add a tag",
    "aria-label": "Add a tag",
    "data-requires": "edit",
    enterkeyhint: "done",
    onchange: addTag,
    onkeydown: cancelTag,
  });
  const note = createTextAttribute(
    "note",
    createElement("textarea", { id: "note", rows: 2, placeholder: "Add a note" }),
    applyEdit,
  );
  const displayName = createTextAttribute(
    "display_name",
    createElement("input", { id: "display-name", placeholder: "Same as on disk" }),
    applyEdit,
  );

  /** @type {ApplyEdit} */
  function applyEdit(changes, getBaseRevisions) {
    pendingEditCount++;
    const result = lastEdit
      .then(async () => {
        try {
          const edit = buildEdit(details, changes);
          Object.assign(edit.base_revisions, getBaseRevisions?.());
          const edits = [edit, ...(await loadCopyEdits(details, changes))];
          await sendJson("POST", "edits", {}, { edits }).catch((error) => {
            if (!hasErrorCode(error, "not_found")) throw error;
            return deliverLateEdit(edit);
          });
          await editRemainingCopies(details, changes);
          return true;
        } catch (error) {
          if (hasErrorCode(error, "edit_conflict")) return false;
          throw error;
        }
      })
      .then(async (isSaved) => {
        let isMissing = false;
        try {
          details = scopeDetails(await getJson("stat", { id }), includesCopies);
        } catch (error) {
          // The entry may have been deleted since, or the edit took it out of this client's folders.
          if (!isSaved || !hasErrorCode(error, "not_found")) throw error;
          isMissing = deliveryIds.length > 0;
        }
        return { isSaved, isMissing, details };
      });
    const finishEdit = () => {
      pendingEditCount--;
      showDetails(details);
    };
    lastEdit = result.then(finishEdit, finishEdit);
    return result;
  }

  /**
   * Saves the edit of an entry that has left the tree, as some programs delete a file to save it.
   * Like an offline edit, it reaches the entry's successor or is listed as missing.
   * @param {AnnotationEdit} edit
   */
  async function deliverLateEdit(edit) {
    const request = { ...buildAnnotationRequest(edit), ...describeEntry(details) };
    request.base_deliveries.push(...deliveryIds);
    const deliveryId = `${crypto.randomUUID()}/1`;
    await sendJson("POST", "offline/edits", {}, { ...request, delivery_id: deliveryId });
    deliveryIds.push(deliveryId);
  }

  /** @param {Changes} changes */
  async function saveChanges(changes) {
    const { isSaved, isMissing } = await applyEdit(changes);
    if (isMissing) confirmMissingEdit("Saved");
    if (!isSaved)
      throw new Error(
        "Not saved: it was just changed elsewhere. Check the new value and try again.",
      );
  }

  /** @param {KeyboardEvent} event */
  function cancelTag(event) {
    if (event.key !== "Escape" || event.isComposing || !tagInput.value) return;
    tagInput.value = "";
    event.stopPropagation();
  }

  function addTag() {
    const text = tagInput.value;
    const addedTags = parseTags(text);
    tagInput.value = "";
    if (addedTags.length === 0) return;
    runAction(() =>
      saveChanges({ add_tags: addedTags }).catch((error) => {
        tagInput.value ||= text;
        throw error;
      }),
    );
  }

  function createRatingButtons() {
    const currentValue = getRating(details);
    const setRating = (/** @type {number | null} */ value) =>
      saveChanges({ set: { rating: value } });
    return [
      RATINGS.map((value) =>
        createIconButton("star", `Rate ${value} of 5`, () => setRating(value), {
          "aria-pressed": String(value <= currentValue),
        }),
      ),
      currentValue > 0 &&
        createButton("Clear", () => setRating(null), { variant: "quiet", requires: "edit" }),
    ];
  }

  /** @param {string} tag */
  function createTag(tag) {
    return createKeyedBox(
      tag,
      "tag",
      createElement(
        "a",
        { href: buildSearchLink(`tag:${quoteRuleValue(tag)}`) },
        createUserText(tag),
      ),
      createIconButton("close", `Remove tag ${tag}`, () => saveChanges({ remove_tags: [tag] }), {
        "data-requires": "edit",
      }),
    );
  }

  /** @param {Details} newDetails */
  function showDetails(newDetails) {
    // A reload that started before a pending edit would show, and become the base of, an older state.
    if (pendingEditCount > 0) return;
    details = scopeDetails(newDetails, includesCopies);
    element.disabled = document.body.classList.contains("read-only");
    updateChildren(rating, createRatingButtons());
    updateChildren(tags, getTags(details).map(createTag));
    note.showDetails(details);
    displayName.showDetails(details);
  }

  const element = createElement(
    "fieldset",
    { class: "stack" },
    rating,
    createBox("field", createElement("span", {}, "Tags"), tags, tagInput),
    createField("Note", note.element),
    note.failureNotice,
    createField("Name in folders and searches", displayName.element),
    displayName.failureNotice,
  );
  return { element, showDetails };
}

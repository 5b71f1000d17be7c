// A text attribute that is saved when its input loses the focus. Live updates never overwrite a
// draft, and a draft never silently overwrites a concurrent edit.
import { isOutcomeUnknown } from "../core/api.js";
import { createButton, createErrorText, createHint } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createBox, createElement } from "../ui/dom.js";
import { confirmEdit, confirmMissingEdit } from "../ui/edit-confirmation.js";
import { describeField } from "./fields.js";

/**
 * The drafts whose save has failed, by entry ID and field. They outlive the panel of their entry.
 * @type {Map<string, {text: string, baseText: string, baseRevision: string | null}>}
 */
const failedDrafts = new Map();
const warnOfFailedDrafts = (/** @type {BeforeUnloadEvent} */ event) =>
  failedDrafts.size > 0 && event.preventDefault();

/**
 * @param {string} field
 * @param {HTMLInputElement | HTMLTextAreaElement} element
 * @param {ApplyEdit} applyEdit
 */
export function createTextAttribute(field, element, applyEdit) {
  const label = describeField(field);
  /** The stored state that the text in `element` was derived from. */
  let baseText = "";
  let baseRevision = /** @type {string | null} */ (null);
  let latestDetails = /** @type {Details | null} */ (null);
  let pendingSaveCount = 0;
  // During a save, `baseText` itself is a change.
  const hasDraft = () => element.value !== baseText || pendingSaveCount > 0;
  let draftKey = "";
  const failureNotice = createElement(
    "div",
    { class: "button-row unsaved", hidden: true },
    createErrorText(`${label} not saved`),
    createButton("Save", saveDraft),
    createButton("Discard", discardDraft, { variant: "quiet" }),
  );

  function rememberDraft() {
    failedDrafts.set(draftKey, { text: element.value, baseText, baseRevision });
    failureNotice.hidden = false;
    addEventListener("beforeunload", warnOfFailedDrafts);
  }

  function forgetDraft() {
    failedDrafts.delete(draftKey);
    failureNotice.hidden = true;
  }

  /** @param {string} id */
  function restoreDraft(id) {
    draftKey = `${id} ${field}`;
    const draft = failedDrafts.get(draftKey);
    if (!draft) return;
    ({ text: element.value, baseText, baseRevision } = draft);
    failureNotice.hidden = false;
  }

  /** @param {Details} details */
  function showDetails(details) {
    if (!latestDetails) restoreDraft(details.id);
    latestDetails = details;
    if (hasDraft()) return;
    const text = details.attributes[field] ?? "";
    if (element.value !== text) element.value = text;
    // The element normalizes line breaks.
    baseText = element.value;
    baseRevision = details.attribute_revisions[field] ?? null;
  }

  function discardDraft() {
    forgetDraft();
    element.value = baseText;
    if (latestDetails) showDetails(latestDetails);
  }

  /**
   * @param {string} text
   * @param {() => string | null} getBaseRevision
   */
  async function saveText(text, getBaseRevision) {
    pendingSaveCount++;
    let result;
    try {
      result = await applyEdit({ set: { [field]: text } }, () => ({ [field]: getBaseRevision() }));
    } finally {
      pendingSaveCount--;
    }
    const { isSaved, isMissing, details } = result;
    latestDetails = details;
    // An earlier attempt whose outcome was unknown may have saved this very text.
    if (!isSaved && (details.attributes[field] ?? "") !== text) {
      openConflictDialog(text, details);
      return;
    }
    forgetDraft();
    baseText = text;
    // Any other text may be a later edit, which a continued draft must not supersede unseen.
    if ((details.attributes[field] ?? "") === text)
      baseRevision = details.attribute_revisions[field] ?? null;
    (isMissing ? confirmMissingEdit : confirmEdit)(`${label} saved`);
  }

  /**
   * @param {string} text
   * @param {Details} details
   */
  function openConflictDialog(text, details) {
    const draft = createElement("textarea", { rows: 5, "aria-label": "Your version" }, text);
    const replaceText = async () => {
      element.value = draft.value;
      await saveText(element.value, () => details.attribute_revisions[field] ?? null);
    };
    rememberDraft();
    const dialog = openDialog({
      title: `${label} changed while you were typing`,
      content: createBox(
        "versions",
        createBox(
          "version",
          createHint("Saved now"),
          createElement("p", { class: "version-value" }, details.attributes[field] ?? "(empty)"),
        ),
        createBox("version", createHint("Yours"), draft),
      ),
      cancelLabel: "Discard mine",
      cancelAction: discardDraft,
      submit: { label: "Save mine", action: replaceText },
    });
    dialog.addEventListener("input", () => replaceDraft(draft.value));
  }

  /** @param {string} text */
  function replaceDraft(text) {
    element.value = text;
    rememberDraft();
  }

  /** A failure opens a dialog, because the panel may already show another file. */
  async function saveDraft() {
    const text = element.value;
    try {
      await saveText(text, () => baseRevision);
    } catch (error) {
      rememberDraft();
      const draft = createElement(
        "textarea",
        { rows: 5, "aria-label": label, autofocus: true },
        text,
      );
      const retry = () => saveText((element.value = draft.value), () => baseRevision);
      const dialog = openDialog({
        title: isOutcomeUnknown(error) ? `${label} may not be saved` : `${label} not saved`,
        content: [createErrorText(error), draft],
        submit: { label: "Try again", action: retry },
      });
      dialog.addEventListener("input", () => replaceDraft(draft.value));
    }
  }

  const warnOfDraft = (/** @type {BeforeUnloadEvent} */ event) =>
    hasDraft() && event.preventDefault();
  element.addEventListener("focus", () => addEventListener("beforeunload", warnOfDraft));
  element.addEventListener("blur", () => removeEventListener("beforeunload", warnOfDraft));
  element.addEventListener("change", () => (hasDraft() ? saveDraft() : discardDraft()));
  return { element, failureNotice, showDetails };
}

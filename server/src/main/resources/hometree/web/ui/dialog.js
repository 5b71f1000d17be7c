import { createButton, createErrorText, createIconButton } from "./controls.js";
import { createBox, createElement } from "./dom.js";

/**
 * Shows `dialog` as modal, and removes it when it closes.
 * @param {HTMLDialogElement} dialog
 */
export function showModal(dialog) {
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
}

/**
 * Opens a form that closes once `submit.action` has succeeded and shows its failure otherwise.
 * @param {object} options
 * @param {string} options.title
 * @param {Child} options.content
 * @param {{label: string, action: () => unknown, variant?: "danger"}} [options.submit]
 * @param {string} [options.cancelLabel]
 * @param {() => void} [options.cancelAction] only for the button, not for Escape or "Close"
 * @param {string} [options.className]
 */
export function openDialog({ title, content, submit, cancelLabel, cancelAction, className = "" }) {
  const failure = createElement("div", { role: "alert" });
  const closeDialog = () => dialog.close();
  const submitButton =
    submit &&
    createElement("button", { class: `button ${submit.variant ?? "primary"}` }, submit.label);

  /** @param {SubmitEvent} event */
  async function submitForm(event) {
    event.preventDefault();
    if (!submit || !submitButton || submitButton.ariaBusy) return;
    submitButton.ariaBusy = "true";
    failure.replaceChildren();
    try {
      await submit.action();
      closeDialog();
    } catch (error) {
      failure.append(createErrorText(error));
    }
    submitButton.ariaBusy = null;
  }

  const dialog = createElement(
    "dialog",
    { class: `dialog ${className}`, "aria-label": title },
    createElement(
      "form",
      { onsubmit: submitForm },
      createElement(
        "header",
        {},
        createElement("h2", {}, title),
        createIconButton("close", "Close", closeDialog),
      ),
      createBox("dialog-content", content),
      failure,
      createElement(
        "footer",
        {},
        createButton(cancelLabel ?? (submit ? "Cancel" : "Done"), () => {
          cancelAction?.();
          closeDialog();
        }),
        submitButton,
      ),
    ),
  );
  showModal(dialog);
  return dialog;
}

/**
 * Asks before an action that cannot be undone.
 * @param {string} title
 * @param {string} explanation
 * @param {string} label
 * @param {() => unknown} action
 */
export function confirmAction(title, explanation, label, action) {
  const content = createElement("p", {}, explanation);
  openDialog({ title, content, submit: { label, action, variant: "danger" } });
}

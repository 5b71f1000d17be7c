import { createElement } from "./dom.js";

const DISPLAY_MILLIS = { success: 3000, warning: 5000, error: 10_000 };

/**
 * Shows `text` briefly, in place of the previous message.
 * @param {string} text
 * @param {"success" | "warning" | "error"} [tone]
 * @param {Child} [button] keeps the message for as long as an error
 */
export function showToast(text, tone = "success", button) {
  document.querySelector(".toast")?.remove();
  const role = tone === "error" ? "alert" : "status";
  // A popover is drawn above modal dialogs.
  const toast = createElement(
    "div",
    { class: `toast ${tone}`, role, popover: "manual" },
    text,
    button,
  );
  document.body.append(toast);
  toast.showPopover();
  setTimeout(() => toast.remove(), DISPLAY_MILLIS[button ? "error" : tone]);
}

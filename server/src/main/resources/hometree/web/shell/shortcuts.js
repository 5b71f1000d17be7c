// The keys that work on every page, and the dialog that lists all keys.
import { openDialog } from "../ui/dialog.js";
import { createElement } from "../ui/dom.js";

const SHORTCUTS = [
  ["/", "Search"],
  ["↑ ↓ ← →", "Move through files, folders and previews"],
  ["Home  End", "First or last entry"],
  ["Shift + arrows", "Select a range"],
  ["Space", "Add an entry to several selected ones, or remove it"],
  ["Ctrl + A", "Select all"],
  ["Enter", "Open"],
  ["Backspace", "Go to the parent folder"],
  ["Esc", "Close, or clear the selection"],
  ["?", "Show these keys"],
];

export function installShortcuts() {
  addEventListener("keydown", (event) => {
    const isTyping = /** @type {Element} */ (event.target).closest(
      "input, textarea, select, dialog",
    );
    if (isTyping || event.ctrlKey || event.metaKey) return;
    if (event.key === "/") {
      event.preventDefault();
      document.getElementById("search")?.focus();
    } else if (event.key === "?") {
      const rows = SHORTCUTS.map(([keys, effect]) => [
        createElement("dt", {}, createElement("kbd", {}, keys)),
        createElement("dd", {}, effect),
      ]);
      openDialog({ title: "Keyboard", content: createElement("dl", { class: "facts" }, rows) });
    }
  });
}

// Turns clicks and keys on a list into changes of its selection.
/** @import { EntryList } from "./entry-list.js" */
/** @import { EntrySelection } from "./entry-selection.js" */
import { runAction } from "../ui/controls.js";

/**
 * @param {EntryList} list
 * @param {{handleClick: (entry: Entry) => void, handleOpen: (entry: Entry) => void}} handlers
 */
export function installListInput(list, { handleClick, handleOpen }) {
  list.element.addEventListener("click", (event) => runAction(() => applyClick(event)));
  list.element.addEventListener("keydown", (event) => {
    const action = event.altKey ? undefined : findKeyAction(event);
    if (!action) return;
    event.preventDefault();
    runAction(action);
  });

  /** @param {MouseEvent} event */
  function applyClick(event) {
    const { selection } = list;
    const target = /** @type {Element} */ (event.target);
    const index = Number(target.closest(".entry")?.ariaPosInSet ?? 0) - 1;
    if (!selection) return;
    // On some touch screens, a tap does not take the focus from an input.
    list.element.focus();
    if (event.shiftKey && index >= 0) return selection.extendTo(index);
    selection.isToggling ||= target.closest(".entry-checkbox") !== null;
    if (selection.isToggling || event.ctrlKey || event.metaKey) return selection.toggleIndex(index);
    // The first click on a directory opens it, so the second must not act on what replaces it.
    if (event.detail > 1 && index !== selection.focusedIndex) return;
    selection.selectIndex(index);
    if (selection.focusedEntry)
      (event.detail > 1 ? handleOpen : handleClick)(selection.focusedEntry);
  }

  /** @param {KeyboardEvent} event */
  function findKeyAction({ key, shiftKey, ctrlKey, metaKey }) {
    const { selection } = list;
    if (!selection) return undefined;
    if ((ctrlKey || metaKey) && key.toLowerCase() === "a") return () => selection.selectAll();
    if (metaKey) return undefined;
    if (key === "Escape") return () => selection.selectIndex(-1);
    if (key === " " && selection.isMultiple)
      return () => selection.toggleIndex(selection.focusedIndex);
    if (key === "Enter" || key === " ")
      return () => selection.focusedEntry && handleOpen(selection.focusedEntry);
    const index = findTargetIndex(list, key, selection);
    if (index === undefined) return undefined;
    return () =>
      shiftKey
        ? selection.extendTo(list.revealIndex(index))
        : selection.moveFocus(list.revealIndex(index));
  }
}

/**
 * @param {EntryList} list
 * @param {string} key
 * @param {EntrySelection} selection
 */
function findTargetIndex({ scroller }, key, { focusedIndex, isFocusUnlisted }) {
  const addStep = (/** @type {number} */ step) =>
    focusedIndex < 0
      ? scroller.firstVisibleIndex
      : focusedIndex + step - Number(isFocusUnlisted && step > 0);
  const addRow = (/** @type {1 | -1} */ direction) =>
    focusedIndex < 0
      ? scroller.firstVisibleIndex
      : scroller.layout.findAdjacentCell(focusedIndex, direction) -
        Number(isFocusUnlisted && direction > 0);
  return new Map([
    ["ArrowLeft", addStep(-1)],
    ["ArrowRight", addStep(1)],
    ["ArrowUp", addRow(-1)],
    ["ArrowDown", addRow(1)],
    ["PageUp", addStep(-scroller.pageSize)],
    ["PageDown", addStep(scroller.pageSize)],
    ["Home", 0],
    ["End", Infinity],
  ]).get(key);
}

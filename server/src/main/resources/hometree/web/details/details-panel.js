// The panel beside the listing; a sheet on narrow screens.
import { IS_PAIRED, getJson, hasErrorCode } from "../core/api.js";
import { addBackupHost } from "../core/backed-up-directories.js";
import { formatError } from "../core/format.js";
import { liveState, subscribe } from "../core/live.js";
import { getBaseName, getParentPath } from "../core/paths.js";
import { buildLink } from "../core/router.js";
import { coalesceCalls } from "../core/tasks.js";
import { openAddVolumeDialog } from "../pages/volume-dialogs.js";
import {
  createButton,
  createEmptyState,
  createErrorText,
  createHint,
  createIconButton,
} from "../ui/controls.js";
import { createBox, createElement, createUserText, updateChildren } from "../ui/dom.js";
import { createThumbnail } from "../ui/thumbnails.js";
import { deferWhileHidden } from "../ui/visibility.js";
import { createAttributeEditor } from "./attribute-editor.js";
import { createCopiesSection } from "./copies.js";
import { createEntryActions } from "./entry-actions.js";
import { checkIncludesCopies } from "./entry-edits.js";
import { createFacts, createHistory } from "./facts.js";
import { hasAttributes } from "./fields.js";
import { createSearchIdeas } from "./search-ideas.js";
import { createSharingContent } from "./shared-annotations.js";

/**
 * @param {() => void} closeSheet
 * @param {AbortSignal} pageSignal
 */
export function createDetailsPanel(closeSheet, pageSignal) {
  const content = createBox("details-content");
  const closeButton = createIconButton("close", "Close details", closeSheet, {
    id: "details-close",
  });
  const onkeydown = (/** @type {KeyboardEvent} */ event) => {
    if (event.key !== "Escape" || event.isComposing) return;
    findFocusedInput()?.blur();
    closeSheet();
  };
  const element = createElement(
    "aside",
    { class: "details", "aria-label": "Details", onkeydown },
    closeButton,
    content,
  );
  let targetKey = "";
  let lifetime = new AbortController();

  /**
   * @param {Source} source
   * @param {string} [id] the selected entry; by default, the listed folder
   */
  function showTarget(source, id) {
    /** @type {Target | null} */
    const target = id ? { id } : source.path ? source : null;
    const key = JSON.stringify(target && [source, id]);
    if (key === targetKey) return;
    targetKey = key;
    lifetime.abort();
    lifetime = new AbortController();
    // The previous entry stays visible until the new one has loaded, but must not take edits.
    content.inert = target !== null && target.path !== "/";
    if (target && content.inert) showEntry(content, target, source, lifetime.signal);
    else showIntroduction(content, lifetime.signal);
  }

  function showSelectionHint() {
    targetKey = "";
    lifetime.abort();
    const hint = createHint(
      "Shift selects a range. The bar below the files acts on all selected items.",
    );
    content.replaceChildren(createEmptyState("select", "Selecting several", hint));
  }

  /** @param {boolean} isOpen */
  function toggleSheet(isOpen) {
    if (isOpen === element.classList.contains("open")) return;
    element.classList.toggle("open", isOpen);
    if (isOpen) closeButton.focus();
  }

  const findFocusedInput = () =>
    [...content.querySelectorAll("input"), ...content.querySelectorAll("textarea")].find(
      (input) => input === document.activeElement,
    );

  // Losing the focus saves a draft, but not every browser reports that for a removed input.
  addEventListener("popstate", () => findFocusedInput()?.blur(), { signal: pageSignal });
  pageSignal.addEventListener("abort", () => lifetime.abort());
  return {
    element,
    showTarget,
    showSelectionHint,
    toggleSheet,
    hasFocusedInput: () => findFocusedInput() !== undefined,
  };
}

/**
 * Keeps `container` showing search examples, or the first step while the household has no files.
 * @param {HTMLElement} container
 * @param {AbortSignal} signal
 */
function showIntroduction(container, signal) {
  const searchIdeas = createSearchIdeas();
  const firstStep = createEmptyState(
    "drive",
    "No files yet",
    createHint("Add a directory or drive. Its files stay where they are and are never changed."),
    createButton("Add a volume", openAddVolumeDialog, { icon: "plus", variant: "primary" }),
    !IS_PAIRED &&
      createElement(
        "a",
        { class: "button", href: buildLink("welcome") },
        "Choose from your folders",
      ),
  );
  function renderIntroduction() {
    const isEmpty = liveState.status?.state === "ready" && liveState.status.file_count === 0;
    const element = isEmpty ? firstStep : searchIdeas;
    if (!element.isConnected) container.replaceChildren(element);
  }
  subscribe("status", renderIntroduction, signal);
  renderIntroduction();
}

/**
 * Keeps `container` showing the details of `target` until `signal` is aborted.
 * @param {HTMLElement} container
 * @param {Target} target
 * @param {Source} source
 * @param {AbortSignal} signal
 */
function showEntry(container, target, source, signal) {
  const parentPath = source.path && ("id" in target ? source.path : getParentPath(source.path));
  const picture = createBox("details-picture");
  const summary = createBox("stack");
  const editorSlot = createBox("stack");
  const facts = createBox("stack");
  const copies = createCopiesSection(signal);
  const sharing = createElement("details", { id: "sharing", hidden: true });
  const history = createElement("details", { class: "history" });
  let editor = /** @type {ReturnType<typeof createAttributeEditor> | null} */ (null);
  let pictureKey = "";
  let shownId = "";

  /** Another directory can take a path, but not while the editor of the shown one has the focus. */
  async function loadTarget() {
    const hasFocus = () => shownId !== "" && editorSlot.contains(document.activeElement);
    const details = hasFocus() ? null : await getJson("stat", target, signal);
    if (!details || hasFocus()) return getJson("stat", { id: shownId }, signal);
    if ("id" in target || details.id === shownId) return details;
    shownId = details.id;
    editor = null;
    editorSlot.replaceChildren();
    return details;
  }

  /**
   * @param {Details} details
   * @param {PinReport} pins
   * @param {boolean} includesCopies used only to create the editor
   */
  function renderDetails(details, pins, includesCopies) {
    if (!picture.isConnected)
      container.replaceChildren(
        picture,
        summary,
        editorSlot,
        facts,
        copies.element,
        sharing,
        history,
      );
    const newPictureKey = `${details.revision} ${details.availability}`;
    if (newPictureKey !== pictureKey) picture.replaceChildren(createThumbnail(details));
    pictureKey = newPictureKey;
    const title = createUserText(details.attributes.display_name ?? getBaseName(details.path));
    updateChildren(
      summary,
      createElement("h2", {}, title),
      createEntryActions(details, pins, parentPath),
    );
    if (hasAttributes(details)) {
      editor ??= createAttributeEditor(details, includesCopies);
      if (!editor.element.isConnected) editorSlot.append(editor.element);
      editor.showDetails(details);
    }
    updateChildren(facts, createFacts(details));
    history.hidden = details.history.length === 0;
    updateChildren(history, createHistory(details));
    copies.showDetails(details);
  }

  const loadDetails = coalesceCalls(async () => {
    try {
      const [details, pins, includesCopies] = await Promise.all([
        loadTarget(),
        getJson("pins", {}, signal),
        "id" in target && !editor && checkIncludesCopies(source),
      ]);
      if (signal.aborted) return;
      renderDetails(addBackupHost(details, details.path), pins, includesCopies);
      container.inert = false;
      if (hasAttributes(details)) {
        const component = await getJson("component", { id: details.id }, signal);
        sharing.hidden = component.members.length === 0;
        updateChildren(sharing, createSharingContent(details, component));
      }
    } catch (error) {
      if (signal.aborted) return;
      // A failed reload must not discard text that is being typed.
      if (!picture.isConnected) container.replaceChildren(createHint(formatError(error)));
      else if (hasErrorCode(error, "not_found"))
        updateChildren(summary, createErrorText("This item has been deleted."));
      container.inert = false;
    }
  });

  const requestDetails = deferWhileHidden(container, loadDetails, signal);
  subscribe("change", requestDetails, signal);
  requestDetails();
}

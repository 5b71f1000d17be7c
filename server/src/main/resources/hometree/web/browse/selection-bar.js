/** @import { EntrySelection } from "./entry-selection.js" */
import { getJson, ignoreErrorCode, sendJson } from "../core/api.js";
import { formatInteger } from "../core/format.js";
import { DEVICES_PATH, isWithin } from "../core/paths.js";
import { mapConcurrently } from "../core/tasks.js";
import { openBulkEditor, openBulkNoteEditor } from "../details/bulk-editor.js";
import { checkIncludesCopies, scopeDetails } from "../details/entry-edits.js";
import { hasAttributes } from "../details/fields.js";
import { openLinkDialog, unlinkEntries } from "../folders/folder-actions.js";
import { downloadArchive } from "../preview/archive.js";
import { createButton, createIconButton } from "../ui/controls.js";
import { createElement } from "../ui/dom.js";

const MAX_CONCURRENT_REQUESTS = 4;

/**
 * Creates the actions on several selected entries.
 * @param {EntrySelection} selection
 * @param {Source} source
 * @param {AbortSignal} listingSignal aborted when the listing is replaced
 */
export function createSelectionBar(selection, source, listingSignal) {
  /**
   * Runs `action` on the selected entries that are still listed, unless the user changes the
   * selection or the listing while they load.
   * @param {(entries: Details[]) => unknown} action
   */
  async function applyToSelection(action) {
    const signal = AbortSignal.any([selection.signal, listingSignal]);
    let results;
    let includesCopies;
    try {
      await selection.replaceUnlisted();
      includesCopies = await checkIncludesCopies(source);
      results = await mapConcurrently([...selection.ids], MAX_CONCURRENT_REQUESTS, (id) => {
        signal.throwIfAborted();
        return getJson("stat", { id }, signal).catch(ignoreErrorCode("not_found"));
      });
      signal.throwIfAborted();
    } catch (error) {
      if (signal.aborted) return;
      throw error;
    }
    await action(
      results
        .filter((details) => details !== null)
        .map((details) => scopeDetails(details, includesCopies)),
    );
  }

  /** @param {(entries: Details[]) => unknown} action */
  function applyToDiskEntries(action) {
    return applyToSelection((entries) => {
      const diskEntries = entries.filter(hasAttributes);
      if (diskEntries.length === 0)
        throw new Error("Select files or directories that are on a disk.");
      return action(diskEntries);
    });
  }

  /** @param {Details[]} entries */
  async function downloadSelection(entries) {
    const ids = entries.map((details) => details.id);
    await downloadArchive(
      await sendJson("POST", "archive/selections", {}, { ids, parent: source.path }),
    );
  }

  const { path = "/" } = source;
  return [
    createIconButton("close", "Clear the selection", () => selection.selectIndex(-1)),
    createElement(
      "span",
      { id: "selected-count", class: "strong grow", role: "status" },
      `${formatInteger(selection.ids.size)} selected`,
    ),
    createButton("Select all", () => selection.selectAll(), { variant: "quiet" }),
    createElement(
      "fieldset",
      { class: "button-row", disabled: selection.ids.size === 0 },
      createButton("Tag or rate", () => applyToDiskEntries(openBulkEditor), {
        icon: "tag",
        requires: "edit",
      }),
      createButton("Add a note", () => applyToDiskEntries(openBulkNoteEditor), {
        icon: "edit",
        requires: "edit",
      }),
      createButton("Add to folder", () => applyToDiskEntries(openLinkDialog), {
        icon: "newFolder",
        requires: "edit",
      }),
      path !== "/" &&
        !isWithin(path, DEVICES_PATH) &&
        createButton(
          "Remove from album",
          () => applyToDiskEntries((entries) => unlinkEntries(entries, path)),
          {
            icon: "close",
            requires: "edit",
          },
        ),
      createButton("Download", () => applyToSelection(downloadSelection), { icon: "download" }),
    ),
  ];
}

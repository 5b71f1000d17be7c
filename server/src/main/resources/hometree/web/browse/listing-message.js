/** @import { EntryWindow } from "./entry-window.js" */
import { hasErrorCode } from "../core/api.js";
import { formatError } from "../core/format.js";
import { DEVICES_PATH, getParentPath, isWithin, splitPath } from "../core/paths.js";
import { buildPathLink } from "../core/router.js";
import { interpretSearch } from "../core/search-words.js";
import { openAddVolumeDialog } from "../pages/volume-dialogs.js";
import { createButton, createEmptyState, createHint } from "../ui/controls.js";
import { createElement, createUserText } from "../ui/dom.js";
import { createRuleError } from "../ui/rule-error.js";

/**
 * Returns what to show instead of the entries, or null to show them.
 * @param {Source} source
 * @param {EntryWindow} window
 */
export function createListingMessage({ path, rule }, { error, totalCount }) {
  if (rule && hasErrorCode(error, "invalid_rule")) {
    return createEmptyState(
      "search",
      "This search is not complete yet",
      createRuleError(rule, error),
    );
  }
  if (path && hasErrorCode(error, "not_found")) {
    const link = createElement(
      "a",
      { class: "button", href: buildPathLink(getParentPath(path)) },
      "Go to the parent folder",
    );
    return createEmptyState(
      "directory",
      "This folder is not here",
      createHint("It may have been moved, renamed or deleted."),
      link,
    );
  }
  if (hasErrorCode(error, "replica_behind")) {
    return createEmptyState("refresh", "Waiting for this device to catch up");
  }
  // The banner reports an unreachable device, and the loaded entries stay useful.
  if (error && !(hasErrorCode(error, "unreachable") && totalCount > 0)) {
    return createEmptyState("warning", "Cannot show these files", createHint(formatError(error)));
  }
  if (totalCount > 0) return null;
  if (!path) {
    return createEmptyState(
      "search",
      "No files match",
      describeSearch(rule ?? ""),
      createHint("The contents of files are not searched."),
      createHint(
        "Try fewer words, a month such as july 2016, or a rule such as kind:photo taken:2019.",
      ),
    );
  }
  if (isWithin(path, DEVICES_PATH) && splitPath(path).length <= 2) {
    const button = createButton("Add a volume", openAddVolumeDialog, {
      icon: "plus",
      variant: "primary",
    });
    return createEmptyState(
      "drive",
      "No volumes yet",
      createHint("A volume is a directory or drive that the whole household can see."),
      button,
    );
  }
  return createEmptyState("directory", "This folder is empty");
}

/** @param {string} text */
function describeSearch(text) {
  const { words, addition } = interpretSearch(text);
  if (words.length === 0)
    return createHint("Searched every device with the rule ", createElement("code", {}, text));
  return createHint(
    "Searched the names of files and their folders, tags and notes for ",
    createUserText(words.map((word) => `“${word}”`).join(" and ")),
    addition ? `. The search included ${addition}.` : ".",
  );
}

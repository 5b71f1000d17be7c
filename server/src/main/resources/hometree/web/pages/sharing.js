// Stops and resumes sharing the directories of this device.
import { getJson, sendJson } from "../core/api.js";
import { formatError } from "../core/format.js";
import { getBaseName, getParentPath, isWithin } from "../core/paths.js";
import { buildPathLink, getListedPath } from "../core/router.js";
import { createButton, createHint } from "../ui/controls.js";
import { confirmAction } from "../ui/dialog.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";
import { showToast } from "../ui/toast.js";

/** @param {Details} directory */
export function confirmStopSharing(directory) {
  const name = getBaseName(directory.path);
  const explanation =
    "Its files disappear from the tree on every device and phone. Nothing on this disk is touched. A backup copies it no further, and its host keeps the copies that it has. Under “Devices” you can share it again.";
  confirmAction(`Stop sharing “${name}”?`, explanation, "Stop sharing", async () => {
    // It may have been moved while the dialog was open.
    const { path } = await getJson("stat", { id: directory.id });
    await sendJson("POST", "volumes/exclude", { path });
    showToast(
      `Stopped sharing ${name}`,
      "success",
      createButton("Undo", () => resumeSharing(path)),
    );
    if (isWithin(getListedPath() ?? "/", path)) location.assign(buildPathLink(getParentPath(path)));
  });
}

/** @param {string} path in the tree */
export async function resumeSharing(path) {
  await sendJson("POST", "volumes/include", { path });
  showToast(`Sharing ${getBaseName(path)} again`);
}

/**
 * Creates a tree of checkboxes for the subdirectories of a directory that is about to be shared.
 * @param {string} path on this device's disk
 */
export function createSubdirectoryChooser(path) {
  const element = createBranch(path, "", "Choose subfolders");
  /** Returns the paths below `path` that are not ticked. */
  const listExcludedPaths = () =>
    [...element.querySelectorAll("input")]
      .filter((input) => !input.checked && !input.closest("[inert]"))
      .map((input) => input.value);
  return { element, listExcludedPaths };
}

/**
 * @param {string} path
 * @param {string} prefix of the relative paths of its children
 * @param {string} label
 */
function createBranch(path, prefix, label) {
  const children = createBox("subdirectories");
  let isLoaded = false;
  async function loadChildren() {
    if (isLoaded) return;
    isLoaded = true;
    try {
      const { directories, truncated } = await getJson("directories", { path });
      children.replaceChildren(
        ...directories.map((child) => createChild(child, prefix + child.name)),
        directories.length === 0 ? createHint("It has no subfolders.") : "",
        truncated ? createHint("There are more, which are all shared.") : "",
      );
    } catch (error) {
      isLoaded = false;
      children.replaceChildren(createHint(formatError(error)));
    }
  }
  return createElement(
    "details",
    { class: "branch", ontoggle: loadChildren },
    createElement("summary", {}, label),
    children,
  );
}

/**
 * @param {DirectoryListing["directories"][number]} directory
 * @param {string} relativePath
 */
function createChild({ name, path }, relativePath) {
  const branch = createBranch(path, `${relativePath}/`, "Subfolders");
  const checkbox = createElement("input", { type: "checkbox", checked: true, value: relativePath });
  checkbox.addEventListener("change", () => (branch.inert = !checkbox.checked));
  return createBox(
    "subdirectory",
    createElement("label", { class: "row" }, checkbox, createUserText(name)),
    branch,
  );
}

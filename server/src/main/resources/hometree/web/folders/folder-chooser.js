import { getJson, ignoreErrorCode, sendJson } from "../core/api.js";
import { isVirtualFolder } from "../core/file-types.js";
import { getBaseName, getParentPath, joinPath, splitPath } from "../core/paths.js";
import { createField } from "../ui/controls.js";
import { createElement } from "../ui/dom.js";
import { createPathPicker } from "../ui/path-picker.js";

const MAX_LISTED_FOLDERS = 500;

/**
 * Creates a field for choosing a virtual folder. A path in the field stands for the folder that the
 * field has shown there, even if that is moved or renamed afterwards.
 * @param {string} label
 * @param {string} [movedId] a folder that needs a parent, which may also be the root
 */
export function createFolderChooser(label, movedId) {
  /** @type {Map<string, string | undefined>} */
  const shownIdsByPath = new Map();
  const input = createElement("input", {
    id: "folder-path",
    required: !movedId,
    placeholder: movedId && "Home",
    autofocus: true,
    autocomplete: "off",
  });
  const getPath = () =>
    splitPath(input.value)
      .map((name) => name.trim())
      .filter(Boolean)
      .reduce(joinPath, "/");

  /** Resolves to the lowest existing folder of the chosen path, and the names of the new ones below it. */
  async function resolveChoice(chosenPath = getPath()) {
    let folder = { id: /** @type {string | undefined} */ (undefined), path: "/" };
    let prefix = chosenPath;
    while (prefix !== "/" && !shownIdsByPath.get(prefix)) prefix = getParentPath(prefix);
    const id = shownIdsByPath.get(prefix);
    if (id) {
      const details = await getJson("stat", { id }).catch(ignoreErrorCode("not_found"));
      if (!details) throw new Error(`“${getBaseName(prefix)}” has been deleted.`);
      folder = { id, path: details.path };
    }
    const newNames = splitPath(chosenPath.slice(prefix.length));
    for (const name of [...newNames]) {
      const path = joinPath(folder.path, name);
      const details = await getJson("stat", { path }).catch(ignoreErrorCode("not_found"));
      if (!details) break;
      folder = { id: getFolderId(details), path: details.path };
      prefix = joinPath(prefix, name);
      shownIdsByPath.set(prefix, folder.id);
      newNames.shift();
    }
    return { ...folder, newNames };
  }

  async function loadListing() {
    const path = getPath();
    const choice = await resolveChoice(path);
    if (choice.newNames.length > 0)
      throw new Error(`“${getBaseName(path)}” is new, and will be created.`);
    const page = await getJson("list", { path: choice.path, limit: MAX_LISTED_FOLDERS });
    const directories = page.entries
      .filter((entry) => isVirtualFolder(entry) && entry.id !== movedId)
      .map((entry) => ({ ...entry, path: joinPath(path, entry.name) }));
    for (const entry of directories) shownIdsByPath.set(entry.path, getFolderId(entry));
    const truncated =
      page.total_count > page.entries.length && page.entries.slice(-1).every(isVirtualFolder);
    return { parent: path === "/" ? null : getParentPath(path), directories, truncated };
  }

  /** Creates the chosen folder if it is new, and resolves to its ID and path. */
  async function ensureFolder() {
    const choice = await resolveChoice();
    let { id, path } = choice;
    for (const name of choice.newNames) {
      path = joinPath(path, name);
      ({ id } = await sendJson("PUT", "folders", { path, parent_id: id, exclusive: true }, {}));
    }
    return { id, path };
  }

  const content = [
    createField(label, input, "Choose one below, or type a new name, such as Holidays/Italy."),
    createPathPicker(input, loadListing),
  ];
  return { content, resolveChoice, ensureFolder };
}

/**
 * Returns undefined unless `entry` is a virtual folder that the device has created. The ID of one
 * that a phone has queued is its path.
 * @param {Entry} entry
 */
function getFolderId(entry) {
  return isVirtualFolder(entry) && !entry.id.startsWith("/") ? entry.id : undefined;
}

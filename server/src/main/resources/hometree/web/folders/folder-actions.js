import { getJson, sendJson } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { getBaseName, getParentPath, isWithin, joinPath } from "../core/paths.js";
import { buildPathLink, getListedPath } from "../core/router.js";
import { createButton, createHint } from "../ui/controls.js";
import { confirmAction, openDialog } from "../ui/dialog.js";
import { confirmEdit } from "../ui/edit-confirmation.js";
import { showToast } from "../ui/toast.js";
import { createFolderChooser } from "./folder-chooser.js";

/** @param {Details} folder */
export function confirmDeleteFolder(folder) {
  const explanation =
    "The folder and its subfolders disappear from every device. No file is deleted, and “Missing” can restore the folder.";
  confirmAction(`Delete “${getBaseName(folder.path)}”?`, explanation, "Delete folder", async () => {
    const { path } = await getJson("stat", { id: folder.id });
    const { id } = await sendJson("DELETE", "folders", { id: folder.id });
    showToast(
      `Deleted ${getBaseName(path)}`,
      "success",
      createButton("Undo", () => restoreFolder(id)),
    );
    if (isWithin(getListedPath() ?? "/", path)) location.assign(buildPathLink(getParentPath(path)));
  });
}

/** @param {string} id */
export async function restoreFolder(id) {
  const { path } = await sendJson("POST", "folders/restore", {}, { id });
  showToast(`Restored ${getBaseName(path)}`);
  location.assign(buildPathLink(path));
}

/** @param {Details} folder */
export function openMoveDialog(folder) {
  const name = getBaseName(folder.path);
  const { content, resolveChoice } = createFolderChooser("Into", folder.id);
  async function moveFolder() {
    const { id, path, newNames } = await resolveChoice();
    const parentPath = newNames.reduce(joinPath, path);
    const into = id ? newNames.join("/") : parentPath;
    await sendJson("POST", "folders/move", {}, { id: folder.id, into_id: id, into });
    showToast(`Moved to ${getBaseName(parentPath)}`);
  }
  openDialog({ title: `Move “${name}”`, content, submit: { label: "Move", action: moveFolder } });
}

/**
 * Asks for a virtual folder, new or existing, and links `entries` into it.
 * @param {Entry[]} entries
 */
export function openLinkDialog(entries) {
  const { content, ensureFolder } = createFolderChooser("Folder or album");
  const subject = formatCount(entries.length, "item");
  async function linkEntries() {
    const { id, path: folder } = await ensureFolder();
    const ids = entries.map((entry) => entry.id);
    await sendJson("POST", "folders/link", {}, { folder, folder_id: id, ids });
    confirmEdit(`Added ${subject} to ${getBaseName(folder)}`);
  }
  openDialog({
    title: `Add ${subject} to a folder`,
    content: [content, createHint("Files stay where they are on their disks.")],
    submit: { label: "Add", action: linkEntries },
  });
}

/**
 * Removes those of `entries` that were added to the folder at `path`, or to the folder of that group.
 * @param {Details[]} entries
 * @param {string} path
 */
export async function unlinkEntries(entries, path) {
  let folder = await getJson("stat", { path });
  while (folder.revision === null && folder.path !== "/")
    folder = await getJson("stat", { path: getParentPath(folder.path) });
  const ids = entries.filter(({ links }) => links.includes(folder.path)).map(({ id }) => id);
  const name = getBaseName(folder.path);
  if (ids.length === 0)
    throw new Error(
      `None of these was added to “${name}”: they are here because of a rule or their directory.`,
    );
  const body = { folder: folder.path, folder_id: folder.id, ids };
  await sendJson("POST", "folders/unlink", {}, body);
  const restCount = entries.length - ids.length;
  const rest =
    restCount > 0 ? `; ${formatCount(restCount, "is", "are")} there because of its rule` : "";
  const undo = createButton("Undo", async () => {
    await sendJson("POST", "folders/link", {}, body);
    confirmEdit(`Added ${formatCount(ids.length, "item")} to ${name}`);
  });
  confirmEdit(`Removed ${formatCount(ids.length, "item")} from ${name}${rest}`, undo);
}

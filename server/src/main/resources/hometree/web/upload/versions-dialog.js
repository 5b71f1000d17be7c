// Lists, restores and deletes the replaced and deleted uploads of a managed volume.
import { getJson, sendJson } from "../core/api.js";
import { formatBytes, formatTime } from "../core/format.js";
import { createButton, createHint, createIconButton } from "../ui/controls.js";
import { confirmAction, openDialog } from "../ui/dialog.js";
import { createBox, createKeyedBox, createUserText, updateChildren } from "../ui/dom.js";

/** @param {string} volumePath in the tree */
export async function openVersionsDialog(volumePath) {
  const list = createBox("rows");
  let versions = /** @type {UploadVersion[]} */ ([]);

  /** @param {string} [cursor] */
  async function loadVersions(cursor) {
    const page = await getJson("versions", { path: volumePath, cursor });
    versions = [...(cursor ? versions : []), ...page.entries];
    const nextCursor = page.next_cursor;
    updateChildren(list, [
      versions.map(createRow),
      versions.length === 0 && createHint("No upload has been replaced or deleted."),
      nextCursor && createButton("Show older", () => loadVersions(nextCursor)),
    ]);
  }

  /** @param {UploadVersion} entry */
  function createRow({ version, path, size, replaced }) {
    const name = path.slice(volumePath.length + 1);
    /**
     * @param {"POST" | "DELETE"} method
     * @param {string} operation
     */
    const changeVersion = (method, operation) =>
      sendJson(method, operation, { path, version }).then(() => loadVersions());
    const confirmDelete = () =>
      confirmAction(
        `Delete this version of “${name}”?`,
        "It may be the only copy, and cannot be restored.",
        "Delete",
        () => changeVersion("DELETE", "versions"),
      );
    return createKeyedBox(
      `${version} ${path}`,
      "row",
      createBox(
        "grow",
        createUserText(name, "strong"),
        createHint(`${formatBytes(size)} · until ${formatTime(replaced)}`),
      ),
      createButton("Restore", () => changeVersion("POST", "versions/restore")),
      createIconButton("trash", `Delete this version of ${name}`, confirmDelete),
    );
  }

  await loadVersions();
  openDialog({ title: "Replaced and deleted uploads", content: list });
}

// The Upload button and the drop target, which appear once this client may write somewhere.
import { apiEvents, buildUrl } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { subscribe } from "../core/live.js";
import { isWithin, joinPath } from "../core/paths.js";
import { getListedPath } from "../core/router.js";
import { coalesceCalls } from "../core/tasks.js";
import { createButton, createField, createSelect, runAction } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createElement } from "../ui/dom.js";
import { createUploadPanel } from "./upload-panel.js";
import { resumeUploads, uploadFiles } from "./upload-queue.js";

const REFRESH_GAP_MILLIS = 5000;

/** The paths below which this client may write. */
let writableDirectories = /** @type {string[]} */ ([]);

/** Returns the button. It also installs the panel and the drop target, and resumes uploads. */
export function createUploadButton() {
  const input = createElement("input", {
    id: "upload-input",
    type: "file",
    multiple: true,
    hidden: true,
  });
  input.addEventListener("change", () => {
    const files = [...(input.files ?? [])].map((file) => ({ name: file.name, file }));
    runAction(() => chooseDirectory(files));
    // The same files can then be picked again.
    input.value = "";
  });
  const button = createButton("Upload", () => input.click(), { icon: "upload" });
  Object.assign(button, { id: "upload-button", ariaLabel: "Upload", hidden: true });
  const refreshDirectories = coalesceCalls(async () => {
    // A failure is no news for the banner, and the last answer stays valid while offline.
    const response = await fetch(buildUrl("uploads/directories")).catch(() => null);
    /** @type {{directories: {path: string}[]} | null} */
    const result = response?.ok ? await response.json().catch(() => null) : null;
    if (result) writableDirectories = result.directories.map(({ path }) => path);
    button.hidden = writableDirectories.length === 0;
  }, REFRESH_GAP_MILLIS);
  subscribe("records", refreshDirectories);
  subscribe("connection", refreshDirectories);
  apiEvents.addEventListener("write", refreshDirectories);
  refreshDirectories();
  installDropTarget();
  document.body.append(input, createUploadPanel());
  resumeUploads();
  return button;
}

function installDropTarget() {
  // A drag that has started in the page, such as that of a thumbnail, also has a file.
  let isOwnDrag = false;
  addEventListener("dragstart", () => (isOwnDrag = true));
  addEventListener("dragend", () => (isOwnDrag = false));
  const hasFiles = (/** @type {DragEvent} */ event) =>
    !isOwnDrag && (event.dataTransfer?.types.includes("Files") ?? false);
  addEventListener("dragover", (event) => {
    if (!hasFiles(event)) return;
    // The browser would otherwise leave the page to show the file.
    event.preventDefault();
    document.body.classList.toggle("drop-target", writableDirectories.length > 0);
  });
  addEventListener("dragleave", () => document.body.classList.remove("drop-target"));
  addEventListener("drop", (event) => {
    if (!hasFiles(event)) return;
    event.preventDefault();
    document.body.classList.remove("drop-target");
    // The items are valid only during the event.
    const lists = [...(event.dataTransfer?.items ?? [])].map((item) => {
      const entry = item.webkitGetAsEntry();
      const file = item.getAsFile();
      return entry ? listFiles(entry) : file ? [{ name: file.name, file }] : [];
    });
    runAction(async () => chooseDirectory((await Promise.all(lists)).flat()));
  });
}

/**
 * @param {FileSystemEntry} entry
 * @returns {Promise<{name: string, file: File}[]>}
 */
async function listFiles(entry) {
  if (entry.isFile) {
    const fileEntry = /** @type {FileSystemFileEntry} */ (entry);
    const file = await new Promise((resolve, reject) => fileEntry.file(resolve, reject));
    return [{ name: entry.fullPath.slice(1), file }];
  }
  const reader = /** @type {FileSystemDirectoryEntry} */ (entry).createReader();
  const lists = [];
  for (;;) {
    /** @type {FileSystemEntry[]} */
    const children = await new Promise((resolve, reject) => reader.readEntries(resolve, reject));
    if (children.length === 0) return lists.flat();
    lists.push(...(await Promise.all(children.map(listFiles))));
  }
}

/**
 * Uploads into the listed directory if that is writable, and otherwise asks where.
 * @param {{name: string, file: File}[]} files
 */
function chooseDirectory(files) {
  if (writableDirectories.length === 0) {
    throw new Error("Uploads need a managed volume, and on a phone a pairing that allows them.");
  }
  if (files.length === 0) return;
  const path = getListedPath();
  if (path !== null && writableDirectories.some((directory) => isWithin(path, directory))) {
    uploadFiles(path, files);
    return;
  }
  const select = createSelect(
    writableDirectories.map((directory) => [directory, directory]),
    writableDirectories[0] ?? "",
    { id: "upload-directory" },
  );
  const subdirectory = createElement("input", { id: "upload-subdirectory" });
  const startUpload = () => {
    const name = subdirectory.value.trim();
    uploadFiles(name ? joinPath(select.value, name) : select.value, files);
  };
  openDialog({
    title: `Upload ${formatCount(files.length, "file")}`,
    content: [
      createField("To", select),
      createField("In this folder there", subdirectory, "Optional. It is created."),
    ],
    submit: { label: "Upload", action: startUpload },
  });
}

import { getJson, sendJson } from "../core/api.js";
import { createField } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createElement } from "../ui/dom.js";
import { createPathPicker } from "../ui/path-picker.js";
import { showToast } from "../ui/toast.js";

export function openAddVolumeDialog() {
  const pathInput = createElement("input", {
    id: "volume-path",
    required: true,
    autofocus: true,
    spellcheck: "false",
    autocapitalize: "off",
    placeholder: "~/Pictures",
  });
  const nameInput = createElement("input", { id: "volume-name" });
  const portableInput = createElement("input", { type: "checkbox" });
  const ignoresInput = createElement("input", { type: "checkbox", checked: true });
  // File managers put quotes around a copied path.
  const getPath = () => pathInput.value.trim().replace(/^(["'])(.*)\1$/, "$2");
  const getDefaultName = () =>
    getPath().replace(/^~$/, "home").split(/[/\\]/).findLast(Boolean) ?? "";
  pathInput.addEventListener("input", () => (nameInput.placeholder = getDefaultName()));
  async function addVolume() {
    const name = nameInput.value.trim() || getDefaultName();
    await sendJson(
      "POST",
      "volumes",
      {},
      {
        path: getPath(),
        name,
        portable: portableInput.checked,
        default_ignores: ignoresInput.checked,
      },
    );
    showToast(`Added ${name}. Its files appear as they are scanned.`);
  }
  openDialog({
    title: "Add a volume",
    content: [
      createField(
        "Directory on this device",
        pathInput,
        "Type its path, or choose it below. hometree never modifies your files.",
      ),
      createPathPicker(pathInput, () => getJson("directories", { path: getPath() })),
      createField("Name", nameInput),
      createElement(
        "label",
        { class: "row" },
        portableInput,
        "This is a portable drive that moves between devices",
      ),
      createElement(
        "label",
        { class: "row" },
        ignoresInput,
        "Skip caches, trash and temporary files",
      ),
    ],
    submit: { label: "Add volume", action: addVolume },
  });
}

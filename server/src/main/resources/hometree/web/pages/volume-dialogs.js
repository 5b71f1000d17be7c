import { getJson, sendJson } from "../core/api.js";
import { buildLink } from "../core/router.js";
import { createCheckboxField, createField, createHint } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createElement } from "../ui/dom.js";
import { createPathPicker } from "../ui/path-picker.js";
import { showToast } from "../ui/toast.js";
import { createSubdirectoryChooser } from "./sharing.js";

/** @param {{staysOnPage?: boolean}} [options] */
export function openAddVolumeDialog({ staysOnPage } = {}) {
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
  const managedInput = createElement("input", { id: "volume-managed", type: "checkbox" });
  const inclusions = createInclusionFields();
  const inclusionFields = createElement("div", {}, inclusions.content);
  managedInput.addEventListener("change", () => (inclusionFields.hidden = managedInput.checked));
  // File managers put quotes around a copied path.
  const getPath = () => pathInput.value.trim().replace(/^(["'])(.*)\1$/, "$2");
  const getDefaultName = () =>
    getPath().replace(/^~$/, "home").split(/[/\\]/).findLast(Boolean) ?? "";
  const subdirectories = createElement("div", { id: "volume-subdirectories" });
  let chooser = /** @type {ReturnType<typeof createSubdirectoryChooser> | null} */ (null);
  pathInput.addEventListener("input", () => {
    nameInput.placeholder = getDefaultName();
    chooser = getPath() ? createSubdirectoryChooser(getPath()) : null;
    subdirectories.replaceChildren(chooser?.element ?? "");
  });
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
        exclude: chooser?.listExcludedPaths(),
        managed: managedInput.checked,
        ...inclusions.getValues(),
      },
    );
    showToast(`Added ${name}. Its files appear as they are scanned.`);
    // That page says what the scan leaves out.
    if (!staysOnPage) location.assign(buildLink("devices"));
  }
  openDialog({
    title: "Add a volume",
    content: [
      createField(
        "Directory on this device",
        pathInput,
        "Type its path, or choose it below. hometree writes only in a managed volume.",
      ),
      createPathPicker(pathInput, () => getJson("directories", { path: getPath() })),
      subdirectories,
      createField("Name", nameInput),
      createCheckboxField("This is a portable drive that moves between devices", portableInput),
      createCheckboxField(
        "This is a managed volume, for uploads and backups",
        managedInput,
        "The directory must be empty.",
      ),
      inclusionFields,
    ],
    submit: { label: "Add volume", action: addVolume },
  });
}

/** @param {Volume} volume */
export function openVolumeSettings(volume) {
  const { content, getValues } = createInclusionFields(volume);
  const saveSettings = () =>
    sendJson("POST", "volumes/settings", { volume: volume.id }, getValues());
  openDialog({
    title: `What “${volume.name}” includes`,
    content,
    submit: { label: "Save", action: saveSettings },
  });
}

/** @param {Volume} [volume] */
function createInclusionFields(volume) {
  const clutterInput = createElement("input", {
    id: "skip-clutter",
    type: "checkbox",
    checked: !volume?.include_clutter,
  });
  const credentialsInput = createElement("input", {
    id: "share-credentials",
    type: "checkbox",
    checked: volume?.include_credentials,
  });
  const content = [
    createCheckboxField("Skip caches, trash, snapshots and temporary files", clutterInput),
    createCheckboxField(
      "Also share passwords, keys and applications' data",
      credentialsInput,
      "Such as .ssh, browser logins and shell histories.",
    ),
    createHint("Every device of the household, and every paired phone, can read what is included."),
  ];
  const getValues = () => ({
    include_clutter: !clutterInput.checked,
    include_credentials: credentialsInput.checked,
  });
  return { content, getValues };
}

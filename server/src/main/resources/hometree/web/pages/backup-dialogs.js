import { buildUrl, getJson, ignoreErrorCode, sendJson } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { liveState } from "../core/live.js";
import { buildLink } from "../core/router.js";
import { createCheckboxField, createField, createHint, createSelect } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createElement } from "../ui/dom.js";
import { saveFile } from "../ui/save-file.js";

const DEFAULT_KEEP_DAYS = 30;

/** @param {string} path a directory or folder of the tree */
export async function openAddBackupDialog(path) {
  const { volumes } = await getJson("volumes");
  const targets = await Promise.all(
    volumes.filter((volume) => volume.managed).map(({ id }) => getJson("stat", { id })),
  );
  if (targets.length === 0) {
    const hint =
      "A backup needs a managed volume. On the device that should keep it, open Devices and add an empty directory as one.";
    openDialog({ title: "Back up", content: createElement("p", {}, hint) });
    return;
  }
  const existing = await getJson("backups", { path }).catch(ignoreErrorCode("not_found"));
  const findBackup = (/** @type {string} */ to) => existing?.backups.find((each) => each.to === to);
  const target = createSelect(
    targets.map(({ path }) => [path, path]),
    (targets.find(({ path }) => findBackup(path)) ?? targets[0])?.path ?? "",
    { id: "backup-target" },
  );
  const days = createElement("input", {
    id: "backup-days",
    type: "number",
    min: 1,
    max: 36500,
    required: true,
  });
  const hint = createHint();
  let isDaysEdited = false;
  function showRetention() {
    const backup = findBackup(target.value);
    if (!isDaysEdited) days.value = String(backup?.keep_days ?? DEFAULT_KEEP_DAYS);
    hint.textContent = backup
      ? `This backup exists, and keeps them for ${formatCount(backup.keep_days, "day")}. A smaller number deletes the older ones for good.`
      : "";
  }
  days.addEventListener("input", () => (isDaysEdited = true));
  target.addEventListener("change", showRetention);
  showRetention();
  async function addBackup() {
    // Without keep_days, an existing backup keeps its retention, also one that is not shown here.
    const keepDays = isDaysEdited ? days.value : undefined;
    await sendJson("PUT", "backups", { path, to: target.value, keep_days: keepDays });
    location.assign(buildLink("backups"));
  }
  openDialog({
    title: "Back up",
    content: [
      createField("To", target),
      createField("Days to keep replaced and deleted files", days),
      hint,
    ],
    submit: { label: "Back up", action: addBackup },
  });
}

/** @param {Backup} backup */
export function openRestoreDialog({ path, to }) {
  const pathInput = createElement("input", {
    id: "restore-path",
    value: path,
    required: true,
    spellcheck: "false",
  });
  const timeInput = createElement("input", { id: "restore-time", type: "datetime-local" });
  async function downloadArchive() {
    const before = timeInput.value ? new Date(timeInput.value).toISOString() : undefined;
    const query = { path: pathInput.value, to, before };
    // A download shows no reason for a refusal.
    const page = await getJson("backups/files", query);
    if (page.entries.length === 0 && page.next_cursor === null && !page.incomplete)
      throw new Error("The backup has nothing at that path and time.");
    saveFile(buildUrl("backups/archive", query));
  }
  openDialog({
    title: "Restore",
    content: [
      createField("Folder or file", pathInput),
      createField("As it was on", timeInput, "Leave this empty for the latest versions."),
      createHint("You get a ZIP file. If it lacks anything, “NOT RESTORED.txt” in it says what."),
    ],
    submit: { label: "Download", action: downloadArchive },
  });
}

/** @param {Backup} backup */
export function openRemoveBackupDialog({ path, to, host }) {
  const deletesCopies = createElement("input", {
    id: "delete-copies",
    type: "checkbox",
    disabled: host !== liveState.status?.device_name,
  });
  const removeBackup = () =>
    sendJson("DELETE", "backups", { path, to, delete_copies: deletesCopies.checked });
  openDialog({
    title: "Remove this backup?",
    content: [
      createElement("p", {}, "Nothing more is copied. The copies stay, and can be restored."),
      createCheckboxField(
        "Also delete every copy and version, for good",
        deletesCopies,
        `Possible only on “${host}”.`,
      ),
    ],
    submit: { label: "Remove", action: removeBackup, variant: "danger" },
  });
}

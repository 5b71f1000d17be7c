// Creates and confirms the recovery key, and expels a stolen device with it.
import { sendJson } from "../core/api.js";
import { createButton, createField, createHint, createSelect } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createBox, createElement } from "../ui/dom.js";
import { saveFile } from "../ui/save-file.js";
import { showToast } from "../ui/toast.js";
import { createSectionHeader } from "./report-page.js";

export const SHOWN_ID_LENGTH = 8;

const MAX_KEY_BYTES = 8192;

/**
 * @param {RecoveryKeyState} state
 * @param {Device[]} devices
 */
export function createRecoverySection({ fingerprint, announced }, devices) {
  const peers = devices.filter((device) => !device.self);
  const retired = devices.filter((device) => device.retired);
  const hasKey = fingerprint !== null;
  return [
    createSectionHeader(
      "If a device is stolen",
      createButton(hasKey ? "Replace the key" : "Create a recovery key", () =>
        openCreationDialog(hasKey),
      ),
      peers.length > 0 && createButton("Expel a device", () => openOrderDialog("Expel", peers)),
      retired.length > 0 &&
        createButton("Reinstate a device", () => openOrderDialog("Reinstate", retired)),
    ),
    createBox(
      "card",
      createHint(
        hasKey
          ? `This device trusts the recovery key ${fingerprint}.`
          : "A thief can use a device to retire your others. A recovery key overrules that.",
      ),
      announced.map((key) =>
        createButton(`Confirm the key from ${key.device}`, () =>
          openConfirmationDialog(key.fingerprint, hasKey),
        ),
      ),
    ),
  ];
}

/** @param {boolean} isRequired */
function createKeyInput(isRequired) {
  return createElement("input", { id: "recovery-key-file", type: "file", required: isRequired });
}

/** @param {HTMLInputElement} input */
function readKey(input) {
  return input.files?.[0]?.slice(0, MAX_KEY_BYTES).text();
}

/**
 * Installs the key from the saved file, because one that was not saved could never be replaced.
 * @param {boolean} hasKey
 */
function openCreationDialog(hasKey) {
  const newInput = createElement("input", { id: "new-key-file", type: "file", required: true });
  const oldInput = createKeyInput(true);
  async function downloadKey() {
    const { key } = await sendJson("POST", "recovery-key/generate");
    saveFile(`data:text/plain,${encodeURIComponent(key)}`, "hometree-recovery-key.txt");
  }
  async function installKey() {
    const body = { key: await readKey(newInput), old_key: await readKey(oldInput) };
    await sendJson("PUT", "recovery-key", {}, body);
    showToast(hasKey ? "Replaced the key" : "Now confirm the key on each other device");
  }
  openDialog({
    title: "New recovery key",
    content: [
      createElement("p", {}, "Download the key, move it to a USB stick, and choose it there."),
      createButton("Download", downloadKey, { icon: "download" }),
      createField("The new key", newInput),
      hasKey && createField("The key that it replaces", oldInput),
    ],
    submit: { label: "Use this key", action: installKey },
  });
}

/**
 * @param {string} fingerprint
 * @param {boolean} hasKey
 */
function openConfirmationDialog(fingerprint, hasKey) {
  const oldInput = createKeyInput(true);
  const confirmKey = async () =>
    sendJson("POST", "recovery-key/confirm", {}, { fingerprint, old_key: await readKey(oldInput) });
  openDialog({
    title: "Confirm the recovery key",
    content: [
      createElement("p", {}, `Does the first line of your key's file end in ${fingerprint}?`),
      hasKey && createField("The key that it replaces", oldInput),
    ],
    submit: { label: "Trust this key", action: confirmKey },
  });
}

/**
 * @param {"Expel" | "Reinstate"} verb
 * @param {Device[]} devices
 */
function openOrderDialog(verb, devices) {
  const select = createSelect(
    devices.map((device) => [
      device.id,
      `${device.name} (ID ${device.id.slice(0, SHOWN_ID_LENGTH)})`,
    ]),
    devices[0]?.id ?? "",
    { id: "recovery-device" },
  );
  const input = createKeyInput(false);
  async function sendOrder() {
    const target = verb === "Expel" ? { devices: [select.value] } : { device: select.value };
    const body = { ...target, key: await readKey(input) };
    const { active } = await sendJson("POST", `devices/${verb.toLowerCase()}`, {}, body);
    showToast(`Active devices: ${active.map((/** @type {Device} */ { name }) => name).join(", ")}`);
  }
  openDialog({
    title: `${verb} a device`,
    content: [
      verb === "Expel" &&
        createElement("p", {}, "It is refused for good, and the retirements that it made end."),
      createField("Device", select),
      createField("Recovery key", input, "Without one, repeat this on each device."),
    ],
    submit: { label: verb, action: sendOrder, variant: "danger" },
  });
}

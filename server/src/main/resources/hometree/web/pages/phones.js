// Pairs phones with this device's LAN listener.
import { sendJson } from "../core/api.js";
import { formatAge, formatBytes, formatCount } from "../core/format.js";
import {
  createButton,
  createCheckboxField,
  createCopyableText,
  createErrorText,
  createField,
  createHint,
  createIconButton,
} from "../ui/controls.js";
import { confirmAction, openDialog } from "../ui/dialog.js";
import { createBox, createElement, createKeyedBox, createUserText } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";
import { createSectionHeader } from "./report-page.js";

const QUIET_ZONE_MODULES = 4;

/** @param {Lan} lan */
export function createPhonesSection(lan) {
  const toggleListener = () =>
    lan.enabled ? sendJson("DELETE", "lan") : sendJson("PUT", "lan", {}, {});
  return [
    createSectionHeader(
      "Phones",
      createButton(lan.enabled ? "Turn off phone access" : "Turn on phone access", toggleListener),
      lan.enabled && createButton("Pair a phone", openPairingDialog, { icon: "phone" }),
    ),
    createBox(
      "card rows",
      lan.error && createErrorText(lan.error),
      lan.shared_authority &&
        createHint(
          "Every computer holds the key of the phones' certificate, also a stolen one. “hometree lan enable --new-authority” replaces it.",
        ),
      [...lan.clients, ...lan.other_clients].map(createClientRow),
      lan.unconfirmed_revocations.map(({ name, devices }) =>
        createErrorText(
          `“${name}” is unpaired, but until they sync it can use: ${devices.join(", ")}`,
        ),
      ),
      createHint(
        lan.enabled
          ? `Paired phones reach this page at ${lan.urls.join(" or ")}.`
          : "With phone access on, paired phones on your network can use this page. It opens a port on this device.",
      ),
    ),
  ];
}

/** @param {Lan["clients"][number]} client */
function createClientRow(client) {
  const { name, device, paired_at: pairedAt, folders, read_only: isReadOnly } = client;
  const confirmRevoke = () =>
    confirmAction(
      `Unpair “${name}”?`,
      "It loses access here at once, and elsewhere as each device syncs.",
      "Unpair",
      () => sendJson("DELETE", "lan/clients", { name }),
    );
  return createKeyedBox(
    `${device} ${name}`,
    "row",
    createBox("avatar", createIcon("phone")),
    createBox(
      "grow",
      createUserText(name, "strong"),
      createHint(
        `Paired ${device ? `with ${device} ` : ""}${formatAge(pairedAt)} · ${isReadOnly ? "Reads" : "Reads and edits"} `,
        createUserText(folders.includes("/") ? "everything" : folders.join(", ") || "nothing"),
      ),
      client.upload &&
        createHint(
          `Uploads up to ${formatBytes(client.quota_bytes ?? 0)} to `,
          createUserText(client.upload),
          " ",
          !device &&
            createButton(
              "Withdraw",
              () => sendJson("POST", "lan/clients", {}, { name, upload: "" }),
              { variant: "quiet" },
            ),
        ),
    ),
    createIconButton("trash", `Unpair ${name}`, confirmRevoke),
  );
}

function openPairingDialog() {
  const input = createElement("input", { required: true, autofocus: true, maxlength: 64 });
  const foldersInput = createElement("textarea", {
    id: "paired-folders",
    rows: 2,
    placeholder: "/Photos",
  });
  const readOnlyInput = createElement("input", { type: "checkbox" });
  const uploadInput = createElement("input", {
    id: "paired-upload",
    placeholder: "/Devices/nas/family/Ana",
  });
  const quotaInput = createElement("input", { id: "paired-quota", placeholder: "250 GB" });
  async function pairClient() {
    const folders = foldersInput.value
      .split("\n")
      .map((line) => line.trim())
      .filter(Boolean);
    // Omitted limits stay as they are, so a new code for a paired phone does not widen its access.
    const limits = {
      folders: folders.length > 0 ? folders : undefined,
      read_only: readOnlyInput.checked || undefined,
      upload: uploadInput.value.trim() || undefined,
      quota: quotaInput.value.trim() || undefined,
    };
    showPairing(await sendJson("POST", "lan/clients", {}, { name: input.value.trim(), ...limits }));
  }
  openDialog({
    title: "Pair a phone",
    content: [
      createField("Name of the phone", input),
      createField(
        "Only these folders",
        foldersInput,
        "One path per line. Without any, a new phone sees every file.",
      ),
      createCheckboxField(
        "Read only",
        readOnlyInput,
        "The phone cannot change tags, notes or folders.",
      ),
      createField(
        "May upload to",
        uploadInput,
        "A directory of a managed volume. Without one, a new phone cannot upload.",
      ),
      createField("Quota of that directory", quotaInput),
    ],
    submit: { label: "Show code", action: pairClient },
  });
}

/** @param {Pairing} pairing */
function showPairing(pairing) {
  const lifetime = formatCount(Math.round(pairing.expires_in_seconds / 60), "minute");
  openDialog({
    title: "Scan with the phone's camera",
    content: [
      drawQrCode(pairing.qr_code),
      createCopyableText(pairing.url),
      createHint(
        `The link works once, within ${lifetime}. The phone warns once and offers a certificate to install; check that its SHA-256 fingerprint is:`,
      ),
      createCopyableText(pairing.fingerprint),
    ],
  });
}

/** @param {string[]} rows modules, "1" for dark */
function drawQrCode(rows) {
  const size = rows.length + 2 * QUIET_ZONE_MODULES;
  const canvas = createElement("canvas", {
    class: "qr-code",
    width: size,
    height: size,
    role: "img",
    "aria-label": "QR code",
  });
  const context = canvas.getContext("2d");
  rows.forEach((row, y) =>
    [...row].forEach(
      (module, x) =>
        module === "1" && context?.fillRect(x + QUIET_ZONE_MODULES, y + QUIET_ZONE_MODULES, 1, 1),
    ),
  );
  return canvas;
}

// The states that affect every view: signed out, device not answering, and replica behind.
import { IS_PAIRED, apiEvents, hasErrorCode, sendJson, sendToDevice } from "../core/api.js";
import { formatAge, formatBytes, formatCount } from "../core/format.js";
import { liveState, notifyChange, subscribe } from "../core/live.js";
import { reloadAtNewOrigin } from "../core/relocation.js";
import { buildLink } from "../core/router.js";
import { coalesceCalls } from "../core/tasks.js";
import { phoneState } from "../offline/background.js";
import { storageState } from "../offline/storage-manager.js";
import { acceptOlderTree } from "../offline/tree-sync.js";
import { createButton, createProgressBar } from "../ui/controls.js";
import { confirmAction } from "../ui/dialog.js";
import { createBox, createElement, updateChildren } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";
import { openPairingLinkDialog } from "./pairing.js";

export function createBanner() {
  const element = createElement("div", { id: "banner", role: "status" });
  let isBehind = false;
  let hasReloaded = false;
  const renderBanner = () => updateChildren(element, createContent(isBehind));

  // The status does not say whether the session token is covered, so a checked read has to.
  // A phone's stored tree must not answer it.
  const probeReplica = coalesceCalls(async () => {
    if (!isBehind) return;
    try {
      await sendToDevice("GET", "stat", { query: { path: "/" } });
    } catch {
      return;
    }
    isBehind = false;
    renderBanner();
    notifyChange();
  });

  apiEvents.addEventListener("problem", (event) => {
    isBehind ||= hasErrorCode(/** @type {CustomEvent} */ (event).detail, "replica_behind");
    renderBanner();
  });
  subscribe("status", () => {
    renderBanner();
    probeReplica();
    if (liveState.errorCode === "page_outdated" && !hasReloaded) {
      hasReloaded = true;
      reloadAtNewOrigin();
    }
  });
  return element;
}

/** @param {boolean} isBehind */
function createContent(isBehind) {
  const { status, errorCode } = liveState;
  if (errorCode === "unauthorized") {
    return createNotice(
      "You are signed out",
      IS_PAIRED
        ? ["Get a pairing link under “Devices” on the computer.", describePendingEdits()]
        : "Run “hometree open” on the computer.",
      IS_PAIRED && createButton("Pair this phone", openPairingLinkDialog),
    );
  }
  if (errorCode === "page_outdated") {
    return createNotice(
      "hometree has restarted",
      "Copy any unsaved text, and then continue.",
      createButton("Continue", reloadAtNewOrigin),
    );
  }
  const { manifest, refusedCount } = phoneState;
  if (errorCode === "unreachable" && manifest) {
    return createNotice("Offline", [
      `Last synced with ${manifest.deviceName} ${formatAge(new Date(manifest.syncMillis).toISOString())}.`,
      describePendingEdits(),
    ]);
  }
  if (errorCode) {
    return createNotice(
      "hometree is not answering",
      "What you see may be out of date. The page reconnects by itself.",
    );
  }
  if (status?.retired) {
    return createNotice(
      "This device was retired",
      "It no longer receives changes or takes edits. To bring it back, choose “Reinstate a device” under “Devices” on the other computers.",
    );
  }
  if (phoneState.hasLostChanges && status?.state !== "recovering") {
    return createNotice(
      "Some recent changes were lost",
      "No device has them any more, as after a restore. This phone still shows them, and gets no newer changes until you continue. It keeps its own edits.",
      createButton("Continue without them", acceptOlderTree),
    );
  }
  if (isBehind || status?.state === "recovering") {
    const transfer = status?.transfer;
    // A phone can waive its own session, but not a device's recovery.
    const needsDevice = IS_PAIRED && status?.state === "recovering";
    return createNotice(
      "This device is catching up",
      transfer
        ? [
            `Received ${formatBytes(transfer.received_bytes)} of ${formatBytes(transfer.total_bytes)}.`,
            createProgressBar("State transfer", transfer.received_bytes, transfer.total_bytes),
          ]
        : [
            "It is new, was restored, or lacks changes that you have already seen. Your files appear once it has synced with another device.",
            needsDevice && " If this stays, run “hometree sync accept-stale” on it.",
          ],
      !needsDevice && createButton("Use it as it is", confirmAcceptStale),
    );
  }
  if (refusedCount > 0) {
    return createNotice(
      "Not every edit was saved",
      `The device refused ${formatCount(refusedCount, "edit")} made offline.`,
      createElement("a", { class: "button", href: buildLink("pins") }, "Review"),
    );
  }
  return null;
}

function describePendingEdits() {
  const { pendingCount } = phoneState;
  if (pendingCount === 0) return null;
  const text = ` ${formatCount(pendingCount, "edit is", "edits are")} pending`;
  if (storageState.isPersistent) return `${text}.`;
  return [
    `${text} and at risk: this browser may delete its data. `,
    createElement("a", { href: buildLink("pins") }, "Export a copy"),
  ];
}

/**
 * @param {string} title
 * @param {Child} explanation
 * @param {Child} [action]
 */
function createNotice(title, explanation, action) {
  const text = createBox(
    "grow",
    createElement("strong", {}, title),
    createElement("p", {}, explanation),
  );
  return createBox("banner", createIcon("warning"), text, action);
}

function confirmAcceptStale() {
  confirmAction(
    "Use this device without catching up?",
    "You may see older files, tags and notes than you have seen before. Newer changes still arrive when another device connects.",
    "Accept older data",
    () => (IS_PAIRED ? acceptOlderTree() : sendJson("POST", "sync/accept-stale")),
  );
}

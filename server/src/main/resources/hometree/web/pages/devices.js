import { findOwnerJson, getJson, sendJson } from "../core/api.js";
import { formatAge, formatBytes, formatCount, formatError } from "../core/format.js";
import { isReachable, liveState } from "../core/live.js";
import {
  createBadge,
  createButton,
  createErrorText,
  createHint,
  createIconButton,
} from "../ui/controls.js";
import { confirmAction } from "../ui/dialog.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";
import { createIcon } from "../ui/icons.js";
import { createBundlesSection } from "./bundles.js";
import { openInvitationDialog } from "./invitation.js";
import { createPhonesSection } from "./phones.js";
import { SHOWN_ID_LENGTH, createRecoverySection } from "./recovery.js";
import { createRemoteCard } from "./remote.js";
import { createReportPage, createSectionHeader } from "./report-page.js";
import { createRoutesSection } from "./routes.js";
import { createVolumesSection } from "./volumes.js";

const MIN_REPORTED_SKEW_MILLIS = 120_000;

/**
 * @param {URLSearchParams} _parameters
 * @param {AbortSignal} signal
 */
export function createDevicesPage(_parameters, signal) {
  async function loadContent() {
    const [{ devices }, volumes, lan, recoveryKey, routes, mapping, metered] = await Promise.all([
      getJson("devices", {}, signal),
      getJson("volumes", {}, signal),
      findOwnerJson("lan", signal),
      findOwnerJson("recovery-key", signal),
      findOwnerJson("relays", signal),
      findOwnerJson("remote", signal),
      findOwnerJson("sync/metered", signal),
    ]);
    const isOwner = lan !== null;
    const isPaused = liveState.status?.paused ?? false;
    const toggleSync = () => sendJson("POST", isPaused ? "sync/resume" : "sync/pause");
    devices.sort(
      (left, right) =>
        Number(right.self) - Number(left.self) ||
        Number(left.retired) - Number(right.retired) ||
        left.name.localeCompare(right.name),
    );
    return [
      createBox(
        "stack",
        liveState.status?.errors?.map(createErrorText),
        isOwner &&
          liveState.status?.missing_programs.map((program) =>
            createHint(`Install ${program.package} on this device for ${program.purpose}.`),
          ),
      ),
      createSectionHeader(
        formatCount(devices.filter((device) => !device.retired).length, "device"),
        isOwner && [
          createButton(isPaused ? "Resume sync" : "Pause sync", toggleSync, {
            icon: isPaused ? "play" : "pause",
          }),
          createButton("Invite a device", openInvitationDialog, {
            icon: "plus",
            variant: "primary",
          }),
        ],
      ),
      createBox(
        "card-grid",
        devices.map((device) => createDeviceCard(device, isOwner)),
      ),
      createVolumesSection(volumes, isOwner),
      lan && createPhonesSection(lan),
      routes && createRoutesSection(routes.relays, devices),
      mapping && metered && createRemoteCard(mapping, metered),
      createBundlesSection(),
      recoveryKey && createRecoverySection(recoveryKey, devices),
    ];
  }
  const description =
    "Every device lists all of the household's files, and syncs whenever it can reach another.";
  return createReportPage({
    title: "Devices",
    description,
    loadContent,
    reloadOn: "status",
    signal,
  });
}

/**
 * @param {Device} device
 * @param {boolean} isOwner
 */
function createDeviceCard(device, isOwner) {
  const isPeer = !device.self && !device.retired;
  const skewMinutes = Math.round(Math.abs(device.clock_skew_millis) / 60_000);
  const confirmRetire = () =>
    confirmAction(
      `Retire “${device.name}”?`,
      "The household refuses this device from now on. Its earlier changes stay. “Reinstate a device” on this page brings it back.",
      "Retire device",
      () => sendJson("POST", "devices/retire", { device: device.id }),
    );
  return createElement(
    "article",
    { class: "card device-card", "data-key": device.id, "data-name": device.name },
    createBox(
      "row",
      createBox("avatar", createIcon("device")),
      createBox("grow", createUserText(device.name, "strong truncate"), createStateBadge(device)),
      isOwner && isPeer && createIconButton("trash", `Retire ${device.name}`, confirmRetire),
    ),
    device.self &&
      createElement(
        "p",
        {},
        liveState.status?.scanning ? "Scanning its volumes" : "You are using this device",
      ),
    // Retired devices can have equal names.
    device.retired &&
      createHint(`${describeLastSeen(device)} · ID ${device.id.slice(0, SHOWN_ID_LENGTH)}`),
    isPeer && [
      createElement(
        "p",
        {},
        device.route && !device.connected ? "Syncs through another device" : describeLag(device),
      ),
      device.route !== null &&
        device.route !== "direct" &&
        createUserText(`Reached ${device.route}`, "hint"),
      createElement(
        "p",
        { class: "hint", title: device.last_error ? formatError(device.last_error) : undefined },
        isReachable(device)
          ? `${formatBytes(device.bytes_sent)} sent · ${formatBytes(device.bytes_received)} received`
          : describeLastSeen(device),
      ),
      Math.abs(device.clock_skew_millis) >= MIN_REPORTED_SKEW_MILLIS &&
        createHint(`Its clock differs by ${formatCount(skewMinutes, "minute")}.`),
    ],
    device.cloned && createErrorText("Two copies of this device are running. Stop one of them."),
  );
}

/** @param {Device} device */
function createStateBadge(device) {
  if (device.self) return createBadge("good", "This device");
  if (device.retired) return createBadge("neutral", "Retired");
  if (!isReachable(device)) return createBadge("warning", "Offline");
  return createBadge("good", "Online");
}

/** @param {Device} device */
function describeLastSeen({ last_seen: lastSeen }) {
  return lastSeen ? `Last seen ${formatAge(lastSeen)}` : "Never seen from this device";
}

/** @param {Device} device */
function describeLag({ connected, changes_ahead: aheadCount, changes_behind: behindCount }) {
  const parts = [
    aheadCount > 0 && `${formatCount(aheadCount, "change")} to receive`,
    behindCount > 0 && `${formatCount(behindCount, "change")} to send`,
  ];
  return parts.filter(Boolean).join(" · ") || (connected ? "Up to date" : "Nothing to send");
}

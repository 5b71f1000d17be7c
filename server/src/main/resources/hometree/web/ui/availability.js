// Says whether a file opens now, and if not, why.
import { IS_PAIRED, getJson } from "../core/api.js";
import { isReachable, liveState, notifyChange, subscribe } from "../core/live.js";
import { createElement } from "./dom.js";
import { createIcon } from "./icons.js";

/** The status omits retired devices. */
let retiredNames = /** @type {string[]} */ ([]);

subscribe("connection", async () => {
  if (liveState.errorCode || liveState.status?.scoped) return;
  const response = await getJson("devices").catch(() => null); // The next connection tries again.
  const names = response?.devices.filter(({ retired }) => retired).map(({ name }) => name);
  if (!names || names.join() === retiredNames.join()) return;
  retiredNames = names;
  notifyChange();
});

/**
 * Says whether `entry` opens now, and otherwise which device or drive it needs.
 * @param {Entry} entry
 */
export function describeAvailability({ availability, device, backup_host: backupHost }) {
  switch (availability) {
    case "local":
      return /** @type {const} */ ({
        icon: "check",
        label: "On this device",
        detail: "Opens now: it is on this device",
      });
    case "cached":
      return /** @type {const} */ ({
        icon: "check",
        label: "Saved here",
        detail: `Opens now: this ${IS_PAIRED ? "phone" : "device"} has a copy from ${device}`,
      });
    case "online":
      return /** @type {const} */ ({
        icon: "cloud",
        label: backupHost ? `Backed up on ${backupHost}` : `On ${device}`,
        detail: `Opens now, from ${backupHost ? `its backup on ${backupHost}` : device}`,
      });
    case "offline":
      return /** @type {const} */ ({
        icon: "cloudOff",
        label: `Needs ${device}`,
        detail: `Needs ${describeUnavailableOwner(device)}`,
      });
  }
}

/**
 * Returns the object of "needs": the owner, and why its files cannot be read.
 * @param {string | null} owner the name of a device or of a portable drive
 */
export function describeUnavailableOwner(owner) {
  const { status, errorCode } = liveState;
  if (IS_PAIRED && errorCode) return `${owner}, but this phone is not connected`;
  if (owner === status?.device_name) return `a disk of ${owner} that is missing or not answering`;
  if (!status?.peers || status.scoped) return `${owner}, which is not available`;
  const peers = status.peers.filter(({ name }) => name === owner);
  if (peers.length === 0 && retiredNames.includes(owner ?? ""))
    return `${owner}, which was retired`;
  if (status.retired) return `${owner}, but ${status.device_name} was retired`;
  if (status.paused) return `${owner}, but sync is paused on ${status.device_name}`;
  if (peers.some(isReachable))
    return `${owner}, which is connected but not serving it: its disk may be missing`;
  // A name with a collision suffix may be a device's.
  if (peers.length === 0 && !owner?.includes("~"))
    return `the drive ${owner}, which is not plugged into a connected device`;
  return `${owner}, which is not connected`;
}

/**
 * Returns null for a virtual folder, which no device holds.
 * @param {Entry} entry
 */
export function createAvailabilityMark(entry) {
  if (!entry.device) return null;
  const { icon, label, detail } = describeAvailability(entry);
  return createElement(
    "span",
    { class: `availability ${entry.availability}`, title: detail },
    createIcon(icon),
    createElement("span", {}, label),
  );
}

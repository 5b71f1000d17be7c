// This device's settings for use away from home: port mapping and metered links.
import { sendJson } from "../core/api.js";
import {
  createButton,
  createErrorText,
  createField,
  createSelect,
  runAction,
} from "../ui/controls.js";
import { createBox, createUserText } from "../ui/dom.js";

/**
 * @param {PortMapping} mapping
 * @param {MeteredSetting} setting
 */
export function createRemoteCard(mapping, setting) {
  const select = createSelect(
    [
      ["auto", "As the system reports"],
      ["on", "Yes"],
      ["off", "No"],
    ],
    setting.mode,
    { id: "metered-mode" },
  );
  select.addEventListener("change", () =>
    runAction(() => sendJson("PUT", "sync/metered", { mode: select.value })),
  );
  return createBox(
    "card stack remote",
    createBox(
      "row",
      createUserText(describeMapping(mapping), "grow"),
      mapping.enabled &&
        !mapping.phones &&
        createButton("Also for phones", () => sendJson("PUT", "remote", { phones: "true" })),
      mapping.enabled
        ? createButton("Remove the mapping", () => sendJson("DELETE", "remote"))
        : createButton("Map a port on the router", () => sendJson("PUT", "remote")),
    ),
    mapping.error !== null && createErrorText(mapping.error),
    createField(
      "Metered link",
      select,
      `Pins, backups and thumbnails ahead of use ${setting.metered ? "are held now" : "are held on a metered link"}.`,
    ),
  );
}

/** @param {PortMapping} mapping */
function describeMapping({ state, address, phone_port: phonePort }) {
  if (state === "pending") return "Waiting for the router";
  if (state !== "mapped") return "No port is mapped on the router";
  return `Reachable at ${address}${phonePort ? `, and for phones on port ${phonePort}` : ""}`;
}

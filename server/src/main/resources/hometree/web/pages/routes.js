// Adds and removes the routes for devices that are away: relays, and addresses of members.
import { sendJson } from "../core/api.js";
import {
  createButton,
  createErrorText,
  createField,
  createHint,
  createIconButton,
  createSelect,
} from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";
import { createSectionHeader } from "./report-page.js";

/**
 * @param {Relay[]} relays
 * @param {Device[]} devices
 */
export function createRoutesSection(relays, devices) {
  const members = devices.filter((device) => !device.retired);
  const rows = [
    ...relays.map(({ url, address, state, last_error: lastError }) => [
      createRouteRow(`Relay ${address}: ${state}`, () => sendJson("DELETE", "relays", { url })),
      lastError !== null && createErrorText(lastError),
    ]),
    ...members.flatMap((device) =>
      device.added_addresses.map((address) =>
        createRouteRow(`${device.name} at ${address}`, () =>
          sendJson("DELETE", "devices/addresses", { device: device.id, address }),
        ),
      ),
    ),
  ];
  return [
    createSectionHeader(
      "Away from home",
      createButton("Add an address", () => openAddressDialog(members)),
      createButton("Add a relay", openRelayDialog),
    ),
    createBox(
      "card routes",
      rows.length > 0
        ? rows
        : createHint("A device that is away needs a forwarded port, a relay or a VPN."),
    ),
  ];
}

/**
 * @param {string} text
 * @param {() => unknown} removeRoute
 */
function createRouteRow(text, removeRoute) {
  return createBox(
    "row",
    createUserText(text, "grow truncate"),
    createIconButton("trash", `Remove ${text}`, removeRoute),
  );
}

/** @param {string} id */
function createTextInput(id) {
  return createElement("input", { id, required: true, autofocus: true, autocomplete: "off" });
}

function openRelayDialog() {
  const input = createTextInput("relay-url");
  openDialog({
    title: "Add a relay",
    content: createField(
      "URL",
      input,
      "The relay’s operator gets it from “hometree relay invite”.",
    ),
    submit: { label: "Add", action: () => sendJson("PUT", "relays", { url: input.value }) },
  });
}

/** @param {Device[]} members */
function openAddressDialog(members) {
  const select = createSelect(
    members.map((device) => [device.id, device.name]),
    members[0]?.id ?? "",
    { id: "address-device" },
  );
  const input = createTextInput("device-address");
  const addAddress = () =>
    sendJson("PUT", "devices/addresses", { device: select.value, address: input.value });
  openDialog({
    title: "Add an address",
    content: [
      createField("Device", select, "An address of this device is published to all the others."),
      createField("Host and port", input, "Such as home.example.org:7400, for a forwarded port."),
    ],
    submit: { label: "Add", action: addAddress },
  });
}

// Pairs a page that was installed first. It has no address bar, and in Safari its own storage.
import { createField } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createElement } from "../ui/dom.js";

/** An installed page starts at "/". Returns the path that login.js has stored for it, or null. */
export function findInstalledPairingPath() {
  const isInstalled = matchMedia("(display-mode: standalone)").matches;
  return isInstalled && location.pathname === "/" ? localStorage.getItem("pairing-path") : null;
}

export function openPairingLinkDialog() {
  const input = createElement("input", {
    id: "pairing-link",
    required: true,
    autofocus: true,
    autocomplete: "off",
  });
  function redeemLink() {
    const [, code] = /\/login\/#([\w-]+)/.exec(input.value) ?? [];
    if (!code) throw new Error("This is not a pairing link: expected “/login/#” and a code.");
    location.assign(`/login/#${code}`);
  }
  openDialog({
    title: "Pair this phone",
    content: createField(
      "Pairing link",
      input,
      "Scan the QR code, copy its link and paste it here.",
    ),
    submit: { label: "Pair", action: redeemLink },
  });
}

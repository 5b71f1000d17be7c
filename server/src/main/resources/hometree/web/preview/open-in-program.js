// Has the device open a file in its program or its file manager. Only a browser on the device can.
import { IS_PAIRED, sendJson } from "../core/api.js";
import { createButton } from "../ui/controls.js";
import { showToast } from "../ui/toast.js";

/**
 * The device decides; this only omits the button where it would always refuse.
 * @param {Entry} entry
 */
export function canOpenInProgram({ type, kind }) {
  return !IS_PAIRED && type === "file" && kind !== "code";
}

/** @param {Entry} entry */
export async function openInProgram({ id, device }) {
  /** @type {{is_copy: boolean}} */
  const result = await sendJson("POST", "open", { id });
  if (result.is_copy)
    showToast(`Opening a read-only copy. Changes do not reach the file on ${device}.`, "warning");
  else showToast("Opening in its program");
}

/** @param {Entry} entry */
export function getOpenLabel({ availability }) {
  return availability === "local" ? "Open" : "Open a copy";
}

/** @param {Entry} entry */
export function createOpenButton(entry) {
  return (
    canOpenInProgram(entry) &&
    createButton(getOpenLabel(entry), () => openInProgram(entry), {
      icon: "open",
      variant: "primary",
    })
  );
}

/** @param {Entry} entry of a disk */
export function createRevealButton({ id, availability }) {
  const reveal = () => sendJson("POST", "open", { id, reveal: true });
  return (
    !IS_PAIRED &&
    availability === "local" &&
    createButton("Show in folder", reveal, { icon: "directory" })
  );
}

// Where the copies of a file are.
import { getJson, sendJson } from "../core/api.js";
import { formatCount } from "../core/format.js";
import { buildEntryLink } from "../core/router.js";
import { createAvailabilityMark } from "../ui/availability.js";
import { createBadge, createButton, createErrorText, createHint } from "../ui/controls.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";

/**
 * Creates a disclosure that searches for copies when opened, because that scans every file.
 * @param {string} id
 * @param {AbortSignal} signal
 */
export function createCopiesSection(id, signal) {
  const content = createBox("stack", createHint("Searching…"));
  async function loadCopies() {
    try {
      const copies = await getJson("whereis", { id }, signal);
      const summary =
        copies.device_count > 1
          ? createBadge("good", `On ${formatCount(copies.device_count, "device")}`)
          : createBadge("warning", "On one device only");
      content.replaceChildren(
        createBox("button-row", summary, createMatchControls(copies, loadCopies)),
        createCopyList(copies),
      );
    } catch (error) {
      content.replaceChildren(createErrorText(error));
    }
  }
  const ontoggle = () => void (section.open && loadCopies());
  const section = createElement(
    "details",
    { id: "copies", ontoggle },
    createElement("summary", {}, "Copies"),
    content,
  );
  return section;
}

/**
 * Says how certain the match is, and offers to have the owners hash a likely one.
 * @param {Copies} copies
 * @param {() => unknown} reload called once the digests are recorded
 */
export function createMatchControls(copies, reload) {
  if (copies.file_count < 2) return null;
  if (copies.match === "confirmed") return createBadge("good", "Identical");
  async function verifyCopies() {
    const failures = [];
    for (const { id } of copies.entries) {
      try {
        await sendJson("POST", "digest", { id });
      } catch (error) {
        failures.push(error);
      }
    }
    await reload();
    if (failures.length > 0) throw failures[0];
  }
  return [
    createBadge("neutral", "Likely copies"),
    createButton("Verify", verifyCopies, { variant: "quiet" }),
  ];
}

/** @param {Copies} copies */
export function createCopyList({ entries, file_count: fileCount }) {
  return createElement(
    "ul",
    { class: "copy-list" },
    entries.map((entry) => {
      const path = entry.path ?? "/";
      const link = createElement(
        "a",
        { href: buildEntryLink(path, entry.id) },
        createUserText(path),
      );
      return createElement("li", {}, link, createAvailabilityMark(entry));
    }),
    fileCount > entries.length &&
      createElement(
        "li",
        { class: "hint" },
        `and ${formatCount(fileCount - entries.length, "other")}`,
      ),
  );
}

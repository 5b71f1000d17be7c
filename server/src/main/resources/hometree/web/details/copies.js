// Where the copies of a file are.
import { getJson, sendJson } from "../core/api.js";
import { formatCount, formatDate } from "../core/format.js";
import { buildEntryLink, buildLink } from "../core/router.js";
import { throttleCalls } from "../core/tasks.js";
import { createAvailabilityMark } from "../ui/availability.js";
import { createBadge, createButton, createErrorText, createHint } from "../ui/controls.js";
import { createBox, createElement, updateChildren } from "../ui/dom.js";
import { createPathLink } from "./facts.js";
import { createFieldValue } from "./fields.js";

const RELOAD_PAUSE_FACTOR = 10;
const UNCOUNTED_LABELS = {
  shared_storage: "Not a copy: a hard link, snapshot or network mount of the same storage",
  retired_device: "Not counted: its device was retired",
};

/**
 * Creates a disclosure that lists the copies while it is open.
 * @param {AbortSignal} signal
 */
export function createCopiesSection(signal) {
  const title = createElement("summary");
  const content = createBox("stack", createHint("Searching…"));
  let shownDetails = /** @type {Details | null} */ (null);

  async function loadCopies() {
    if (!element.open || !shownDetails) return;
    try {
      const copies = await getJson("whereis", { id: shownDetails.id }, signal);
      const uncomparedCount = copies.uncompared_count ?? 0;
      const summary =
        copies.device_count > 1
          ? createBadge("good", `On ${formatCount(copies.device_count, "device")}`)
          : createBadge("warning", "On one device only");
      updateChildren(
        content,
        createBox("button-row", summary, createMatchControls(copies, loadCopies)),
        createCopyList(copies, shownDetails.annotated_copies),
        uncomparedCount > 0 &&
          createHint(`Not compared with ${formatCount(uncomparedCount, "file")} of this size`),
      );
    } catch (error) {
      updateChildren(content, createErrorText(error));
    }
  }

  const reloadCopies = throttleCalls(loadCopies, RELOAD_PAUSE_FACTOR);

  /** @param {Details} details */
  function showDetails(details) {
    const { copy_count: copyCount = 1, annotated_copies: annotatedCopies } = details;
    shownDetails = details;
    element.hidden = details.type !== "file";
    updateChildren(
      title,
      copyCount > 1 ? `${copyCount} copies` : "Copies",
      annotatedCopies.length > 0 && ", with other tags or notes",
    );
    // The paths and availability of the copies are not part of `details`.
    reloadCopies();
  }

  const element = createElement("details", { id: "copies", ontoggle: loadCopies }, title, content);
  return { element, showDetails };
}

/**
 * Says whether there are copies, and offers to have backups and uncompared files hashed.
 * @param {Copies} copies
 * @param {() => unknown} reload called once the digests are recorded
 */
export function createMatchControls(copies, reload) {
  const badge = copies.file_count > 1 && createBadge("good", "Identical");
  if (!copies.uncompared_count && !copies.backups?.length) return badge;
  async function verifyCopies() {
    const failures = [];
    const files = [...copies.entries, ...(await listUncomparedFiles(copies))];
    const requests = [
      ...files.map(({ id }) => ({ id })),
      ...(copies.backups ?? []).map(({ id }) => ({ id: getMemberId(copies), backup: id })),
    ];
    for (const request of requests) {
      try {
        await sendJson("POST", "digest", { ...request, verify: true });
      } catch (error) {
        failures.push(error);
      }
    }
    await reload();
    if (failures.length > 0) throw failures[0];
  }
  return [badge, createButton("Verify", verifyCopies, { variant: "quiet", requires: "household" })];
}

/** @param {Copies} copies */
function getMemberId(copies) {
  return (copies.entries[0] ?? copies.other_entries[0])?.id;
}

/** @param {Copies} copies */
async function listUncomparedFiles(copies) {
  const id = getMemberId(copies);
  const files = /** @type {Entry[]} */ ([]);
  for (;;) {
    const page = await getJson("whereis", {
      id,
      recorded: true,
      uncompared_after: files.at(-1)?.id,
    });
    if (!page.uncompared_entries?.length) return files;
    files.push(...page.uncompared_entries);
  }
}

/**
 * @param {Copies} copies
 * @param {Details["annotated_copies"]} [annotatedCopies]
 */
export function createCopyList(
  { entries, other_entries: otherEntries, file_count: fileCount, backups = [] },
  annotatedCopies = [],
) {
  /** @param {Entry & {reason?: keyof typeof UNCOUNTED_LABELS, verified?: string | null}} entry */
  function createItem(entry) {
    const path = entry.path ?? "/";
    const annotated = annotatedCopies.find((copy) => copy.id === entry.id);
    return createElement(
      "li",
      {},
      createBox(
        "grow",
        createPathLink(path, buildEntryLink(path, entry.id)),
        entry.reason && createHint(UNCOUNTED_LABELS[entry.reason]),
        entry.verified && createHint(`Verified on ${formatDate(entry.verified)}`),
        annotated && [
          annotated.tags.length > 0 && createFieldValue("tags", annotated.tags.join(", ")),
          Object.entries(annotated.attributes).map(([field, value]) =>
            createFieldValue(field, value),
          ),
        ],
      ),
      createAvailabilityMark(entry),
    );
  }
  const hiddenCount = fileCount - entries.length;
  return createElement(
    "ul",
    { class: "copy-list" },
    entries.map(createItem),
    hiddenCount > 0 &&
      createElement("li", { class: "hint" }, `and ${formatCount(hiddenCount, "other")}`),
    backups.map((volume) =>
      createElement(
        "li",
        {},
        createElement(
          "a",
          { class: "grow", href: buildLink("backups") },
          `A backup on ${volume.path}`,
        ),
        createAvailabilityMark(volume),
      ),
    ),
    otherEntries.map(createItem),
  );
}

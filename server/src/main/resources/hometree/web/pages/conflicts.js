import { getJson, sendJson } from "../core/api.js";
import { formatCount, formatTime } from "../core/format.js";
import { createLocationLink } from "../details/facts.js";
import { describeField } from "../details/fields.js";
import { createBadge, createButton, createEmptyState, createHint } from "../ui/controls.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";
import { showToast } from "../ui/toast.js";
import { createReportPage } from "./report-page.js";

const MAX_SHOWN_CONFLICTS = 50;
/** The disk decides the value of these records, so only the winner can be kept. */
const DISK_FIELDS = ["file", "directory", "symlink"];

/**
 * @param {URLSearchParams} _parameters
 * @param {AbortSignal} signal
 */
export function createConflictsPage(_parameters, signal) {
  async function loadContent() {
    const { entries, total_count: totalCount } = await getJson(
      "conflicts",
      { limit: MAX_SHOWN_CONFLICTS },
      signal,
    );
    if (totalCount === 0)
      return createEmptyState("check", "No conflicts", createHint("There is nothing to decide."));
    const hiddenCount = totalCount - entries.length;
    return [
      entries.map(createConflictCard),
      hiddenCount > 0 &&
        createHint(`${formatCount(hiddenCount, "more conflict")} will appear as you settle these.`),
    ];
  }
  const description =
    "When two devices change the same thing while apart, both versions are kept until you choose.";
  return createReportPage({
    title: "Conflicts",
    description,
    loadContent,
    reloadOn: "change",
    signal,
  });
}

/** @param {Conflict} conflict */
function createConflictCard({ id, name, path, field, winner, losers }) {
  const versions = [winner, ...losers];

  /** @param {FieldRevision} version */
  function createVersion(version) {
    const isWinner = version === winner;
    const keepVersion = async () => {
      const discard = versions.filter((other) => other !== version).map((other) => other.revision);
      await sendJson("POST", "conflicts/resolve", {}, { keep: version.revision, discard });
      showToast(`Kept the version from ${version.device}`);
    };
    return createBox(
      "version",
      createBox(
        "row",
        createUserText(version.device, "strong grow truncate"),
        isWinner && createBadge("good", "Shown now"),
      ),
      createHint(formatTime(version.timestamp)),
      createElement(
        "p",
        { class: "version-value" },
        version.value ? createUserText(version.value) : createElement("em", {}, "Removed"),
      ),
      isWinner || !DISK_FIELDS.includes(field)
        ? createButton("Keep this", keepVersion, { requires: "household" })
        : createHint("The file on disk decides, so this version cannot be kept."),
    );
  }

  return createElement(
    "article",
    { class: "card conflict", "data-key": versions.map((version) => version.revision).join() },
    createBox(
      "row",
      createElement("h2", {}, createUserText(name ?? "Household")),
      createBadge("neutral", describeField(field)),
    ),
    path && createHint(createLocationLink(path, id)),
    createBox("versions", versions.map(createVersion)),
  );
}

import { getJson } from "../core/api.js";
import { formatBytes, formatCount } from "../core/format.js";
import { createCopyList, createMatchControls } from "../details/copies.js";
import { createEmptyState, createHint } from "../ui/controls.js";
import { createBox, createElement, createUserText } from "../ui/dom.js";
import { createReportPage } from "./report-page.js";

const MAX_SHOWN_GROUPS = 50;
/** The report takes about a second of all cores at 3 million files. */
const RELOAD_PAUSE_FACTOR = 15;

/**
 * @param {URLSearchParams} _parameters
 * @param {AbortSignal} signal
 */
export function createDuplicatesPage(_parameters, signal) {
  /** @param {() => unknown} reload */
  async function loadContent(reload) {
    const report = await getJson("duplicates", { limit: MAX_SHOWN_GROUPS }, signal);
    const uncomparedHint =
      report.uncompared_count > 0 &&
      createHint(
        `Not compared yet: ${formatCount(report.uncompared_count, "file")} with the size of another`,
      );
    if (report.total_count === 0)
      return [createEmptyState("check", "No duplicates"), uncomparedHint];
    const extent =
      report.total_count > report.groups.length
        ? `; these are the ${report.groups.length} largest`
        : "";
    return [
      createBox(
        "card",
        createBox("statistic", formatBytes(report.redundant_bytes)),
        createHint(`in extra copies of ${formatCount(report.total_count, "file")}${extent}`),
        uncomparedHint,
      ),
      report.groups.map((copies) => createGroupCard(copies, reload)),
    ];
  }
  const description =
    "Likely copies have equal samples of their content; verifying compares all of it. hometree deletes nothing.";
  return createReportPage({
    title: "Duplicates",
    description,
    loadContent,
    reloadOn: "change",
    pauseFactor: RELOAD_PAUSE_FACTOR,
    signal,
  });
}

/**
 * @param {Copies} copies
 * @param {() => unknown} reload
 */
function createGroupCard(copies, reload) {
  const summary = `${formatCount(copies.file_count, "copy", "copies")} of ${formatBytes(copies.size)} on ${formatCount(copies.device_count, "device")}`;
  return createElement(
    "article",
    { class: "card", "data-key": copies.entries[0]?.id },
    createBox(
      "section-header",
      createBox(
        "grow",
        createUserText(copies.entries[0]?.name ?? "", "strong"),
        createHint(summary),
      ),
      createMatchControls(copies, reload),
    ),
    createCopyList(copies),
  );
}

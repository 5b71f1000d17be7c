// The notes above a listing that explain what it lacks.
import { getJson } from "../core/api.js";
import { formatCount, formatDate } from "../core/format.js";
import { subscribe } from "../core/live.js";
import { DEVICES_PATH, isWithin } from "../core/paths.js";
import { buildLink, buildSearchLink } from "../core/router.js";
import { interpretSearch } from "../core/search-words.js";
import { coalesceCalls } from "../core/tasks.js";
import { openClutterEditor } from "../folders/clutter-editor.js";
import { createButton, createHint } from "../ui/controls.js";
import { createBox, createElement, createUserText, updateChildren } from "../ui/dom.js";
import { createRuleWarnings } from "../ui/rule-error.js";

/** A smaller lag can be a difference between time zones. */
const MIN_REPORTED_DATE_LAG_MILLIS = 2 * 86_400_000;
const MAX_MISSING_NAMES = 3;

/** @param {AbortSignal} signal */
export function createListingNotes(signal) {
  const element = createBox("listing-notes");
  let shownSource = /** @type {Source} */ ({});
  let shownPage = /** @type {Partial<EntryPage>} */ ({});
  let missing = /** @type {Page<MissingEntry> | null} */ (null);

  function renderNotes() {
    updateChildren(
      element,
      createRuleWarnings(shownPage),
      Boolean(shownPage.total_count) && shownSource.rule && createSearchNote(shownSource.rule),
      shownPage.reference_date && createReferenceDateNote(shownPage.reference_date),
      shownPage.clutter_count ? createClutterNote(shownSource, shownPage.clutter_count) : null,
      missing && shownSource.path && createMissingNote(shownSource.path, missing),
    );
  }

  const loadMissing = coalesceCalls(async () => {
    const folder = shownSource.path ?? "/";
    if (folder === "/" || isWithin(folder, DEVICES_PATH)) return;
    // The listing reports a failure.
    const page = await getJson("missing", { folder, limit: MAX_MISSING_NAMES }, signal).catch(
      () => null,
    );
    if (folder === shownSource.path) missing = page;
    renderNotes();
  });

  /**
   * @param {Source} source
   * @param {Partial<EntryPage>} page
   */
  function showListing(source, page) {
    shownPage = page;
    if (source !== shownSource) {
      shownSource = source;
      missing = null;
      loadMissing();
    }
    renderNotes();
  }

  subscribe("records", loadMissing, signal);
  return { element, showListing };
}

/** @param {string} text */
function createSearchNote(text) {
  const { addition } = interpretSearch(text);
  return addition && createHint(`Includes ${addition}.`);
}

/** @param {string} date such as 2019-12-31 */
function createReferenceDateNote(date) {
  const localTime = `${date}T00:00:00`;
  return (
    Date.now() - Date.parse(localTime) >= MIN_REPORTED_DATE_LAG_MILLIS &&
    createHint(
      `Relative dates count back from ${formatDate(localTime)}, when this device last heard from another one.`,
    )
  );
}

/**
 * @param {string} folder
 * @param {Page<MissingEntry>} missing
 */
function createMissingNote(folder, { entries, total_count: totalCount }) {
  const names = entries.map((entry) => entry.name ?? "unknown").join(", ");
  return (
    totalCount > 0 &&
    createHint(
      `${formatCount(totalCount, "item is", "items are")} missing: `,
      createUserText(names),
      totalCount > entries.length ? "… " : ". ",
      createElement("a", { href: buildLink("missing", { folder }) }, "Review"),
    )
  );
}

/**
 * @param {Source} source
 * @param {number} fileCount
 */
function createClutterNote(source, fileCount) {
  async function showClutter() {
    const rule = source.rule
      ? interpretSearch(source.rule).folderRule
      : (await getJson("stat", source)).rule;
    location.assign(buildSearchLink(`(${rule}) clutter:only`));
  }
  return createHint(
    `${formatCount(fileCount, "file is", "files are")} left out as clutter, such as caches and build output. `,
    createButton("Show", showClutter, { variant: "quiet" }),
    createButton("Change", openClutterEditor, { variant: "quiet", requires: "household" }),
  );
}

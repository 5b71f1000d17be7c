// In a virtual folder or a search, an entry stands for its copies and shows their tags and rating too.
import { getJson, ignoreErrorCode, sendJson } from "../core/api.js";
import { DEVICES_PATH, foldCase, isWithin } from "../core/paths.js";

/** The details list at most this many copies for one value. */
const MAX_ANNOTATED_COPIES = 100;

/**
 * Resolves to whether the entries of `source` stand for their copies. Those of a disk directory do
 * not, also if it is linked into a folder.
 * @param {Source} source
 * @param {(target: Target) => Promise<Entry>} loadEntry
 */
export async function checkIncludesCopies(
  { path },
  loadEntry = (target) => getJson("stat", target),
) {
  if (!path) return true;
  if (isWithin(path, DEVICES_PATH)) return false;
  return (await loadEntry({ path }).catch(ignoreErrorCode("not_found")))?.device === null;
}

/**
 * Returns `details` as a listing shows them.
 * @param {Details} details
 * @param {boolean} includesCopies the result of `checkIncludesCopies` for that listing
 */
export function scopeDetails(details, includesCopies) {
  return includesCopies ? details : { ...details, annotated_copies: [] };
}

/** @param {Details} details */
export function getTags(details) {
  const tags = [...details.annotated_copies, details].flatMap((file) => file.tags);
  return [...new Map(tags.map((tag) => [foldCase(tag), tag])).values()].sort(
    new Intl.Collator().compare,
  );
}

/**
 * Returns the element of `tags` that differs from `tag` at most in case.
 * @param {string[]} tags
 * @param {string} tag
 */
export function findTagSpelling(tags, tag) {
  return tags.includes(tag) ? tag : tags.find((other) => foldCase(other) === foldCase(tag));
}

/** @param {Details} details */
export function getRating(details) {
  const ratings = [details, ...details.annotated_copies].map((file) => file.attributes.rating);
  return Number(ratings.find(Boolean) ?? 0);
}

/**
 * Returns the edit of one entry, based on the revisions in its details.
 * @param {Details} details
 * @param {Changes} changes
 */
export function buildEdit({ id, tags, attribute_revisions: revisions }, changes) {
  const { add_tags: addedTags = [], remove_tags: removedTags = [], set = {} } = changes;
  // One shown tag stands for all of its spellings.
  const removedFields = new Set(removedTags.map((tag) => foldCase(`tag:${tag}`)));
  const fields = [
    ...Object.keys(revisions).filter((field) => removedFields.has(foldCase(field))),
    ...[...addedTags, ...removedTags].map((tag) => `tag:${findTagSpelling(tags, tag) ?? tag}`),
    ...Object.keys(set),
  ];
  return {
    id,
    ...changes,
    base_revisions: Object.fromEntries(fields.map((field) => [field, revisions[field] ?? null])),
  };
}

/**
 * Resolves to the edits that repeat the removals and the rating of `changes` on the copies, whose
 * values would otherwise stay visible.
 * @param {Details} details
 * @param {Changes} changes
 */
export async function loadCopyEdits(
  details,
  { remove_tags: removedTags = [], set },
  listedCopies = details.annotated_copies,
) {
  const rating = set?.rating;
  if (removedTags.length === 0 && rating === undefined) return [];
  const copies = await Promise.all(listedCopies.map(({ id }) => getJson("stat", { id })));
  return copies.map((copy) => {
    const isShown = Number(copy.attributes.rating) === getRating(details);
    const isReplaced = rating === null || (rating !== undefined && isShown);
    return buildEdit(copy, { remove_tags: removedTags, set: isReplaced ? { rating } : {} });
  });
}

/**
 * Continues the saved edits of `loadCopyEdits`: once the listed copies have lost a value, the
 * details list the next ones that have it.
 * @param {Details} details from before the edits
 * @param {Changes} changes
 */
export async function editRemainingCopies(details, changes) {
  const editedIds = new Set(details.annotated_copies.map(({ id }) => id));
  while (editedIds.size >= MAX_ANNOTATED_COPIES) {
    const { annotated_copies: copies } = await getJson("stat", { id: details.id });
    const remaining = copies.filter(({ id }) => !editedIds.has(id));
    const edits = await loadCopyEdits(details, changes, remaining);
    if (edits.length === 0) return;
    await sendJson("POST", "edits", {}, { edits });
    for (const { id } of edits) editedIds.add(id);
  }
}

// Shows the queued edits in the details of an entry.
import { foldCase } from "../core/paths.js";
import { findTagSpelling } from "../details/entry-edits.js";

/**
 * The revision of a changed field becomes the delivery ID of its edit, so that the next edit is
 * based on the value that is shown, and not on the one that it hides.
 * @param {Details} original
 * @param {QueuedEdit[]} edits
 * @returns {Details}
 */
export function applyQueuedEdits(original, edits) {
  const details = {
    ...original,
    attributes: { ...original.attributes },
    attribute_revisions: { ...original.attribute_revisions },
    annotated_copies: original.annotated_copies.map((copy) => {
      const { tags, attributes } = applyQueuedEdits(
        { ...original, ...copy, annotated_copies: [] },
        edits,
      );
      return { ...copy, tags, attributes };
    }),
  };
  for (const edit of edits.filter(({ request }) => request.id === details.id)) {
    const {
      action,
      folder = "",
      set = {},
      add_tags: added = [],
      remove_tags: removed = [],
    } = edit.request;
    // Each link edit stays a base: members may apply them to different duplicates of a new folder.
    for (const field of folder
      ? [`link:${edit.deliveryId}`]
      : listWrittenFields(details, edit.request))
      details.attribute_revisions[field] = edit.deliveryId;
    for (const [field, value] of Object.entries(set)) {
      if (value === null || value === "") delete details.attributes[field];
      else details.attributes[field] = String(value);
    }
    const newTags = added.filter((tag) => !findTagSpelling(details.tags, tag));
    details.tags = [...details.tags, ...newTags].filter((tag) => !findTagSpelling(removed, tag));
    details.links = details.links
      .filter((link) => link !== folder)
      .concat(action === "link" ? [folder] : []);
    if (action === "link")
      details.link_folder_ids = { ...details.link_folder_ids, [folder]: edit.request.folder_id };
    details.pending ||= edit.deliveredMillis === undefined;
  }
  return details;
}

/**
 * Returns whether `edit` changes no listing's names or members.
 * @param {QueuedEdit} edit
 */
export function canApplyToEntry({ request }) {
  return request.action === "annotate" && request.set?.display_name === undefined;
}

/**
 * Returns the entries of a device's listing with the tags and ratings of `edits`.
 * @param {Entry[]} entries
 * @param {QueuedEdit[]} edits
 */
export function applyEditsToEntries(entries, edits) {
  const editedIds = new Set(edits.map(({ request }) => request.id));
  return entries.map((entry) => {
    if (!editedIds.has(entry.id)) return entry;
    const { tags, attributes, pending } = applyQueuedEdits(
      {
        ...entry,
        path: "",
        tags: entry.tags ?? [],
        attributes: { rating: entry.rating ?? "" },
        attribute_revisions: {},
        links: [],
        conflicts: [],
        history: [],
        annotated_copies: [],
      },
      edits,
    );
    return { ...entry, tags, rating: attributes.rating, pending };
  });
}

/**
 * Returns the fields that get a new revision. The removal of an absent value or tag writes none.
 * @param {Details} details before the edit
 * @param {QueuedEdit["request"]} request
 */
function listWrittenFields(details, request) {
  const { set = {}, add_tags: added = [], remove_tags: removed = [] } = request;
  const fields = Object.keys(set).filter(
    (field) => (set[field] ?? "") !== "" || field in details.attributes,
  );
  // The device stores a tag under the spelling that the entry already has.
  const foldedTags = [...added, ...removed].map(foldCase);
  const tags = [...details.tags, ...added].filter((tag) => foldedTags.includes(foldCase(tag)));
  return [...fields, ...tags.map((tag) => `tag:${tag}`)];
}

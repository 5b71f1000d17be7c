// Remembers the values that this tab has shown. A restore can destroy the revision on which an edit
// is based. The member then finds the duplicate of that revision by its timestamp and value.

const MAX_REVISION_COUNT = 2000;

/** @type {Map<string, BaseValue>} by revision, the least recently shown first */
const valuesByRevision = new Map();

/** @param {Details} details */
export function recordShownValues({ attribute_revisions: revisions, history }) {
  for (const { field, revision, timestamp, value } of history) {
    const millis = Date.parse(timestamp);
    if (revisions[field] !== revision || Number.isNaN(millis)) continue;
    valuesByRevision.delete(revision);
    valuesByRevision.set(revision, { field, revision, millis, value: value ?? undefined });
  }
  for (const revision of valuesByRevision.keys()) {
    if (valuesByRevision.size <= MAX_REVISION_COUNT) break;
    valuesByRevision.delete(revision);
  }
}

/** @param {string[]} revisions */
export function listShownValues(revisions) {
  return revisions.flatMap((revision) => valuesByRevision.get(revision) ?? []);
}

// Converts the page's writes into queued edits, one per entry, so that each fails by itself.
import { ignoreErrorCode } from "../core/api.js";
import { getParentPath, normalizePath } from "../core/paths.js";
import { isDeliveryId } from "./outbox.js";
import { listShownValues, recordShownValues } from "./shown-values.js";

/** Excludes the IDs of groups, and the paths that stand for queued folders. */
const STORED_ID = /^[0-9a-f]+-\d+$/;

/**
 * Resolves to null for a write that cannot be queued.
 * @param {EditedEntries} view
 * @param {string} route such as `POST edits`
 * @param {RequestOptions} options
 * @returns {Promise<NewEdit[] | null>}
 */
export async function convertWrite(view, route, { query, body }) {
  const json = typeof body === "string" ? JSON.parse(body) : {};
  switch (route) {
    case "POST edits":
      return Promise.all(json.edits.map(convertAnnotation.bind(null, view)));
    case "POST folders/link":
      return convertLinks(view, "link", json);
    case "POST folders/unlink":
      return convertLinks(view, "unlink", json);
    case "PUT folders": {
      const folder = normalizePath(String(query?.path));
      const isAlbum = !json.rule && !json.group_by?.length;
      if (!isAlbum) return null;
      const ancestor = await describeAncestor(view, folder);
      return [{ name: folder, request: { action: "create_folder", folder, ...ancestor } }];
    }
    default:
      return null;
  }
}

/** @param {AnnotationEdit} edit */
export function buildAnnotationRequest(edit) {
  return { ...edit, action: /** @type {const} */ ("annotate"), ...splitBase(edit.base_revisions) };
}

/**
 * @param {EditedEntries} view
 * @param {AnnotationEdit} edit
 */
async function convertAnnotation(view, edit) {
  const details = await view.loadDetails({ id: edit.id });
  recordShownValues(details);
  const request = { ...buildAnnotationRequest(edit), ...describeEntry(details) };
  return {
    name: details.name,
    request: { ...request, base_values: listShownValues(request.base_revisions) },
  };
}

/** @param {Record<string, string | null>} revisionsByField what the edit's author was shown */
function splitBase(revisionsByField) {
  const revisions = Object.values(revisionsByField).filter((revision) => revision !== null);
  return {
    base_revisions: revisions.filter((revision) => !isDeliveryId(revision)),
    base_deliveries: revisions.filter(isDeliveryId),
  };
}

/**
 * Returns what identifies an entry that gets a new ID before the edit is delivered.
 * @param {Details} details
 */
export function describeEntry({ path, size, modified }) {
  return { seen_entry: { path, size, modified } };
}

/**
 * Returns the revisions that tell the device which deletions on `path` the stored tree has.
 * @param {EditedEntries} view
 * @param {string} path
 * @returns {Promise<string[]>}
 */
async function listFolderRevisions(view, path) {
  if (path === "/") return [];
  const details = await view.loadDetails({ path }).catch(ignoreErrorCode("not_found"));
  const revision = details?.attribute_revisions.location;
  const ancestorRevisions = await listFolderRevisions(view, getParentPath(path));
  return revision ? [...ancestorRevisions, revision] : ancestorRevisions;
}

/**
 * Resolves to the lowest stored folder above `path`, which may be moved before the delivery.
 * @param {EditedEntries} view
 * @param {string} path of a folder that the device has not created yet
 */
async function describeAncestor(view, path) {
  for (let parent = getParentPath(path); parent !== "/"; parent = getParentPath(parent)) {
    const details = await view.loadDetails({ path: parent }).catch(ignoreErrorCode("not_found"));
    if (details && STORED_ID.test(details.id))
      return { seen_ancestor: { id: details.id, path: parent } };
  }
  return {};
}

/**
 * @param {EditedEntries} view
 * @param {"link" | "unlink"} action
 * @param {{folder: string, folder_id?: string, ids: string[]}} links
 */
async function convertLinks(view, action, { folder, folder_id: chosenId, ids }) {
  // Another folder may have taken the path since the person chose it.
  const { id: folderId, path } = chosenId
    ? { id: chosenId, path: normalizePath(folder) }
    : await view.loadDetails({ path: folder });
  const target = {
    folder: path,
    ...(folderId === path
      ? { ...(await describeAncestor(view, path)), folder_delivery: view.findFolderDelivery(path) }
      : { folder_id: folderId }),
    folder_revisions: await listFolderRevisions(view, path),
  };
  return Promise.all(
    ids.map(async (id) => {
      const details = await view.loadDetails({ id });
      const request = {
        action,
        id,
        ...target,
        ...describeEntry(details),
        ...splitBase(details.attribute_revisions),
      };
      return { name: details.name, request };
    }),
  );
}

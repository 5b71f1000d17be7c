// Saves the folder editor's fields in one request, and asks before replacing a concurrent change.
import { getJson, ignoreErrorCode, sendJson } from "../core/api.js";
import { getBaseName } from "../core/paths.js";
import { createFieldValue } from "../details/fields.js";
import { createHint } from "../ui/controls.js";
import { openDialog } from "../ui/dialog.js";
import { createBox } from "../ui/dom.js";

const FIELDS = /** @type {const} */ (["location", "rule", "group_by"]);

/** @typedef {Record<(typeof FIELDS)[number], string>} FolderValues `location` is the name */

/**
 * Saves those of `values` that differ from `original`, and resolves to the folder's path.
 * @param {Details} original
 * @param {FolderValues} values
 */
export async function saveFolderEdit(original, values) {
  const fields = FIELDS.filter((field) => values[field] !== getValues(original)[field]);
  const changes = Object.fromEntries(fields.map((field) => [field, values[field]]));
  const { location: name, ...definition } = changes;
  // The folder is found by ID, because it may have been moved meanwhile.
  const loadFolder = () => getJson("stat", { id: original.id });
  for (let base = original; fields.length > 0;) {
    const body = {
      ...definition,
      name,
      base_revisions: Object.fromEntries(
        fields.map((field) => [field, base.attribute_revisions[field] ?? null]),
      ),
    };
    if (
      await sendJson("PATCH", "folders", { id: original.id }, body).catch(
        ignoreErrorCode("edit_conflict"),
      )
    )
      break;
    base = await loadFolder();
    if (!(await askToReplace(getValues(base), { ...getValues(base), ...changes })))
      throw new Error("Nothing was saved.");
  }
  return (await loadFolder()).path;
}

/**
 * @param {Details} folder
 * @returns {FolderValues}
 */
function getValues({ path, rule = "", group_by: groupKeys = [] }) {
  return { location: getBaseName(path), rule, group_by: groupKeys.join(",") };
}

/**
 * @param {FolderValues} savedValues
 * @param {FolderValues} ownValues
 * @returns {Promise<boolean>}
 */
function askToReplace(savedValues, ownValues) {
  return new Promise((resolve) => {
    const dialog = openDialog({
      title: "The folder changed while you were editing",
      content: createBox(
        "versions",
        createVersion("Saved now", savedValues),
        createVersion("Yours", ownValues),
      ),
      submit: { label: "Save mine", action: () => resolve(true) },
    });
    dialog.addEventListener("close", () => resolve(false));
  });
}

/**
 * @param {string} title
 * @param {FolderValues} values
 */
function createVersion(title, values) {
  return createBox(
    "version",
    createHint(title),
    createFieldValue("name", values.location),
    createFieldValue("rule", values.rule || "none"),
    createFieldValue("group_by", values.group_by || "nothing"),
  );
}

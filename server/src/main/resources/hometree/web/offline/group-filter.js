// Selects the files of a pinned group that its folder no longer has, because it was regrouped.
// `GroupFilter` does the same on devices.
const DATE_PATTERN = /^\d{4}(-\d\d){0,2}$/;

/**
 * @param {string[]} groupNames from the folder down to the group, such as `2019` and `06`
 * @param {(entry: StoredEntry) => Promise<string>} loadDiskName
 */
export function createGroupFilter(groupNames, loadDiskName) {
  let datePrefix = "";
  /** @type {string[]} */
  const otherNames = [];
  for (const name of groupNames) {
    if (DATE_PATTERN.test(name)) datePrefix = name.length > datePrefix.length ? name : datePrefix;
    else if (datePrefix && /^\d\d$/.test(name)) datePrefix = `${datePrefix}-${name}`.slice(0, 10);
    else otherNames.push(name);
  }
  return async (/** @type {StoredEntry} */ entry) => {
    if (!(entry.taken ?? "").startsWith(datePrefix)) return false;
    const extensions = otherNames.filter((name) => name !== entry.kind && name !== entry.device);
    if (extensions.length === 0) return true;
    const extension = /.\.([^.]+)$/.exec(await loadDiskName(entry))?.[1]?.toLowerCase() ?? "(none)";
    return extensions.every((name) => name === extension);
  };
}

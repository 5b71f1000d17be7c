export const DEVICES_PATH = "/Devices";

/**
 * @param {string} parent
 * @param {string} name
 */
export function joinPath(parent, name) {
  return `${parent.replace(/\/$/, "")}/${name}`;
}

/** @param {string} path */
export function splitPath(path) {
  return path.split("/").filter(Boolean);
}

/** @param {string} path */
export function normalizePath(path) {
  return `/${splitPath(path).join("/")}`;
}

/** @param {string} path */
export function getParentPath(path) {
  return `/${splitPath(path).slice(0, -1).join("/")}`;
}

/** @param {string} path */
export function getBaseName(path) {
  return splitPath(path).at(-1) ?? "Home";
}

/**
 * Returns true for `ancestor` itself too.
 * @param {string} path
 * @param {string} ancestor
 */
export function isWithin(path, ancestor) {
  return joinPath(path, "").startsWith(joinPath(ancestor, ""));
}

/**
 * Returns the key by which a device compares names and tags, as `Names.foldText` does.
 * @param {string} text
 */
export function foldCase(text) {
  if (/^[ -~]*$/.test(text)) return text.toLowerCase();
  const lowerCase = text.normalize("NFD").toLowerCase().toUpperCase().toLowerCase();
  return lowerCase.replaceAll("ς", "σ").normalize();
}

/**
 * Quotes `text` so that a rule matches it literally.
 * @param {string} text
 */
export function quoteRuleValue(text) {
  return `"${text.replace(/["\\*?]/g, "\\$&")}"`;
}

/**
 * Returns what a file keeps when a program saves it by deleting it and creating it again.
 * @param {Entry} entry of one listing
 */
export function getLocation(entry) {
  return entry.path ?? `${entry.device}/${entry.name}`;
}

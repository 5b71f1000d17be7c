// Rewrites the `availability` in responses, which describes the paired device, to describe the phone.
import { recordShownValues } from "./shown-values.js";
import { checkStoredContent } from "./stored-files.js";

const ENTRY_OPERATIONS = ["list", "search", "stat", "whereis", "duplicates", "du"];

/**
 * @param {Transport} transport
 * @returns {Transport}
 */
export function addPhoneAvailability(transport) {
  return async (method, operation, options) => {
    const response = await transport(method, operation, options);
    if (!ENTRY_OPERATIONS.includes(operation)) return response;
    /** @type {Entry[]} */
    const entries = [];
    const json = JSON.parse(await response.text(), (key, value) => {
      // The names in `attributes` are the user's.
      if (!key.startsWith("attribute") && value?.availability && value.device) entries.push(value);
      return value;
    });
    if (operation === "stat") recordShownValues(json);
    // A browser that denies storage has no file.
    const isStored = await checkStoredContent(entries).catch(() => []);
    for (const [index, entry] of entries.entries()) {
      if (isStored[index]) entry.availability = "cached";
      else if (entry.availability !== "offline") entry.availability = "online";
    }
    return Response.json(json);
  };
}

// Keeps the listings and details that the page has shown and that may be newer than the stored tree,
// so that losing the network never replaces them with older ones.
import { deleteValues, readValues, writeValue } from "./database.js";

/** @param {SeenResponse} response */
function getKey({ path, query, details }) {
  return details?.id ?? JSON.stringify([path, query.sort, query.order, query.offset]);
}

/** @param {SeenResponse} response */
export function recordResponse(response) {
  return writeValue("seen", response, getKey(response));
}

/** Resolves to the responses, oldest first. */
export async function readSeenResponses() {
  return (await readValues("seen")).sort((left, right) => left.sentMillis - right.sentMillis);
}

/** @param {(response: SeenResponse) => boolean} isObsolete */
export async function deleteSeenResponses(isObsolete) {
  await deleteValues("seen", (await readValues("seen")).filter(isObsolete).map(getKey));
}

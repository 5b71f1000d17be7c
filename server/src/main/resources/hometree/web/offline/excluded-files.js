// Deletes the phone's copies of files that their owner has stopped sharing.
import { sendToDevice } from "../core/api.js";
import { deleteValues, readValues } from "./database.js";
import { deletePieces } from "./file-pieces.js";

const MAX_IDS_PER_REQUEST = 10_000;

/**
 * The stored tree cannot tell an excluded file from a moved one, so the device decides.
 * @param {string[]} keys of stored files that no current tree lists below a pin
 */
export async function deleteExcludedFiles(keys) {
  const getId = (/** @type {string} */ key) => key.split(" ")[1];
  for (let start = 0; start < keys.length; start += MAX_IDS_PER_REQUEST) {
    const batch = keys.slice(start, start + MAX_IDS_PER_REQUEST);
    const response = await sendToDevice("POST", "offline/excluded", {
      body: JSON.stringify({ ids: batch.map(getId) }),
      isRead: true,
      isSilent: true,
    });
    const excludedIds = new Set((await response.json()).ids);
    const excludedKeys = batch.filter((key) => excludedIds.has(getId(key)));
    const files = (await Promise.all(excludedKeys.map((key) => readValues("files", key)))).flat();
    await deletePieces(
      files.flatMap((file) => (file && "contentKey" in file ? file.contentKey : [])),
    );
    await deleteValues("files", excludedKeys);
  }
}

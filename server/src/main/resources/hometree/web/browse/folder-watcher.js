import { getJson } from "../core/api.js";
import { subscribe } from "../core/live.js";
import { foldCase, normalizePath } from "../core/paths.js";
import { coalesceCalls } from "../core/tasks.js";

/**
 * Calls `handleMove` when the folder or directory that is now at `path` has been moved or renamed.
 * @param {string} path
 * @param {(newPath: string) => void} handleMove
 * @param {AbortSignal} signal
 */
export function watchFolder(path, handleMove, signal) {
  let original = /** @type {Details | null} */ (null);
  const checkPath = coalesceCalls(async () => {
    // The listing reports a failure.
    const details = await getJson("stat", original ? { id: original.id } : { path }, signal).catch(
      () => null,
    );
    if (!details || signal.aborted) return;
    // A linked directory has its own path under /Devices, whose changes do not move the link.
    if (foldCase(details.path) === foldCase(normalizePath(path))) original ??= details;
    if (original && details.path !== original.path) handleMove(details.path);
  });
  subscribe("change", checkPath, signal);
  checkPath();
}

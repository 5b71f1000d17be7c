// The `availability` of a directory is that of its volume, although a backup may serve its files.
import { getJson } from "./api.js";
import { liveState, notifyChange, subscribe } from "./live.js";
import { DEVICES_PATH, isWithin } from "./paths.js";
import { throttleCalls } from "./tasks.js";

/** The device examines each backed-up file to answer. */
const RELOAD_PAUSE_FACTOR = 9;

/** The backups that are current and reachable. */
let readableBackups = /** @type {{path: string, host: string}[]} */ ([]);

const reloadBackups = throttleCalls(async () => {
  const response = await getJson("backups").catch(() => null); // The next listing tries again.
  const backups = (response?.backups ?? [])
    .filter(({ state, reachable }) => state === "current" && reachable)
    .filter(({ path }) => isWithin(path, DEVICES_PATH))
    .map(({ path, host }) => ({ path, host }));
  if (JSON.stringify(backups) === JSON.stringify(readableBackups)) return;
  readableBackups = backups;
  notifyChange();
}, RELOAD_PAUSE_FACTOR);

subscribe("connection", () => (readableBackups = []));

/**
 * Returns `entry`, as `online` if it is an offline directory whose files all open from a backup.
 * @template {Entry} Value
 * @param {Value} entry
 * @param {string} path of `entry`
 * @returns {Value}
 */
export function addBackupHost(entry, path) {
  if (entry.type !== "directory" || entry.availability !== "offline") return entry;
  if (liveState.errorCode || liveState.status?.scoped) return entry;
  reloadBackups();
  const backup = readableBackups.find((candidate) => isWithin(path, candidate.path));
  return backup ? { ...entry, availability: "online", backup_host: backup.host } : entry;
}

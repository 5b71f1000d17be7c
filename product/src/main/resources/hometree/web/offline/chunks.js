// Decodes the chunks that the device's `EntryChunk` writes.
import { deleteValues, readValues } from "./database.js";

const MAX_CACHED_CHUNKS = 24;
const NO_ID = "0000000000000000-0";
/** The years 1 to 9999, as in the API. */
const MIN_SECONDS = -62_135_596_800;
const MAX_SECONDS = 253_402_300_799;

/** @type {Map<string, unknown>} */
const cachedChunks = new Map();

/**
 * @param {string} hash
 * @returns {Promise<string>}
 */
export async function readChunkText(hash) {
  const [bytes] = await readValues("chunks", hash);
  try {
    const stream = new Response(bytes ?? "").body?.pipeThrough(new DecompressionStream("gzip"));
    return await new Response(stream).text();
  } catch {
    await deleteValues("chunks", [hash]);
    throw new Error(
      "This part of the phone's copy is damaged or was replaced. It returns with the next sync.",
    );
  }
}

/**
 * @param {string} hash
 * @returns {Promise<any>}
 */
export async function readChunk(hash) {
  const chunk = cachedChunks.get(hash) ?? JSON.parse(await readChunkText(hash));
  cachedChunks.delete(hash);
  cachedChunks.set(hash, chunk);
  const [oldestHash = ""] = cachedChunks.keys();
  if (cachedChunks.size > MAX_CACHED_CHUNKS) cachedChunks.delete(oldestHash);
  return chunk;
}

/**
 * Returns each run with the range of its indexes in `chunk`.
 * @param {EntryChunk} chunk
 */
export function listRuns(chunk) {
  let end = 0;
  return chunk.runs.map((run) => {
    const start = end;
    end = Math.min(chunk.names.length, start + run.total_count - run.offset);
    return { ...run, start, end };
  });
}

/**
 * Replaces the differences in the columns of `chunk` with their sums, once.
 * @param {EntryChunk} chunk
 */
export function expandColumns(chunk) {
  if (chunk.isExpanded) return chunk;
  const { ids, revisions, containers, modified } = chunk;
  for (const column of [ids.sequences, revisions.sequences, containers.sequences, modified]) {
    let sum = 0;
    column.forEach((delta, index) => (column[index] = sum += delta));
  }
  chunk.isExpanded = true;
  return chunk;
}

/**
 * @param {EntryChunk} chunk expanded
 * @param {number} index
 */
export function getEntryId(chunk, index) {
  return chunk.details[index]?.id ?? getId(chunk.ids, index);
}

/**
 * @param {EntryChunk} chunk expanded
 * @param {number} index
 * @param {string} sort `size`, `modified` or `taken`
 */
export function getSortValue(chunk, index, sort) {
  if (sort === "size") return chunk.sizes[index] ?? 0;
  return (chunk.modified[index] ?? 0) + (sort === "taken" ? (chunk.taken_offsets[index] ?? 0) : 0);
}

/**
 * @param {EntryChunk} chunk expanded
 * @param {number} index
 * @param {string} parentPath
 * @returns {StoredEntry}
 */
export function decodeEntry(chunk, index, parentPath) {
  const type = /** @type {Entry["type"]} */ (getValue(chunk.types, index));
  const findId = (/** @type {IdColumn} */ column) =>
    getId(column, index) === NO_ID ? null : getId(column, index);
  return {
    id: getEntryId(chunk, index),
    name: chunk.names[index] ?? "",
    type,
    size: getSortValue(chunk, index, "size"),
    modified: `${formatSeconds(getSortValue(chunk, index, "modified"))}Z`,
    taken: type === "directory" ? null : formatSeconds(getSortValue(chunk, index, "taken")),
    revision: findId(chunk.revisions) ?? findId(chunk.ids),
    device: getValue(chunk.devices, index) || null,
    availability: "offline",
    copy_count: chunk.copy_counts[index] || undefined,
    parentPath,
    containerId: findId(chunk.containers),
    details: chunk.details[index],
  };
}

/**
 * @param {DictionaryColumn} column
 * @param {number} index
 */
function getValue({ values, indexes }, index) {
  return values[indexes[index] ?? 0] ?? "";
}

/**
 * @param {IdColumn} column
 * @param {number} index
 */
function getId({ streams, sequences }, index) {
  return `${getValue(streams, index)}-${sequences[index]}`;
}

/** @param {number} seconds */
function formatSeconds(seconds) {
  const clamped = Math.max(MIN_SECONDS, Math.min(MAX_SECONDS, seconds));
  return new Date(clamped * 1000).toISOString().replace(".000Z", "");
}

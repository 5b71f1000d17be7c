// The phone's side of the sync protocol; see the device's `DeltaWriter`. The inventory lists the stored
// parts, and is written with them, so an interrupted sync resumes. It is the device's tree only when a
// whole response has been applied.
/** @import { ByteReader } from "./byte-reader.js" */
/** @import { ValueCache } from "./value-cache.js" */
import { splitAnnotationSegment } from "./annotation-segment.js";
import { BlockValues, listRanks } from "./block-values.js";
import { applyPatch } from "./byte-patch.js";
import { decodeText } from "./byte-reader.js";
import { iterateFrames } from "./delta-frames.js";
import { splitSegment } from "./row-segment.js";
import { mergeSlots } from "./slot-merge.js";
import { StagedValues } from "./staged-values.js";
import { countSlots } from "./stored-block.js";
import { mixHash, packSections, viewSection } from "./stored-value.js";
import { finishLargeSync, startLargeSync } from "./sync-priority.js";

/** That of the device's `DeltaStream`, and of the stored values. */
export const FORMAT = 6;
const MIN_LARGE_FRAME_COUNT = 32;
/** For the first write of a large sync, so that a short visit stores something. */
const FIRST_WRITE_MILLIS = 200;
/** A shorter last segment is fetched again with the next change, which merges the two. */
const MIN_RETAINED_ROWS = 256;
/** Blocks change together, so limits by key keep one sync from merging all of them. */
const [MIN_SEGMENT_LIMIT, SEGMENT_LIMIT_SPREAD] = [6, 10];
/** As a part of a request; see the device's `DeltaRequest`. */
const PATCHES_PART = "accepts-patches 1";
/** The last response needs nothing that is stored, unless a second change of the pairing precedes it. */
const MAX_REQUEST_COUNT = 3;

/** @param {Inventory} inventory */
export function listStoredParts(inventory) {
  return Object.values(inventory.parts).flatMap((part) => [part, ...(part.segments ?? [])]);
}

/**
 * Stores what `inventory` lacks of one snapshot, and updates it. Resolves to that snapshot's header,
 * and to the last values, which the caller must store together with `inventory`.
 * @param {ValueCache} cache
 * @param {Inventory} inventory
 * @param {(request: object) => Promise<ReadableStream<Uint8Array>>} sendRequest
 * @param {{storedCount: number, totalCount: number}} progress
 */
export async function fetchDelta(cache, inventory, sendRequest, progress) {
  try {
    for (let [requestCount, acceptsPartial] = [0, true]; requestCount < MAX_REQUEST_COUNT;) {
      const delta = new StagedDelta(cache, inventory, requestCount === 0);
      const body = await sendRequest({ ...delta.createRequest(), accepts_partial: acceptsPartial });
      const result = await delta.applyResponse(body, progress);
      if (result) return result;
      if (!acceptsPartial || !delta.isPartial) requestCount++;
      acceptsPartial = false;
    }
  } finally {
    finishLargeSync();
  }
  throw new Error("The device's list of files does not match its checksums.");
}

class StagedDelta {
  #cache;
  #inventory;
  /** @type {Map<string, StoredSegment[]>} by key, the segments that the response adds to */
  #baseSegments = new Map();
  #staged = new StagedValues((values) => {
    this.#deleteUnusedVectors();
    return this.#cache.store.writeValues(values, this.#inventory);
  });
  #vectorId = createPartId();
  #isComplete = true;
  /** Whether the response has only the rows of new blocks; see the device's `EarlyRows`. */
  isPartial = false;

  /**
   * @param {ValueCache} cache
   * @param {Inventory} inventory
   * @param {boolean} retainsRows false requests all rows of each block that differs
   */
  constructor(cache, inventory, retainsRows) {
    this.#cache = cache;
    this.#inventory = inventory;
    for (const [key, part] of Object.entries(retainsRows ? inventory.parts : {}))
      this.#baseSegments.set(key, selectBaseSegments(key, part));
  }

  createRequest() {
    const { parts, vectors } = this.#inventory;
    const indexesById = new Map(Object.keys(vectors).map((id, index) => [id, index]));
    return {
      vectors: Object.values(vectors),
      parts: Object.entries(parts)
        .map(([key, { digest }]) => {
          const segment = this.#baseSegments.get(key)?.at(-1);
          return `${key} ${digest}${segment ? ` ${indexesById.get(segment.vectorId)}` : ""}`;
        })
        .concat(PATCHES_PART),
    };
  }

  /**
   * Resolves to null if a further request must add or replace some blocks.
   * @param {ReadableStream<Uint8Array>} body
   * @param {{storedCount: number, totalCount: number}} progress
   */
  async applyResponse(body, progress) {
    const staged = this.#staged;
    let header = /** @type {DeltaHeader | null} */ (null);
    let [frameCount, hasTrailer, isFinished] = [0, false, false];
    try {
      for await (const reader of iterateFrames(body, (read) => staged.writeDuringStall(read))) {
        const [key, digest] = [reader.readString(), reader.readString()];
        hasTrailer = key === "trailer";
        if (!header) header = this.#applyHeader(readJson(reader));
        else if (hasTrailer) this.#applyTrailer(readJson(reader));
        else if (key.includes(":")) await this.#applyBlock(key, digest, reader, header);
        else this.#applyPart(key, digest, reader.readBytes());
        progress.storedCount = frameCount++;
        progress.totalCount = hasTrailer
          ? progress.storedCount
          : Math.max(header.expected_keys.length, frameCount);
        if (!hasTrailer) await staged.writeIfDue();
      }
      if (!header || !hasTrailer) throw new Error("The device's list of files has ended early.");
      // An entry that has left a limited phone's folders must not stay in a segment.
      if (header.scoped) this.#discardParts((part) => part.hasRemovedRows);
      isFinished = this.#isComplete && !this.isPartial;
    } finally {
      if (header && !isFinished) await staged.startWrite();
      await staged.completion;
    }
    this.#deleteUnusedVectors();
    return isFinished ? { header, values: staged.values } : null;
  }

  /** @param {DeltaHeader} header */
  #applyHeader(header) {
    if (header.format !== FORMAT)
      throw new Error("The device has another version of this page. Close it and open it again.");
    this.isPartial = Boolean(header.partial);
    const isLarge = this.isPartial || header.expected_keys.length >= MIN_LARGE_FRAME_COUNT;
    if (isLarge) startLargeSync();
    // These reads share a transaction, and overlap with the download.
    for (const key of header.expected_keys) this.#loadPrevious(key).catch(() => null); // The frame's own read reports it.
    this.#staged.scheduleWrite(isLarge ? FIRST_WRITE_MILLIS : undefined);
    return header;
  }

  /** @param {{removed_keys: string[]}} trailer */
  #applyTrailer(trailer) {
    trailer.removed_keys.forEach((key) => delete this.#inventory.parts[key]);
  }

  /**
   * @param {string} key
   * @param {string} digest
   * @param {Uint8Array} bytes
   */
  #applyPart(key, digest, bytes) {
    // The segments' columns depend on the context, and their indexes on the folding table.
    if (key === "context" || key === "folding") this.#discardParts((part) => part.segments);
    this.#inventory.parts[key] = {
      ...this.#stagePart(new Map([["bytes", packSections([bytes])]])),
      digest,
    };
  }

  /**
   * @param {string} key
   * @param {string} digests the part's, and that of the stored one if the frame has a patch of it
   * @param {ByteReader} reader
   * @param {DeltaHeader} header
   */
  async #applyBlock(key, digests, reader, header) {
    const { parts, vectors } = this.#inventory;
    const [digest = "", baseDigest] = digests.split(" ");
    let bytes = reader.readBytes();
    if (baseDigest) {
      const base = await this.#loadPrevious(key);
      if (base?.part.digest !== baseDigest) return this.#discardPart(key);
      bytes = applyPatch(viewSection(base.value, 0, Uint8Array), bytes);
    }
    const block = new BlockValues(bytes);
    const ranks = listRanks(reader.readBytes(), block.liveCount);
    const rowCount = ranks.length;
    const previous = rowCount < block.liveCount ? await this.#loadPrevious(key) : null;
    const segments = previous ? [...(this.#baseSegments.get(key) ?? [])] : [];
    const { values, hashes } = key.startsWith("block:")
      ? { values: rowCount > 0 ? splitSegment(reader, rowCount) : [], hashes: undefined }
      : splitAnnotationSegment(reader, rowCount);
    const merged = mergeSlots(block, { ranks, hashes }, previous, countSlots(segments));
    if (!merged) return this.#discardPart(key);
    // The block's values are stored with its new segment, which may outlive them.
    const part = this.#stagePart(
      new Map([
        ["bytes", packSections([bytes, ...merged.sections])],
        ...(rowCount > 0 ? values : []),
      ]),
    );
    if (rowCount > 0) {
      vectors[this.#vectorId] = header.vector;
      segments.push({ ...part, rowCount, vectorId: this.#vectorId });
    }
    parts[key] = {
      ...part,
      digest,
      segments,
      liveCount: block.liveCount,
      hasRemovedRows: merged.hasRemovedRows || undefined,
    };
  }

  /**
   * Resolves to null unless the part `key` retains a segment.
   * @param {string} key
   */
  async #loadPrevious(key) {
    const part = this.#inventory.parts[key];
    if (!part || !this.#baseSegments.get(key)?.length) return null;
    return { part, value: await this.#cache.loadValue(part) };
  }

  /** @param {(part: InventoryPart) => unknown} isDiscarded */
  #discardParts(isDiscarded) {
    for (const [key, part] of Object.entries(this.#inventory.parts))
      if (isDiscarded(part)) this.#discardPart(key);
  }

  /** @param {string} key of a part that the next request must fetch whole */
  #discardPart(key) {
    delete this.#inventory.parts[key];
    this.#baseSegments.delete(key);
    this.#isComplete = false;
  }

  /** @param {Map<string, StoredValue>} valuesByName */
  #stagePart(valuesByName) {
    const id = createPartId();
    const values = this.#cache.packPart(id, valuesByName);
    this.#staged.addValues(values);
    return { id, valueCount: values.size };
  }

  #deleteUnusedVectors() {
    const { parts, vectors } = this.#inventory;
    const segments = Object.values(parts).flatMap((part) => part.segments ?? []);
    const usedIds = new Set(segments.map(({ vectorId }) => vectorId));
    Object.keys(vectors).forEach((id) => usedIds.has(id) || delete vectors[id]);
  }
}

/**
 * Returns the first segments of a block. The device merges the others, by sending their rows again.
 * @param {string} key
 * @param {InventoryPart} part
 */
function selectBaseSegments(key, { segments = [], liveCount = 0 }) {
  if (countSlots(segments) > 2 * liveCount) return [];
  const retained = segments.filter(
    ({ rowCount }, index) => index === 0 || rowCount >= MIN_RETAINED_ROWS,
  );
  if (retained.length < MIN_SEGMENT_LIMIT) return retained;
  // All phones have the same limit for a block, so they share its frames.
  const hash = new TextEncoder().encode(key).reduce(mixHash, 0);
  const limit = MIN_SEGMENT_LIMIT + ((hash >>> 0) % SEGMENT_LIMIT_SPREAD);
  return retained.length < limit ? retained : retained.slice(0, 1);
}

/** @param {ByteReader} reader */
function readJson(reader) {
  return JSON.parse(decodeText(reader.bytes.subarray(reader.offset)));
}

function createPartId() {
  return btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(9))));
}

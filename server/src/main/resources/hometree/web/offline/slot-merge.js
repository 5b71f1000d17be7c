// Finds the segment that has each entry of a part after a sync. The device sends every entry that has
// changed since the last retained segment, so each other one keeps its slot.
import { BlockValues } from "./block-values.js";
import { selectSlotType, viewSlots } from "./stored-block.js";
import { viewSection } from "./stored-value.js";

const NO_SLOT = -1;

/**
 * Returns null if an entry that was not sent is in no retained segment: it has become visible, or
 * for annotations has changed, without a new revision.
 * @param {BlockValues} values the part's new ones
 * @param {{ranks: Uint32Array, hashes?: Int32Array}} sent only annotations have hashes
 * @param {{part: InventoryPart, value: StoredValue} | null} previous
 * @param {number} retainedCount of the slots of `previous`
 */
export function mergeSlots(values, sent, previous, retainedCount) {
  const slots = new Int32Array(values.liveCount).fill(NO_SLOT);
  const hashes = new Int32Array(sent.hashes ? values.liveCount : 0);
  let hasRemovedRows = false;
  if (previous) {
    const oldValues = new BlockValues(viewSection(previous.value, 0, Uint8Array));
    const oldRanks = values.findRanksIn(oldValues);
    const keptCount = copySlots(oldRanks, viewSlots(previous.part, previous.value), slots);
    const oldHashes = viewSection(previous.value, 2, Int32Array);
    for (let rank = 0; rank < hashes.length; rank++)
      if (oldRanks[rank] !== -1) hashes[rank] = oldHashes[oldRanks[rank] ?? 0] ?? 0;
    hasRemovedRows = Boolean(previous.part.hasRemovedRows) || keptCount < oldValues.liveCount;
  }
  if (!addSentSlots(slots, sent.ranks, retainedCount)) return null;
  if (sent.hashes) {
    sent.hashes.forEach((hash, index) => (hashes[sent.ranks[index] ?? 0] = hash));
    if (hashes.reduce((sum, hash) => (sum + hash) | 0, 0) !== values.checksum) return null;
  }
  const slotCount = retainedCount + sent.ranks.length;
  // The slots of a single segment without a replaced entry are the ranks themselves.
  const isIdentity =
    slotCount === slots.length &&
    (previous?.part.segments?.length ?? 0) <= 1 &&
    (retainedCount === 0 || sent.ranks.length === 0);
  const storedSlots = new (selectSlotType(slotCount))(isIdentity ? [] : slots);
  return { sections: [storedSlots, hashes], hasRemovedRows };
}

/**
 * Returns the number of entries that both versions have.
 * @param {Int32Array} oldRanks by the new rank; -1 for a new entry
 * @param {Uint16Array | Uint32Array} oldSlots
 * @param {Int32Array} slots
 */
function copySlots(oldRanks, oldSlots, slots) {
  let keptCount = 0;
  for (let rank = 0; rank < slots.length; rank++) {
    const oldRank = oldRanks[rank] ?? -1;
    if (oldRank < 0) continue;
    slots[rank] = oldSlots.length > 0 ? (oldSlots[oldRank] ?? 0) : oldRank;
    keptCount++;
  }
  return keptCount;
}

/**
 * Returns whether each entry that was not sent has a retained slot.
 * @param {Int32Array} slots
 * @param {Uint32Array} sentRanks
 * @param {number} retainedCount
 */
function addSentSlots(slots, sentRanks, retainedCount) {
  for (let rank = 0, index = 0; rank < slots.length; rank++) {
    if (index < sentRanks.length && sentRanks[index] === rank)
      slots[rank] = retainedCount + index++;
    else if ((slots[rank] ?? NO_SLOT) >>> 0 >= retainedCount) return false;
  }
  return true;
}

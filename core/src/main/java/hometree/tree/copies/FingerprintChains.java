package hometree.tree.copies;

import static hometree.index.RecordTable.NONE;

import hometree.index.DerivedState;
import hometree.index.LinkArray;
import hometree.index.LongColumn;
import hometree.index.RecordTable;
import hometree.index.RowCursor;
import hometree.model.Fields;
import hometree.model.RecordType;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * An append-only, off-heap hash index of one table's fingerprint rows, live or not. Each row is a
 * <i>node</i>, and the nodes with one 32-bit <i>key</i> form a chain from the newest to the oldest.
 * Any number of threads may follow chains while none calls another method.
 */
final class FingerprintChains {
  private static final int MIN_SLOT_COUNT = 256;
  private static final float MAX_LOAD_FACTOR = 0.75f;

  private final RecordTable table;

  /** Per node: the row in the upper half, and the previous node in the lower. */
  private final LongColumn nodes;

  private final BitSet heads = new BitSet();

  /** Open addressing: per slot, a key's newest node and then the key. */
  private LinkArray slots;

  private int slotCount;
  private int keyCount;
  private int nodeCount;
  private int rowCount;
  private boolean areHeadsLoaded;

  /** Continues from {@code nodePrefix}, which has the nodes of the rows below {@code rowCount}. */
  FingerprintChains(RecordTable table, DerivedState.Prefix nodePrefix, int rowCount) {
    this.table = table;
    this.rowCount = rowCount;
    nodes = nodePrefix.column();
    nodeCount = nodePrefix.length();
    slots = table.createLinkArray();
  }

  int getRowCount() {
    return rowCount;
  }

  DerivedState.Prefix getNodePrefix() {
    return new DerivedState.Prefix(nodes, nodeCount);
  }

  /** Indexes the rows below {@code newRowCount}. */
  void extendTo(int newRowCount) {
    IntArrayList rows = new IntArrayList();
    RowCursor newRows = new RowCursor(table, rowCount, newRowCount);
    while (newRows.moveToNextRow()) {
      if (newRows.getType() == RecordType.PROPERTY
          && newRows.getField().equals(Fields.FINGERPRINT)
          && hasKey(newRows.getRow())) {
        rows.add(newRows.getRow());
      }
    }
    if (!rows.isEmpty()) {
      loadHeads();
      // Most fingerprints occur at least twice.
      reserveSlots(keyCount + rows.size() / 2);
    }
    // The keys are read first, so that the cache misses of consecutive insertions overlap.
    int[] keys = rows.intStream().map(this::readKey).toArray();
    for (int index = 0; index < keys.length; index++) {
      addNode(rows.getInt(index), keys[index]);
      rowCount = rows.getInt(index) + 1;
    }
    rowCount = Math.max(rowCount, newRowCount);
  }

  boolean isEmpty() {
    return nodeCount == 0;
  }

  int[] listHeads() {
    loadHeads();
    return heads.stream().toArray();
  }

  /** Returns the head of the chain of the fingerprint {@code row}; NONE for NONE or a deletion. */
  int findHead(int row) {
    if (row == NONE || !hasKey(row)) {
      return NONE;
    }
    loadHeads();
    return slots.get(2 * findSlot(readKey(row)));
  }

  int getRow(int node) {
    return (int) (nodes.get(node) >>> Integer.SIZE);
  }

  /** Returns the next older node of the chain, or NONE. */
  int getPreviousNode(int node) {
    return table.getVerifier().requireEarlier((int) nodes.get(node), node);
  }

  /**
   * Indexes the initial nodes, which the first change needs. Any thread may call this at any time.
   */
  synchronized void loadHeads() {
    if (areHeadsLoaded) {
      return;
    }
    heads.set(0, nodeCount);
    for (int node = 0; node < nodeCount; node++) {
      if (getPreviousNode(node) != NONE) {
        heads.clear(getPreviousNode(node));
      }
    }
    int[] headNodes = heads.stream().toArray();
    int[] keys = Arrays.stream(headNodes).map(node -> readKey(getRow(node))).toArray();
    keyCount = keys.length;
    reserveSlots(keyCount);
    for (int index = 0; index < keyCount; index++) {
      setSlot(findSlot(keys[index]), keys[index], headNodes[index]);
    }
    areHeadsLoaded = true;
  }

  private boolean hasKey(int row) {
    return table.getDataLength(row) >= Long.BYTES;
  }

  private int readKey(int row) {
    return (int) Fingerprint.decodeSampleHash(table.readData(row));
  }

  private void addNode(int row, int key) {
    reserveSlots(keyCount + 1);
    int slot = findSlot(key);
    int previous = slots.get(2 * slot);
    nodes.set(nodeCount, packHalves(row, previous));
    if (previous == NONE) {
      keyCount++;
    } else {
      heads.clear(previous);
    }
    heads.set(nodeCount);
    setSlot(slot, key, nodeCount++);
  }

  private void setSlot(int slot, int key, int node) {
    slots.set(2 * slot + 1, key);
    slots.set(2 * slot, node);
  }

  private int findSlot(int key) {
    int firstSlot = HashCommon.mix(key);
    for (int probeCount = 0; probeCount < Math.max(1, slotCount); probeCount++) {
      int slot = (firstSlot + probeCount) & (slotCount - 1);
      if (slots.get(2 * slot) == NONE || slots.get(2 * slot + 1) == key) {
        return slot;
      }
    }
    throw table.reportDamage("the hash table of fingerprints has no empty slot");
  }

  private void reserveSlots(int expectedKeyCount) {
    if (expectedKeyCount <= slotCount * MAX_LOAD_FACTOR) {
      return;
    }
    LinkArray oldSlots = slots;
    int oldCount = slotCount;
    int newCount =
        Math.max(MIN_SLOT_COUNT, HashCommon.arraySize(expectedKeyCount, MAX_LOAD_FACTOR));
    slots = table.createLinkArray();
    slotCount = newCount;
    for (int slot = 0; slot < oldCount; slot++) {
      int node = oldSlots.get(2 * slot);
      if (node != NONE) {
        int key = oldSlots.get(2 * slot + 1);
        setSlot(findSlot(key), key, node);
      }
    }
  }

  private static long packHalves(int upper, int lower) {
    return (long) upper << Integer.SIZE | Integer.toUnsignedLong(lower);
  }
}

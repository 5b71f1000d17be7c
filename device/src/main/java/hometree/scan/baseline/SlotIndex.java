package hometree.scan.baseline;

import hometree.index.LongColumn;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * An off-heap hash index from 32-bit hashes to slot numbers, with linear probing. A cell holds a
 * hash and a slot, so a lookup costs one cache miss. The cells change in place, and have no
 * checksums.
 */
final class SlotIndex {
  static final int NONE = -1;

  private static final int INITIAL_CAPACITY = 1024;
  private static final long EMPTY = 0;
  private static final int LOOKAHEAD_SLOTS = 256;

  private final Supplier<LongColumn> columnFactory;
  private LongColumn cells;
  private int mask;
  private int size;

  /** Keeps the compiler from removing the loads of {@link #replaceSlots}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSink;

  SlotIndex(Supplier<LongColumn> columnFactory) {
    this.columnFactory = columnFactory;
    this.cells = createCells(INITIAL_CAPACITY);
    this.mask = INITIAL_CAPACITY - 1;
  }

  /** Replaces the content with {@code slots}, as if {@link #add} had been called for each. */
  void replaceSlots(BitSet slots, IntUnaryOperator getHash, int maxRepeats) {
    int capacity = INITIAL_CAPACITY;
    for (int count = slots.cardinality(); count > (capacity - 1) / 3 * 2; ) {
      capacity *= 2;
    }
    cells = createCells(capacity);
    mask = capacity - 1;
    size = 0;
    int[] batch = new int[LOOKAHEAD_SLOTS];
    int[] hashes = new int[LOOKAHEAD_SLOTS];
    for (int slot = slots.nextSetBit(0); slot >= 0; ) {
      int count = 0;
      for (; slot >= 0 && count < batch.length; slot = slots.nextSetBit(slot + 1)) {
        hashes[count] = getHash.applyAsInt(slot);
        batch[count++] = slot;
      }
      // This loop has no unpredictable branch, so its cache misses overlap.
      for (int index = 0; index < count; index++) {
        prefetchSink += cells.getUnverified(hashes[index] & mask);
      }
      for (int index = 0; index < count; index++) {
        add(hashes[index], batch[index], maxRepeats);
      }
    }
  }

  /** Returns the first slot with {@code hash} that {@code isMatch} accepts, or NONE. */
  int findSlot(int hash, IntPredicate isMatch) {
    for (int position = hash & mask; ; position = (position + 1) & mask) {
      long cell = cells.getUnverified(position);
      if (cell == EMPTY) {
        return NONE;
      }
      if (getHash(cell) == hash && isMatch.test(getSlot(cell))) {
        return getSlot(cell);
      }
    }
  }

  /** Adds {@code slot} unless {@code maxRepeats} slots have {@code hash} already. */
  void add(int hash, int slot, int maxRepeats) {
    if (size > mask / 3 * 2) {
      doubleCapacity();
    }
    int position = hash & mask;
    int repeatCount = 0;
    for (long cell = cells.getUnverified(position);
        cell != EMPTY;
        cell = cells.getUnverified(position)) {
      if (getHash(cell) == hash && ++repeatCount == maxRepeats) {
        return;
      }
      position = (position + 1) & mask;
    }
    cells.set(position, encodeCell(hash, slot));
    size++;
  }

  /** Removes {@code slot} if it is present, and moves the following cells up to close the gap. */
  void remove(int hash, int slot) {
    int gap = hash & mask;
    while (cells.getUnverified(gap) != encodeCell(hash, slot)) {
      if (cells.getUnverified(gap) == EMPTY) {
        return;
      }
      gap = (gap + 1) & mask;
    }
    for (int next = (gap + 1) & mask;
        cells.getUnverified(next) != EMPTY;
        next = (next + 1) & mask) {
      if (((next - getHash(cells.getUnverified(next))) & mask) >= ((next - gap) & mask)) {
        cells.set(gap, cells.getUnverified(next));
        gap = next;
      }
    }
    cells.set(gap, EMPTY);
    size--;
  }

  private void doubleCapacity() {
    LongColumn oldCells = cells;
    int oldCapacity = mask + 1;
    cells = createCells(2 * oldCapacity);
    mask = 2 * oldCapacity - 1;
    size = 0;
    for (int position = 0; position < oldCapacity; position++) {
      long cell = oldCells.getUnverified(position);
      if (cell != EMPTY) {
        add(getHash(cell), getSlot(cell), Integer.MAX_VALUE);
      }
    }
  }

  private LongColumn createCells(int capacity) {
    LongColumn column = columnFactory.get();
    // This allocates every page, and a new page is empty.
    column.set(capacity - 1, EMPTY);
    return column;
  }

  private static long encodeCell(int hash, int slot) {
    return (long) hash << Integer.SIZE | (slot + 1);
  }

  private static int getHash(long cell) {
    return (int) (cell >>> Integer.SIZE);
  }

  private static int getSlot(long cell) {
    return (int) cell - 1;
  }
}

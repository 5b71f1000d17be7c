package hometree.index;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A sparse, mutable array of row or record numbers that default to {@link RecordTable#NONE}. One
 * thread writes; a reader that sees a value also sees everything written before it.
 *
 * <p>The arrays of a table take about 15 bytes per record, and two tables exist during a
 * compaction, so the pages come from the allocator instead of a phone's heap.
 */
public final class LinkArray {
  /** With smaller pages, finding the page is a cache miss too: see journal/apply-speed.md. */
  private static final int PAGE_SHIFT = 12;

  private static final int PAGE_LENGTH = 1 << PAGE_SHIFT;
  private static final int PAGE_MASK = PAGE_LENGTH - 1;
  private static final int BLOCK_SHIFT = BlockVerifier.BLOCK_SHIFT - 2;
  private static final int BLOCK_LENGTH = 1 << BLOCK_SHIFT;
  private static final int BLOCKS_PER_PAGE = PAGE_LENGTH / BLOCK_LENGTH;

  static final String DAMAGE_DETAIL = "a block of a link array does not match its sum";

  private final PageAllocator allocator;
  private final BlockVerifier verifier;

  /** Most streams have a few changes, so the first page grows with its use. */
  private volatile int[] firstPage = {};

  // Values are stored plus one, so that a new page reads as NONE.
  private volatile ByteBuffer[] pages = {};

  /** Per off-heap block: the sum of its stored values. Guarded by {@link #writeSequence}. */
  private volatile int[] blockSums = {};

  /** Per off-heap block: the epoch of its last verification. */
  private int[] verifiedEpochs = {};

  /** A sequence lock: odd while a value and its block's sum disagree. */
  private int writeSequence;

  LinkArray(PageAllocator allocator, BlockVerifier verifier) {
    this.allocator = allocator;
    this.verifier = verifier;
  }

  public int get(int index) {
    int pageIndex = index >>> PAGE_SHIFT;
    int stored;
    if (pageIndex == 0) {
      int[] page = firstPage;
      stored = index < page.length ? page[index] : 0;
    } else {
      ByteBuffer[] current = pages;
      ByteBuffer page = pageIndex < current.length ? current[pageIndex] : null;
      VarHandle.acquireFence();
      if (page == null) {
        return RecordTable.NONE;
      }
      if (!ReadEpochs.isCurrent(verifiedEpochs[index >>> BLOCK_SHIFT])) {
        verifyBlock(page, index >>> BLOCK_SHIFT);
      }
      stored = page.getInt((index & PAGE_MASK) * Integer.BYTES);
    }
    VarHandle.acquireFence();
    return stored - 1;
  }

  public void set(int index, int value) {
    int pageIndex = index >>> PAGE_SHIFT;
    VarHandle.releaseFence();
    if (pageIndex == 0) {
      if (index >= firstPage.length) {
        firstPage = Arrays.copyOf(firstPage, Integer.highestOneBit(index | 1) * 2);
      }
      firstPage[index] = value + 1;
    } else {
      ByteBuffer page = getOrAllocatePage(pageIndex);
      int offset = (index & PAGE_MASK) * Integer.BYTES;
      writeSequence++;
      VarHandle.storeStoreFence();
      try {
        int[] sums = blockSums;
        sums[index >>> BLOCK_SHIFT] += value + 1 - page.getInt(offset);
        page.putInt(offset, value + 1);
      } finally {
        // After SIGBUS, an odd sequence would keep the readers waiting.
        VarHandle.storeStoreFence();
        writeSequence++;
      }
    }
  }

  /** Returns whether each off-heap block matches its sum. */
  boolean isIntact() {
    ByteBuffer[] current = pages;
    for (int block = 0; block < current.length * BLOCKS_PER_PAGE; block++) {
      ByteBuffer page = current[block / BLOCKS_PER_PAGE];
      VarHandle.acquireFence();
      if (page != null && !isBlockIntact(page, block)) {
        return false;
      }
    }
    return true;
  }

  private void verifyBlock(ByteBuffer page, int block) {
    int epoch = ReadEpochs.getNewestEpoch();
    if (!isBlockIntact(page, block)) {
      verifier.recordDamage(DAMAGE_DETAIL);
    }
    // A reader that skips the block must see the damage.
    VarHandle.releaseFence();
    verifiedEpochs[block] = epoch;
  }

  /** Sums the block again until it matches, or no write has overlapped. */
  private boolean isBlockIntact(ByteBuffer page, int block) {
    int start = block % BLOCKS_PER_PAGE * BlockVerifier.BLOCK_BYTES;
    while (true) {
      int sequence = writeSequence;
      VarHandle.acquireFence();
      int sum = 0;
      for (int index = 0; index < BLOCK_LENGTH; index++) {
        sum += page.getInt(start + index * Integer.BYTES);
      }
      if (sum == blockSums[block]) {
        return true;
      }
      VarHandle.acquireFence();
      if (sequence % 2 == 0 && sequence == writeSequence) {
        return false;
      }
      Thread.onSpinWait();
    }
  }

  private ByteBuffer getOrAllocatePage(int pageIndex) {
    ByteBuffer[] current = pages;
    if (pageIndex >= current.length) {
      current = Arrays.copyOf(current, Math.max(pageIndex + 1, current.length * 2));
      blockSums = Arrays.copyOf(blockSums, current.length * BLOCKS_PER_PAGE);
      verifiedEpochs = new int[blockSums.length];
      pages = current;
    }
    if (current[pageIndex] == null) {
      ByteBuffer page =
          allocator.allocatePage(PAGE_LENGTH * Integer.BYTES).order(ByteOrder.nativeOrder());
      VarHandle.releaseFence();
      current[pageIndex] = page;
    }
    return current[pageIndex];
  }
}

package hometree.index;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A sparse, mutable array of row or record numbers that default to {@link RecordTable#NONE}. One
 * thread writes; a reader that sees a value also sees everything written before it.
 *
 * <p>The arrays of a table take about 15 bytes per record, and two tables exist during a
 * compaction, so the pages come from the allocator instead of a phone's heap. After a start, a page
 * is read from its {@link StoredLinks} until it is first written.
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

  /** Per page: the value that was last written. In a stored array, values only grow. */
  private volatile int[] lastValues = {RecordTable.NONE};

  /** Any version is valid for the pages that have not been written. */
  private volatile @Nullable StoredLinks storedLinks;

  LinkArray(PageAllocator allocator, BlockVerifier verifier) {
    this.allocator = allocator;
    this.verifier = verifier;
  }

  public int get(int index) {
    int pageIndex = index >>> PAGE_SHIFT;
    int stored;
    if (pageIndex == 0) {
      int[] page = firstPage;
      if (page.length == 0) {
        return getStoredValue(index);
      }
      stored = index < page.length ? page[index] : 0;
    } else {
      ByteBuffer[] current = pages;
      ByteBuffer page = pageIndex < current.length ? current[pageIndex] : null;
      VarHandle.acquireFence();
      if (page == null) {
        return getStoredValue(index);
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
        growFirstPage(index);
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
    lastValues[pageIndex] = value;
  }

  private int getStoredValue(int index) {
    StoredLinks links = storedLinks;
    return links == null ? RecordTable.NONE : links.get(index >>> PAGE_SHIFT, index & PAGE_MASK);
  }

  private int getStoredLength(int pageIndex) {
    StoredLinks links = storedLinks;
    return links == null ? 0 : links.getLength(pageIndex);
  }

  private void growFirstPage(int index) {
    int storedLength = firstPage.length == 0 ? getStoredLength(0) : 0;
    int[] grown =
        Arrays.copyOf(firstPage, Integer.highestOneBit(Math.max(index, storedLength - 1) | 1) * 2);
    for (int offset = 0; offset < storedLength; offset++) {
      grown[offset] = getStoredValue(offset) + 1;
    }
    firstPage = grown;
  }

  long countStoredValues() {
    StoredLinks links = storedLinks;
    return links == null ? 0 : links.countValues();
  }

  /** Returns the column that unwritten pages are read from, or null. */
  @Nullable PackedColumn findStoredColumn() {
    StoredLinks links = storedLinks;
    return links == null ? null : links.column();
  }

  /** Fills this empty array. */
  void adoptPages(StoredLinks links) {
    storedLinks = links;
  }

  /**
   * Appends to {@code column} each page that it lacks as of the snapshot of {@code source}, which
   * must be no older than that of the previous call. May run beside the writer.
   */
  StoredLinks storePages(LinkLog.Source source, PackedColumn column, Runnable checkCancelled) {
    StoredLinks old = storedLinks;
    int[] written = lastValues;
    boolean isAppended = old != null && old.column().equals(column);
    StoredLinks next =
        (old != null && isAppended ? old : new StoredLinks(column, new int[0], 0))
            .copyWith(
                Math.max(written.length, old == null ? 0 : old.getPageCount()), source.limit());
    int oldLimit = old == null ? 0 : old.limit();
    long[] values = {};
    for (int pageIndex = 0; pageIndex < next.getPageCount(); pageIndex++) {
      boolean isChanged = pageIndex < written.length && written[pageIndex] >= oldLimit;
      if (isChanged || (!isAppended && getStoredLength(pageIndex) > 0)) {
        checkCancelled.run();
        int count = pageIndex == 0 ? Math.max(firstPage.length, getStoredLength(0)) : PAGE_LENGTH;
        values = values.length < count ? new long[count] : values;
        readPage(source, pageIndex, values, count);
        next.appendPage(pageIndex, values, count);
      }
    }
    storedLinks = next;
    return next;
  }

  private void readPage(LinkLog.Source source, int pageIndex, long[] target, int count) {
    for (int offset = 0; offset < count; offset++) {
      int value = get(pageIndex << PAGE_SHIFT | offset);
      while (value >= source.limit()) {
        verifier.requireIntact();
        value = source.findPrevious().applyAsInt(value);
      }
      target[offset] = value;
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
      int[] grown = Arrays.copyOf(lastValues, current.length);
      Arrays.fill(grown, lastValues.length, grown.length, RecordTable.NONE);
      lastValues = grown;
      pages = current;
    }
    if (current[pageIndex] == null) {
      ByteBuffer page =
          allocator.allocatePage(PAGE_LENGTH * Integer.BYTES).order(ByteOrder.nativeOrder());
      copyStoredPage(pageIndex, page);
      VarHandle.releaseFence();
      current[pageIndex] = page;
    }
    return current[pageIndex];
  }

  private void copyStoredPage(int pageIndex, ByteBuffer page) {
    int[] sums = blockSums;
    int start = pageIndex << PAGE_SHIFT;
    StoredLinks links = storedLinks;
    int[] values = links == null ? new int[0] : links.readPage(pageIndex);
    for (int offset = 0; offset < values.length; offset++) {
      int stored = values[offset] + 1;
      page.putInt(offset * Integer.BYTES, stored);
      sums[(start + offset) >>> BLOCK_SHIFT] += stored;
    }
  }
}

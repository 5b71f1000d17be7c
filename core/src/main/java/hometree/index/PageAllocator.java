package hometree.index;

import java.nio.ByteBuffer;

/** Supplies the memory of columns. Thread-safe. A page is freed when it becomes unreachable. */
public interface PageAllocator {
  /** Small pages on the Java heap, for replicas of a few records. */
  PageAllocator HEAP =
      new PageAllocator() {
        @Override
        public int getPageShift() {
          return 8;
        }

        @Override
        public ByteBuffer allocatePage(int byteCount) {
          return ByteBuffer.allocate(byteCount);
        }
      };

  /** Returns the base-2 logarithm of the number of values in a page. */
  int getPageShift();

  /**
   * Returns the base-2 logarithm of the number of rows in a segment. Pages as small as those of
   * {@link #HEAP} get segments of 64 rows, so that a replica of a few records has several.
   */
  default int getSegmentShift() {
    return getPageShift() > HEAP.getPageShift() ? Character.SIZE : 6;
  }

  /** Returns {@code byteCount} zero bytes. */
  ByteBuffer allocatePage(int byteCount);

  /** Returns a page for an append-only column, which may become part of an image. */
  default Page allocateColumnPage(int byteCount) {
    return new Page(0, allocatePage(byteCount));
  }

  /** As {@link #allocateColumnPage}, for the page that follows {@code previous} in its column. */
  default Page allocateNextPage(Page previous) {
    return allocateColumnPage(previous.getBuffer().capacity());
  }

  /**
   * Declares that no byte of {@code page}, a result of {@link #allocateColumnPage}, will change.
   */
  default void finishPage(Page page) {}

  /** Gives up the memory that files can supply again. Reads are slower once afterwards. */
  default void releaseMemory() {}
}

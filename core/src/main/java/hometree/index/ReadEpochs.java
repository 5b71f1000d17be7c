package hometree.index;

/**
 * Decides when a block of the index must be verified again. Each task that reads the index starts
 * an <i>epoch</i>, and each block stores the epoch of its last verification. A task verifies the
 * blocks that nobody has verified since it started, whatever tasks start meanwhile. Thread-safe.
 */
public final class ReadEpochs {
  private static final int SLOT_MASK = 4095;

  /**
   * By thread: the epoch of its task. A thread that shares its slot only verifies more, and this
   * costs two loads, where a {@link ThreadLocal} costs a call.
   */
  private static final int[] TASK_EPOCHS = new int[SLOT_MASK + 1];

  /** Not volatile: a task sees the epoch that it started, and an outdated one verifies more. */
  private static int newestEpoch;

  private ReadEpochs() {}

  /** Makes the calling thread verify each block that it reads from now on. */
  public static synchronized void startEpoch() {
    TASK_EPOCHS[getSlot()] = ++newestEpoch;
  }

  /** Returns the value to store with a block, which must be read before verifying that block. */
  static int getNewestEpoch() {
    return newestEpoch;
  }

  /** Returns whether {@code epoch} started with or after the calling thread's task. */
  static boolean isCurrent(int epoch) {
    int taskEpoch = TASK_EPOCHS[getSlot()];
    // The differences stay right when the counter wraps.
    return Integer.compareUnsigned(epoch - taskEpoch, newestEpoch - taskEpoch) <= 0;
  }

  private static int getSlot() {
    return (int) Thread.currentThread().threadId() & SLOT_MASK;
  }
}

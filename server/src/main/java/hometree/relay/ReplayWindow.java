package hometree.relay;

import java.util.BitSet;

/** Accepts each sequence number once, in any order within a window, as IPsec does. */
final class ReplayWindow {
  static final int SIZE = 1024;

  private final BitSet usedSlots = new BitSet(0);
  private long highestSequence;

  /** Returns whether {@code sequence} is positive, recent and new. */
  boolean tryUse(long sequence) {
    if (sequence <= 0 || sequence <= highestSequence - SIZE) {
      return false;
    }
    for (long step = Math.min(sequence - highestSequence, SIZE); step > 0; step--) {
      usedSlots.clear((int) ((sequence - step + 1) % SIZE));
    }
    highestSequence = Math.max(highestSequence, sequence);
    int slot = (int) (sequence % SIZE);
    boolean isNew = !usedSlots.get(slot);
    usedSlots.set(slot);
    return isNew;
  }
}

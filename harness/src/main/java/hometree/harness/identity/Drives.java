package hometree.harness.identity;

/** Changes which disk is mounted where. */
public interface Drives {
  /** Unplugs the portable {@code volume}, and plugs it into {@code device}. */
  void moveDrive(String volume, int device);

  /** Deletes the log of inodes on {@code volume}, which a host of version 0.2.0 does not write. */
  void deleteInodeLog(String volume);

  /** Disconnects {@code device} from all others, until the faults are healed. */
  void isolateDevice(int device);

  /**
   * Mounts an empty disk, or one with the same names and other files, in place of {@code volume}.
   */
  void swapDisk(String volume, boolean isEmpty);

  /** Leaves a call on {@code volume} unanswered until it times out and {@code activity} ends. */
  void blockDisk(String volume, Runnable activity);

  /** Undoes {@link #swapDisk}. */
  void restoreDisk(String volume);
}

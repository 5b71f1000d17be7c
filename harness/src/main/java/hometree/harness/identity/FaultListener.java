package hometree.harness.identity;

/** Learns of the faults that change what the oracle may demand. */
public interface FaultListener {
  /** {@code device} is about to lose saved changes, and what it knew of its disks. */
  void onRollback(int device);

  /** {@code device} may also scan its disks against the records of any earlier round. */
  void onRestore(int device);

  void onClockJump(int device, boolean isBackward);
}

package hometree.harness.identity;

import java.util.BitSet;

/**
 * Limits the faults that destroy saved changes, so that the oracle knows what must survive: between
 * two convergences they strike one device, which holds no sole record of a volume or member.
 */
public final class RollbackBudget {
  private static final int NO_DEVICE = -1;

  private final BitSet protectedDevices = new BitSet();
  private int rolledBackDevice = NO_DEVICE;

  /** Returns whether {@code device} may lose changes now, and if so notes that it does. */
  public boolean tryAddRollback(int device) {
    if (protectedDevices.get(device)
        || (rolledBackDevice != NO_DEVICE && rolledBackDevice != device)) {
      return false;
    }
    rolledBackDevice = device;
    return true;
  }

  public boolean isRolledBack(int device) {
    return rolledBackDevice == device;
  }

  /** Notes that {@code device} writes the record of a volume or member. */
  public void protectDevice(int device) {
    protectedDevices.set(device);
  }

  /** Notes that every device holds every change. */
  public void reset() {
    protectedDevices.clear();
    rolledBackDevice = NO_DEVICE;
  }
}

package hometree.harness.identity;

import hometree.harness.InvariantViolation;
import java.util.function.Supplier;

/** One promise about annotations or copies. */
interface IdentityInvariant {
  /** Checks any {@code state} that {@code device} shows. */
  default void checkState(int device, DeviceState state) {}

  /** Also checks {@code state} if the household has converged and lists what the disks hold. */
  default void checkConvergedState(int device, DeviceState state) {}

  default void require(boolean condition, Supplier<String> detail) {
    if (!condition) {
      throw new InvariantViolation(getClass().getSimpleName(), detail.get());
    }
  }
}

package hometree.node;

import static hometree.node.Capability.ADMIT;
import static hometree.node.Capability.EVICT;
import static hometree.node.Capability.RECORD;
import static hometree.node.Capability.SCAN;
import static hometree.node.Capability.SERVE;

import hometree.replica.RollbackStatus;
import hometree.sync.SyncEngine;
import java.util.Set;

/**
 * Whether a device may act yet. The state is the first one below whose evidence holds, so it is
 * never stored, and cannot disagree with that evidence.
 *
 * <p>A device starts in {@link #RECOVERING}, and returns to it when a peer, a bundle or a check
 * shows that it is behind or damaged. It leaves {@link #UNCONFIRMED} when a ready peer has checked
 * it, or on {@code sync accept-stale}, and {@link #RETIRED} when it is reinstated.
 */
public enum DeviceState {
  /** It has just started, lacks changes that clients may have seen, or is repairing damage. */
  RECOVERING(),
  RETIRED(SERVE, SCAN, EVICT),
  /** Its state directory may have been restored, and so may lack a revocation. */
  UNCONFIRMED(SERVE, SCAN, EVICT, RECORD),
  READY(SERVE, SCAN, EVICT, RECORD, ADMIT);

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<Capability> capabilities;

  DeviceState(Capability... capabilities) {
    this.capabilities = Set.of(capabilities);
  }

  static DeviceState of(SyncEngine engine, RollbackStatus rollback, boolean isRetired) {
    if (engine.isRecovering()) {
      return RECOVERING;
    }
    if (isRetired) {
      return RETIRED;
    }
    return rollback.isRestricted() ? UNCONFIRMED : READY;
  }

  public boolean allows(Capability capability) {
    return capabilities.contains(capability);
  }
}

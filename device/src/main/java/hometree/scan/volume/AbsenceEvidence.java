package hometree.scan.volume;

import org.jspecify.annotations.Nullable;

/**
 * Decides whether an entry whose name is absent was deleted. That needs a notification, or storage
 * that is known to be the recorded one and complete. See {@code journal/which-disk.md}.
 *
 * @param isNotified whether the system has reported the removal of that name
 * @param hasUnverifiableBranches whether it is in a pool whose disks this device cannot examine
 * @param isOnUnconfirmedDisk whether it is on one of the {@link UnconfirmedDisks}
 */
public record AbsenceEvidence(
    boolean isNotified, boolean hasUnverifiableBranches, boolean isOnUnconfirmedDisk) {

  /** Returns null if the entry was deleted, or else why it may still exist. */
  public @Nullable String findDoubt() {
    if (isNotified) {
      return null;
    }
    if (hasUnverifiableBranches) {
      return "one of the pool's disks may be absent or damaged; check them";
    }
    return isOnUnconfirmedDisk
        ? "this disk may be an old or incomplete copy; complete it or mount the current disk"
        : null;
  }
}

package hometree.harness.identity;

import java.util.List;
import java.util.function.Predicate;

/**
 * A1: an acknowledged annotation is visible on a live entry, superseded by a person's edit that had
 * seen it, a kept conflict, or listed as missing. Only its host lists an excluded entry.
 */
record AnnotationsSurvive(AnnotationLog log) implements IdentityInvariant {
  @Override
  public void checkState(int device, DeviceState state) {
    requireWrites(device, state, write -> log.getIgnoredDirectories().mayWithhold(device, write));
  }

  /** {@code state} has the missing entries of all devices, so nothing may be withheld from it. */
  @Override
  public void checkConvergedState(int device, DeviceState state) {
    requireWrites(device, state, _ -> false);
  }

  private void requireWrites(int device, DeviceState state, Predicate<AnnotationWrite> isExempt) {
    List<DeviceState.ListedEntry> entries = state.listAllEntries();
    for (AnnotationWrite write : log.getWrites()) {
      require(
          !write.isRequiredOn(device)
              || entries.stream().anyMatch(entry -> log.isShownOn(write, entry))
              || isExempt.test(write),
          () ->
              "device "
                  + device
                  + " shows "
                  + write
                  + " on no live or missing entry of its family: "
                  + entries.stream()
                      .filter(entry -> entry.hasValue(write.field, write.value))
                      .toList());
    }
  }
}

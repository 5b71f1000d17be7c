package hometree.harness.identity;

import java.util.List;

/**
 * A1: an acknowledged annotation is visible on a live entry, superseded by a person's edit that had
 * seen it, a kept conflict, or listed as missing.
 */
record AnnotationsSurvive(AnnotationLog log) implements IdentityInvariant {
  @Override
  public void checkState(int device, DeviceState state) {
    List<DeviceState.ListedEntry> entries = state.listAllEntries();
    for (AnnotationWrite write : log.getWrites()) {
      require(
          !write.isRequiredOn(device)
              || entries.stream().anyMatch(entry -> log.isShownOn(write, entry)),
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

package hometree.harness.identity;

import hometree.harness.identity.DeviceState.Leaf;
import hometree.harness.identity.DeviceState.ListedEntry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A3: an annotation follows its file or directory, and never lands on an unrelated one.
 *
 * <p>A scanner may see only the net effect of a round. It must follow an entry if some kind of
 * {@link Evidence} has outlasted every action of the round.
 */
record AnnotationsFollowEntries(FileModel model, AnnotationLog log) implements IdentityInvariant {
  @Override
  public void checkState(int device, DeviceState state) {
    for (ListedEntry listed : state.liveEntries()) {
      listed
          .fields()
          .forEach((field, leaves) -> {
            for (Leaf leaf : leaves) {
              require(
                  leaf.value() == null || !log.listSources(listed, field, leaf).isEmpty(),
                  () ->
                      "device %d shows on the unrelated %s one of %s"
                          .formatted(device, listed, log.listWrites(field, leaf.value())));
            }
          });
    }
  }

  @Override
  public void checkConvergedState(int device, DeviceState state) {
    for (AnnotationWrite write : log.getWrites()) {
      for (LogicalEntry carrier : write.carriers) {
        if (write.isRequiredOn(device) && carrier.isListed() && isTraceable(write, carrier)) {
          ListedEntry listed = findExpectedEntry(write, carrier, state);
          require(
              listed != null && listed.hasValue(write.field, write.value),
              () ->
                  "%s, which kept its %s, lacks %s"
                      .formatted(listed, model.getUsableEvidence(carrier), write));
        }
      }
    }
  }

  /**
   * Returns the entry that must show {@code write} for {@code carrier}. That is the write's target
   * if it has returned, as from the trash, and has taken its ID back from a file with other
   * content.
   */
  private static @Nullable ListedEntry findExpectedEntry(
      AnnotationWrite write, LogicalEntry carrier, DeviceState state) {
    ListedEntry target =
        write.target.isListed() ? state.findLiveEntry(write.target.getPath()) : null;
    return target != null
            && target.id().equals(write.idsOfSubstitutes.get(carrier))
            && !carrier.isDirectory()
            && !write.target.isDirectory()
            && !Arrays.equals(carrier.getStorage().bytes, write.target.getStorage().bytes)
        ? target
        : state.findLiveEntry(carrier.getPath());
  }

  boolean isTraceable(AnnotationWrite write, LogicalEntry carrier) {
    return model.getUsableEvidence(carrier).stream()
        .anyMatch(kind ->
            write.hashedCarriers.contains(carrier)
                || (kind != Evidence.DIGEST && write.listingEvidence.contains(kind)));
  }
}

package hometree.harness.identity;

import hometree.harness.identity.DeviceState.Leaf;
import hometree.harness.identity.DeviceState.ListedEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Every edit that was attempted, with what it had seen. */
final class AnnotationLog {
  private final FileModel model;
  private final List<AnnotationWrite> writes = new ArrayList<>();

  AnnotationLog(FileModel model) {
    this.model = model;
  }

  List<AnnotationWrite> getWrites() {
    return writes;
  }

  /** Returns the writes of {@code value}; only those of the family of {@code entry}, if known. */
  List<AnnotationWrite> listSources(
      @Nullable LogicalEntry entry, String field, @Nullable String value) {
    return writes.stream()
        .filter(write -> write.field.equals(field) && Objects.equals(write.value, value))
        .filter(write -> entry == null || model.families.areRelated(write.target, entry))
        .toList();
  }

  /** Returns the write that is certain to have made {@code leaf}, or null. */
  @Nullable AnnotationWrite findSource(String field, Leaf leaf) {
    List<AnnotationWrite> sources = listSources(null, field, leaf.value());
    return sources.stream()
        .filter(write ->
            (sources.size() == 1 && leaf.value() != null) || leaf.revision().equals(write.revision))
        .findFirst()
        .orElse(null);
  }

  /** Records an edit that replaces {@code seenLeaves}, before it is sent. */
  AnnotationWrite addAttempt(
      int device,
      LogicalEntry target,
      String field,
      @Nullable String value,
      List<Leaf> seenLeaves) {
    AnnotationWrite write = new AnnotationWrite(device, target, field, value);
    for (Leaf leaf : seenLeaves) {
      listSources(target, field, leaf.value()).forEach(source -> source.mayBeSuperseded = true);
      AnnotationWrite source = findSource(field, leaf);
      if (source != null) {
        write.supersededWrites.add(source);
      }
    }
    writes.add(write);
    return write;
  }

  /** Notes that {@code device} holds the writes that {@code state} shows. */
  void addHolder(int device, DeviceState state) {
    for (ListedEntry entry : state.listAllEntries()) {
      entry
          .fields()
          .forEach((field, leaves) ->
              leaves.stream()
                  .map(leaf -> findSource(field, leaf))
                  .filter(Objects::nonNull)
                  .forEach(write -> write.holders.set(device)));
    }
  }

  /** Notes that {@code device} may have lost any of its changes. */
  void removeHolder(int device) {
    writes.forEach(write -> write.holders.clear(device));
  }

  /** Notes that all devices have converged, and so hold what any of them held. */
  void markReplicated(int deviceCount) {
    for (AnnotationWrite write : writes) {
      write.isReplicated |= !write.holders.isEmpty();
      write.holders.set(0, deviceCount, write.isReplicated);
    }
  }

  /** Makes the entries that show a write in the converged {@code state} its listed carriers. */
  void updateCarriers(DeviceState state) {
    for (AnnotationWrite write : writes) {
      write.carriers.removeIf(LogicalEntry::isListed);
      for (ListedEntry listed : state.liveEntries()) {
        LogicalEntry entry = model.findEntry(listed.metadata());
        if (entry != null
            && !entry.isAuxiliary
            && listed.hasValue(write.field, write.value)
            && model.families.areRelated(entry, write.target)) {
          write.carriers.add(entry);
          write.hashedCarriers.add(entry);
        }
      }
    }
  }
}

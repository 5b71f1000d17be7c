package hometree.harness.identity;

import hometree.harness.identity.DeviceState.Leaf;
import hometree.harness.identity.DeviceState.ListedEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Every edit that was attempted, with what it had seen. */
final class AnnotationLog {
  private record FieldValue(String field, @Nullable String value) {}

  private final FileModel model;
  private final List<AnnotationWrite> writes = new ArrayList<>();
  private final Map<FieldValue, List<AnnotationWrite>> writesByValue = new HashMap<>();

  AnnotationLog(FileModel model) {
    this.model = model;
  }

  IgnoredDirectories getIgnoredDirectories() {
    return model.ignoredDirectories;
  }

  List<AnnotationWrite> getWrites() {
    return writes;
  }

  /**
   * Returns the writes that can have made {@code leaf}, and that {@code entry} may show: those for
   * the family of an entry that it can stand for.
   */
  List<AnnotationWrite> listSources(ListedEntry entry, String field, Leaf leaf) {
    Set<LogicalEntry> candidates = model.listCandidates(entry.metadata());
    List<AnnotationWrite> sources = listWrites(field, leaf.value());
    boolean isRevisionKnown = sources.stream().anyMatch(write -> write.isSourceOf(leaf));
    return sources.stream()
        .filter(write -> !isRevisionKnown || write.isSourceOf(leaf))
        .filter(write ->
            candidates.stream().anyMatch(other -> model.families.areRelated(write.target, other)))
        .toList();
  }

  List<AnnotationWrite> listWrites(String field, @Nullable String value) {
    return writesByValue.getOrDefault(new FieldValue(field, value), List.of());
  }

  /** Returns whether {@code entry} shows {@code write}, or an equal one for the same family. */
  boolean isShownOn(AnnotationWrite write, ListedEntry entry) {
    return entry.getLeaves(write.field).stream()
        .filter(leaf -> Objects.equals(leaf.value(), write.value))
        .anyMatch(leaf ->
            listWrites(write.field, write.value).stream()
                    .anyMatch(other ->
                        other.isSourceOf(leaf)
                            && model.families.areRelated(other.target, write.target))
                || listSources(entry, write.field, leaf).contains(write));
  }

  /** Returns the write that is certain to have made {@code leaf}, or null. */
  @Nullable AnnotationWrite findSource(String field, Leaf leaf) {
    List<AnnotationWrite> sources = listWrites(field, leaf.value());
    return sources.stream()
        .filter(write ->
            (sources.size() == 1 && leaf.value() != null) || leaf.revision().equals(write.revision))
        .findFirst()
        .orElse(null);
  }

  /**
   * Records an edit that replaces {@code seenLeaves}, before it is sent.
   *
   * @param mayBeOnTarget whether the edited entry may have a revision on {@code device}, where it
   *     can be hidden behind another of the same value
   */
  AnnotationWrite addAttempt(
      int device,
      LogicalEntry target,
      String field,
      @Nullable String value,
      List<Leaf> seenLeaves,
      Predicate<String> mayBeOnTarget) {
    AnnotationWrite write = new AnnotationWrite(device, target, field, value);
    listFamilyWrites(target, field, value).stream()
        .filter(equal -> equal.mayHaveRevision(mayBeOnTarget))
        .forEach(write.equalWrites::add);
    for (Leaf leaf : seenLeaves) {
      listFamilyWrites(target, field, leaf.value()).stream()
          .filter(source -> source.mayHaveRevision(mayBeOnTarget))
          .forEach(AnnotationWrite::markSeenByEdit);
      AnnotationWrite source = findSource(field, leaf);
      if (source != null) {
        write.supersededWrites.add(source);
      }
    }
    writes.add(write);
    writesByValue.computeIfAbsent(new FieldValue(field, value), _ -> new ArrayList<>()).add(write);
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
    for (AnnotationWrite write : writes) {
      write.holders.clear(device);
      write.mayBeSalvaged |= write.device == device;
    }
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
      write.idsOfSubstitutes.clear();
      boolean isHidden = state.listAllEntries().stream().noneMatch(write::isSourceOn);
      for (ListedEntry listed : state.liveEntries()) {
        LogicalEntry entry = model.findEntry(listed.metadata());
        if (entry != null
            && !entry.isAuxiliary
            && (isHidden ? listed.hasValue(write.field, write.value) : write.isSourceOn(listed))
            && model.families.areRelated(entry, write.target)) {
          write.carriers.add(entry);
          write.hashedCarriers.add(entry);
          if (!write.target.isListed()) {
            write.idsOfSubstitutes.put(entry, listed.id());
          }
        }
      }
    }
  }

  /** Requires each write again that the converged {@code state} shows: no edit has replaced it. */
  void clearFailedSupersessions(DeviceState state) {
    for (AnnotationWrite write : writes) {
      write.mayBeSuperseded &= state.listAllEntries().stream().noneMatch(write::isSourceOn);
    }
  }

  private List<AnnotationWrite> listFamilyWrites(
      LogicalEntry entry, String field, @Nullable String value) {
    return listWrites(field, value).stream()
        .filter(write -> model.families.areRelated(write.target, entry))
        .toList();
  }
}

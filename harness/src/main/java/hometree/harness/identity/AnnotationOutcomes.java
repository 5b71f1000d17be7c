package hometree.harness.identity;

import hometree.harness.Counters;
import hometree.harness.identity.DeviceState.ListedEntry;
import java.util.Collections;
import java.util.List;

/**
 * Counts where annotations end up, by what the person meant and whatever a scanner could know. Two
 * ways of matching can be compared by these counts if A3 is not checked.
 */
record AnnotationOutcomes(FileModel model, AnnotationLog log, Counters counters) {
  /** Counts each annotation once for each entry that had it before the round of {@code state}. */
  void countOutcomes(DeviceState state) {
    for (AnnotationWrite write : log.getWrites()) {
      if (!write.isRequiredOn(0)) {
        continue;
      }
      List<ListedEntry> holders =
          state.liveEntries().stream().filter(entry -> log.isShownOn(write, entry)).toList();
      for (LogicalEntry carrier : write.carriers) {
        if (carrier.isListed()) {
          ListedEntry listed = state.findLiveEntry(carrier.getPath());
          counters.increment(
              listed != null && listed.hasValue(write.field, write.value)
                  ? "outcome: followed"
                  : holders.isEmpty() ? "outcome: missing" : "outcome: only on a copy");
        }
      }
      counters.add(
          "outcome: on a wrong file",
          state.liveEntries().stream()
              .filter(entry -> write.isSourceOn(entry) && isWrongFile(entry, write))
              .count());
    }
  }

  /** Returns whether {@code listed} never had a content of an entry that had {@code write}. */
  private boolean isWrongFile(ListedEntry listed, AnnotationWrite write) {
    LogicalEntry entry = model.findEntry(listed.metadata());
    return entry != null
        && (entry.isDirectory()
            ? !model.families.areRelated(entry, write.target)
            : Collections.disjoint(entry.contents, write.target.contents)
                && write.hashedCarriers.stream()
                    .allMatch(other -> Collections.disjoint(entry.contents, other.contents)));
  }
}

package hometree.replica;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.store.log.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The last records in orphaned batches of some disk entries and their ancestors. */
final class OrphanedEntries {
  private final Map<Id, Revision> lastRevisions = new HashMap<>();

  /** Decodes {@code batches} once per level of directories, so that it retains no other entry. */
  OrphanedEntries(List<Batch> batches, Set<Id> entries) {
    Set<Id> level = entries;
    while (!level.isEmpty()) {
      readRevisions(batches, level);
      level =
          level.stream()
              .map(lastRevisions::get)
              .filter(Objects::nonNull)
              .map(revision -> revision.body().parent())
              .filter(parent -> !lastRevisions.containsKey(parent))
              .collect(Collectors.toSet());
    }
  }

  /** As {@link AnchorBodies#describeEntry}, with the other ancestors from {@code snapshot}. */
  @Nullable Body describeEntry(ReplicaSnapshot snapshot, Id entry) {
    Revision last = lastRevisions.get(entry);
    if (last == null) {
      return null;
    }
    List<byte[]> names = new ArrayList<>();
    Id container = entry;
    // The moves in a damaged batch are missing, so the parents can form a cycle.
    for (Revision revision = last;
        revision != null && names.size() < lastRevisions.size();
        revision = lastRevisions.get(container)) {
      names.addFirst(revision.body().data());
      container = revision.body().parent();
    }
    if (!snapshot.getHousehold().volumes().containsKey(container)) {
      Body directory = AnchorBodies.describeEntry(snapshot, container);
      if (directory == null) {
        return null;
      }
      names.addFirst(directory.data());
      container = directory.parent();
    }
    int pathLength = names.stream().mapToInt(name -> name.length + 1).sum() - 1;
    return pathLength > Body.MAX_DATA_BYTES
        ? null
        : AnchorBodies.createAnchor(
            container, AnchorBodies.joinNames(names, pathLength), last.body(), Id.NONE);
  }

  private void readRevisions(List<Batch> batches, Set<Id> entries) {
    for (Batch batch : batches) {
      batch.forEachChange(change -> {
        Revision revision = change.revision();
        if (entries.contains(revision.key().subject())
            && revision.body().type().isDiskEntry()
            && !revision.body().isCompactTombstone()) {
          lastRevisions.merge(
              revision.key().subject(), revision, BinaryOperator.maxBy(Revision::compareTo));
        }
      });
    }
  }

  boolean isDirectory(Id entry) {
    Revision last = lastRevisions.get(entry);
    return last != null && last.body().type() == RecordType.DIRECTORY;
  }
}

package hometree.tree.edit;

import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.replica.Transaction;
import hometree.replica.VectorProperties;
import hometree.tree.listing.TreeState;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a request's changes of links, rules, groupings and names mean for the existence of
 * their folders. A live folder stays live, with all its merged records, and a deleted one stays
 * deleted.
 */
final class FolderSurvival {
  private FolderSurvival() {}

  /** Call it once, after the request has written {@code revisions} on {@code state}. */
  static void writeMarkers(TreeState state, Transaction transaction, List<Revision> revisions) {
    Set<FolderTree.Node> editedFolders = new LinkedHashSet<>();
    Map<Id, Id> lastInertEdits = new TreeMap<>();
    Map<Id, Id> lastCopiedLinks = new TreeMap<>();
    boolean isDetachment = revisions.stream().anyMatch(FolderSurvival::isEdgeRejection);
    for (Revision revision : revisions) {
      if (isRenameBelowDeletion(state, revision)
          && !isRestored(revision.key().subject(), revisions)) {
        lastInertEdits.put(revision.key().subject(), revision.id());
      }
      if (revision.key().isEntity()
          && !revision.body().deleted()
          && state.folders.isLive(revision.key().subject())) {
        // The revision itself keeps the folder only if it wins.
        transaction.putResolved(
            new RecordKey(revision.key().subject(), Fields.MOVED), Body.ofText(""));
      }
      Id folder = findFolder(revision.key());
      if (folder == null) {
        continue;
      }
      boolean isRemoval = revision.body().deleted();
      boolean isCovered = state.folders.isCoveredByDeletion(state.table.findRecord(folder));
      if (isDetachment && !isCovered) {
        // It only moves links between entries, so a concurrent deletion still takes effect.
        if (!isRemoval) {
          lastCopiedLinks.put(folder, revision.id());
        }
      } else if (state.folders.isLive(folder)) {
        // A removed link may have been all that kept a covered folder.
        if (!isRemoval || isCovered) {
          editedFolders.add(Objects.requireNonNull(state.folders.findNode(folder)));
        }
      } else if (isCovered && !isRemoval) {
        lastInertEdits.put(folder, revision.id());
      }
    }
    editedFolders.stream()
        .flatMap(folder -> listLiveRoots(state, folder).stream())
        .distinct()
        .forEach(folder ->
            transaction.putResolved(new RecordKey(folder, Fields.EDITED), Body.ofText("")));
    extendVectors(transaction, Fields.INERT_EDITS, lastInertEdits);
    extendVectors(transaction, FolderRecord.COPIED_LINKS, lastCopiedLinks);
  }

  private static boolean isEdgeRejection(Revision revision) {
    return revision.key().field().startsWith(Fields.EDGE_PREFIX) && revision.body().deleted();
  }

  private static void extendVectors(Transaction transaction, String field, Map<Id, Id> lastEdits) {
    lastEdits.forEach((folder, lastEdit) -> {
      RecordKey key = new RecordKey(folder, field);
      VersionVector edits =
          FolderRecord.joinVectors(transaction.findState(key))
              .join(VersionVector.of(List.of(lastEdit)));
      VectorProperties.writeVector(transaction, key, edits);
    });
  }

  /** Returns the live records of {@code folder}, and the highest ones below its placeholders. */
  private static List<Id> listLiveRoots(TreeState state, FolderTree.Node folder) {
    List<Id> roots = new ArrayList<>();
    Deque<FolderRecord> pending = new ArrayDeque<>(folder.records);
    while (!pending.isEmpty()) {
      FolderRecord record = pending.remove();
      if (record.deleted()) {
        Objects.requireNonNull(state.folders.findNode(record.id())).children.stream()
            .flatMap(child -> child.records.stream())
            .filter(child -> child.parent().equals(record.id()))
            .forEach(pending::add);
      } else {
        roots.add(record.id());
      }
    }
    return roots;
  }

  /**
   * Returns whether {@code revision} keeps the parent of a folder that only an ancestor's deletion
   * covers, as the resolution of two names does.
   */
  private static boolean isRenameBelowDeletion(TreeState state, Revision revision) {
    Id id = revision.key().subject();
    if (!revision.key().isEntity()
        || !state.folders.isCoveredByDeletion(state.table.findRecord(id))
        || state.folders.isLive(id)) {
      return false;
    }
    FolderRecord folder = FolderRecord.decodeUnparsed(state.snapshot, id);
    return !folder.deleted()
        && !revision.body().deleted()
        && folder.parent().equals(revision.body().parent());
  }

  /** A restore also clears the vector of the folder's deletion. */
  private static boolean isRestored(Id folder, List<Revision> revisions) {
    return revisions.stream()
        .map(Revision::key)
        .anyMatch(new RecordKey(folder, Fields.DELETED_EDITS)::equals);
  }

  private static @Nullable Id findFolder(RecordKey key) {
    if (key.field().startsWith(Fields.LINK_PREFIX)) {
      return Id.parse(key.field().substring(Fields.LINK_PREFIX.length()));
    }
    return key.field().equals(Fields.RULE) || key.field().equals(Fields.GROUP_BY)
        ? key.subject()
        : null;
  }
}

package hometree.tree.edit;

import hometree.index.RecordTable;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Folder;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.tree.listing.TreeState;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree;
import hometree.tree.structure.FolderTree.Node;
import hometree.tree.structure.PlaceholderMoves;
import hometree.tree.structure.StoredFolders;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a restore or resolution that would put a folder inside itself, or merge it with another
 * one, which no edit can undo.
 */
final class FolderPlacement {
  private final TreeState state;
  private final StoredFolders stored;

  FolderPlacement(TreeState state) {
    this.state = state;
    this.stored = state.openStoredFolders();
  }

  /** {@code roots} are the merged records of one deleted folder, the requested one first. */
  void checkRestore(List<Id> roots) {
    FolderRecord restored = FolderRecord.decode(state.snapshot, roots.getFirst());
    Node namesake = findMergeTarget(restored);
    // A placeholder is merged already, and records with equal vectors were deleted as one folder.
    if (namesake != null
        && namesake.records.stream().map(FolderRecord::id).noneMatch(roots::contains)
        && !namesake.getDefinition().deleted()
        && (restored.deletedEdits().getEntries().isEmpty()
            || !namesake.getDefinition().deletedEdits().equals(restored.deletedEdits()))) {
      throw createMergeError(namesake, "restore this one");
    }
    Map<Id, List<Id>> children =
        stored
            .streamRestoredFolders(roots)
            .filter(folder -> !roots.contains(folder.id()))
            .collect(
                Collectors.groupingBy(
                    FolderRecord::parent,
                    Collectors.mapping(FolderRecord::id, Collectors.toList())));
    for (Id root : roots) {
      checkRestoredChildren(root, namesake, children, stored.computeDeletedEdits(root));
    }
  }

  /** {@code parent} will be merged with {@code namesake}, unless that is null. */
  private void checkRestoredChildren(
      Id parent, @Nullable Node namesake, Map<Id, List<Id>> children, VersionVector deletedEdits) {
    for (Id child : children.getOrDefault(parent, List.of())) {
      if (state.folders.isLive(child)) {
        continue;
      }
      FolderRecord restored = FolderRecord.decode(state.snapshot, child);
      Node sibling = findMergeableChild(state.folders.findNode(parent), restored);
      Node target = sibling != null ? sibling : findMergeableChild(namesake, restored);
      // A record that the deletion had seen there was merged with the child before.
      if (target != null
          && !target.getDefinition().deleted()
          && target.records.stream()
              .noneMatch(record ->
                  record.id().equals(child)
                      || deletedEdits.covers(readLocation(record.id()).winner().id()))) {
        throw createMergeError(target, "restore this one");
      }
      checkRestoredChildren(child, target, children, deletedEdits);
    }
  }

  /** {@code kept} is a leaf of a folder's own record. */
  void checkKeptLocation(Revision kept) {
    Id id = kept.key().subject();
    Body body = kept.body();
    Body winner = readLocation(id).winner().body();
    if (PlaceholderMoves.isDeleted(state.snapshot, kept) || body.equals(winner)) {
      return;
    }
    Node folder = state.folders.findNode(id);
    Node parent = findShownParent(body.parent());
    if (folder != null
        && !body.parent().equals(winner.parent())
        && Stream.iterate(parent, Objects::nonNull, node -> node.parent).anyMatch(folder::equals)) {
      throw new HometreeException(
          ErrorCode.INVALID_PATH,
          "revision %s would move %s into itself: move its destination out first, or keep another revision"
              .formatted(kept.id(), folder.getPath()));
    }
    Node namesake = findMergeableChild(parent, decodeWithLocation(id, body));
    if (namesake != null
        && !namesake.equals(folder)
        && !namesake.getDefinition().deleted()
        && namesake.records.stream().noneMatch(record -> isWrittenWith(record.id(), kept))) {
      throw createMergeError(namesake, "keep this revision");
    }
  }

  /**
   * Returns whether the request that wrote {@code revision} moved the merged record {@code id} too.
   */
  private boolean isWrittenWith(Id id, Revision revision) {
    RecordState location = readLocation(id);
    return Stream.concat(location.leaves().stream(), location.history().stream())
        .anyMatch(other ->
            !other.id().equals(id)
                && other.id().stream() == revision.id().stream()
                && other.timestamp() == revision.timestamp());
  }

  private RecordState readLocation(Id id) {
    return Objects.requireNonNull(state.snapshot.findState(RecordKey.ofEntity(id)));
  }

  private FolderRecord decodeWithLocation(Id id, Body location) {
    FolderRecord current = FolderRecord.decode(state.snapshot, id);
    Folder renamed =
        new Folder(
            FolderRecord.decodeInitialDefinition(location).name(),
            current.folder().rule(),
            current.folder().groupBy());
    return new FolderRecord(
        id,
        current.revisions(),
        location.parent(),
        false,
        renamed,
        current.rule(),
        current.levels(),
        VersionVector.EMPTY);
  }

  /** Returns the shown folder that {@code record} would be merged with, or null. */
  private @Nullable Node findMergeTarget(FolderRecord record) {
    boolean isAtRoot = stored.getParent(state.table.findRecord(record.id())) == RecordTable.NONE;
    return findMergeableChild(findShownParent(isAtRoot ? Id.NONE : record.parent()), record);
  }

  /** Returns the shown folder that would contain a live child of {@code id}, or null. */
  private @Nullable Node findShownParent(Id id) {
    int record = state.table.findRecord(id);
    if (!stored.containsRecord(record)) {
      return state.folders.root;
    }
    Node parent = state.folders.findNode(id);
    return parent != null ? parent : findMergeTarget(stored.readFolder(record).asPlaceholder());
  }

  private static @Nullable Node findMergeableChild(@Nullable Node parent, FolderRecord record) {
    return parent == null
        ? null
        : parent.children.stream()
            .filter(child -> FolderTree.areMergeable(child.getDefinition(), record))
            .findFirst()
            .orElse(null);
  }

  private static HometreeException createMergeError(Node namesake, String remedy) {
    return new HometreeException(
        ErrorCode.ALREADY_EXISTS,
        "folder %s already exists: move or delete it, and then %s"
            .formatted(namesake.getPath(), remedy));
  }
}

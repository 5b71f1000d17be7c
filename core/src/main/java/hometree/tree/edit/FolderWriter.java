package hometree.tree.edit;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.replica.Transaction;
import hometree.replica.VectorProperties;
import hometree.tree.FolderEdit;
import hometree.tree.column.Names;
import hometree.tree.identity.AnnotationWriter;
import hometree.tree.listing.Location;
import hometree.tree.listing.Navigator;
import hometree.tree.listing.TreeState;
import hometree.tree.name.EntryNames;
import hometree.tree.name.TreePaths;
import hometree.tree.rule.Rule;
import hometree.tree.structure.FolderRecord;
import hometree.tree.structure.FolderTree.Node;
import hometree.tree.structure.GroupLevel;
import hometree.tree.structure.PlaceholderMoves;
import hometree.tree.view.Attributes;
import hometree.tree.view.DeletedFolders;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes changes of virtual folders and their links into one transaction. */
final class FolderWriter {
  static final int MAX_DEPTH = 64;
  static final int MAX_FOLDERS = 10_000;

  /** Every member keeps all rules parsed on its heap. */
  static final int MAX_TOTAL_RULE_LENGTH = 500_000;

  private static final int MAX_RULE_BYTES = Body.MAX_DATA_BYTES - 1024;

  private static final String ENTITY_FIELD = "";

  private record Destination(Id parent, String name) {}

  private final TreeState state;
  private final Transaction transaction;
  private final Navigator navigator;
  private int createdCount;

  FolderWriter(TreeState state, Transaction transaction) {
    this.state = state;
    this.transaction = transaction;
    this.navigator = new Navigator(state, false);
  }

  /** Validates a definition and returns it in its stored form, with an empty name. */
  static Folder normalizeDefinition(String rule, List<String> groupBy) {
    if (!rule.isBlank()) {
      Rule.parse(rule);
    }
    return new Folder(
        "",
        Attributes.checkText("rule", rule.strip(), MAX_RULE_BYTES),
        GroupLevel.parseLevels(groupBy).stream().map(GroupLevel::getKey).toList());
  }

  Id putFolder(String path, Folder definition, boolean mayExist, boolean wasQueued) {
    List<String> segments = splitFolderPath(path);
    Node existing = findFolder(segments);
    if (existing == null) {
      checkDepth(segments.size());
      // A refusal would lose the album that a phone has made offline.
      if (!wasQueued) {
        checkNoGroupIsDisplaced(segments);
      }
      Id parent = createAncestors(segments);
      return createFolder(
          parent, new Folder(segments.getLast(), definition.rule(), definition.groupBy()));
    }
    if (!mayExist) {
      throw new HometreeException(
          ErrorCode.ALREADY_EXISTS,
          "folder " + existing.getPath() + " already exists: edit it, or choose another name");
    }
    return editFolder(
        path, new FolderEdit(definition.rule(), definition.groupBy(), null, Map.of()));
  }

  /** Writes an edit whose rule and grouping are in their stored form. */
  Id editFolder(String path, FolderEdit edit) {
    Node folder = getFolder(path);
    checkBaseRevisions(folder, edit.baseRevisions());
    String rule = edit.rule();
    List<String> groupBy = edit.groupBy();
    String newPath = edit.newPath();
    Destination destination =
        newPath == null || newPath.equals(folder.getPath()) ? null : moveFolder(folder, newPath);
    List<FolderRecord> records =
        folder.records.stream()
            .filter(record -> !record.deleted())
            .map(record -> FolderRecord.decodeUnparsed(transaction.getSnapshot(), record.id()))
            .toList();
    writeMergedRecords(
        records,
        Fields.RULE,
        record -> {
          if (rule != null && !rule.equals(record.folder().rule())) {
            checkRuleLengths(rule.length() - record.folder().rule().length());
            writeProperty(record.id(), Fields.RULE, rule);
          }
        });
    writeMergedRecords(
        records,
        Fields.GROUP_BY,
        record -> {
          if (groupBy != null && !groupBy.equals(record.folder().groupBy())) {
            writeProperty(record.id(), Fields.GROUP_BY, FolderRecord.encodeGrouping(groupBy));
          }
        });
    boolean hasRule = rule != null && !rule.isEmpty();
    if (!hasRule && (groupBy == null || groupBy.isEmpty())) {
      return folder.getDefinition().id();
    }
    Id id =
        prepareLiveRecord(
            folder,
            destination,
            Objects.requireNonNullElse(rule, ""),
            Objects.requireNonNullElse(groupBy, List.of()));
    if (hasRule) {
      adoptChildrenOfPlaceholders(folder, id);
    }
    return id;
  }

  /** Deletes only the folder's own records, and returns the ID that restores them. */
  Id deleteFolder(String path) {
    Node folder = getFolder(path);
    List<FolderRecord> records = listMergedRecords(folder);
    VersionVector edits = computeDeletionVector(records);
    records.forEach(record -> writeDeletedEdits(record.id(), edits));
    writeMergedRecords(
        records,
        ENTITY_FIELD,
        record -> {
          Id deletion =
              transaction.put(RecordKey.ofEntity(record.id()), readBody(record.id()).asDeleted());
          if (record.deleted()) {
            writePlaceholderEdits(record.id(), deletion);
          }
        });
    return folder.getDefinition().id();
  }

  /**
   * If {@code id} is a deleted folder, makes its deletion cover all that this device knows in it.
   */
  void extendDeletion(Id id) {
    Node folder = state.folders.findNode(id);
    if (folder != null && readBody(id).deleted()) {
      writeDeletedEdits(id, computeDeletionVector(folder.records));
    }
  }

  /** Merged records share one vector, by which a restore recognizes them as one folder. */
  private VersionVector computeDeletionVector(List<FolderRecord> records) {
    return state
        .openStoredFolders()
        .computeSubtreeVector(records.stream().map(FolderRecord::id).toList());
  }

  private void requireDeletedFolder(Id id) {
    if (!state.folders.records.contains(state.table.findRecord(id)) || state.folders.isLive(id)) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          "no deleted folder has the ID " + id + ": list the deleted folders again");
    }
  }

  void restoreFolder(Id id) {
    requireDeletedFolder(id);
    List<Id> roots = DeletedFolders.listDeletedTogether(state, id);
    // Undoing the deletion of a placeholder leaves its subfolders deleted.
    List<Id> movedPlaceholders =
        findPlaceholderEdits(id) == null
            ? DeletedFolders.listMovedPlaceholders(state, roots)
            : List.of();
    List<Id> restoredIds = Stream.concat(roots.stream(), movedPlaceholders.stream()).toList();
    IntSummaryStatistics ruleLengths =
        state
            .openStoredFolders()
            .streamRestoredFolders(restoredIds)
            .filter(folder -> !state.folders.isLive(folder.id()))
            .mapToInt(folder -> folder.folder().rule().length())
            .summaryStatistics();
    checkFolderCount(ruleLengths.getCount());
    checkRuleLengths(ruleLengths.getSum());
    new FolderPlacement(state).checkRestore(roots);
    writeMergedRecords(
        restoredIds.stream().map(this::readPlaceholder).toList(),
        ENTITY_FIELD,
        root -> {
          VersionVector placeholderEdits = findPlaceholderEdits(root.id());
          Body body = readBody(root.id());
          writeLocation(
              root.id(),
              body.parent(),
              FolderRecord.decodeInitialDefinition(body).name(),
              placeholderEdits != null);
          // A concurrent deletion must not inherit what the undone one had seen.
          writeDeletedEdits(
              root.id(), Objects.requireNonNullElse(placeholderEdits, VersionVector.EMPTY));
        });
  }

  /** Calls {@code writer}, which writes {@code field}, so that all {@code records} win or lose. */
  private void writeMergedRecords(
      List<FolderRecord> records, String field, Consumer<FolderRecord> writer) {
    transaction.runWithCommonTimestamp(
        records.stream().map(record -> new RecordKey(record.id(), field)).toList(),
        () -> records.forEach(writer));
  }

  private FolderRecord readPlaceholder(Id id) {
    return FolderRecord.decodeUnparsed(state.snapshot, id).asPlaceholder();
  }

  /** Lets {@code deletion} be undone without undoing the one that made {@code id} a placeholder. */
  private void writePlaceholderEdits(Id id, Id deletion) {
    VectorProperties.writeVector(
        transaction,
        new RecordKey(id, Fields.PLACEHOLDER_EDITS),
        state.openStoredFolders().computeDeletedEdits(id),
        deletion);
  }

  /** Returns null unless the folder {@code id} was a placeholder until its last deletion. */
  private @Nullable VersionVector findPlaceholderEdits(Id id) {
    Id deletion = Objects.requireNonNull(state.snapshot.findWinner(RecordKey.ofEntity(id))).id();
    return Stream.ofNullable(state.snapshot.findState(new RecordKey(id, Fields.PLACEHOLDER_EDITS)))
        .flatMap(property -> property.leaves().stream())
        .map(Revision::body)
        .filter(body -> body.contentVersion().equals(deletion))
        .map(BodyCodec::decodeVector)
        .reduce(VersionVector::join)
        .orElse(null);
  }

  void addLinks(String path, List<Id> entries) {
    Id folder = prepareLiveRecord(getFolder(path), null, "", List.of());
    // A removal from another alias may have a later timestamp.
    state.folders.aliases.listAliases(folder).forEach(alias -> writeLinks(alias, entries));
  }

  void addInertLink(Id folder, Id entry) {
    requireDeletedFolder(folder);
    writeLinks(folder, List.of(entry));
  }

  /** Writes what a device that lacks the deletion of {@code folder} would write. */
  void addLinkToDeletedFolder(Id folder, Id entry) {
    addInertLink(folder, entry);
    for (Id record : DeletedFolders.listDeletedTogether(state, folder)) {
      transaction.putResolved(new RecordKey(record, Fields.EDITED), Body.ofText(""));
    }
  }

  private void writeLinks(Id folder, List<Id> entries) {
    for (Id entry : entries) {
      new AnnotationWriter(transaction, state.snapshot, entry)
          .putValue(Fields.LINK_PREFIX + folder, Body.of(RecordType.PROPERTY, folder, new byte[0]));
    }
  }

  void removeLinks(String path, List<Id> entries) {
    Node folder = getFolder(path);

    List<String> fields =
        folder.records.stream().map(record -> Fields.LINK_PREFIX + record.id()).toList();
    for (Id entry : entries) {
      AnnotationWriter writer = new AnnotationWriter(transaction, entry);
      if (fields.stream().allMatch(field -> writer.readLeaves(field).isEmpty())) {
        throw new HometreeException(
            ErrorCode.NOT_FOUND,
            entry
                + " is not linked into "
                + folder.getPath()
                + ": to remove a match, change the rule or hide the file");
      }
      fields.forEach(writer::removeValue);
    }
  }

  private void checkBaseRevisions(Node folder, Map<String, Id> baseRevisions) {
    Map<String, Id> current =
        FolderRecord.decode(transaction.getSnapshot(), folder.getDefinition().id()).revisions();
    baseRevisions.forEach((field, base) -> {
      if (!current.containsKey(field)) {
        throw new HometreeException(
            ErrorCode.INVALID_REQUEST,
            "base_revisions has the unknown field \""
                + field
                + "\": expected location, rule or group_by");
      }
      if (!base.equals(current.get(field))) {
        throw AttributeWriter.createChangedError(field, folder.getPath());
      }
    });
  }

  private Destination moveFolder(Node folder, String newPath) {
    List<String> segments = new ArrayList<>(splitFolderPath(newPath));
    checkDepth(segments.size() + measureHeight(folder));
    if (folder.records.stream()
        .anyMatch(record ->
            EntryNames.isSuffixedForm(segments.getLast(), record.folder().name(), record.id()))) {
      // The suffix of a clash is not part of the name.
      segments.set(segments.size() - 1, folder.getDefinition().folder().name());
    }
    for (int length = 1; length <= segments.size(); length++) {
      Node found = findFolder(segments.subList(0, length));
      if (length < segments.size() && folder.equals(found)) {
        throw new HometreeException(
            ErrorCode.INVALID_PATH,
            "cannot move " + folder.getPath() + " into itself: choose a destination outside it");
      }
      if (length == segments.size() && found != null && !folder.equals(found)) {
        throw new HometreeException(
            ErrorCode.ALREADY_EXISTS,
            "folder "
                + found.getPath()
                + " already exists: give the full new path, with a name that is free");
      }
    }
    checkNoGroupIsDisplaced(segments);
    String name = Attributes.normalizeName("folder name", segments.getLast());
    Id parent = createAncestors(segments);
    anchorCutAncestor(folder);
    boolean isRename = Objects.equals(folder.parent, state.folders.findNode(parent));
    writeMergedRecords(
        listMergedRecords(folder),
        ENTITY_FIELD,
        record -> {
          if (isRename
              && record.deleted()
              && !FolderRecord.decodeUnparsed(state.snapshot, record.id()).deleted()) {
            // FolderSurvival leaves it in the deletion of its ancestor, with which it is restored.
            writeLocation(record.id(), record.parent(), name, false);
          } else {
            moveRecord(record, parent, name);
          }
        });
    return new Destination(parent, name);
  }

  /** A placeholder shows only those of its merged records that have a live descendant. */
  private List<FolderRecord> listMergedRecords(Node folder) {
    Stream<FolderRecord> omitted =
        folder.records.stream()
            .filter(FolderRecord::deleted)
            .flatMap(record -> DeletedFolders.listDeletedTogether(state, record.id()).stream())
            .distinct()
            .filter(id -> state.folders.findNode(id) == null)
            .map(this::readPlaceholder);
    return Stream.concat(folder.records.stream(), omitted).toList();
  }

  /** Returns the number of levels below {@code folder}. */
  private static int measureHeight(Node folder) {
    int height = 0;
    for (List<Node> level = folder.children; !level.isEmpty(); height++) {
      level = level.stream().flatMap(node -> node.children.stream()).toList();
    }
    return height;
  }

  /**
   * Returns a live record of {@code folder}. A placeholder gets a new one, so that its deleted
   * rule, links and subfolders stay deleted.
   */
  private Id prepareLiveRecord(
      Node folder, @Nullable Destination destination, String rule, List<String> groupBy) {
    FolderRecord definition = folder.getDefinition();
    if (!definition.deleted()) {
      return definition.id();
    }
    return destination == null
        ? createFolder(
            Objects.requireNonNull(folder.parent).getDefinition().id(),
            new Folder(definition.folder().name(), rule, groupBy))
        : createFolder(destination.parent(), new Folder(destination.name(), rule, groupBy));
  }

  /** A placeholder has no rule, so it would split from a folder that gets one. */
  private void adoptChildrenOfPlaceholders(Node folder, Id liveRecord) {
    for (Node child : folder.children) {
      for (FolderRecord record : child.records) {
        if (!state.folders.isLive(record.parent())) {
          moveRecord(record, liveRecord, record.folder().name());
        }
      }
    }
  }

  private static List<String> splitFolderPath(String path) {
    List<String> segments = TreePaths.splitPath(path).stream().map(String::strip).toList();
    if (segments.isEmpty()
        || Names.foldText(segments.getFirst()).equals(Names.foldText(TreePaths.DEVICES_NAME))) {
      throw new HometreeException(
          ErrorCode.INVALID_PATH,
          "\""
              + path
              + "\" cannot be a virtual folder: choose a path outside /Devices, such as /Photos");
    }
    return segments;
  }

  /** Only new positions are checked, because concurrent moves can exceed the limit. */
  private static void checkDepth(int depth) {
    if (depth > MAX_DEPTH) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "a path would have %d segments: folders nest at most %d deep"
              .formatted(depth, MAX_DEPTH));
    }
  }

  private Node getFolder(String path) {
    Node folder = findFolder(splitFolderPath(path));
    if (folder == null) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          path + " is not a virtual folder: list its parent to see the folders' names");
    }
    return folder;
  }

  private @Nullable Node findFolder(List<String> segments) {
    Node node = state.folders.root;
    for (String segment : segments) {
      if (!(navigator.findFixedSubfolder(new Location.OfFolder(node), segment)
          instanceof Location.OfFolder child)) {
        checkUnambiguous(node, segment);
        return null;
      }
      node = child.node();
    }
    return node;
  }

  private static void checkUnambiguous(Node parent, String name) {
    List<String> clashing =
        parent.children.stream()
            .filter(child ->
                Names.foldText(child.getDefinition().folder().name()).equals(Names.foldText(name)))
            .map(child -> child.name)
            .toList();
    if (!clashing.isEmpty()) {
      throw new HometreeException(
          ErrorCode.ALREADY_EXISTS,
          "\""
              + name
              + "\" is ambiguous in "
              + parent.getPath()
              + ": use one of "
              + String.join(", ", clashing));
    }
  }

  /**
   * A subfolder keeps its name against a group, so it would change the paths of the group's files.
   */
  private void checkNoGroupIsDisplaced(List<String> segments) {
    Node parent = state.folders.root;
    for (String segment : segments) {
      Location location = new Location.OfFolder(parent);
      if (navigator.findFixedSubfolder(location, segment) instanceof Location.OfFolder child) {
        parent = child.node();
      } else if (!parent.getDefinition().levels().isEmpty()
          && navigator.findChild(location, segment) instanceof Location.OfGroup group) {
        throw new HometreeException(
            ErrorCode.ALREADY_EXISTS,
            "%s/%s is a group, which holds only files: choose a path outside it"
                .formatted(parent.getPath(), group.name()));
      } else {
        return;
      }
    }
  }

  /** Creates the missing folders above the last segment, and returns the lowest ancestor. */
  private Id createAncestors(List<String> segments) {
    Id parent = Id.NONE;
    for (int length = 1; length < segments.size(); length++) {
      Node node = findFolder(segments.subList(0, length));
      parent =
          node != null
              ? node.getDefinition().id()
              : createFolder(parent, new Folder(segments.get(length - 1), "", List.of()));
    }
    return parent;
  }

  private void checkFolderCount(long addedCount) {
    if (state.folders.getShownCount() + addedCount > MAX_FOLDERS) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the household would have over "
              + MAX_FOLDERS
              + " virtual folders, the limit: delete some first");
    }
  }

  private void checkRuleLengths(long addedLength) {
    if (addedLength > 0 && state.folders.sumRuleLengths() + addedLength > MAX_TOTAL_RULE_LENGTH) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the rules of all folders would exceed %d characters, the limit: shorten or delete some first"
              .formatted(MAX_TOTAL_RULE_LENGTH));
    }
  }

  private Id createFolder(Id parent, Folder folder) {
    checkFolderCount(++createdCount);
    checkRuleLengths(folder.rule().length());
    String name = Attributes.normalizeName("folder name", folder.name());
    return transaction.create(
        BodyCodec.encodeFolder(parent, new Folder(name, folder.rule(), folder.groupBy())));
  }

  /**
   * Fixes at the root a folder that a cut cycle put there, so that moving a member keeps it there.
   */
  private void anchorCutAncestor(Node moved) {
    Node top = moved;
    while (top.parent != null && top.parent.parent != null) {
      top = top.parent;
    }
    for (FolderRecord record : top.equals(moved) ? List.<FolderRecord>of() : top.records) {
      if (!record.parent().isNone()) {
        moveRecord(record, Id.NONE, record.folder().name());
      }
    }
  }

  /**
   * Moves a shown record. A placeholder stays deleted, also outside the ancestor that was deleted.
   */
  private void moveRecord(FolderRecord record, Id parent, String name) {
    if (!record.deleted()) {
      writeLocation(record.id(), parent, name, false);
      return;
    }
    VersionVector deletedEdits = state.openStoredFolders().computeDeletedEdits(record.id());
    // Repeating the vector would override a concurrent restore, which clears it.
    if (!deletedEdits.equals(record.deletedEdits())) {
      writeDeletedEdits(record.id(), deletedEdits);
    }
    PlaceholderMoves.writeMarker(transaction, writeLocation(record.id(), parent, name, true));
  }

  private void writeDeletedEdits(Id id, VersionVector edits) {
    VectorProperties.writeVector(transaction, new RecordKey(id, Fields.DELETED_EDITS), edits);
  }

  private Id writeLocation(Id id, Id parent, String name, boolean isDeleted) {
    Folder initial = FolderRecord.decodeInitialDefinition(readBody(id));
    Body body = BodyCodec.encodeFolder(parent, new Folder(name, initial.rule(), initial.groupBy()));
    return transaction.put(RecordKey.ofEntity(id), isDeleted ? body.asDeleted() : body);
  }

  private void writeProperty(Id id, String field, String value) {
    Revision folder =
        Objects.requireNonNull(transaction.getSnapshot().findWinner(RecordKey.ofEntity(id)));
    transaction.addDependency(folder.id());
    transaction.put(
        new RecordKey(id, field), FolderRecord.encodeProperty(field, value, folder.body()));
  }

  private Body readBody(Id id) {
    Revision winner =
        Objects.requireNonNull(transaction.findState(RecordKey.ofEntity(id))).winner();
    return transaction.getSnapshot().covers(winner.id())
        ? state.folders.aliases.findLocation(transaction.getSnapshot(), id).body()
        : winner.body();
  }
}

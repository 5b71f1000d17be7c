package hometree.tree;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.Folder;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.replication.Transaction;
import hometree.store.BodyCodec;
import hometree.tree.FolderTree.Node;
import hometree.tree.column.Names;
import hometree.tree.identity.AnnotationWriter;
import hometree.tree.rule.Rule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Writes changes of virtual folders and their links into one transaction. */
final class FolderWriter {
  static final int MAX_DEPTH = 64;
  static final int MAX_FOLDERS = 10_000;

  private static final int MAX_RULE_BYTES = Body.MAX_DATA_BYTES - 1024;

  private final TreeState state;
  private final Transaction transaction;
  private final Navigator navigator;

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

  Id putFolder(String path, Folder definition, boolean mayExist) {
    List<String> segments = splitFolderPath(path);
    Node existing = findFolder(segments);
    if (existing == null) {
      Id parent = createAncestors(segments);
      return createFolder(
          parent, new Folder(segments.getLast(), definition.rule(), definition.groupBy()));
    }
    if (!mayExist) {
      throw new HometreeException(
          ErrorCode.ALREADY_EXISTS,
          "folder " + existing.getPath() + " already exists: edit it, or choose another name");
    }
    return editFolder(path, old -> new Folder(old.name(), definition.rule(), definition.groupBy()));
  }

  Id editFolder(String path, UnaryOperator<Folder> change) {
    Node folder = getFolder(path);
    folder.records.forEach(record -> rewriteFolder(record, null, change));
    return folder.getDefinition().id();
  }

  void moveFolder(String path, String newPath) {
    Node folder = getFolder(path);
    List<String> segments = splitFolderPath(newPath);
    for (int length = 1; length <= segments.size(); length++) {
      Node found = findFolder(segments.subList(0, length));
      if (length < segments.size() && folder.equals(found)) {
        throw new HometreeException(
            ErrorCode.INVALID_PATH,
            "cannot move " + path + " into itself: choose a destination outside it");
      }
      if (length == segments.size() && found != null && !folder.equals(found)) {
        throw new HometreeException(
            ErrorCode.ALREADY_EXISTS,
            "folder "
                + found.getPath()
                + " already exists: give the full new path, with a name that is free");
      }
    }
    String name = Attributes.normalizeName("folder name", segments.getLast());
    Id parent = createAncestors(segments);
    anchorCutAncestor(folder);
    for (FolderRecord record : folder.records) {
      rewriteFolder(record, parent, old -> new Folder(name, old.rule(), old.groupBy()));
    }
  }

  void deleteFolder(String path) {
    Deque<Node> pending = new ArrayDeque<>(List.of(getFolder(path)));
    List<FolderRecord> records = new ArrayList<>();
    while (!pending.isEmpty()) {
      records.addAll(pending.getFirst().records);
      pending.addAll(pending.remove().children);
    }
    for (FolderRecord record : records.reversed()) {
      for (int link : state.links.getRows(record.id())) {
        RecordKey key = state.table.readWinner(link).key();
        new AnnotationWriter(transaction, key.subject()).removeValue(key.field());
      }
      Body body = readBody(record);
      if (!body.deleted()) {
        transaction.put(RecordKey.ofEntity(record.id()), body.asDeleted());
      }
    }
  }

  void addLinks(String path, List<Id> entries) {
    Id folder = getFolder(path).getDefinition().id();
    for (Id entry : entries) {
      new AnnotationWriter(transaction, entry)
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
    if (segments.size() > MAX_DEPTH) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the path has "
              + segments.size()
              + " segments: folders nest at most "
              + MAX_DEPTH
              + " deep");
    }
    return segments;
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

  private Id createFolder(Id parent, Folder folder) {
    if (state.folders.getShownCount() >= MAX_FOLDERS) {
      throw new HometreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the household has " + MAX_FOLDERS + " virtual folders, the limit: delete some first");
    }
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
        rewriteFolder(record, Id.NONE, old -> old);
      }
    }
  }

  /** Writes a live revision of {@code record}; a null {@code newParent} keeps its parent. */
  private void rewriteFolder(
      FolderRecord record, @Nullable Id newParent, UnaryOperator<Folder> change) {
    Body old = readBody(record);
    Folder folder = old.deleted() ? record.folder() : BodyCodec.decodeFolder(old);
    transaction.put(
        RecordKey.ofEntity(record.id()),
        BodyCodec.encodeFolder(newParent == null ? old.parent() : newParent, change.apply(folder)));
  }

  private Body readBody(FolderRecord record) {
    return Objects.requireNonNull(transaction.findState(RecordKey.ofEntity(record.id())))
        .winner()
        .body();
  }
}

package hometree.backup;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.RowAccess;
import hometree.tree.TreeView;
import hometree.tree.column.Names;
import hometree.tree.identity.Component;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Derives the earlier placements of disk entries in a source from the revisions of the entries, of
 * their directories and of their links. It evaluates no rule. Not thread-safe.
 */
final class SourceHistory {
  private static final int MAX_CACHED_DIRECTORIES = 4096;

  /**
   * One disk entry.
   *
   * @param moves when it was moved or renamed, unseen
   * @param annotations when its links into the source, or what the rules read, changed unseen
   * @param hasNewRuleInput whether what the rules read is among those
   */
  private record Node(
      RecordHistory history,
      List<Link> links,
      Interval moves,
      Interval annotations,
      boolean hasNewRuleInput) {}

  /**
   * An entry's link into {@code folder}, joined over the IDs that share its annotations.
   *
   * @param inheritedMillis from when it has no copy, and so is listed for the link of another ID
   * @param endMillis when the virtual folder left the source, or {@link Long#MAX_VALUE}
   */
  private record Link(String folder, RecordHistory history, long inheritedMillis, long endMillis) {
    boolean listsEntry(Id entry, long millis) {
      Revision revision = history.findAt(millis);
      return revision != null
          && !revision.body().deleted()
          && (millis < endMillis || endMillis == Long.MAX_VALUE)
          && (revision.key().subject().equals(entry)
              || (millis >= inheritedMillis && inheritedMillis != Long.MAX_VALUE));
    }
  }

  /** What is known of one entry and of every directory that has contained it. */
  final class Trace {
    final RecordHistory history;

    /** The times of all retained revisions, seen ones included. */
    final NavigableSet<Long> times = new TreeSet<>();

    /** When the entry itself changed, unseen. */
    final Interval ownChanges;

    /** When a directory above it was moved or renamed, unseen. */
    Interval ancestorMoves = Interval.EMPTY;

    /** The unseen {@link Node#annotations} of the entry and of its directories. */
    Interval annotations = Interval.EMPTY;

    /** When the volume of the entry was removed, unseen. */
    Interval removals = Interval.EMPTY;

    /** Whether the entry or one of its directories has {@link Node#hasNewRuleInput}. */
    boolean hasNewRuleInput;

    /** Whether unseen revisions may be discarded. */
    boolean hasGap;

    private final Node node;

    private Trace(Node node, Collection<Id> recordedParents) {
      this.node = node;
      history = node.history;
      ownChanges = history.findUnseenTimes(changes);
      Deque<Id> pending = new ArrayDeque<>(recordedParents);
      Set<Id> visited = new HashSet<>();
      addNode(node, pending);
      while (!pending.isEmpty()) {
        Id id = pending.remove();
        Node directory = visited.add(id) ? findDirectory(id) : null;
        Revision removal = directory == null ? findRemoval(id) : null;
        if (removal != null) {
          times.add(removal.timestamp());
          removals = changes.isUnseen(removal) ? removals.extendTo(removal.timestamp()) : removals;
        } else if (directory != null) {
          ancestorMoves = ancestorMoves.join(directory.moves);
          addNode(directory, pending);
        }
      }
    }

    Interval getUnseenTimes() {
      return ownChanges.join(ancestorMoves).join(annotations).join(removals);
    }

    /** Returns the placements at {@code millis} by folder, or null if they are unknown. */
    @Nullable Map<String, Placement> findPlacements(long millis) {
      Revision own = history.findAt(millis);
      if (own == null || own.body().deleted()) {
        return own != null || history.hasCreation() ? Map.of() : null;
      }
      Id version = own.body().type() == RecordType.FILE ? own.contentVersion() : Id.NONE;
      Map<String, Placement> placements = new HashMap<>();
      Set<Id> visited = new HashSet<>();
      String path = "";
      Node current = node;
      for (Revision revision = own; ; ) {
        path = Names.decodeName(revision.body().data()) + (path.isEmpty() ? "" : "/" + path);
        Id parent = revision.body().parent();
        for (String folder : listFolders(current, parent, millis)) {
          // The outermost link has the first listing; see SourceFiles.Listing.
          Placement moved = new Placement(folder + path, own.body().parent(), version);
          for (String key = folder; moved != null; key += "/") {
            moved = placements.put(key, moved);
          }
        }
        // Moves on two unsynced hosts can form a cycle.
        current = visited.add(parent) ? findDirectory(parent) : null;
        if (current == null) {
          Revision removal = findRemoval(parent);
          return removal != null && removal.timestamp() <= millis ? Map.of() : placements;
        }
        revision = findDirectoryRevision(current.history, millis);
        if (revision == null) {
          return null;
        }
      }
    }

    private void addNode(Node added, Deque<Id> parents) {
      annotations = annotations.join(added.annotations);
      hasNewRuleInput |= added.hasNewRuleInput;
      hasGap |= added.history.gap().hasDuration();
      for (Revision revision : added.history.revisions()) {
        times.add(revision.timestamp());
        parents.add(revision.body().parent());
      }
      for (Link link : added.links) {
        link.history.revisions().forEach(revision -> times.add(revision.timestamp()));
        times.addAll(List.of(link.inheritedMillis, link.endMillis));
      }
      times.removeAll(List.of(Long.MIN_VALUE, Long.MAX_VALUE));
    }
  }

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final RowAccess access;
  private final SourceFiles files;
  private final FormerParts formerParts;
  private final UnseenChanges changes;
  private final long nowMillis;
  private final Map<Id, Node> directories = new HashMap<>();

  SourceHistory(
      TreeView view,
      SourceFiles files,
      FormerParts formerParts,
      UnseenChanges changes,
      long nowMillis) {
    this.snapshot = view.getSnapshot();
    this.access = view.getRowAccess();
    this.formerParts = formerParts;
    this.table = snapshot.getTable();
    this.files = files;
    this.changes = changes;
    this.nowMillis = nowMillis;
  }

  /** {@code recordedParents} stand in for those of revisions that a deletion has discarded. */
  Trace traceEntry(int row, Collection<Id> recordedParents) {
    return new Trace(readNode(row), recordedParents);
  }

  /** Returns whether the directory {@code row} has an unseen change that affects its entries. */
  boolean affectsDescendants(int row) {
    Node node = readNode(row);
    return !node.moves.join(node.annotations).isEmpty();
  }

  /** Returns the folders that list the entry of {@code node} itself at {@code millis}. */
  private Set<String> listFolders(Node node, Id parent, long millis) {
    Set<String> folders = new LinkedHashSet<>();
    for (Link link : node.links) {
      if (link.listsEntry(node.history.revisions().getFirst().key().subject(), millis)) {
        folders.add(link.folder);
      }
    }
    String folder = findContainerFolder(parent);
    if (folder != null) {
      folders.add(folder);
    }
    return folders;
  }

  /** Returns the folder of the source that is, or was, the directory or volume {@code id}. */
  private @Nullable String findContainerFolder(Id id) {
    SourceFiles.Listing listing = files.listingsById.get(id);
    return listing != null ? listing.folder() : formerParts.foldersByContainer.get(id);
  }

  /** Returns the removal of the volume that is or has {@code container}, or null. */
  private @Nullable Revision findRemoval(Id container) {
    int row =
        formerParts.removalsByVolume.isEmpty() || container.isNone()
            ? NONE
            : snapshot.findRow(table.findRecord(container));
    return row == NONE
        ? null
        : formerParts.removalsByVolume.get(
            table.getType(row).isDiskEntry() ? access.findVolume(row) : container);
  }

  /**
   * A directory existed whenever it had an entry, and what the catalog has seen is past, whatever a
   * wrong clock has said.
   */
  private @Nullable Revision findDirectoryRevision(RecordHistory history, long millis) {
    for (Revision revision : history.revisions().reversed()) {
      if (revision.timestamp() <= millis
          || (revision.timestamp() > nowMillis && !changes.isUnseen(revision))) {
        return revision;
      }
    }
    Revision first = history.revisions().getFirst();
    return history.hasCreation() || !changes.isUnseen(first) ? first : null;
  }

  /** Returns null for a volume, and for a directory whose entries the source lists itself. */
  private @Nullable Node findDirectory(Id id) {
    Node node = directories.get(id);
    if (node == null && !id.isNone() && findContainerFolder(id) == null) {
      int row = snapshot.findRow(table.findRecord(id));
      if (row != NONE && table.getType(row) == RecordType.DIRECTORY) {
        if (directories.size() == MAX_CACHED_DIRECTORIES) {
          directories.clear();
        }
        node = readNode(row);
        directories.put(id, node);
      }
    }
    return node;
  }

  private Node readNode(int row) {
    RecordHistory history = RecordHistory.read(snapshot, row, changes);
    Interval moves = history.gap();
    Revision previous = null;
    for (Revision revision : history.revisions()) {
      if (changes.isUnseen(revision)
          && (previous == null ? !history.hasCreation() : !hasSamePosition(previous, revision))) {
        moves = moves.extendTo(revision.timestamp());
      }
      previous = revision;
    }
    return files.isVirtual()
        ? readAnnotatedNode(row, history, moves)
        : new Node(history, List.of(), moves, Interval.EMPTY, false);
  }

  /** A moved entry has its annotations in the properties of its former IDs too. */
  private Node readAnnotatedNode(int row, RecordHistory history, Interval moves) {
    Map<Id, RecordHistory> linksByFolder = new HashMap<>();
    Interval ruleInputs = Interval.EMPTY;
    Interval membership = Interval.EMPTY;
    long inheritedMillis = Long.MIN_VALUE;
    List<Integer> propertyRows = new ArrayList<>();
    for (int member :
        Component.ofRecord(snapshot, table.getRecord(row)).streamMemberRows().toArray()) {
      snapshot.forEachProperty(table.getRecord(member), propertyRows::add);
      if (member != row) {
        Revision end =
            table.isDeleted(member)
                ? table.readWinner(member)
                : formerParts.removalsByVolume.get(access.findVolume(member));
        inheritedMillis = Math.max(inheritedMillis, end == null ? Long.MAX_VALUE : end.timestamp());
        if (end != null && changes.isUnseen(end)) {
          membership = membership.extendTo(end.timestamp());
        }
      }
    }
    for (int propertyRow : propertyRows) {
      String field = table.getField(table.getRecord(propertyRow));
      Id folder =
          field.startsWith(Fields.LINK_PREFIX)
              ? Id.parse(field.substring(Fields.LINK_PREFIX.length()))
              : Id.NONE;
      if (findLinkFolder(folder) != null) {
        linksByFolder.merge(
            folder, RecordHistory.read(snapshot, propertyRow, changes), RecordHistory::join);
      } else if (files.dependsOnField(field) || formerParts.dependsOnField(field)) {
        ruleInputs =
            ruleInputs.join(
                RecordHistory.read(snapshot, propertyRow, changes).findUnseenTimes(changes));
      }
    }
    List<Link> links = new ArrayList<>();
    Interval annotations = linksByFolder.isEmpty() ? ruleInputs : ruleInputs.join(membership);
    for (Map.Entry<Id, RecordHistory> link : linksByFolder.entrySet()) {
      FormerParts.Folder folder = Objects.requireNonNull(findLinkFolder(link.getKey()));
      links.add(new Link(folder.folder(), link.getValue(), inheritedMillis, folder.endMillis()));
      annotations = annotations.join(link.getValue().findUnseenTimes(changes));
      if (folder.endMillis() != Long.MAX_VALUE) {
        annotations = annotations.extendTo(folder.endMillis());
      }
    }
    return new Node(history, links, moves, annotations, !ruleInputs.isEmpty());
  }

  /** Returns where, and until when, the source has the virtual folder {@code id}, or null. */
  private FormerParts.@Nullable Folder findLinkFolder(Id id) {
    SourceFiles.Listing listing = files.listingsById.get(id);
    return formerParts.foldersById.getOrDefault(
        id, listing == null ? null : new FormerParts.Folder(listing.folder(), Long.MAX_VALUE));
  }

  static boolean hasSamePosition(Revision revision, Revision other) {
    return Objects.equals(revision.body().parent(), other.body().parent())
        && Arrays.equals(revision.body().data(), other.body().data());
  }
}

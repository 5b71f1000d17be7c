package hometree.backup;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.tree.column.Names;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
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
   * @param links by {@link SourceFiles.Listing#folder}
   * @param moves when it was moved or renamed, unseen
   * @param annotations when its links into the source, or what the rules read, changed unseen
   */
  private record Node(
      RecordHistory history,
      Map<String, RecordHistory> links,
      Interval moves,
      Interval annotations) {}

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
        if (directory != null) {
          ancestorMoves = ancestorMoves.join(directory.moves);
          addNode(directory, pending);
        }
      }
    }

    Interval getUnseenTimes() {
      return ownChanges.join(ancestorMoves).join(annotations);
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
          return placements;
        }
        revision = findDirectoryRevision(current.history, millis);
        if (revision == null) {
          return null;
        }
      }
    }

    private void addNode(Node added, Deque<Id> parents) {
      annotations = annotations.join(added.annotations);
      hasGap |= added.history.gap().hasDuration();
      for (Revision revision : added.history.revisions()) {
        times.add(revision.timestamp());
        parents.add(revision.body().parent());
      }
      added.links.values().forEach(link -> link.revisions().forEach(r -> times.add(r.timestamp())));
    }
  }

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final SourceFiles files;
  private final UnseenChanges changes;
  private final long nowMillis;
  private final Map<Id, Node> directories = new HashMap<>();

  SourceHistory(
      ReplicaSnapshot snapshot, SourceFiles files, UnseenChanges changes, long nowMillis) {
    this.snapshot = snapshot;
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
  private List<String> listFolders(Node node, Id parent, long millis) {
    List<String> folders = new ArrayList<>();
    node.links.forEach((folder, link) -> {
      Revision revision = link.findAt(millis);
      if (revision != null && !revision.body().deleted()) {
        folders.add(folder);
      }
    });
    SourceFiles.Listing listing = files.listingsById.get(parent);
    if (listing != null) {
      folders.add(listing.folder());
    }
    return folders;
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
    if (node == null && !id.isNone() && !files.listingsById.containsKey(id)) {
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
    Map<String, RecordHistory> links = new HashMap<>();
    Interval annotations = Interval.EMPTY;
    List<Integer> propertyRows = new ArrayList<>();
    if (files.isVirtual()) {
      snapshot.forEachProperty(table.getRecord(row), propertyRows::add);
    }
    for (int propertyRow : propertyRows) {
      String field = table.getField(table.getRecord(propertyRow));
      SourceFiles.Listing listing =
          field.startsWith(Fields.LINK_PREFIX)
              ? files.listingsById.get(Id.parse(field.substring(Fields.LINK_PREFIX.length())))
              : null;
      if (listing != null || files.dependsOnField(field)) {
        RecordHistory property = RecordHistory.read(snapshot, propertyRow, changes);
        annotations = annotations.join(property.findUnseenTimes(changes));
        if (listing != null) {
          links.put(listing.folder(), property);
        }
      }
    }
    return new Node(history, links, moves, annotations);
  }

  static boolean hasSamePosition(Revision revision, Revision other) {
    return Objects.equals(revision.body().parent(), other.body().parent())
        && Arrays.equals(revision.body().data(), other.body().data());
  }
}

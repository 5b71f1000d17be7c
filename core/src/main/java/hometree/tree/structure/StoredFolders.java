package hometree.tree.structure;

import static hometree.index.RecordTable.NONE;

import hometree.index.DeliveredEdits;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.SalvagedEdits;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.replica.VectorProperties;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Reads the folder records of one snapshot from the index, deleted ones included. Those are
 * unlimited in number, so it retains none. Not thread-safe.
 */
public final class StoredFolders {
  private static final int MAX_CACHED_STATUSES = 256;

  /**
   * The effect of deletions on one folder.
   *
   * @param isCovered whether a deletion covers it, apart from its links and properties
   * @param deletedEdits what each deletion that reaches its children had seen
   */
  record Status(boolean isLive, boolean isCovered, List<VersionVector> deletedEdits) {}

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final Links links;
  private final RoaringBitmap records;
  private final FolderAliases aliases;
  private final Int2ObjectLinkedOpenHashMap<Status> statuses = new Int2ObjectLinkedOpenHashMap<>();

  public StoredFolders(
      ReplicaSnapshot snapshot, Links links, RoaringBitmap records, FolderAliases aliases) {
    this.aliases = aliases;
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    this.links = links;
    this.records = records;
  }

  public boolean containsRecord(int record) {
    return records.contains(record);
  }

  /** Returns the folder with the text of its rule, but without the parsed rule. */
  public FolderRecord readFolder(int record) {
    return FolderRecord.decode(
        snapshot, aliases, table.getRecordId(record), /* parsesRule= */ false);
  }

  /** Returns the parent after cycles are cut, or NONE at the root. */
  public int getParent(int record) {
    int original = findOriginal(record);
    return Cycles.findLeastMember(table, original, this::getStoredParent) == original
        ? NONE
        : getStoredParent(original);
  }

  /** Returns the alias of {@code record} that holds its {@link FolderAliases#findLocation}. */
  public int findLocationRecord(int record) {
    return aliases.isEmpty()
        ? record
        : table.findRecord(
            aliases.findLocation(snapshot, table.getRecordId(record)).key().subject());
  }

  /** Returns what the deletions that cover the deleted folder {@code id} had seen. */
  public VersionVector computeDeletedEdits(Id id) {
    return joinVectors(computeStatus(table.findRecord(id)).deletedEdits());
  }

  Status computeStatus(int record) {
    IntArrayList uncached = new IntArrayList();
    int ancestor = record;
    for (; ancestor != NONE && !statuses.containsKey(ancestor); ancestor = getParent(ancestor)) {
      uncached.push(ancestor);
    }
    Status status =
        ancestor == NONE ? new Status(true, false, List.of()) : statuses.getAndMoveToLast(ancestor);
    while (!uncached.isEmpty()) {
      int child = uncached.popInt();
      status = deriveSharedStatus(child, status);
      statuses.put(child, status);
      if (statuses.size() > MAX_CACHED_STATUSES) {
        statuses.removeFirst();
      }
    }
    return status;
  }

  /**
   * Returns {@code roots} and the descendants that are reached through children that {@code
   * childTest} accepts.
   */
  public RoaringBitmap collectSubtrees(RoaringBitmap roots, IntPredicate childTest) {
    RoaringBitmap subtrees = roots.clone();
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (int record : RoaringBitmap.andNot(records, subtrees)) {
        if (subtrees.contains(readParentRecord(record)) && childTest.test(record)) {
          subtrees.add(record);
          hasGrown = true;
        }
      }
    }
    return subtrees;
  }

  /**
   * Returns a vector that covers the folders {@code roots}, their descendants and all their links.
   */
  public VersionVector computeSubtreeVector(List<Id> roots) {
    return streamSubtrees(roots, record -> getParent(record) != NONE)
        .map(folder -> {
          List<Id> revisions = new ArrayList<>(folder.revisions().values());
          revisions.add(folder.id());
          revisions.addAll(listEditMarkers(folder.id(), Fields.EDITED));
          revisions.addAll(listEditMarkers(folder.id(), Fields.MOVED));
          links.streamRevisions(table, folder.id()).forEach(link -> revisions.add(link.id()));
          return VersionVector.of(revisions);
        })
        .reduce(VersionVector.EMPTY, VersionVector::join);
  }

  /** Returns the folders that return if the deleted folders {@code roots} are restored. */
  public Stream<FolderRecord> streamRestoredFolders(List<Id> roots) {
    return streamSubtrees(roots, record -> !PlaceholderMoves.hasOwnDeletion(snapshot, record));
  }

  private Stream<FolderRecord> streamSubtrees(List<Id> roots, IntPredicate childTest) {
    int[] rootRecords = roots.stream().mapToInt(table::findRecord).toArray();
    return collectSubtrees(RoaringBitmap.bitmapOf(rootRecords), childTest).stream()
        .mapToObj(this::readFolder);
  }

  /** An edit of any alias keeps all of them from a deletion. */
  private Status deriveSharedStatus(int record, Status parent) {
    return aliases.listAliases(table.getRecordId(record)).stream()
        .map(alias -> deriveStatus(readFolder(table.findRecord(alias)), parent))
        .reduce((left, right) ->
            left.isLive() || right.isLive()
                ? new Status(true, left.isCovered() && right.isCovered(), List.of())
                : left)
        .orElseThrow();
  }

  private Status deriveStatus(FolderRecord folder, Status parent) {
    List<VersionVector> deletions = new ArrayList<>(parent.deletedEdits());
    deletions.removeIf(deletion -> !hasSeenInParent(deletion, folder));
    if (!folder.deletedEdits().getEntries().isEmpty()) {
      Id deletedAlias = aliases.findLocation(snapshot, folder.id()).key().subject();
      deletions.addAll(
          VectorProperties.listVectors(
              snapshot.findState(new RecordKey(deletedAlias, Fields.DELETED_EDITS))));
    }
    if (isSupersededDuplicate(folder)) {
      return new Status(false, true, deletions);
    }
    VersionVector seen = joinVectors(deletions);
    Predicate<Id> isSeen = edit -> aliases.isCovered(snapshot, seen, folder.id(), edit);
    VersionVector inert =
        seen.join(
            FolderRecord.joinVectors(
                snapshot.findState(new RecordKey(folder.id(), Fields.INERT_EDITS))));
    Predicate<Id> isInert = edit -> aliases.isCovered(snapshot, inert, folder.id(), edit);
    boolean isCovered =
        (folder.deleted()
                || (!deletions.isEmpty()
                    && isInert.test(folder.revision())
                    && listEditMarkers(folder.id(), Fields.MOVED).stream().allMatch(isSeen)))
            && listEditMarkers(folder.id(), Fields.EDITED).stream().allMatch(isSeen);
    VersionVector inertLinks =
        inert.join(
            FolderRecord.joinVectors(
                snapshot.findState(new RecordKey(folder.id(), FolderRecord.COPIED_LINKS))));
    // Links and properties count too, because version 0.2.0 wrote no markers.
    return isCovered
            && folder.arePropertiesCovered(isInert)
            && links
                .streamRevisions(table, folder.id())
                .allMatch(link ->
                    SalvagedEdits.isCovered(snapshot, inertLinks, link.key().subject(), link.id())
                        || aliases.isCovered(snapshot, inertLinks, folder.id(), link.id()))
        ? new Status(false, true, deletions)
        : new Status(true, isCovered, List.of());
  }

  /**
   * Returns whether {@code folder} only repeats a phone's edits, whose first result has since been
   * renamed, moved or deleted.
   */
  private boolean isSupersededDuplicate(FolderRecord folder) {
    return folder.revision().equals(folder.id())
        && DeliveredEdits.hasChangedDuplicate(snapshot, folder.id())
        && folder.arePropertiesCovered(_ -> false)
        && links
            .streamRevisions(table, folder.id())
            .allMatch(
                link -> DeliveredEdits.hasDuplicate(snapshot, link.key().subject(), link.id()));
  }

  /**
   * A vector also covers earlier changes outside the deleted subtree, which a move can bring in.
   */
  private boolean hasSeenInParent(VersionVector deletion, FolderRecord folder) {
    List<Id> parents = aliases.listAliases(folder.parent());
    return aliases.listAliases(folder.id()).stream()
        .map(alias -> Objects.requireNonNull(snapshot.findState(RecordKey.ofEntity(alias))))
        .flatMap(location -> Stream.concat(location.leaves().stream(), location.history().stream()))
        .anyMatch(revision ->
            parents.contains(revision.body().parent())
                && aliases.isCovered(snapshot, deletion, folder.id(), revision.id()));
  }

  private static VersionVector joinVectors(List<VersionVector> vectors) {
    return vectors.stream().reduce(VersionVector.EMPTY, VersionVector::join);
  }

  private List<Id> listEditMarkers(Id folder, String field) {
    RecordState state = snapshot.findState(new RecordKey(folder, field));
    return state == null
        ? List.of()
        : snapshot.omitSupersededLeaves(state).leaves().stream().map(Revision::id).toList();
  }

  private int getStoredParent(int record) {
    int parent = readParentRecord(record);
    return records.contains(parent) ? findOriginal(parent) : NONE;
  }

  private int readParentRecord(int record) {
    return table.getParentRecord(snapshot.findRow(findLocationRecord(record)));
  }

  private int findOriginal(int record) {
    return aliases.isEmpty()
        ? record
        : table.findRecord(aliases.listAliases(table.getRecordId(record)).getFirst());
  }
}

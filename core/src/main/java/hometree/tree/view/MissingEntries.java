package hometree.tree.view;

import static hometree.index.RecordTable.NONE;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.runtime.ResourceBudget;
import hometree.tree.MissingEntry;
import hometree.tree.MissingQuery;
import hometree.tree.Suggestion;
import hometree.tree.column.Names;
import hometree.tree.column.ParallelBlocks;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.Component;
import hometree.tree.identity.Edges;
import hometree.tree.identity.Exclusions;
import hometree.tree.listing.CanonicalPaths;
import hometree.tree.listing.Location;
import hometree.tree.listing.Navigator;
import hometree.tree.listing.TreeState;
import hometree.tree.name.DeviceNamespace;
import hometree.tree.name.TreePaths;
import hometree.tree.page.PageSource;
import hometree.tree.page.RowListSource;
import hometree.tree.structure.FolderRecord;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds and describes the annotations of one state that no entry shows. */
public final class MissingEntries {
  /** A missing record takes microseconds, so this many are worth handing to another thread. */
  private static final int RECORDS_PER_BLOCK = 2048;

  /** Covers the arrays in which the missing records are sorted. */
  private static final long BYTES_PER_CANDIDATE = 20;

  /** Covers the keys and matches of one entry in {@link Suggestions}. */
  private static final long BYTES_PER_SUBJECT = 3584;

  private final TreeState state;
  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final boolean isForGuest;

  public MissingEntries(TreeState state) {
    this(state, /* isForGuest= */ false);
  }

  MissingEntries(TreeState state, boolean isForGuest) {
    this.isForGuest = isForGuest;
    this.state = state;
    this.snapshot = state.snapshot;
    this.table = state.table;
  }

  /** Returns the missing entries that {@code query} selects, by ID. */
  PageSource<MissingEntry> openSource(MissingQuery query) {
    String folderPath = query.folderPath();
    List<Id> folders = folderPath == null ? null : findFolderIds(folderPath);
    RoaringBitmap candidates =
        folders == null ? state.annotations.computeAllCandidates() : findLinkedRecords(folders);
    return new RowListSource<>(
        (int[] page) -> preparePage(query, page),
        ResourceBudget.PROCESS
            .getReportPool()
            .computeResult(
                BYTES_PER_CANDIDATE * candidates.getLongCardinality(),
                () -> findMissingRows(candidates.toArray(), folders, query.sourcePath())));
  }

  private int[] findMissingRows(
      int[] records, @Nullable List<Id> folders, @Nullable String sourcePath) {
    // Several blocks may find one component.
    RoaringBitmap found = new RoaringBitmap();
    IntConsumer addRow =
        row -> {
          synchronized (found) {
            found.add(table.getRecord(row));
          }
        };

    ParallelBlocks.processRange(
        state.getColumns().getExecutor(),
        0,
        records.length,
        RECORDS_PER_BLOCK,
        () ->
            (from, to) ->
                forEachMissingRow(Arrays.copyOfRange(records, from, to), folders, addRow));
    // Records are mostly in the order of their IDs, and a merge sort exploits that.
    IntArrayList missingRecords = IntArrayList.wrap(found.toArray());
    missingRecords.sort((int a, int b) -> table.getRecordId(a).compareTo(table.getRecordId(b)));
    return missingRecords
        .intStream()
        .map(snapshot::findRow)
        .filter(row -> wasWithin(row, sourcePath))
        .toArray();
  }

  private Function<int[], List<MissingEntry>> preparePage(MissingQuery query, int[] page) {
    int[] subjectRows = query.includesSuggestions() ? page : new int[0];
    Suggestions.Results suggestions =
        ResourceBudget.PROCESS
            .getReportPool()
            .computeResult(
                BYTES_PER_SUBJECT * subjectRows.length,
                () ->
                    new Suggestions(
                            state,
                            query,
                            Arrays.stream(subjectRows)
                                .mapToObj(this::findSubject)
                                .filter(Objects::nonNull)
                                .toList())
                        .collectResults(this::streamSubjects));

    return rows ->
        Arrays.stream(rows)
            .mapToObj(row -> describeEntry(row, suggestions.listSuggestions(row)))
            .toList();
  }

  /** Returns the missing entries with a member whose anchor {@code anchorTest} accepts. */
  private Stream<Suggestions.Subject> streamSubjects(Predicate<Anchor> anchorTest) {
    RoaringBitmap records = new RoaringBitmap();
    for (int record : state.annotations.computeAllCandidates()) {
      int row = snapshot.findRow(record);
      Anchor anchor =
          row == RecordTable.NONE || state.isShown(row)
              ? null
              : Anchor.findLatest(snapshot, getId(row));
      if (anchor != null && anchorTest.test(anchor)) {
        records.add(record);
      }
    }
    RoaringBitmap rows = new RoaringBitmap();
    forEachMissingRow(records.toArray(), null, rows::add);
    return rows.stream().mapToObj(this::findSubject).filter(Objects::nonNull);
  }

  private boolean wasWithin(int row, @Nullable String path) {
    if (path == null) {
      return true;
    }
    Suggestions.Subject subject = findSubject(row);
    return subject != null && Suggestions.isWithin(subject.lastPath(), path);
  }

  /** Describes the entry in {@code row}, or else the first member that has an anchor. */
  private Suggestions.@Nullable Subject findSubject(int row) {
    List<Id> members = new ArrayList<>(Component.of(snapshot, getId(row)).listMembers());
    members.addFirst(getId(row));
    for (Id member : members) {
      Anchor anchor = Anchor.findLatest(snapshot, member);
      if (anchor != null) {
        return new Suggestions.Subject(row, member, anchor, formatPath(anchor));
      }
    }
    return null;
  }

  /** Visits the last member of each missing component that has one of {@code records}. */
  private void forEachMissingRow(int[] records, @Nullable List<Id> folders, IntConsumer action) {
    Component.forEachComponent(
        snapshot,
        RoaringBitmap.bitmapOf(
            Arrays.stream(records)
                .filter(record -> !state.isShown(snapshot.findRow(record)))
                .toArray()),
        component -> {
          if (listMissingLeaves(component).stream()
              .anyMatch(leaf -> folders == null || folders.contains(leaf.body().parent()))) {
            action.accept(findLastShownRow(component));
          }
        });
  }

  /** Returns the member that left the tree last, by its deletion or the removal of its volume. */
  private int findLastShownRow(Component component) {
    int lastRow = component.findLastRow();
    if (snapshot.isLive(lastRow)) {
      return lastRow;
    }
    Revision deletion = table.readWinner(lastRow);
    int row = component.findPrimaryRow(member -> isVolumeRemovedAfter(member, deletion));
    return row == NONE ? lastRow : row;
  }

  private boolean isVolumeRemovedAfter(int row, Revision deletion) {
    Anchor anchor = snapshot.isLive(row) ? Anchor.describeEntry(snapshot, getId(row)) : null;
    Revision removal =
        anchor == null
            ? null
            : snapshot.findWinner(new RecordKey(anchor.getVolume(), Fields.RETIRED));
    return removal != null && removal.compareTo(deletion) > 0;
  }

  /** Returns the leaves of {@code component} that no entry shows, greatest first in each field. */
  public List<Revision> listMissingLeaves(Component component) {
    if (component.streamMemberRows().anyMatch(state::isShown)
        || state.isWithheld(component, isForGuest)) {
      return List.of();
    }
    boolean isAlias =
        component
            .streamMemberRows()
            .anyMatch(row -> Identities.isAlias(state, table.getRecord(row)));
    return component.readAnnotations().values().stream()
        .flatMap(annotation ->
            isAlias
                ? streamUntransferredLeaves(annotation)
                : annotation.leaves().stream().filter(leaf -> !leaf.body().deleted()))
        .filter(leaf -> leaf.body().parent().isNone() || state.folders.isLive(leaf.body().parent()))
        .toList();
  }

  /** Returns the path that {@code anchor} describes, also on a volume that was removed. */
  public String formatPath(Anchor anchor) {
    DeviceNamespace.VolumeNode node = state.namespace.volumes().get(anchor.getVolume());
    Volume volume = state.household.volumes().get(anchor.getVolume());
    if (node == null && volume != null) {
      String device =
          volume.portable() ? volume.name() : state.household.getDeviceName(volume.host());
      node = new DeviceNamespace.VolumeNode(anchor.getVolume(), volume.name(), volume, device);
    }
    return TreePaths.joinPath(
        node == null ? TreePaths.LOST : node.getPath(), Names.decodeName(anchor.getPath()));
  }

  /** Returns the values, and the winning removal, that no target of an alias has ever had. */
  private Stream<Revision> streamUntransferredLeaves(RecordState annotation) {
    RecordKey key = annotation.key();
    Set<Body> targetBodies = new HashSet<>();
    Set<Id> visited = new HashSet<>(Set.of(key.subject()));
    for (Id target = Edges.findAliasTarget(snapshot, key.subject());
        target != null && visited.add(target);
        target = Edges.findAliasTarget(snapshot, target)) {
      RecordState copy = snapshot.findState(new RecordKey(target, key.field()));
      if (copy != null) {
        copy.leaves().forEach(revision -> targetBodies.add(revision.body()));
        copy.history().forEach(revision -> targetBodies.add(revision.body()));
      }
    }
    return annotation.leaves().stream()
        .filter(leaf -> !targetBodies.contains(leaf.body()))
        .filter(leaf ->
            !leaf.body().deleted()
                || (leaf.equals(annotation.winner()) && !targetBodies.isEmpty()));
  }

  private List<Id> findFolderIds(String path) {
    return new Navigator(state, false).resolvePath(path) instanceof Location.OfFolder folder
        ? folder.node().records.stream().map(FolderRecord::id).toList()
        : List.of();
  }

  private RoaringBitmap findLinkedRecords(List<Id> folders) {
    RoaringBitmap records = new RoaringBitmap();
    for (Id folder : folders) {
      state
          .links
          .streamRows(table, folder)
          .forEach(link -> records.add(table.getParentRecord(link)));
    }
    return records;
  }

  private MissingEntry describeEntry(int row, List<Suggestion> suggestions) {
    Id id = getId(row);
    Component component = Component.of(snapshot, id);
    Suggestions.Subject subject = findSubject(row);
    Anchor anchor = subject == null ? null : subject.anchor();
    int successor = Identities.findDiskEntry(state, id);
    MissingEntry.Reason reason =
        snapshot.isLive(row)
            ? MissingEntry.Reason.VOLUME_REMOVED
            : Exclusions.hasMark(snapshot, id)
                ? MissingEntry.Reason.NOT_SHARED
                : MissingEntry.Reason.DELETED;
    return new MissingEntry(
        id,
        table.getType(row),
        successor == NONE ? reason : MissingEntry.Reason.NOT_TRANSFERRED,
        anchor == null ? null : formatPath(anchor),
        anchor,
        successor == NONE ? null : new CanonicalPaths(state, successor).getPath(successor),
        new Inspector(state)
            .describeRevisions(Component.selectDistinctValues(listMissingLeaves(component))),
        successor == NONE ? suggestions : List.of());
  }

  private Id getId(int row) {
    return table.getRecordId(table.getRecord(row));
  }
}

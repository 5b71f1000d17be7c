package hometree.tree.identity;

import static hometree.index.RecordTable.NONE;

import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.SalvagedEdits;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.model.Volume;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** The IDs that edges connect in one snapshot, and their shared annotations. Immutable. */
public final class Component {
  /** No device writes an edge that it knows to make a component larger. */
  public static final int MAX_MEMBERS = 256;

  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private final IntArrayList records = new IntArrayList(1);
  private final IntArrayList annotationRows = new IntArrayList();

  /** The rows of both halves of each edge. */
  private final IntArrayList edgeRows = new IntArrayList();

  private final List<Revision> rejectedEdges = new ArrayList<>();
  private final List<Revision> withdrawnEdges = new ArrayList<>();

  private Component(ReplicaSnapshot snapshot, int firstRecord) {
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    if (firstRecord == NONE) {
      return;
    }
    IntSet visitedRecords = new IntOpenHashSet(1);
    visitedRecords.add(firstRecord);
    records.add(firstRecord);
    for (int index = 0; index < records.size(); index++) {
      snapshot.forEachProperty(records.getInt(index), row -> addProperty(row, visitedRecords));
    }
  }

  /** Returns the component of the disk entry {@code id}; an unknown ID gives an empty one. */
  public static Component of(ReplicaSnapshot snapshot, Id id) {
    return new Component(snapshot, snapshot.getTable().findRecord(id));
  }

  public static Component ofRecord(ReplicaSnapshot snapshot, int record) {
    return new Component(snapshot, record);
  }

  /** Visits once each component that contains one of {@code records}. */
  public static void forEachComponent(
      ReplicaSnapshot snapshot, RoaringBitmap records, Consumer<Component> action) {
    RoaringBitmap visitedRecords = new RoaringBitmap();
    for (int record : records) {
      if (!visitedRecords.contains(record)) {
        Component component = ofRecord(snapshot, record);
        component.records.forEach(visitedRecords::add);
        action.accept(component);
      }
    }
  }

  /** Returns the first of {@code leaves} for each combination of field and body. */
  public static List<Revision> selectDistinctValues(List<Revision> leaves) {
    Map<Map.Entry<String, Body>, Revision> firstLeaves = new LinkedHashMap<>();
    leaves.forEach(
        leaf -> firstLeaves.putIfAbsent(Map.entry(leaf.key().field(), leaf.body()), leaf));
    return List.copyOf(firstLeaves.values());
  }

  public int getMemberCount() {
    return records.size();
  }

  /** Returns the number of annotation records of all members, removals included. */
  public int getAnnotationRecordCount() {
    return annotationRows.size();
  }

  /** Returns the IDs of the members, deleted ones included, in ascending order. */
  public List<Id> listMembers() {
    return records.intStream().mapToObj(table::getRecordId).sorted().toList();
  }

  /** Returns the members that are not deleted, also on retired volumes, in ascending order. */
  public List<Id> listLiveMembers() {
    return streamMemberRows()
        .filter(snapshot::isLive)
        .mapToObj(row -> table.getRecordId(table.getRecord(row)))
        .sorted()
        .toList();
  }

  /** Returns the current row of each member, deleted or not, in no order. */
  public IntStream streamMemberRows() {
    return records.intStream().map(snapshot::findRow).filter(row -> row != NONE);
  }

  /**
   * Returns the row of the member that was revised last. A deletion that a provisional edge names
   * precedes that edge's target, whatever their clocks say.
   */
  public int findLastRow() {
    List<Id> sourceRevisions =
        listProvisionalEdges().stream().map(half -> half.body().contentVersion()).toList();
    return streamMemberRows()
        .boxed()
        .max(
            Comparator.comparing((Integer row) ->
                    !(table.isDeleted(row) && sourceRevisions.contains(table.getRevisionId(row))))
                .thenComparing(table::readWinner))
        .orElseThrow();
  }

  /**
   * Returns the row of the member that stands for the component, or NONE if {@code rowTest} accepts
   * no member. Those of retired devices come last. One that a person has annotated precedes the
   * others, and then the one recorded last does, so that a moved or restored file precedes its
   * older backup.
   */
  public int findPrimaryRow(IntPredicate rowTest) {
    return streamMemberRows()
        .filter(rowTest)
        .boxed()
        .max(
            Comparator.comparing((Integer row) -> !isOnRetiredDevice(row))
                .thenComparing(this::holdsAnnotation)
                .thenComparing(table::readWinner))
        .orElse(NONE);
  }

  public boolean containsMember(Id id) {
    return records.contains(table.findRecord(id));
  }

  /** Returns whether an annotation has a value, as its winner or as an open conflict. */
  public boolean isAnnotated() {
    return annotationRows
        .intStream()
        .anyMatch(row ->
            !isDeleted(row)
                || (table.hasLosers(row)
                    && snapshot.omitSupersededLeaves(readState(row)).leaves().stream()
                        .anyMatch(leaf -> !leaf.body().deleted())));
  }

  /**
   * Returns the leaves and history of each annotation by field, joined over all members and without
   * markers. A winner may be a removal.
   */
  public SortedMap<String, RecordState> readAnnotations() {
    Map<String, List<Revision>> leaves = new HashMap<>();
    Map<String, List<Revision>> history = new HashMap<>();
    for (int row : annotationRows) {
      RecordState state = readState(row);
      groupByField(state.leaves(), leaves);
      groupByField(state.history(), history);
    }
    SortedMap<String, RecordState> states = new TreeMap<>();
    leaves.forEach((field, revisions) ->
        states.put(
            field,
            snapshot.omitSupersededLeaves(
                RecordState.normalize(revisions, history.getOrDefault(field, List.of())))));
    return states;
  }

  /** Returns the row that holds the value of the annotation {@code field}, or NONE if unset. */
  public int findValueRow(String field) {
    int winner = NONE;
    for (int row : annotationRows) {
      if (getField(row).equals(field) && !hasOnlyMarkers(row)) {
        winner = winner == NONE ? row : selectWinner(winner, row);
      }
    }
    return winner == NONE || table.isDeleted(winner) ? NONE : winner;
  }

  /** Visits the {@link #findValueRow} of each set annotation that {@code fieldTest} accepts. */
  public void forEachValueRow(Predicate<String> fieldTest, IntConsumer action) {
    Map<String, Integer> winners = new HashMap<>();
    for (int row : annotationRows) {
      String field = getField(row);
      if (fieldTest.test(field) && !hasOnlyMarkers(row)) {
        winners.merge(field, row, this::selectWinner);
      }
    }
    for (int row : winners.values()) {
      if (!table.isDeleted(row)) {
        action.accept(row);
      }
    }
  }

  /** Returns whether the last edit of an annotation record of any member is a removal. */
  public boolean hasRemoval() {
    return annotationRows.intStream().anyMatch(this::isDeleted);
  }

  /** Returns the fields whose winners, removals included, differ here and in {@code other}. */
  public List<String> listDifferingFields(Component other) {
    Map<String, RecordState> otherAnnotations = other.readAnnotations();
    List<String> fields = new ArrayList<>();
    readAnnotations()
        .forEach((field, annotation) -> {
          RecordState otherAnnotation = otherAnnotations.get(field);
          if (otherAnnotation != null
              && !otherAnnotation.winner().body().equals(annotation.winner().body())) {
            fields.add(field);
          }
        });
    return fields;
  }

  public boolean hasRejectedEdge() {
    return !rejectedEdges.isEmpty();
  }

  /** Returns the members' halves of the rejected edges; {@link Body#parent} is the other entry. */
  public List<Revision> listRejectedEdges() {
    return List.copyOf(rejectedEdges);
  }

  /** As {@link #listRejectedEdges}, for the edges that a scanner has withdrawn. */
  public List<Revision> listWithdrawnEdges() {
    return List.copyOf(withdrawnEdges);
  }

  /** Returns the targets' halves of the provisional edges; {@link Body#parent} is the source. */
  public List<Revision> listProvisionalEdges() {
    return edgeRows
        .intStream()
        .filter(row -> Edges.isProvisional(table.readLeaves(row)))
        .mapToObj(table::readWinner)
        .toList();
  }

  /**
   * Returns whether a person's edit has relied on the edge between {@code member} and {@code
   * neighbor}: it is stored on the other side, or has superseded the only value of that side.
   */
  public boolean hasEditAcrossEdge(Id member, Id neighbor) {
    Set<Id> side = new HashSet<>();
    listPartsWithout(member).stream().filter(part -> part.contains(neighbor)).forEach(side::addAll);
    Set<Map.Entry<String, Boolean>> markedFields = new HashSet<>();
    Set<Map.Entry<String, Boolean>> heldFields = new HashSet<>();
    for (int row : annotationRows) {
      for (Revision leaf : readState(row).leaves()) {
        (leaf.body().isMarker() ? markedFields : heldFields)
            .add(Map.entry(leaf.key().field(), side.contains(leaf.key().subject())));
      }
    }
    return !heldFields.containsAll(markedFields)
        || streamOrigins()
            .filter(origin -> containsMember(origin.body().parent()))
            .anyMatch(origin ->
                side.contains(origin.key().subject()) != side.contains(origin.body().parent()));
  }

  /**
   * Returns whether a member stores an edit that a person made on a member of {@code other}, or one
   * that has superseded the only value of {@code other}.
   */
  public boolean storesEditOf(Component other) {
    List<Revision> otherLeaves = other.streamAnnotationLeaves().toList();
    return streamOrigins().anyMatch(origin -> other.containsMember(origin.body().parent()))
        || otherLeaves.stream()
            .filter(marker ->
                otherLeaves.stream()
                    .filter(leaf -> leaf.key().field().equals(marker.key().field()))
                    .allMatch(leaf -> leaf.body().isMarker()))
            .anyMatch(this::storesEditWithMarker);
  }

  private Stream<Revision> streamAnnotationLeaves() {
    return annotationRows.intStream().boxed().flatMap(row -> readState(row).leaves().stream());
  }

  /** An edit follows its markers in one stream. */
  private boolean storesEditWithMarker(Revision marker) {
    return annotationRows
        .intStream()
        .boxed()
        .flatMap(row -> readState(row).streamRevisions())
        .anyMatch(edit ->
            !edit.body().isMarker()
                && edit.key().field().equals(marker.key().field())
                && edit.id().stream() == marker.id().stream()
                && edit.id().sequence() > marker.id().sequence());
  }

  /** Returns whether a person has rejected an edge between this component and {@code other}. */
  public boolean isDetachedFrom(Component other) {
    return rejectedEdges.stream().anyMatch(half -> other.containsMember(half.body().parent()))
        || other.rejectedEdges.stream().anyMatch(half -> containsMember(half.body().parent()));
  }

  /** Returns the members that an edge joins directly to {@code member}, in ascending order. */
  public List<Id> listNeighbors(Id member) {
    return edgeRows
        .intStream()
        .filter(row -> table.getRecordId(table.getRecord(row)).equals(member))
        .mapToObj(row -> table.readWinner(row).body().parent())
        .sorted()
        .toList();
  }

  /** Returns the sets of members that stay connected without the edges of {@code member}. */
  List<List<Id>> listPartsWithout(Id member) {
    List<List<Id>> parts = new ArrayList<>();
    Set<Id> visited = new HashSet<>(Set.of(member));
    for (Id neighbor : listNeighbors(member)) {
      if (visited.add(neighbor)) {
        List<Id> part = new ArrayList<>(List.of(neighbor));
        for (int index = 0; index < part.size(); index++) {
          listNeighbors(part.get(index)).stream().filter(visited::add).forEach(part::add);
        }
        parts.add(part);
      }
    }
    return parts;
  }

  /** Returns the revisions without which a replica would see a smaller component. */
  List<Id> listEdgeRevisions() {
    return edgeRows.intStream().mapToObj(table::getRevisionId).toList();
  }

  private Stream<Revision> streamOrigins() {
    return annotationRows
        .intStream()
        .mapToObj(row -> table.readWinner(row).key())
        .flatMap(annotation -> EditOrigins.streamOrigins(snapshot, annotation));
  }

  private boolean isOnRetiredDevice(int memberRow) {
    Household household = snapshot.getHousehold();
    Anchor anchor =
        household.retiredDevices().isEmpty()
            ? null
            : Anchor.describeEntry(snapshot, table.getRecordId(table.getRecord(memberRow)));
    Volume volume = anchor == null ? null : household.volumes().get(anchor.getVolume());
    return volume != null
        && !volume.portable()
        && household.retiredDevices().contains(volume.host());
  }

  private boolean holdsAnnotation(int memberRow) {
    int record = table.getRecord(memberRow);
    return annotationRows.intStream().anyMatch(row -> table.getParentRecord(row) == record);
  }

  private void addProperty(int row, IntSet visitedRecords) {
    String field = getField(row);
    if (Fields.isAnnotation(field)) {
      annotationRows.add(row);
    } else if (field.startsWith(Fields.EDGE_PREFIX)) {
      followEdge(row, visitedRecords);
    }
  }

  private void followEdge(int row, IntSet visitedRecords) {
    Revision half = table.readWinner(row);
    Id neighbor = half.body().parent();
    RecordKey key = half.key();
    int reverseRow = snapshot.findRow(Edges.createKey(neighbor, key.subject()));
    if (isRejected(row) || (reverseRow != NONE && isRejected(reverseRow))) {
      rejectedEdges.add(half);
    } else if (reverseRow != NONE && !(hasValue(row) && hasValue(reverseRow))) {
      withdrawnEdges.add(half);
    } else if (reverseRow != NONE) {
      edgeRows.add(row);
      int record = table.findRecord(neighbor);
      if (visitedRecords.add(record)) {
        records.add(record);
      }
    }
  }

  /** A rejection prevails over a concurrent edge, whichever is the record's winner. */
  private boolean isRejected(int edgeRow) {
    return (table.isDeleted(edgeRow) || table.hasLosers(edgeRow))
        && Edges.hasRejection(table.readLeaves(edgeRow));
  }

  private boolean hasValue(int edgeRow) {
    return !table.isDeleted(edgeRow) || Edges.hasValue(table.readLeaves(edgeRow));
  }

  /** Returns the annotation record {@code row} without what a salvaged marker has superseded. */
  private RecordState readState(int row) {
    return SalvagedEdits.applyMarkers(snapshot, table.readState(row));
  }

  /** Returns whether salvaged markers have superseded every value in {@code row}. */
  private boolean hasOnlyMarkers(int row) {
    return table.hasLosers(row) && readState(row).winner().body().isMarker();
  }

  private boolean isDeleted(int row) {
    return table.isDeleted(row) || hasOnlyMarkers(row);
  }

  private int selectWinner(int row, int otherRow) {
    return table.readWinner(row).compareTo(table.readWinner(otherRow)) > 0 ? row : otherRow;
  }

  private String getField(int row) {
    return table.getField(table.getRecord(row));
  }

  private static void groupByField(List<Revision> revisions, Map<String, List<Revision>> groups) {
    for (Revision revision : revisions) {
      if (!revision.body().isMarker()) {
        groups.computeIfAbsent(revision.key().field(), _ -> new ArrayList<>()).add(revision);
      }
    }
  }
}

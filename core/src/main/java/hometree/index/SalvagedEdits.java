package hometree.index;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.VersionVector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Relates salvaged revisions to their originals. A device that salvages an edit from its damaged
 * log writes a <i>copy</i> under a new ID, and cannot know whether an absent peer has the original.
 * See {@code journal/salvaged-edits.md}.
 */
public final class SalvagedEdits {
  /** Finding a property takes time linear in the number of its subject's properties. */
  private static final int MAX_COPIES_PER_PROPERTY = 1024;

  private SalvagedEdits() {}

  /** Returns the key of the property of {@code subject} that names the original of {@code copy}. */
  public static RecordKey createKey(Id subject, Id copy) {
    return new RecordKey(subject, Fields.SALVAGED_PREFIX + copy);
  }

  /** Returns the key whose existence says that a salvaged edit superseded {@code parent}. */
  public static RecordKey createSupersededKey(Id subject, Id parent) {
    return new RecordKey(subject, Fields.SUPERSEDED_PREFIX + parent);
  }

  /**
   * Passes {@code writer} the properties of {@code subject} that name {@code originals}, by copy.
   */
  public static void writeProvenance(
      Id subject, Map<Id, Id> originals, BiConsumer<RecordKey, Body> writer) {
    originals.entrySet().stream()
        .gather(Gatherers.windowFixed(MAX_COPIES_PER_PROPERTY))
        .forEach(pairs ->
            writer.accept(createKey(subject, pairs.getFirst().getKey()), encodeProvenance(pairs)));
  }

  /**
   * Stores the first original as two numbers, because replicas wait for every ID in a change, and
   * the other pairs of a copy and its original as data.
   */
  private static Body encodeProvenance(List<Map.Entry<Id, Id>> pairs) {
    ByteWriter data = new ByteWriter();
    pairs.stream().skip(1).forEach(pair -> data.writeId(pair.getKey()).writeId(pair.getValue()));
    Id copy = pairs.getFirst().getKey();
    Id original = pairs.getFirst().getValue();
    return new Body(
        RecordType.PROPERTY,
        false,
        Id.NONE,
        data.toByteArray(),
        original.sequence(),
        original.stream(),
        Body.NO_DATE,
        copy);
  }

  /** Returns the original of each copy that a property of {@code subject} describes. */
  public static Map<Id, Id> readOriginals(ReplicaSnapshot snapshot, Id subject) {
    RecordTable table = snapshot.getTable();
    Map<Id, Id> originals = new HashMap<>();
    snapshot.forEachProperty(
        table.findRecord(subject),
        row -> {
          if (table.getField(table.getRecord(row)).startsWith(Fields.SALVAGED_PREFIX)
              && !table.isDeleted(row)) {
            Body body = table.readWinner(row).body();
            originals.put(body.contentVersion(), new Id(body.modifiedMillis(), body.size()));
            for (ByteReader reader = new ByteReader(body.data()); reader.hasRemaining(); ) {
              originals.put(reader.readId(), reader.readId());
            }
          }
        });
    return originals;
  }

  /** Returns the original of each unmerged copy of a folder, if {@code snapshot} has both. */
  public static Map<Id, Id> readOriginalFolders(ReplicaSnapshot snapshot) {
    Map<Id, Id> folders = new TreeMap<>(readOriginals(snapshot, Id.NONE));
    folders
        .entrySet()
        .removeIf(
            pair -> !isFolder(snapshot, pair.getKey()) || !isFolder(snapshot, pair.getValue()));
    return folders;
  }

  private static boolean isFolder(ReplicaSnapshot snapshot, Id id) {
    int row = snapshot.findRow(RecordKey.ofEntity(id));
    return row != RecordTable.NONE && snapshot.getTable().getType(row) == RecordType.FOLDER;
  }

  /** Returns whether {@code vector} covers {@code revision} of {@code subject}, or a duplicate. */
  public static boolean isCovered(
      ReplicaSnapshot snapshot, VersionVector vector, Id subject, Id revision) {
    return vector.covers(revision)
        || streamDuplicates(snapshot, subject, revision).anyMatch(vector::covers)
        || DeliveredEdits.isDuplicateCovered(snapshot, vector, subject, revision);
  }

  /** Returns whether {@code folder} is a copy that has been merged into its original. */
  public static boolean isMergedCopy(ReplicaSnapshot snapshot, Id folder) {
    Revision provenance = snapshot.findWinner(createKey(Id.NONE, folder));
    return provenance != null && provenance.body().deleted();
  }

  /** Returns the leaves of {@code state} whose duplicate, salvaged or delivered, is superseded. */
  static List<Revision> findSupersededDuplicates(ReplicaSnapshot snapshot, RecordState state) {
    List<Revision> redelivered = DeliveredEdits.findSupersededDuplicates(snapshot, state);
    return state.leaves().stream()
        .filter(leaf ->
            redelivered.contains(leaf)
                || state.history().stream()
                    .anyMatch(other -> isSameEdit(snapshot, state, leaf, other))
                || hasSupersededDuplicate(snapshot, state, leaf))
        .toList();
  }

  /** Returns {@link #findSupersededDuplicates} and the leaves that a salvaged edit superseded. */
  static List<Revision> findSupersededLeaves(ReplicaSnapshot snapshot, RecordState state) {
    List<Revision> duplicates = findSupersededDuplicates(snapshot, state);
    return state.leaves().stream()
        .filter(leaf ->
            duplicates.contains(leaf)
                || streamSubjects(state)
                    .anyMatch(subject -> isParentOfSalvagedEdit(snapshot, subject, leaf)))
        .toList();
  }

  /**
   * Returns {@code state} without the leaves that a salvaged edit superseded, if it has a marker. A
   * marker loses to every value, so one of them would otherwise be the winner.
   */
  public static RecordState applyMarkers(ReplicaSnapshot snapshot, RecordState state) {
    if (!state.leaves().getLast().body().isMarker() || state.winner().body().isMarker()) {
      return state;
    }
    List<Revision> superseded = findSupersededLeaves(snapshot, state);
    return new RecordState(
        state.leaves().stream()
            .filter(leaf -> leaf.body().isMarker() || !superseded.contains(leaf))
            .toList(),
        state.history());
  }

  /** The state of a component can hold an entry's revisions and their copies on a substitute. */
  private static Stream<Id> streamSubjects(RecordState state) {
    return state.streamRevisions().map(revision -> revision.key().subject()).distinct();
  }

  private static boolean isParentOfSalvagedEdit(
      ReplicaSnapshot snapshot, Id subject, Revision leaf) {
    return Stream.concat(Stream.of(leaf.id()), streamDuplicates(snapshot, subject, leaf.id()))
        .anyMatch(id -> snapshot.findRow(createSupersededKey(subject, id)) != RecordTable.NONE);
  }

  private static boolean hasSupersededDuplicate(
      ReplicaSnapshot snapshot, RecordState state, Revision leaf) {
    return streamSubjects(state)
        .flatMap(subject -> streamDuplicates(snapshot, subject, leaf.id()))
        .filter(snapshot::covers)
        .anyMatch(
            duplicate -> state.leaves().stream().map(Revision::id).noneMatch(duplicate::equals));
  }

  /** Returns the original and the copies of {@code revision}. */
  private static Stream<Id> streamDuplicates(ReplicaSnapshot snapshot, Id subject, Id revision) {
    return readOriginals(snapshot, subject).entrySet().stream()
        .filter(pair -> pair.getKey().equals(revision) || pair.getValue().equals(revision))
        .map(pair -> pair.getKey().equals(revision) ? pair.getValue() : pair.getKey());
  }

  /**
   * Recognizes a copy that no provenance property relates to its original. A device's distinct
   * edits of one record have increasing timestamps, unless it was restored between them.
   */
  private static boolean isSameEdit(
      ReplicaSnapshot snapshot, RecordState state, Revision revision, Revision other) {
    return revision.timestamp() == other.timestamp()
        && revision.key().equals(other.key())
        && revision.body().equals(other.body())
        && snapshot.getAuthor(revision.id()).equals(snapshot.getAuthor(other.id()))
        && !mayBeRepeatedEdit(snapshot, state, revision, other);
  }

  /**
   * Returns whether a person may have made both revisions. If a parent is ahead of the clock, the
   * timestamp is the parent's plus 1, so an edit that is repeated after a restore gets it again.
   */
  private static boolean mayBeRepeatedEdit(
      ReplicaSnapshot snapshot, RecordState state, Revision revision, Revision other) {
    return Fields.isVisible(revision.key().field())
        && !revision.body().type().isDiskEntry()
        && state.history().stream()
            .anyMatch(parent -> parent.timestamp() == revision.timestamp() - 1)
        && readOriginals(snapshot, revision.key().subject()).keySet().stream()
            .noneMatch(copy -> copy.equals(revision.id()) || copy.equals(other.id()));
  }
}

package hometree.replica;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.SalvagedEdits;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves the annotations of a {@link Salvager}'s substitute to the original entry, once a peer has
 * supplied that. A substitute with an anchor and a value is left to the scanner, unless the
 * originals of all its annotations have arrived. One with an edge has been attached.
 */
final class SubstituteMerger {
  private SubstituteMerger() {}

  /** Returns, by substitute of {@code device}, the original entry that is due its annotations. */
  static Map<Id, Id> findMergeableSubstitutes(ReplicaSnapshot snapshot, DeviceId device) {
    Map<Id, Id> entries = new TreeMap<>(SalvagedEdits.readOriginals(snapshot, Id.NONE));
    entries
        .entrySet()
        .removeIf(pair ->
            !isDiskEntry(snapshot, pair.getValue())
                || !snapshot.getAuthor(pair.getKey()).equals(device)
                || !isDeleted(snapshot, pair.getKey())
                || !hasUnmatchableAnnotations(snapshot, pair.getKey()));
    return entries;
  }

  /** Merges substitutes until {@code transaction} has {@code maxChanges}, and returns how many. */
  static int mergeSubstitutes(Transaction transaction, DeviceId device, int maxChanges) {
    int mergedCount = 0;
    for (var pair : findMergeableSubstitutes(transaction.getSnapshot(), device).entrySet()) {
      mergeSubstitute(transaction, pair.getKey(), pair.getValue());
      mergedCount++;
      if (transaction.getChanges().size() >= maxChanges) {
        break;
      }
    }
    return mergedCount;
  }

  private static void mergeSubstitute(Transaction transaction, Id substitute, Id entry) {
    ReplicaSnapshot snapshot = transaction.getSnapshot();
    List<Revision> leaves = readLeaves(snapshot, substitute, Fields::isAnnotation);
    Map<Id, Id> originals = SalvagedEdits.readOriginals(snapshot, substitute);
    List<Id> superseded = listSupersededRevisions(snapshot, substitute, leaves);
    writeMissingAnchor(transaction, entry);
    Map<Id, Id> provenance = new LinkedHashMap<>();
    for (Revision leaf : leaves) {
      Id original = originals.get(leaf.id());
      if (original == null || !snapshot.covers(original)) {
        RecordKey key = new RecordKey(entry, leaf.key().field());
        Id copy = transaction.putSalvaged(key, leaf.body(), leaf.timestamp(), superseded);
        if (original != null) {
          provenance.put(copy, original);
        }
      }
    }
    SalvagedEdits.writeProvenance(entry, provenance, transaction::put);
    superseded.stream()
        .filter(id -> !snapshot.covers(id))
        .forEach(
            id -> transaction.put(SalvagedEdits.createSupersededKey(entry, id), Body.ofText("")));
    leaves.stream()
        .map(Revision::key)
        .distinct()
        .forEach(key -> transaction.putResolved(key, Body.MARKER));
  }

  /** Returns the revisions on the original entry that {@code leaves} have superseded. */
  private static List<Id> listSupersededRevisions(
      ReplicaSnapshot snapshot, Id substitute, List<Revision> leaves) {
    Map<Id, Id> originals = new TreeMap<>(SalvagedEdits.readOriginals(snapshot, substitute));
    leaves.forEach(leaf -> originals.remove(leaf.id()));
    Stream<Id> damagedParents =
        readLeaves(snapshot, substitute, field -> field.startsWith(Fields.SUPERSEDED_PREFIX))
            .stream()
            .map(leaf -> Id.parse(leaf.key().field().substring(Fields.SUPERSEDED_PREFIX.length())));
    return Stream.concat(originals.values().stream(), damagedParents).distinct().toList();
  }

  private static void writeMissingAnchor(Transaction transaction, Id entry) {
    RecordKey key = new RecordKey(entry, Fields.ANCHOR);
    Body anchor = AnchorBodies.describeEntry(transaction.getSnapshot(), entry);
    if (anchor != null && transaction.findState(key) == null) {
      transaction.put(key, anchor);
    }
  }

  /** The scanner merges a live copy with its original, as any two entries with one path. */
  private static boolean isDeleted(ReplicaSnapshot snapshot, Id id) {
    int row = snapshot.findRow(RecordKey.ofEntity(id));
    return row != RecordTable.NONE && snapshot.getTable().isDeleted(row);
  }

  private static boolean isDiskEntry(ReplicaSnapshot snapshot, Id id) {
    int row = snapshot.findRow(RecordKey.ofEntity(id));
    return row != RecordTable.NONE && snapshot.getTable().getType(row).isDiskEntry();
  }

  private static boolean hasUnmatchableAnnotations(ReplicaSnapshot snapshot, Id substitute) {
    List<Revision> leaves = readLeaves(snapshot, substitute, Fields::isAnnotation);
    List<Body> annotations = leaves.stream().map(Revision::body).toList();
    return !annotations.stream().allMatch(Body::isMarker)
        && readLeaves(snapshot, substitute, field -> field.startsWith(Fields.EDGE_PREFIX)).isEmpty()
        && (annotations.stream().allMatch(Body::deleted)
            || readLeaves(snapshot, substitute, Fields.ANCHOR::equals).isEmpty()
            || hasAllOriginals(snapshot, substitute, leaves));
  }

  private static boolean hasAllOriginals(
      ReplicaSnapshot snapshot, Id substitute, List<Revision> leaves) {
    Map<Id, Id> originals = SalvagedEdits.readOriginals(snapshot, substitute);
    return leaves.stream()
        .map(leaf -> originals.get(leaf.id()))
        .allMatch(original -> original != null && snapshot.covers(original));
  }

  private static List<Revision> readLeaves(
      ReplicaSnapshot snapshot, Id subject, Predicate<String> fieldTest) {
    RecordTable table = snapshot.getTable();
    List<Revision> leaves = new ArrayList<>();
    snapshot.forEachProperty(
        table.findRecord(subject),
        row -> {
          if (fieldTest.test(table.getField(table.getRecord(row)))) {
            leaves.addAll(table.readLeaves(row));
          }
        });
    return leaves;
  }
}

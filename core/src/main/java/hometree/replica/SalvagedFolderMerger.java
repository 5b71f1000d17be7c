package hometree.replica;

import static java.util.Objects.requireNonNull;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.index.SalvagedEdits;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.VersionVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Merges the copy of a salvaged folder into its original, once a peer has supplied that. Edits that
 * only the copy has are written to the original with their timestamps, and the copy is deleted.
 */
final class SalvagedFolderMerger {
  private final Transaction transaction;
  private final ReplicaSnapshot snapshot;

  /** By the ID of a copied folder: the ID of its original. */
  private final Map<Id, Id> originalFolders;

  /** By the ID of a revision that refers to a copied folder: its equivalent in the original. */
  private final Map<Id, Id> equivalentRevisions = new HashMap<>();

  SalvagedFolderMerger(Transaction transaction, DeviceId device) {
    this.transaction = transaction;
    snapshot = transaction.getSnapshot();
    originalFolders = findMergeableFolders(snapshot, device);
  }

  /** Returns the folders that {@code device} copied and whose originals {@code snapshot} has. */
  static Map<Id, Id> findMergeableFolders(ReplicaSnapshot snapshot, DeviceId device) {
    Map<Id, Id> folders = SalvagedEdits.readOriginalFolders(snapshot);
    folders.keySet().removeIf(copy -> !snapshot.getAuthor(copy).equals(device));
    return folders;
  }

  /** Returns the number of merged folders. */
  int mergeFolders() {
    readAffectedRecords().forEach(this::mergeRecord);
    originalFolders.keySet().forEach(this::deleteCopy);
    return originalFolders.size();
  }

  /** Returns the copies with their properties, links and children; deletion vectors come last. */
  private List<RecordState> readAffectedRecords() {
    RecordTable table = snapshot.getTable();
    List<RecordState> states = new ArrayList<>();
    for (int record = 0; record < snapshot.getRecordCount(); record++) {
      int row = snapshot.findRow(record);
      if (row == RecordTable.NONE || table.getType(row).isDiskEntry()) {
        continue;
      }
      RecordKey key = new RecordKey(table.getRecordId(record), table.getField(record));
      if (!translateKey(key).equals(key)
          || originalFolders.containsKey(table.getRecordId(table.getParentRecord(row)))) {
        states.add(table.readState(row));
      }
    }
    states.removeIf(state -> state.key().field().startsWith(Fields.SALVAGED_PREFIX));
    states.sort(Comparator.comparing(state -> state.key().field().equals(Fields.DELETED_EDITS)));
    return states;
  }

  private RecordKey translateKey(RecordKey key) {
    return Salvager.translateKey(key, originalFolders);
  }

  private void mergeRecord(RecordState state) {
    RecordKey target = translateKey(state.key());
    Map<Id, Id> originals = SalvagedEdits.readOriginals(snapshot, findProvenanceSubject(state));
    originals.values().removeIf(original -> !snapshot.covers(original));
    equivalentRevisions.putAll(originals);
    if (target.equals(state.key())) {
      Revision child = state.winner();
      Body moved = Salvager.translateBody(child, originalFolders);
      equivalentRevisions.put(child.id(), transaction.put(target, moved));
      return;
    }
    equivalentRevisions.putAll(originalFolders);
    for (Revision leaf : state.leaves()) {
      if (!originals.containsKey(leaf.id())) {
        Body body = Salvager.translateBody(leaf, equivalentRevisions);
        equivalentRevisions.put(
            leaf.id(),
            transaction.putSalvaged(
                target, body, leaf.timestamp(), List.copyOf(originals.values())));
      }
    }
    if (state.key().field().startsWith(Fields.LINK_PREFIX)) {
      transaction.putResolved(state.key(), Body.ofTombstone(RecordType.PROPERTY));
    }
  }

  private Id findProvenanceSubject(RecordState state) {
    return Salvager.findLinkTarget(state.key(), originalFolders.keySet())
        .orElse(state.key().subject());
  }

  private void deleteCopy(Id copy) {
    RecordKey key = RecordKey.ofEntity(copy);
    VectorProperties.writeVector(
        transaction,
        new RecordKey(copy, Fields.DELETED_EDITS),
        VersionVector.of(equivalentRevisions.keySet()));
    transaction.putResolved(key, requireNonNull(snapshot.findWinner(key)).body().asDeleted());
    transaction.putResolved(
        SalvagedEdits.createKey(Id.NONE, copy), Body.ofTombstone(RecordType.PROPERTY));
  }
}

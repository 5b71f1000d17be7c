package hometree.node;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.replica.Futures;
import hometree.replica.Replica;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.LocalKey;
import hometree.sync.SyncEngine;
import hometree.tree.identity.Anchor;
import hometree.tree.identity.AnnotationWriter;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Writes the anchors of the unsynced annotations of version 0.1.0, which had none. It must precede
 * the first sync, which can reduce the record of a file that has moved to a bare tombstone.
 */
final class LegacyAnchors {
  static final byte[] DONE_KEY = LocalKey.ANCHORS_MIGRATED.getKey();
  private static final int ENTRIES_PER_TRANSACTION = 2048;

  private LegacyAnchors() {}

  static void writeAnchorsOnce(Replica replica, SyncEngine engine) {
    if (replica.getStore().get(DONE_KEY) != null) {
      return;
    }
    try {
      streamUnanchoredEntries(replica, Futures.awaitResult(engine.computeHeldByAll()))
          .gather(Gatherers.windowFixed(ENTRIES_PER_TRANSACTION))
          .forEach(ids -> writeAnchors(replica, ids));
      replica.getStore().write(List.of(new Mutation(DONE_KEY, new byte[] {1})), false);
    } catch (HometreeException e) {
      LoggerFactory.getLogger(LegacyAnchors.class)
          .warn("cannot write anchors until the next start: {}", e.getMessage());
    }
  }

  private static Stream<Id> streamUnanchoredEntries(Replica replica, VersionVector heldByAll) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    RecordTable table = snapshot.getTable();
    return IntStream.range(0, snapshot.getRowCount())
        .filter(row -> snapshot.isLive(row) && table.getType(row) == RecordType.PROPERTY)
        .<Revision>mapToObj(table::readWinner)
        .filter(value -> Fields.isAnnotation(value.key().field()) && !heldByAll.covers(value.id()))
        .filter(value -> snapshot.getAuthor(value.id()).equals(replica.getDeviceId()))
        .map(value -> value.key().subject())
        .distinct()
        .filter(id -> Anchor.findStored(snapshot, id) == null);
  }

  private static void writeAnchors(Replica replica, List<Id> ids) {
    replica.write(transaction -> {
      ids.forEach(id -> new AnnotationWriter(transaction, id).writeAnchor());
      return true;
    });
  }
}

package hometree.replica;

import hometree.index.ChangeRows;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.store.log.BaseResolver;
import hometree.store.log.Batch;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The bases of the changes of one commit. That of an entity's change is its only parent revision,
 * and that of an anchor is the entry as the snapshot has it. A receiver's result may differ from
 * the writer's after a concurrent change or damage, which the checksum of a stripped batch detects.
 */
final class SnapshotBases implements BaseResolver {
  private final ReplicaSnapshot snapshot;

  /** By their first ID: the changes of the earlier batches that the snapshot lacks. */
  private final NavigableMap<Id, ChangeRows> uncommittedChanges = new TreeMap<>();

  private final Map<Integer, AnchorBodies.DirectoryPath> directoryPaths = new ConcurrentHashMap<>();

  SnapshotBases(ReplicaSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  void addUncommittedRows(Batch batch, ChangeRows rows) {
    uncommittedChanges.put(batch.getFirst(), rows);
  }

  @Override
  public @Nullable Body findBase(RecordKey key, List<Id> parents) {
    try {
      if (key.isEntity()) {
        return parents.size() == 1 ? findParentBody(key, parents.getFirst()) : null;
      }
      return key.field().equals(Fields.ANCHOR)
          ? AnchorBodies.predictAnchor(snapshot, key.subject(), directoryPaths)
          : null;
    } catch (RuntimeException e) {
      // A commit needs no base, so it continues while the index is rebuilt.
      var _ = snapshot.getTable().reportDamage("the base of " + key + " cannot be read: " + e);
      return null;
    }
  }

  private @Nullable Body findParentBody(RecordKey key, Id parent) {
    Map.Entry<Id, ChangeRows> batch = uncommittedChanges.floorEntry(parent);
    if (batch != null && batch.getKey().stream() == parent.stream()) {
      long index = parent.sequence() - batch.getKey().sequence();
      if (index < batch.getValue().getChangeCount()) {
        return batch.getValue().readChange((int) index).revision().body();
      }
    }
    int row = snapshot.findRow(key);
    RecordTable table = snapshot.getTable();
    return row != RecordTable.NONE && table.getRevisionId(row).equals(parent)
        ? table.readUnverifiedBody(row)
        : null;
  }
}

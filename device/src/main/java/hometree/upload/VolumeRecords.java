package hometree.upload;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Id;
import hometree.model.RecordType;
import hometree.model.Revision;
import hometree.scan.disk.VolumePath;
import hometree.scan.record.PathResolver;
import hometree.scan.record.Records;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The records of one volume in one snapshot, by exact path. Not thread-safe. */
final class VolumeRecords {
  final ReplicaSnapshot snapshot;
  private final Id volume;
  private final PathResolver resolver;

  VolumeRecords(ReplicaSnapshot snapshot, Id volume) {
    this.snapshot = snapshot;
    this.volume = volume;
    resolver = new PathResolver(snapshot, volume);
  }

  /** Returns the winner of the file or directory {@code path}, or null. */
  @Nullable Revision findEntry(VolumePath path) {
    Id id = path.isRoot() ? volume : resolver.findRecord(path, RecordType.FILE);
    if (id == null) {
      id = resolver.findRecord(path, RecordType.DIRECTORY);
    }
    return id == null ? null : Records.findLiveWinner(snapshot, id);
  }

  /** Returns the record of the entry {@code path}, or NONE. */
  Id findId(VolumePath path) {
    Revision entry = findEntry(path);
    return entry == null ? Id.NONE : entry.key().subject();
  }

  @Nullable VolumePath findPath(int row) {
    return Records.findPath(snapshot, volume, Records.getId(snapshot.getTable(), row));
  }

  /** Visits the row of each entry below {@code directory}, parents first. */
  void forEachDescendant(VolumePath directory, IntConsumer action) {
    Revision top = findEntry(directory);
    RecordTable table = snapshot.getTable();
    IntArrayList pendingRecords = new IntArrayList();
    if (top != null) {
      pendingRecords.add(table.findRecord(top.key().subject()));
    }
    while (!pendingRecords.isEmpty()) {
      snapshot.forEachChild(
          pendingRecords.popInt(),
          row -> {
            action.accept(row);
            if (table.getType(row) == RecordType.DIRECTORY) {
              pendingRecords.add(table.getRecord(row));
            }
          });
    }
  }
}

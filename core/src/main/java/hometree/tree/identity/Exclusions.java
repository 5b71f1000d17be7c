package hometree.tree.identity;

import static hometree.index.RecordTable.NONE;

import hometree.index.Household;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;

/**
 * Tells an entry that its owner has stopped sharing from one that was deleted. Both leave the tree
 * by a deletion, but the property {@link Fields#EXCLUDED} precedes that of an excluded entry.
 */
public final class Exclusions {
  private Exclusions() {}

  /** Returns the value of {@link Fields#EXCLUDED} for an entry of {@code volume}. */
  public static Body createMark(Id volume) {
    return Body.of(RecordType.PROPERTY, volume, new byte[0]);
  }

  /** Returns whether {@code entry} is deleted, and it or a deleted ancestor was excluded. */
  public static boolean isExcluded(ReplicaSnapshot snapshot, Id entry) {
    return findVolume(snapshot, snapshot.getTable().findRecord(entry)) != null;
  }

  /** Returns whether {@code entry} itself was still on the disk when it was excluded. */
  public static boolean hasMark(ReplicaSnapshot snapshot, Id entry) {
    int markRow = snapshot.findRow(new RecordKey(entry, Fields.EXCLUDED));
    return markRow != NONE && snapshot.isLive(markRow) && isExcluded(snapshot, entry);
  }

  /**
   * Returns whether {@code viewer} must not show the path and annotations of the entry {@code
   * record}: it is excluded, and another active device hosts its volume.
   */
  public static boolean isWithheld(
      ReplicaSnapshot snapshot, int record, @Nullable DeviceId viewer) {
    Id volumeId = findVolume(snapshot, record);
    Household household = snapshot.getHousehold();
    Volume volume = volumeId == null ? null : household.volumes().get(volumeId);
    return volume != null && !volume.host().equals(viewer) && household.isActive(volume.host());
  }

  /** Returns the volume from which {@code record} is excluded, or null. */
  private static @Nullable Id findVolume(ReplicaSnapshot snapshot, int record) {
    RecordTable table = snapshot.getTable();
    // Moves on two unsynced hosts can form a cycle.
    IntSet visitedRows = new IntArraySet();
    for (int row = snapshot.findRow(record);
        row != NONE && !snapshot.isLive(row) && visitedRows.add(row);
        row = snapshot.findRow(table.getParentRecord(row))) {
      int markRow = snapshot.findPropertyRow(table.getRecord(row), Fields.EXCLUDED);
      if (markRow != NONE && snapshot.isLive(markRow)) {
        return table.readWinner(markRow).body().parent();
      }
    }
    return null;
  }
}

package hometree.scan.volume;

import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.replica.Replica;
import java.util.Map;
import java.util.TreeMap;

/** The record that removes a volume from the tree. Deleting it restores the volume. */
public final class VolumeRetirement {
  private static final String RESTORABLE = "restorable";
  private static final Body MARKER_REPLACED = Body.ofText("marker_replaced");

  private VolumeRetirement() {}

  /** {@code isRestorable} says that the host still knows the path and no other volume has it. */
  public static void retireVolume(Replica replica, Id volume, boolean isRestorable) {
    writeRecord(replica, volume, Body.ofText(isRestorable ? RESTORABLE : ""));
  }

  /**
   * Makes the removal of {@code volume} final because a new volume has a marker at, above or below
   * its root.
   */
  public static void recordReplacedMarker(Replica replica, Id volume) {
    writeRecord(replica, volume, MARKER_REPLACED);
  }

  /** Returns whether {@link #recordReplacedMarker}, and no overlap, made the removal final. */
  public static boolean hasReplacedMarker(ReplicaSnapshot snapshot, Id volume) {
    Revision retirement = snapshot.findWinner(new RecordKey(volume, Fields.RETIRED));
    return retirement != null && retirement.body().equals(MARKER_REPLACED);
  }

  public static void restoreVolume(Replica replica, Id volume) {
    writeRecord(replica, volume, Body.ofText("").asDeleted());
  }

  /**
   * Returns whether this device has removed {@code volume} for good, and no restoration saw that.
   */
  public static boolean hasOwnFinalRemoval(Replica replica, Id volume) {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    RecordState state = snapshot.findState(new RecordKey(volume, Fields.RETIRED));
    return state != null
        && state.leaves().stream()
            .anyMatch(leaf ->
                (leaf.body().equals(Body.ofText("")) || leaf.body().equals(MARKER_REPLACED))
                    && snapshot.getAuthor(leaf.id()).equals(replica.getDeviceId()));
  }

  public static Map<Id, Volume> listRestorableVolumes(ReplicaSnapshot snapshot) {
    Map<Id, Volume> volumes = new TreeMap<>(snapshot.getHousehold().volumes());
    volumes
        .keySet()
        .removeIf(volume -> {
          Revision retirement = snapshot.findWinner(new RecordKey(volume, Fields.RETIRED));
          return retirement == null || !retirement.body().decodeText().equals(RESTORABLE);
        });
    return volumes;
  }

  private static void writeRecord(Replica replica, Id volume, Body body) {
    replica.write(
        transaction -> transaction.putResolved(new RecordKey(volume, Fields.RETIRED), body));
  }
}

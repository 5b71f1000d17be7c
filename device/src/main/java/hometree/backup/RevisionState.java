package hometree.backup;

import hometree.index.ReplicaSnapshot;
import hometree.model.DeviceId;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.model.Volume;

/** Whether a replica has the {@link FileHistory#revision} that a catalog names. */
enum RevisionState {
  HELD,

  /** It may still arrive: a download overtook it, or the drive was at a host that knew more. */
  PENDING,

  /** Its author has continued without it, as after a restore of its state directory. */
  LOST;

  static RevisionState of(
      FileHistory history, ReplicaSnapshot snapshot, UnseenChanges changes, DeviceId self) {
    if (snapshot.covers(history.revision())) {
      return HELD;
    }
    long recordedMillis =
        history.spans().stream().mapToLong(Span::getLastChangeMillis).max().orElse(Long.MIN_VALUE);
    Revision winner = snapshot.findWinner(RecordKey.ofEntity(history.file()));
    Volume volume = snapshot.getHousehold().volumes().get(history.volume());
    // A device's changes arrive in order.
    boolean hasContinued =
        volume != null
            && (volume.host().equals(self)
                || changes.getTimes(volume.host()).end() > recordedMillis);
    return hasContinued || (winner != null && winner.timestamp() > recordedMillis) ? LOST : PENDING;
  }
}

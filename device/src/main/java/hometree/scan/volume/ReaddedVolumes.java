package hometree.scan.volume;

import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.model.Volume;
import hometree.scan.baseline.Baseline;
import hometree.scan.baseline.BaselineTable;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Recognises a volume that a restore has lost, and whose directory was added again before a peer
 * returned its records. Does no I/O.
 */
public final class ReaddedVolumes {
  private ReaddedVolumes() {}

  /** Returns whether {@code attachment} has the root of {@code lost}, whose disk was not found. */
  public static boolean isReplacedBy(
      ReplicaSnapshot snapshot, Attachment lost, Attachment attachment, BaselineTable baselines) {
    Map<Id, Volume> volumes = snapshot.getHousehold().volumes();
    Volume lostRecord = volumes.get(lost.volume());
    Volume record = volumes.get(attachment.volume());
    Baseline root = baselines.find(attachment.volume());
    if (lostRecord == null || record == null || root == null) {
      return false;
    }
    boolean isSameName = VolumeRegistrar.isSameName(lostRecord.name(), record.name());
    if (root.hasFlag(Baseline.AMBIGUOUS_IDENTITY)) {
      // Only the marker tells such roots apart, and a backup under another name has a copy of it.
      String origin = findOrigin(snapshot, attachment.volume());
      return isSameName
          && origin != null
          && (origin.equals(lost.volume().toString())
              || origin.equals(findOrigin(snapshot, lost.volume())));
    }
    // A block-level clone has an equal root too.
    return ScanPosition.findLatest(snapshot, lost.volume()).rootIdentity() == root.identity()
        && (isSameName || lost.root().equals(attachment.root()));
  }

  private static @Nullable String findOrigin(ReplicaSnapshot snapshot, Id volume) {
    Revision origin = snapshot.findWinner(new RecordKey(volume, Fields.ORIGIN));
    return origin == null ? null : origin.body().decodeText();
  }
}

package hometree.index;

import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.Volume;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HexFormat;
import java.util.Map;

/**
 * A hash of the IDs and values of every record's leaves, and of the reference date. It leaves out
 * where devices and portable drives are: plugging a drive in changes its host and scan position but
 * not the tree, and two groups that sync through that drive alone can never agree on them. For the
 * same reason, fingerprints count {@linkplain FingerprintCorrection by value}.
 */
final class TreeDigest {
  private final ReplicaSnapshot snapshot;
  private final RecordTable table;
  private long sum;

  private TreeDigest(ReplicaSnapshot snapshot, long sum) {
    this.snapshot = snapshot;
    this.table = snapshot.getTable();
    this.sum = sum;
  }

  static String computeDigest(ReplicaSnapshot snapshot, long fingerprintCorrection) {
    Household household = snapshot.getHousehold();
    TreeDigest digest =
        new TreeDigest(
            snapshot,
            snapshot.getLeafHashSum()
                + fingerprintCorrection
                + household.referenceDate().toEpochDay());
    for (Map.Entry<Id, Volume> volume : household.volumes().entrySet()) {
      if (volume.getValue().portable()) {
        digest.removeDriveLocation(volume.getKey(), volume.getValue().name());
      }
    }
    return HexFormat.of().toHexDigits(digest.sum);
  }

  private void removeDriveLocation(Id volume, String name) {
    int record = table.findRecord(volume);
    removeUnlessForked(snapshot.findRow(record));
    sum += HashCommon.murmurHash3(RevisionHashes.hashId(volume) + name.hashCode());
    snapshot.forEachProperty(
        record,
        row -> {
          if (table.getField(table.getRecord(row)).startsWith(Fields.SCAN_POSITION_PREFIX)) {
            removeUnlessForked(row);
          }
        });
  }

  /** A record with several leaves may show as a conflict, which is a part of the tree. */
  private void removeUnlessForked(int row) {
    if (!table.hasLosers(row)) {
      sum -= RevisionHashes.hashLeaf(table.getRevisionId(row), table.getRevisionHash(row));
    }
  }
}

package hometree.scan.diff;

import hometree.model.Id;
import hometree.scan.identity.AttachedDisks;
import hometree.scan.record.DiskEntry;
import org.jspecify.annotations.Nullable;

/** What a pass needs of the matcher that follows annotated entries across a device's volumes. */
public interface IdentityLookup {
  AttachedDisks getDisks();

  /** Examines every component again: baselines may have changed, or a disk become readable. */
  void requestFullRound();

  /** Has the scanners of all volumes but {@code volume} check their links to an inode. */
  void recheckOtherVolumes(Id volume, long identity);

  /** Returns the deleted, annotated entry whose ID {@code entry} revives, or null. */
  @Nullable Id findReturnedEntry(ScanContext context, DiskEntry entry);
}

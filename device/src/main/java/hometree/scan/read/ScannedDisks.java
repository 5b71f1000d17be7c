package hometree.scan.read;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.runtime.DiskQueue;
import hometree.scan.baseline.Baseline;
import hometree.scan.baseline.BaselineTable;
import hometree.scan.disk.FileStatus;
import hometree.scan.identity.AttachedDisks;
import hometree.scan.record.Records;
import hometree.scan.status.VolumeStatus;
import hometree.tree.copies.InodeEvidence;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The {@link AttachedDisks} of a device's running scanners. */
public final class ScannedDisks implements AttachedDisks {
  private final Replica replica;
  private final Map<Id, ? extends ScannedVolume> scanners;
  private volatile Consumer<Id> digestRequester = _ -> {};

  public ScannedDisks(Replica replica, Map<Id, ? extends ScannedVolume> scanners) {
    this.replica = replica;
    this.scanners = scanners;
  }

  public void setDigestRequester(Consumer<Id> requester) {
    digestRequester = requester;
  }

  @Override
  public Set<Id> getVolumes() {
    return scanners.keySet();
  }

  @Override
  public boolean isScanning() {
    return scanners.values().stream()
        .anyMatch(scanner -> scanner.getState() == VolumeStatus.State.SCANNING);
  }

  @Override
  public boolean isFullyWatched(Id volume) {
    ScannedVolume scanner = scanners.get(volume);
    return scanner != null && scanner.isFullyWatched();
  }

  @Override
  public long findIdentity(Id entry) {
    for (ScannedVolume scanner : scanners.values()) {
      Baseline baseline = scanner.getBaselines().find(entry);
      if (baseline != null && !baseline.hasFlag(Baseline.AMBIGUOUS_IDENTITY)) {
        return baseline.identity();
      }
    }
    return UNKNOWN_IDENTITY;
  }

  @Override
  public boolean isIdentityOutdated(Revision winner) {
    return scanners.values().stream()
        .map(scanner -> scanner.getBaselines().find(winner.key().subject()))
        .anyMatch(baseline -> baseline != null && !baseline.isBoundTo(winner.id()));
  }

  @Override
  public List<Id> listEntries(Id volume, long identity) {
    var retiredVolumes = replica.getSnapshot().getHousehold().retiredVolumes();
    return scanners.values().stream()
        .filter(scanner -> !retiredVolumes.contains(scanner.getAttachment().volume()))
        .flatMap(scanner -> findEntries(scanner, volume, identity).stream())
        .sorted()
        .toList();
  }

  @Override
  public void forEachIdentity(LongConsumer action) {
    scanners.values().forEach(scanner -> scanner.getBaselines().forEachIdentity(action));
  }

  @Override
  public List<Id> listLinks(BaselineTable baselines, long identity, FileStatus status) {
    List<Id> links = baselines.findByIdentity(identity);
    for (ScannedVolume scanner : scanners.values()) {
      if (!scanner.getBaselines().equals(baselines)
          && (status.hasUniqueIdentity() || scanner.isRootOnMount(status.mountId()))) {
        links.addAll(findEntries(scanner, baselines.getVolume(), identity));
      }
    }
    return links;
  }

  private List<Id> findEntries(ScannedVolume scanner, Id volume, long identity) {
    List<Id> entries = scanner.getBaselines().findByIdentity(identity);
    return entries.isEmpty()
            || InodeEvidence.mayShareDisk(
                replica.getSnapshot(), volume, scanner.getAttachment().volume())
        ? entries
        : List.of();
  }

  @Override
  public @Nullable FileStatus readStatus(Id entry) {
    Records.Location location = Records.findLocation(replica.getSnapshot(), entry);
    ScannedVolume scanner = location == null ? null : scanners.get(location.volume());
    return location == null || scanner == null
        ? null
        : DiskQueue.<@Nullable FileStatus>callWithoutBlockedDisks(
            () -> scanner.getFileSystem().tryReadStatus(location.path()));
  }

  @Override
  public void requestDigest(Id file) {
    digestRequester.accept(file);
  }
}

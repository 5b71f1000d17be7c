package hometree.node.bundle;

import hometree.model.VersionVector;
import hometree.replica.Replica;
import hometree.scan.status.VolumeStatus;
import hometree.scan.volume.DriveBundles;
import hometree.store.log.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link DriveBundles} of a device: one {@link PortableDrive} for each volume root. */
public final class PortableDrives implements DriveBundles {
  private final Replica replica;
  private final BundleService service;
  private final Map<Path, PortableDrive> drives = new ConcurrentHashMap<>();

  public PortableDrives(Replica replica, BundleService service) {
    this.replica = replica;
    this.service = service;
  }

  @Override
  public void importBundles(Path root) {
    getDrive(root).importBundles();
  }

  @Override
  public void updateBundle(Path root, boolean isUrgent) {
    getDrive(root).updateBundle(isUrgent);
  }

  @Override
  public VersionVector computeCarriedVector(Path root) throws IOException {
    return service.computeHeldByAll().join(getDrive(root).readExportedVector());
  }

  @Override
  public void exportSegment(VersionVector base, List<Batch> prepared, OutputStream output)
      throws IOException {
    service.exportSegment(base, prepared, output);
  }

  @Override
  public List<Batch> importSegment(InputStream input) throws IOException {
    return service.importBundle(input).preparedBatches();
  }

  /** Returns one line for each bundle problem on the portable ones of {@code volumes}. No I/O. */
  public List<String> findWarnings(List<VolumeStatus> volumes) {
    return drives.entrySet().stream()
        .filter(drive -> volumes.stream().anyMatch(volume -> isPresentAt(volume, drive.getKey())))
        .flatMap(drive -> drive.getValue().listProblems().stream())
        .toList();
  }

  private static boolean isPresentAt(VolumeStatus volume, Path root) {
    return volume.portable()
        && volume.state() != VolumeStatus.State.UNAVAILABLE
        && volume.path().equals(root.toString());
  }

  private PortableDrive getDrive(Path root) {
    return drives.computeIfAbsent(root, _ -> new PortableDrive(replica, service, root));
  }
}

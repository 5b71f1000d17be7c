package hometree.scan.volume;

import hometree.model.Id;
import hometree.model.Revision;
import hometree.replica.Replica;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/** Finds a portable drive that the system has mounted at a new path. */
public final class DriveLocator {
  private DriveLocator() {}

  /** Returns the other paths at which the drive of {@code volume} is, unless it is at its own. */
  public static List<Path> listNewRoots(
      Replica replica,
      Id volume,
      VolumeFileSystem fileSystem,
      Function<Path, VolumeFileSystem> opener) {
    return holdsDrive(replica, volume, fileSystem)
        ? List.of()
        : fileSystem.listAlternativeRoots().stream()
            .filter(root -> holdsDrive(replica, volume, opener.apply(root)))
            .toList();
  }

  /** A backup has the marker too, but another root; scanning it would outdate the real drive. */
  public static boolean holdsDrive(Replica replica, Id volume, VolumeFileSystem fileSystem) {
    try {
      Marker marker = Marker.readFrom(fileSystem);
      if (marker == null || !marker.volume().equals(volume)) {
        return false;
      }
      FileStatus root = fileSystem.readStatus(VolumePath.ROOT);
      ScanPosition latest = ScanPosition.findLatest(replica.getSnapshot(), volume);
      return root != null
          && (root.identity() == marker.position().rootIdentity()
              || !root.hasChangeTime()
              || isLastScannedRoot(replica, volume, fileSystem, root))
          // Any FAT root may have the drive's identity.
          && (root.hasUniqueIdentity() || !marker.isCopied(fileSystem, root))
          && marker.position().compareTo(latest) >= 0;
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Returns whether this device last scanned {@code root}, and the marker is no copy. The driver of
   * the marker's writer may report another identity for that root.
   */
  private static boolean isLastScannedRoot(
      Replica replica, Id volume, VolumeFileSystem fileSystem, FileStatus root) throws IOException {
    Revision revision =
        replica.getSnapshot().findWinner(ScanPosition.createKey(volume, replica.getDeviceId()));
    ScanPosition position = revision == null ? null : ScanPosition.decodeBody(revision.body());
    return position != null
        && position.rootIdentity() == root.identity()
        && (root.hasUniqueIdentity()
            ? VolumeOrigins.listMarkedVolumes(fileSystem, VolumePath.ROOT)
                .contains(volume.toString())
            : fileSystem.isMarkerOnSameDisk(root));
  }
}

package hometree.scan.volume;

import static hometree.model.ErrorCode.INVALID_PATH;

import hometree.index.ReplicaSnapshot;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ReservedNames;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Marks a volume in which hometree may write. The mark is both a replicated property and a file
 * beside the marker, so that no record of another member can make an ordinary volume writable.
 */
public final class ManagedFlag {
  /** The flag's file in {@link VolumeFileSystem#MARKER_DIRECTORY}. */
  public static final String FILE_NAME = "managed";

  private static final String FILE_TEXT = "# hometree may write in this volume.\n";

  private ManagedFlag() {}

  /** Returns whether {@code volume} was added with {@code --managed}. Any device can ask. */
  public static boolean isManaged(ReplicaSnapshot snapshot, Id volume) {
    return snapshot.findWinner(new RecordKey(volume, Fields.MANAGED)) != null;
  }

  /** Returns whether {@code markerContent} is a marker of {@code volume}. */
  public static boolean isMarkerOf(byte[] markerContent, Id volume) throws IOException {
    Marker marker = Marker.parseContent(markerContent);
    return marker != null && marker.volume().equals(volume);
  }

  /** Writes the flag's file in {@code root}, which must be empty unless it has been managed. */
  static void writeFile(VolumeFileSystem fileSystem, Path root) throws IOException {
    if (hasFile(fileSystem)) {
      return;
    }
    fileSystem.listDirectory(
        VolumePath.ROOT,
        (name, _) -> {
          if (!ReservedNames.isSystemEntry(name)) {
            throw new HometreeException(
                INVALID_PATH,
                "%s is not empty: it holds \"%s\"; a managed volume starts as an empty directory"
                    .formatted(root, name));
          }
        });
    restoreFile(fileSystem);
  }

  /** Lets an empty disk replace that of a managed volume. No record makes another one writable. */
  static void writeFileIfEmpty(VolumeFileSystem fileSystem) throws IOException {
    AtomicBoolean hasEntry = new AtomicBoolean();
    fileSystem.listDirectory(
        VolumePath.ROOT,
        (name, _) -> hasEntry.compareAndSet(false, !ReservedNames.isSystemEntry(name)));
    if (!hasEntry.get() && !hasFile(fileSystem)) {
      restoreFile(fileSystem);
    }
  }

  /** Only for a command on the host that names the directory as managed. */
  public static void restoreFile(VolumeFileSystem fileSystem) throws IOException {
    fileSystem.createMarkerDirectory();
    fileSystem
        .getMetadataFiles()
        .replaceFile(FILE_NAME, output -> output.write(FILE_TEXT.getBytes(StandardCharsets.UTF_8)));
  }

  /** Removes the flag's file from a directory that becomes an ordinary volume, if it can. */
  static void deleteFile(VolumeFileSystem fileSystem) throws IOException {
    if (hasFile(fileSystem) && fileSystem.canReplaceMarker()) {
      fileSystem.getMetadataFiles().deleteFile(FILE_NAME);
    }
  }

  public static boolean hasFile(VolumeFileSystem fileSystem) {
    return fileSystem.tryReadStatus(
            VolumePath.parse(VolumeFileSystem.MARKER_DIRECTORY + "/" + FILE_NAME))
        != null;
  }
}

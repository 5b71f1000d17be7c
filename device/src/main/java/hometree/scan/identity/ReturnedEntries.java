package hometree.scan.identity;

import hometree.index.ReplicaSnapshot;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.tree.identity.DirectorySample;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a source that is back at its path with another inode, as after a branch switch or a
 * restore from a backup. Reviving its ID keeps its component from growing at each return.
 */
final class ReturnedEntries {
  /** The scanner waits for this digest. A larger file gets a new ID and an edge. */
  private static final int MAX_HASHED_BYTES = 1 << 20;

  private ReturnedEntries() {}

  static boolean isReturnOf(
      ReplicaSnapshot snapshot,
      PathMatcher pathMatcher,
      Source source,
      VolumeFileSystem fileSystem,
      FileStatus status) {
    if (source.type() != status.type() || source.size() != status.size()) {
      return false;
    }
    try {
      return status.isDirectory()
          ? hasSampledName(snapshot, pathMatcher, source, fileSystem)
          : source.hasModifiedMillis(status.modifiedMillis())
              || hasDigest(source.digest(), fileSystem, source.path(), status);
    } catch (IOException e) {
      // The entry gets a new ID, which can still be matched.
      return false;
    }
  }

  private static boolean hasDigest(
      @Nullable String digest, VolumeFileSystem fileSystem, VolumePath path, FileStatus status)
      throws IOException {
    if (digest == null || status.placeholder() || status.size() > MAX_HASHED_BYTES) {
      return false;
    }
    return HexFormat.of().formatHex(DiskDigests.computeDigest(fileSystem, path)).equals(digest);
  }

  private static boolean hasSampledName(
      ReplicaSnapshot snapshot, PathMatcher pathMatcher, Source source, VolumeFileSystem fileSystem)
      throws IOException {
    SampledDigest hashed = SampledDigest.findStored(snapshot, source.id());
    boolean hasSampledFile = false;
    boolean isRefuted = false;
    for (DirectorySample.SampledFile file :
        DirectorySample.readStored(snapshot, source.id()).files()) {
      List<FileName> names = file.names().stream().map(FileName::new).toList();
      if (names.stream().allMatch(FileName::isValid)) {
        VolumePath path = source.path();
        for (FileName name : names) {
          path = path.resolve(name);
        }
        FileStatus status = fileSystem.readStatus(path);
        if (status != null
            && pathMatcher.isSampledFile(source, file, status.size(), status.modifiedMillis())) {
          if (Source.isSameTime(status.modifiedMillis(), file.modifiedMillis())) {
            return true;
          }
          hasSampledFile = true;
          isRefuted |=
              hashed != null
                  && hashed.names().equals(names)
                  && !hasDigest(hashed.digest(), fileSystem, path, status);
        }
      }
    }
    return hasSampledFile && !isRefuted;
  }
}

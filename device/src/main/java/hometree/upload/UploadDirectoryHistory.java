package hometree.upload;

import hometree.managed.FileChange;
import hometree.managed.ManagedDirectory;
import hometree.managed.StagedFile;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The paths that one upload directory has had. A version keeps the path that its file had, so the
 * quota needs them after a rename. Each is the content of a file {@code
 * .hometree/upload-directories/DIRECTORY_ID/VERSION_ID}, whose name is the time of its first use.
 * Not thread-safe.
 */
final class UploadDirectoryHistory {
  private static final VolumePath ROOT =
      ManagedDirectory.METADATA.resolve(FileName.of("upload-directories"));

  private final ManagedDirectory disk;
  private final VolumePath storage;
  private final NavigableMap<String, VolumePath> pathsByStartId = new TreeMap<>();

  /** Reads the history of the directory whose record is {@code directory}. */
  UploadDirectoryHistory(ManagedDirectory disk, Id directory) {
    this.disk = disk;
    storage = ROOT.resolve(FileName.of(directory.toString()));
    disk.listNames(storage, name -> pathsByStartId.put(name.toString(), readPath(name)));
  }

  boolean endsWith(VolumePath path) {
    return !pathsByStartId.isEmpty() && pathsByStartId.lastEntry().getValue().equals(path);
  }

  /** Stores durably that the directory has {@code path} from the version {@code startId} on. */
  void addPath(String startId, VolumePath path) {
    // The clock may have been set back.
    String name =
        pathsByStartId.ceilingKey(startId) == null ? startId : pathsByStartId.lastKey() + "+";
    // The paths may name what other users of the host cannot list.
    disk.createPrivateDirectory(ROOT);
    try (StagedFile file = disk.stageFile()) {
      file.write(ByteBuffer.wrap(path.toString().getBytes(StandardCharsets.UTF_8)));
      var _ = file.finish(System.currentTimeMillis());
      disk.applyChange(new FileChange.Put(file, storage.resolve(FileName.of(name)), null));
    }
    pathsByStartId.put(name, path);
  }

  /**
   * Returns the disjoint paths that the directory has had since the version {@code id} was made.
   */
  List<VolumePath> listPathsSince(String id) {
    List<VolumePath> paths = new ArrayList<>();
    for (Map.Entry<String, VolumePath> entry : pathsByStartId.descendingMap().entrySet()) {
      paths.add(entry.getValue());
      if (entry.getKey().compareTo(id) <= 0) {
        break;
      }
    }
    return paths.stream()
        .distinct()
        .filter(path -> paths.stream().noneMatch(other -> UploadPaths.isBelow(path, other)))
        .toList();
  }

  private VolumePath readPath(FileName name) {
    try (InputStream input = Channels.newInputStream(disk.openFile(storage.resolve(name)))) {
      return VolumePath.parse(new String(input.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.STORAGE_FAILURE,
          "cannot read \"%s\" in the managed volume: %s"
              .formatted(storage.resolve(name), e.getMessage()),
          e);
    }
  }
}

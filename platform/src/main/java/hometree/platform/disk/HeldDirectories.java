package hometree.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.ClosedDirectoryStreamException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The directories of one volume that a pass keeps open. An open directory keeps its disk mounted,
 * or after a forced unmount keeps other disks from taking its mount ID. Thread-safe.
 */
final class HeldDirectories {
  private final Path root;
  private final Map<VolumePath, DirectoryStream<Path>> streams = new ConcurrentHashMap<>();
  private volatile boolean isActive;

  HeldDirectories(Path root) {
    this.root = root;
  }

  void startHolding() {
    isActive = true;
  }

  void releaseDirectories() {
    isActive = false;
    streams.keySet().forEach(this::releaseDirectory);
  }

  /** Opens {@code directory} if a pass runs, and returns whether this call has opened it. */
  @SuppressWarnings("StreamResourceLeak") // releaseDirectory closes it.
  boolean holdDirectory(VolumePath directory) throws IOException {
    if (!isActive || streams.containsKey(directory)) {
      return false;
    }
    DirectoryStream<Path> stream =
        Files.newDirectoryStream(NativePaths.resolve(root, directory.getNames()));
    if (streams.putIfAbsent(directory, stream) != null) {
      stream.close();
    } else if (!isActive) {
      releaseDirectory(directory);
    }
    return true;
  }

  /**
   * Returns whether {@code path} leads to the same inode from the nearest held directory as by
   * name, or in both ways to none. True if no directory is held.
   */
  boolean isOnHeldDisk(VolumePath path, @Nullable Object fileKey) throws IOException {
    VolumePath directory = path;
    while (!directory.isRoot() && !streams.containsKey(directory)) {
      directory = directory.getParent();
    }
    if (!(streams.get(directory) instanceof SecureDirectoryStream<Path> stream)) {
      return true;
    }
    Path relative =
        NativePaths.resolve(root, directory.getNames())
            .relativize(NativePaths.resolve(root, path.getNames()));
    try {
      BasicFileAttributeView view =
          directory.equals(path)
              ? stream.getFileAttributeView(BasicFileAttributeView.class)
              : stream.getFileAttributeView(relative, BasicFileAttributeView.class, NOFOLLOW_LINKS);
      return view.readAttributes().fileKey().equals(fileKey);
    } catch (NoSuchFileException e) {
      return fileKey == null;
    } catch (ClosedDirectoryStreamException passHasEnded) {
      return true;
    }
  }

  private void releaseDirectory(VolumePath directory) {
    try {
      DirectoryStream<Path> stream = streams.remove(directory);
      if (stream != null) {
        stream.close();
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(HeldDirectories.class).debug("cannot close {}", directory, e);
    }
  }
}

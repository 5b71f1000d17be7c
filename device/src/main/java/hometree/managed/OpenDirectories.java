package hometree.managed;

import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.VolumePath;
import hometree.scan.ignore.ReservedNames;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The directories that one operation has opened below a root, each from its parent and without
 * following a link. Not thread-safe.
 */
final class OpenDirectories implements AutoCloseable {
  /**
   * They hold files without the permissions of their sources, or of the directories above those.
   */
  private static final List<VolumePath> PRIVATE_DIRECTORIES =
      List.of(
          ManagedDirectory.STAGING,
          ManagedDirectory.VERSIONS,
          VolumePath.ROOT.resolve(ReservedNames.BACKUPS));

  private final Set<VolumePath> restrictedDirectories = new HashSet<>();
  private final Map<VolumePath, DirectoryHandle> handles = new HashMap<>();
  private final List<VolumePath> createdDirectories = new ArrayList<>();
  private final Path rootPath;

  OpenDirectories(Path rootPath, DirectoryHandle.Opener opener) throws IOException {
    this.rootPath = rootPath;
    handles.put(VolumePath.ROOT, opener.openDirectory(rootPath));
  }

  Path getRootPath() {
    return rootPath;
  }

  DirectoryHandle openDirectory(VolumePath directory) throws IOException {
    DirectoryHandle handle = handles.get(directory);
    if (handle == null) {
      handle = openDirectory(directory.getParent()).openChild(directory.getName());
      handles.put(directory, handle);
    }
    return handle;
  }

  /**
   * Creates {@code directory} and its ancestors where they are missing. Any private one among them
   * is closed to other users before it receives an entry.
   */
  void createDirectories(VolumePath directory) throws IOException {
    for (VolumePath candidate : PRIVATE_DIRECTORIES) {
      if (directory.isWithinAny(Set.of(candidate)) && !restrictedDirectories.contains(candidate)) {
        createMissingDirectories(candidate);
        openDirectory(candidate).denyOtherUsers();
        restrictedDirectories.add(candidate);
      }
    }
    createMissingDirectories(directory);
  }

  private void createMissingDirectories(VolumePath directory) throws IOException {
    try {
      openDirectory(directory);
    } catch (NoSuchFileException absent) {
      createMissingDirectories(directory.getParent());
      try {
        openParent(directory).createDirectory(directory.getName());
        createdDirectories.add(directory);
      } catch (FileAlreadyExistsException createdMeanwhile) {
        // Opening it checks its type.
      }
      openDirectory(directory);
    }
  }

  /** Returns the directories that {@link #createDirectories} has created, parents first. */
  List<VolumePath> getCreatedDirectories() {
    return createdDirectories;
  }

  DirectoryHandle openParent(VolumePath path) throws IOException {
    return openDirectory(path.getParent());
  }

  FileChannel openFile(VolumePath path, OpenOption... options) throws IOException {
    return openParent(path).openFile(path.getName(), options);
  }

  void linkFile(VolumePath source, VolumePath target) throws IOException {
    openParent(source).linkFile(source.getName(), openParent(target), target.getName());
  }

  void renameEntry(VolumePath source, VolumePath target) throws IOException {
    openParent(source).renameEntry(source.getName(), openParent(target), target.getName());
  }

  boolean tryRenameEntry(VolumePath source, VolumePath target, DirectoryHandle.RenameMode mode)
      throws IOException {
    return openParent(source)
        .tryRenameEntry(source.getName(), openParent(target), target.getName(), mode);
  }

  void deleteEntry(VolumePath path) throws IOException {
    // Windows deletes no open directory.
    DirectoryHandle handle = handles.remove(path);
    if (handle != null) {
      handle.close();
    }
    openParent(path).deleteEntry(path.getName());
  }

  @Nullable BasicFileAttributes readAttributes(VolumePath path) throws IOException {
    try {
      return path.isRoot()
          ? openDirectory(path).readOwnAttributes()
          : openParent(path).readAttributes(path.getName());
    } catch (NoSuchFileException | NotDirectoryException absent) {
      return null;
    }
  }

  @Override
  public void close() {
    handles.values().forEach(DirectoryHandle::close);
    handles.clear();
  }
}

package hometree.managed;

import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The directories that one operation has opened below a root, each from its parent and without
 * following a link. Its paths are valid until it is closed. Not thread-safe.
 */
final class OpenDirectories implements AutoCloseable {
  private final Map<VolumePath, DirectoryHandle> handles = new HashMap<>();
  private final List<VolumePath> createdDirectories = new ArrayList<>();

  OpenDirectories(DirectoryHandle root) {
    handles.put(VolumePath.ROOT, root);
  }

  DirectoryHandle openDirectory(VolumePath directory) throws IOException {
    DirectoryHandle handle = handles.get(directory);
    if (handle == null) {
      handle = openDirectory(directory.getParent()).openChild(directory.getName());
      handles.put(directory, handle);
    }
    return handle;
  }

  /** Creates {@code directory} and its ancestors where they are missing. */
  void createDirectories(VolumePath directory) throws IOException {
    try {
      openDirectory(directory);
    } catch (NoSuchFileException absent) {
      createDirectories(directory.getParent());
      try {
        Files.createDirectory(resolvePath(directory));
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

  /** Returns the path of the entry {@code path}, whose last name may be a link. */
  Path resolvePath(VolumePath path) throws IOException {
    return openDirectory(path.getParent()).resolve(path.getName());
  }

  @Nullable BasicFileAttributes readAttributes(VolumePath path) throws IOException {
    try {
      return path.isRoot()
          ? Files.readAttributes(openDirectory(path).getPath(), BasicFileAttributes.class)
          : Files.readAttributes(
              resolvePath(path), BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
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

package hometree.platform.windows;

import hometree.model.RecordType;
import hometree.platform.disk.DirectoryFileSystem;
import hometree.platform.disk.ListingFailures;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeMount;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A directory on Windows. Paths have the prefix {@code \\?\}, which lifts the length limit and
 * reaches names such as {@code aux} that another system has written. Junctions and mount points are
 * symbolic links.
 */
public final class WindowsFileSystem extends DirectoryFileSystem {
  private static final int DRIVE_REMOVABLE = 2;
  static final int DRIVE_REMOTE = 4;

  private final Path root;

  /** Ends with a separator. */
  private final String rootPrefix;

  public WindowsFileSystem(Path root) {
    super(root);
    this.root = root;
    rootPrefix = toExtendedPath(root);
  }

  /** Returns {@code directory} with the prefix that lifts the length limit, and a separator. */
  static String toExtendedPath(Path directory) {
    String text = directory.toString().endsWith("\\") ? directory.toString() : directory + "\\";
    return "\\\\?\\" + (text.startsWith("\\\\") ? "UNC" + text.substring(1) : text);
  }

  @Override
  public @Nullable FileStatus readStatus(VolumePath path) throws IOException {
    try {
      if (path.isRoot()) {
        try (WindowsFile directory = WindowsFile.openData(rootPrefix)) {
          return directory.readStatus();
        }
      }
      String absolutePath = resolveEntry(path);
      // Another spelling of a name would be recorded as a hard link.
      FileName storedName = WindowsNames.encodeName(WindowsFile.readStoredName(absolutePath));
      return storedName.equals(path.getName()) ? findStatus(absolutePath) : null;
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  @Override
  public void listDirectory(VolumePath directory, BiConsumer<FileName, FileStatus> visitor)
      throws IOException {
    String prefix = resolveDirectory(directory);
    ListingFailures failures = new ListingFailures();
    try (WindowsFile file = WindowsFile.openData(prefix)) {
      for (List<String> names = file.readNames(); !names.isEmpty(); names = file.readNames()) {
        for (String text : names) {
          FileName name = WindowsNames.encodeName(text);
          FileStatus status = null;
          try {
            // The sizes and times in an NTFS directory are outdated for hard links and open files.
            status = name.isValid() ? findStatus(prefix + text) : null;
          } catch (IOException e) {
            failures.addFailure(name, e);
          }
          if (status != null) {
            visitor.accept(name, status);
          }
        }
      }
    }
    failures.requireNone();
  }

  @Override
  public OpenFile openFile(VolumePath path) throws IOException {
    String absolutePath = resolveEntry(path);
    FileStatus status = findStatus(absolutePath);
    if (status == null || status.type() != RecordType.FILE) {
      throw new NoSuchFileException(path.toString());
    }
    if (status.placeholder()) {
      throw new FileSystemException(
          path.toString(),
          null,
          "it is stored only in the cloud; choose \"Always keep on this device\" for it there");
    }
    return WindowsFile.openData(absolutePath);
  }

  @Override
  public Watcher startWatcher(ChangeListener listener) throws IOException {
    if (readDriveType() == DRIVE_REMOVABLE) {
      throw new IOException("a watch would prevent ejecting the drive of " + root);
    }
    return WindowsWatcher.startWatcher(root, rootPrefix, listener);
  }

  /** Lists only a network share, whose files may be those that another device indexes. */
  @Override
  public Map<VolumePath, VolumeMount> listMounts() {
    return root.toString().startsWith("\\\\") || readDriveType() == DRIVE_REMOTE
        ? Map.of(VolumePath.ROOT, new VolumeMount(0, VolumeMount.Kind.FOREIGN))
        : Map.of();
  }

  @Override
  public List<Path> listAlternativeRoots() {
    List<Path> roots = new ArrayList<>();
    for (Path drive : root.getFileSystem().getRootDirectories()) {
      roots.add(
          root.getNameCount() == 0 ? drive : drive.resolve(root.subpath(0, root.getNameCount())));
    }
    return roots;
  }

  @Override
  public int readFatSerial(FileStatus status) {
    return listMounts().isEmpty() ? (int) status.mountId() : 0;
  }

  private int readDriveType() {
    try (Arena arena = Arena.ofConfined()) {
      long drive = Win32.allocateString(arena, String.valueOf(root.getRoot()));
      return (int) Win32.GetDriveTypeW.invoke(drive).value();
    }
  }

  private String resolveEntry(VolumePath path) throws IOException {
    String name = WindowsNames.decodeName(path.getName());
    // Another device may have recorded a name that is a path or an alternate data stream here.
    if (!path.getName().isValid() || name.contains("\\") || name.contains(":")) {
      throw new NoSuchFileException(path.toString());
    }
    return resolveDirectory(path.getParent()) + name;
  }

  /** Checks that no link leads to {@code directory}, and returns its path with a separator. */
  private String resolveDirectory(VolumePath directory) throws IOException {
    if (directory.isRoot()) {
      return rootPrefix;
    }
    String absolutePath = resolveEntry(directory);
    FileStatus status = findStatus(absolutePath);
    if (status == null || !status.isDirectory()) {
      throw new NoSuchFileException(directory.toString());
    }
    return absolutePath + "\\";
  }

  private static @Nullable FileStatus findStatus(String absolutePath) throws IOException {
    try (WindowsFile file = WindowsFile.openAttributes(absolutePath)) {
      return file.readStatus();
    } catch (NoSuchFileException e) {
      return null;
    }
  }
}

package hometree.platform.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumeMount.Branch;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks mergerfs for the directories that it unites. */
public final class MergerfsPool {
  private static final String CONTROL_FILE = ".mergerfs";
  private static final int MAX_VALUE_BYTES = 65_536;

  private MergerfsPool() {}

  /**
   * Returns the readable branches, and the inaccessible ones from which the pool serves a part of
   * {@code directory}. Returns null if no pool is mounted at {@code mountPoint}.
   */
  static @Nullable List<Branch> listBranches(
      Path mountPoint, Path directory, Function<Path, VolumeFileSystem> opener) throws IOException {
    List<Path> paths = listBranchPaths(mountPoint);
    if (paths.isEmpty()) {
      return null;
    }
    List<Branch> branches = new ArrayList<>();
    for (Path path : paths) {
      Branch branch = readBranch(path, opener.apply(path));
      if (branch != null) {
        boolean isHidden = branch.isEmpty() && isServedFrom(directory, path);
        branches.add(isHidden ? new Branch(branch.path(), Branch.UNKNOWN_IDENTITY, false) : branch);
      }
    }
    return branches;
  }

  /** Opens the path of {@code directory} on each accessible branch, whether it exists or not. */
  static List<VolumeFileSystem> openOnBranches(
      Path mountPoint, Path directory, Function<Path, VolumeFileSystem> opener) throws IOException {
    String relativePath = tryReadAttribute(directory, "relpath");
    if (relativePath == null) {
      return List.of();
    }
    Path suffix = Path.of("/").relativize(MountTable.parsePath(relativePath));
    return listBranchPaths(mountPoint).stream()
        .filter(Files::isExecutable)
        .map(branch -> opener.apply(branch.resolve(suffix)))
        .toList();
  }

  /** Returns the path of {@code file} on its branch, or null if mergerfs does not serve it. */
  static @Nullable Path findBranchFile(Path file) {
    String value = tryReadAttribute(file, "fullpath");
    return value == null ? null : MountTable.parsePath(value);
  }

  /** Returns the accessible directories that {@code directory} unites; none outside a pool. */
  public static List<Path> listBranchDirectories(Path directory) {
    String paths = tryReadAttribute(directory, "allpaths");
    return paths == null
        ? List.of()
        : Stream.of(paths.split("\0", -1))
            .filter(path -> !path.isEmpty())
            .map(MountTable::parsePath)
            .filter(path -> Files.isDirectory(path) && Files.isReadable(path))
            .toList();
  }

  /**
   * Creates {@code directory} and its ancestors, with their permissions, on each branch that holds
   * {@code entry}. Returns false outside a pool.
   */
  public static boolean cloneDirectory(Path directory, Path entry) throws IOException {
    String relativePath = tryReadAttribute(directory, "relpath");
    if (relativePath == null) {
      return false;
    }
    Path suffix = Path.of("/").relativize(MountTable.parsePath(relativePath));
    for (Path branch : listBranchesWith(entry)) {
      Path clone = branch;
      int remainingCount = suffix.getNameCount();
      for (Path name : suffix) {
        clone = clone.resolve(name);
        remainingCount--;
        if (!Files.isDirectory(clone, LinkOption.NOFOLLOW_LINKS)) {
          Path original = directory.resolve("../".repeat(remainingCount) + ".");
          Files.copy(original, clone, StandardCopyOption.COPY_ATTRIBUTES);
        }
      }
    }
    return true;
  }

  /** Other file systems fail to return the attribute in various ways. */
  private static @Nullable String tryReadAttribute(Path file, String key) {
    try {
      return readAttribute(file, key);
    } catch (IOException e) {
      return null;
    }
  }

  /** A bind mount of a directory of the pool has no control file. */
  private static List<Path> listBranchPaths(Path mountPoint) throws IOException {
    String value = readAttribute(mountPoint.resolve(CONTROL_FILE), "branches");
    return value == null
        ? listBranchesWith(mountPoint)
        : Stream.of(value.split(":", -1))
            .map(item -> MountTable.parsePath(item.replaceFirst("=[^=]*$", "")))
            .toList();
  }

  /** Returns the branches on which mergerfs finds {@code entry}. */
  private static List<Path> listBranchesWith(Path entry) throws IOException {
    String suffix = tryReadAttribute(entry, "relpath");
    String paths = suffix == null ? null : readAttribute(entry, "allpaths");
    return suffix == null || paths == null
        ? List.of()
        : Stream.of(paths.split("\0", -1))
            .filter(path -> path.endsWith(suffix))
            .map(path -> MountTable.parsePath(path.substring(0, path.length() - suffix.length())))
            .toList();
  }

  private static boolean isServedFrom(Path directory, Path branch) throws IOException {
    if (!"/".equals(tryReadAttribute(directory, "relpath"))) {
      return listBranchesWith(directory).contains(branch);
    }
    // The empty mount point of an absent disk has the pool's root too.
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        if (!Files.isSymbolicLink(entry) && listBranchesWith(entry).contains(branch)) {
          return true;
        }
      }
      return false;
    } catch (DirectoryIteratorException e) {
      throw new IOException(e);
    }
  }

  /** Returns null if the disk fails. A branch that this process cannot access is empty. */
  private static @Nullable Branch readBranch(Path path, VolumeFileSystem fileSystem) {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
      FileStatus status = fileSystem.readStatus(VolumePath.ROOT);
      return status == null
          ? null
          : new Branch(path.toString(), status.identity(), !entries.iterator().hasNext());
    } catch (NoSuchFileException | AccessDeniedException e) {
      return new Branch(path.toString(), Branch.UNKNOWN_IDENTITY, true);
    } catch (IOException | DirectoryIteratorException e) {
      return null;
    }
  }

  /** The JDK reads attributes through an open file, and the control file cannot be opened. */
  private static @Nullable String readAttribute(Path file, String key) throws IOException {
    byte[] attribute = ("user.mergerfs." + key + "\0").getBytes(ISO_8859_1);
    byte[] path = NativePaths.getBytes(file);
    int pathOffset = MAX_VALUE_BYTES + attribute.length;
    try (NativeBuffer buffer = NativeBuffer.allocate(pathOffset + path.length + 1)) {
      buffer.bytes().put(MAX_VALUE_BYTES, attribute).put(pathOffset, path);
      long address = buffer.address();
      long result =
          Syscall.GETXATTR.invoke(
              address + pathOffset, address + MAX_VALUE_BYTES, address, MAX_VALUE_BYTES, 0);
      // The scan reports a pool that is dead or another user's as unreadable, if it enters it.
      if (Syscall.isAbsence(result) || result == -Syscall.ENOTCONN || result == -Syscall.EACCES) {
        return null;
      }
      byte[] value = new byte[Syscall.requireSuccess(result, VolumePath.parse(CONTROL_FILE))];
      buffer.bytes().get(0, value);
      return new String(value, ISO_8859_1);
    }
  }
}

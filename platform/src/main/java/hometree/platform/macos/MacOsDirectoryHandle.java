package hometree.platform.macos;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.platform.disk.PathDirectoryHandle;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * A {@link SecureDirectoryStream}, and a descriptor for the two calls that it lacks: {@code
 * mkdirat} and {@code linkat}. Each is opened from its parent's without following a link.
 */
final class MacOsDirectoryHandle implements DirectoryHandle {
  /** The flags of open(2), whose values differ between systems. */
  record OpenFlags(int directoryAndCloseOnExec, int noFollow) {
    static final OpenFlags DARWIN = new OpenFlags(0x100000 | 0x1000000, 0x100);
  }

  @FunctionalInterface
  private interface StreamOpener {
    DirectoryStream<Path> openStream() throws IOException;
  }

  private static final Path SELF = Path.of(".");
  private static final int DIRECTORY_MODE = 0777;

  private final OpenFlags flags;
  private final int descriptor;
  private final SecureDirectoryStream<Path> stream;

  private MacOsDirectoryHandle(OpenFlags flags, int descriptor, StreamOpener opener)
      throws IOException {
    this.flags = flags;
    this.descriptor = descriptor;
    try {
      stream = (SecureDirectoryStream<Path>) opener.openStream();
    } catch (IOException e) {
      Libc.close.invokeOnce(descriptor);
      throw e;
    }
  }

  @SuppressWarnings("StreamResourceLeak") // The result closes it.
  static DirectoryHandle openDirectory(Path directory, OpenFlags flags) throws IOException {
    // With an absolute path, openat ignores its descriptor.
    int descriptor = openAt(-1, directory.toAbsolutePath(), flags.directoryAndCloseOnExec());
    return new MacOsDirectoryHandle(flags, descriptor, () -> Files.newDirectoryStream(directory));
  }

  @Override
  public DirectoryHandle openChild(FileName name) throws IOException {
    Path path = toPath(name);
    int child = openAt(descriptor, path, flags.directoryAndCloseOnExec() | flags.noFollow());
    return new MacOsDirectoryHandle(
        flags, child, () -> stream.newDirectoryStream(path, NOFOLLOW_LINKS));
  }

  @Override
  public FileChannel openFile(FileName name, OpenOption... options) throws IOException {
    Set<OpenOption> allOptions = new HashSet<>(List.of(options));
    allOptions.add(NOFOLLOW_LINKS);
    return (FileChannel) stream.newByteChannel(toPath(name), allOptions);
  }

  @Override
  public BasicFileAttributes readOwnAttributes() throws IOException {
    return stream.getFileAttributeView(BasicFileAttributeView.class).readAttributes();
  }

  @Override
  public BasicFileAttributes readAttributes(FileName name) throws IOException {
    return getAttributeView(name).readAttributes();
  }

  @Override
  public void visitNames(NameVisitor visitor) throws IOException {
    try (DirectoryStream<Path> entries = stream.newDirectoryStream(SELF)) {
      for (Path entry : entries) {
        visitor.visitName(FileName.of(String.valueOf(entry.getFileName())));
      }
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  @Override
  public void createDirectory(FileName name) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      Libc.mkdirat.invoke(name, descriptor, allocatePath(arena, toPath(name)), DIRECTORY_MODE);
    }
  }

  @Override
  public void setModifiedTime(FileName name, FileTime time) throws IOException {
    getAttributeView(name).setTimes(time, null, null);
  }

  @Override
  public void renameEntry(FileName name, DirectoryHandle target, FileName targetName)
      throws IOException {
    stream.move(toPath(name), ((MacOsDirectoryHandle) target).stream, toPath(targetName));
  }

  @Override
  public void linkFile(FileName name, DirectoryHandle target, FileName targetName)
      throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      Libc.linkat.invoke(
          targetName,
          descriptor,
          allocatePath(arena, toPath(name)),
          ((MacOsDirectoryHandle) target).descriptor,
          allocatePath(arena, toPath(targetName)));
    }
  }

  @Override
  public void deleteEntry(FileName name) throws IOException {
    if (readAttributes(name).isDirectory()) {
      stream.deleteDirectory(toPath(name));
    } else {
      stream.deleteFile(toPath(name));
    }
  }

  @Override
  public void syncEntries() throws IOException {
    try (FileChannel channel = (FileChannel) stream.newByteChannel(SELF, Set.of())) {
      channel.force(true);
    }
  }

  @Override
  public void denyOtherUsers() {
    try {
      stream
          .getFileAttributeView(PosixFileAttributeView.class)
          .setPermissions(PosixFilePermissions.fromString("rwx------"));
    } catch (IOException e) {
      LoggerFactory.getLogger(MacOsDirectoryHandle.class).debug("cannot set permissions", e);
    }
  }

  @Override
  public void close() {
    Libc.close.invokeOnce(descriptor);
    try {
      stream.close();
    } catch (IOException e) {
      LoggerFactory.getLogger(MacOsDirectoryHandle.class).debug("cannot close a directory", e);
    }
  }

  private BasicFileAttributeView getAttributeView(FileName name) {
    return stream.getFileAttributeView(toPath(name), BasicFileAttributeView.class, NOFOLLOW_LINKS);
  }

  private static int openAt(int parent, Path path, int flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      return Libc.openat.invoke(path, parent, allocatePath(arena, path), flags);
    }
  }

  private static long allocatePath(Arena arena, Path path) {
    return arena.allocateFrom(path.toString()).address();
  }

  private static Path toPath(FileName name) {
    return PathDirectoryHandle.toRelativePath(name, name.toString());
  }
}

package hometree.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import hometree.store.DirectorySync;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * The operations of a {@link DirectoryHandle} by path. A subclass keeps that path from leading
 * elsewhere. This class alone refuses only the links that exist when a child is opened.
 */
public class PathDirectoryHandle implements DirectoryHandle {
  private final Path directory;

  public PathDirectoryHandle(Path directory) {
    this.directory = directory;
  }

  /** Returns the relative path of {@code name}, unless the JDK would store other bytes. */
  public static Path toRelativePath(FileName name, String localName) {
    if (!FileName.of(localName).equals(name)) {
      throw new InvalidPathException(
          name.toString(), "the host's operating system does not allow this name");
    }
    return Path.of(localName);
  }

  protected Path resolvePath(FileName name) {
    return NativePaths.resolve(directory, name);
  }

  protected FileName getName(Path entry) {
    return NativePaths.getName(entry);
  }

  protected final Path getDirectory() {
    return directory;
  }

  /** Returns the path of {@code name}, which must be a directory and no link. */
  protected final Path requireDirectory(FileName name) throws IOException {
    BasicFileAttributes attributes = readAttributes(name);
    // A junction of Windows is both a directory and "other".
    if (!attributes.isDirectory() || attributes.isOther()) {
      throw new NotDirectoryException(name.toString());
    }
    return resolvePath(name);
  }

  @Override
  public DirectoryHandle openChild(FileName name) throws IOException {
    return new PathDirectoryHandle(requireDirectory(name));
  }

  @Override
  public FileChannel openFile(FileName name, OpenOption... options) throws IOException {
    Set<OpenOption> allOptions = new HashSet<>(List.of(options));
    allOptions.add(NOFOLLOW_LINKS);
    return FileChannel.open(resolvePath(name), allOptions);
  }

  @Override
  public BasicFileAttributes readOwnAttributes() throws IOException {
    return Files.readAttributes(directory, BasicFileAttributes.class);
  }

  @Override
  public BasicFileAttributes readAttributes(FileName name) throws IOException {
    return Files.readAttributes(resolvePath(name), BasicFileAttributes.class, NOFOLLOW_LINKS);
  }

  @Override
  public void visitNames(NameVisitor visitor) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        visitor.visitName(getName(entry));
      }
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  @Override
  public void createDirectory(FileName name) throws IOException {
    Files.createDirectory(resolvePath(name));
  }

  @Override
  public void setModifiedTime(FileName name, FileTime time) throws IOException {
    Files.getFileAttributeView(resolvePath(name), BasicFileAttributeView.class, NOFOLLOW_LINKS)
        .setTimes(time, null, null);
  }

  @Override
  public void renameEntry(FileName name, DirectoryHandle target, FileName targetName)
      throws IOException {
    Files.move(
        resolvePath(name),
        ((PathDirectoryHandle) target).resolvePath(targetName),
        StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void linkFile(FileName name, DirectoryHandle target, FileName targetName)
      throws IOException {
    Files.createLink(((PathDirectoryHandle) target).resolvePath(targetName), resolvePath(name));
  }

  @Override
  public void deleteEntry(FileName name) throws IOException {
    Files.delete(resolvePath(name));
  }

  @Override
  public void syncEntries() throws IOException {
    DirectorySync.syncDirectory(directory);
  }

  @Override
  public void denyOtherUsers() {
    try {
      // One call, which keeps the owner's access for other threads, and the set-group-ID bit.
      int mode = (int) Files.getAttribute(directory, "unix:mode");
      if ((mode & 0077) != 0) {
        Files.setAttribute(directory, "unix:mode", mode & 07700);
      }
    } catch (IOException | UnsupportedOperationException e) {
      LoggerFactory.getLogger(PathDirectoryHandle.class).debug("cannot set permissions", e);
    }
  }

  @Override
  public void close() {}
}

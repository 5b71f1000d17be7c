package hometree.platform.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;

import hometree.model.RecordType;
import hometree.scan.disk.FileName;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A directory on any Unix, through {@code java.nio}. That API has neither {@code openat} nor {@code
 * fstat}, so every call checks each ancestor, and an open file's status is read through its path.
 */
public class NioFileSystem extends UnixFileSystem {
  private static final String ATTRIBUTES =
      "unix:mode,size,lastModifiedTime,ctime,creationTime,ino,dev,fileKey";

  /** A rename between the two lookups of {@link #readHeldAttributes} makes them differ once. */
  private static final int MAX_LOOKUP_ATTEMPTS = 8;

  private final Path root;
  private final boolean hasBirthTimes;
  public final OpenedPaths openedPaths = new OpenedPaths();

  /** Cleared whenever the root is examined, because the kernel reuses device numbers. */
  private final Map<Long, Boolean> hasStableInodesByDevice = new ConcurrentHashMap<>();

  /**
   * Opens {@code root}.
   *
   * @param hasBirthTimes false where {@code creationTime} may be the mtime, which the JDK
   *     substitutes on a Linux kernel without {@code statx}
   */
  public NioFileSystem(Path root, boolean hasBirthTimes) {
    super(root);
    this.root = root;
    this.hasBirthTimes = hasBirthTimes;
  }

  @Override
  public @Nullable FileStatus readStatus(VolumePath path) throws IOException {
    FileStatus status = lookUpStatus(path);
    return status == null
            || LetterCase.isStoredDifferently(path, this::lookUpStatus, this::listNames)
        ? null
        : status;
  }

  private void listNames(VolumePath directory, Consumer<FileName> visitor) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(resolveDirectory(directory))) {
      entries.forEach(entry -> visitor.accept(NativePaths.getName(entry)));
    } catch (DirectoryIteratorException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** As {@link #readStatus}, but accepts every spelling of the name that the file system does. */
  public final @Nullable FileStatus lookUpStatus(VolumePath path) throws IOException {
    if (path.isRoot()) {
      hasStableInodesByDevice.clear();
    }
    try {
      Path file = path.isRoot() ? root : resolve(path);
      FileStatus status = readHeldAttributes(path, file);
      return holdNestedDisk(path, status) ? readHeldAttributes(path, file) : status;
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  @Override
  public void holdRoot() {
    super.holdRoot();
    try {
      heldDirectories.holdDirectory(VolumePath.ROOT);
    } catch (IOException unreadableRoot) {
      // The check of the volume that follows reports it.
    }
  }

  /** Reads the status of {@code file}, which is at {@code path}, on the disk that a pass holds. */
  private @Nullable FileStatus readHeldAttributes(VolumePath path, Path file) throws IOException {
    for (int attempt = 0; attempt < MAX_LOOKUP_ATTEMPTS; attempt++) {
      Map<String, Object> attributes =
          path.isRoot() ? findAttributes(file) : findAttributes(file, NOFOLLOW_LINKS);
      if (attributes == null && path.isRoot()) {
        return null;
      }
      if (heldDirectories.isOnHeldDisk(
          path, attributes == null ? null : attributes.get("fileKey"))) {
        return decodeStatus(file, attributes);
      }
    }
    throw new IOException("another disk has taken its place during the scan");
  }

  @Override
  public void listDirectory(VolumePath directory, BiConsumer<FileName, FileStatus> visitor)
      throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(resolveDirectory(directory))) {
      ListingFailures failures = new ListingFailures();
      for (Path entry : entries) {
        FileStatus status = null;
        try {
          status = readHeldAttributes(directory.resolve(NativePaths.getName(entry)), entry);
        } catch (IOException e) {
          failures.addFailure(NativePaths.getName(entry), e);
        }
        if (status != null) {
          visitor.accept(NativePaths.getName(entry), status);
        }
      }
      failures.requireNone();
    } catch (DirectoryIteratorException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public OpenFile openFile(VolumePath path) throws IOException {
    readFileStatus(path);
    Path file = resolve(path);
    openedPaths.recordOpen(
        file, toNanos((FileTime) Files.getAttribute(file, "unix:ctime", NOFOLLOW_LINKS)));
    FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, NOFOLLOW_LINKS);
    syncFile(channel);
    return new OpenFile() {
      @Override
      public FileStatus readStatus() throws IOException {
        return readFileStatus(path);
      }

      @Override
      public int readPermissions() throws IOException {
        return (Integer) Files.getAttribute(resolve(path), "unix:mode", NOFOLLOW_LINKS) & 0777;
      }

      @Override
      public boolean mayHideWrites() {
        return true;
      }

      @Override
      public int read(ByteBuffer target, long position) throws IOException {
        return channel.read(target, position);
      }

      @Override
      public void close() {
        try {
          channel.close();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  @Override
  public Watcher startWatcher(ChangeListener listener) throws IOException {
    return new NioWatcher(root, listener, openedPaths);
  }

  @Override
  public VolumeFileSystem openOther(Path otherRoot) {
    return new NioFileSystem(otherRoot, hasBirthTimes);
  }

  /** A power loss can zero unsynced bytes and keep the ctime. */
  private static void syncFile(FileChannel channel) {
    try {
      channel.force(false);
    } catch (IOException unsupportedOrFailedWrite) {
      // Read-only file systems have no fdatasync, and the cached pages are still readable.
    }
  }

  private FileStatus readFileStatus(VolumePath path) throws IOException {
    FileStatus status = lookUpStatus(path);
    if (status == null || status.type() != RecordType.FILE) {
      throw new NoSuchFileException(path.toString());
    }
    return status;
  }

  private Path resolve(VolumePath path) throws IOException {
    return NativePaths.resolve(resolveDirectory(path.getParent()), path.getName());
  }

  private Path resolveDirectory(VolumePath path) throws IOException {
    Path directory = root;
    for (FileName name : path.getNames()) {
      directory = NativePaths.resolve(directory, name);
      FileStatus status = decodeStatus(directory, findAttributes(directory, NOFOLLOW_LINKS));
      if (status == null || !status.isDirectory()) {
        throw new NoSuchFileException(path.toString());
      }
    }
    return directory;
  }

  private static @Nullable Map<String, Object> findAttributes(Path path, LinkOption... options)
      throws IOException {
    try {
      return Files.readAttributes(path, ATTRIBUTES, options);
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  private @Nullable FileStatus decodeStatus(Path path, @Nullable Map<String, Object> attributes)
      throws IOException {
    if (attributes == null) {
      return null;
    }
    RecordType type = InodeAttributes.decodeType((Integer) requireNonNull(attributes.get("mode")));
    if (type == null) {
      return null;
    }
    FileTime modified = (FileTime) requireNonNull(attributes.get("lastModifiedTime"));
    FileTime created = (FileTime) requireNonNull(attributes.get("creationTime"));
    FileTime changed = (FileTime) requireNonNull(attributes.get("ctime"));
    long changedNanos = toNanos(changed);
    long device = (Long) requireNonNull(attributes.get("dev"));
    return new InodeAttributes(
            type,
            (Long) requireNonNull(attributes.get("size")),
            modified.toInstant().toEpochMilli(),
            toNanos(modified),
            changed.toMillis(),
            changedNanos + openedPaths.countWrites(path, changedNanos),
            hasBirthTimes ? toNanos(created) : 0,
            (Long) requireNonNull(attributes.get("ino")),
            device,
            hasStableInode(type == RecordType.DIRECTORY ? path : path.resolveSibling("."), device),
            /* placeholder= */ false)
        .toStatus();
  }

  private boolean hasStableInode(Path directory, long device) throws IOException {
    Boolean isStable = hasStableInodesByDevice.get(device);
    if (isStable == null) {
      isStable = hasStableInodes(directory);
      hasStableInodesByDevice.put(device, isStable);
    }
    return isStable;
  }

  /** Returns whether inode numbers survive remounting the file system of {@code directory}. */
  public boolean hasStableInodes(Path directory) throws IOException {
    return true;
  }

  private static long toNanos(FileTime time) {
    Instant instant = time.toInstant();
    return instant.getEpochSecond() * 1_000_000_000 + instant.getNano();
  }
}

package hometree.managed;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.scan.disk.DirectoryHandle;
import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.scan.status.ScanStoppedException;
import hometree.scan.volume.ManagedFlag;
import hometree.scan.volume.VolumeRegistrar;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The files of one managed volume, and the only code that changes them. Thread-safe.
 *
 * <p>A change that returns without failure survives a power loss. A crash leaves a name with its
 * old or its new file. No method follows a link, and each checks first that the root holds this
 * volume. Only an unfinished {@link StagedFile} keeps the drive busy between calls.
 *
 * <p>Failures are {@link HometreeException}s: {@code STORAGE_FAILURE} for a full or failing disk,
 * {@code OWNER_UNREACHABLE} for an absent one, {@code INVALID_PATH}, {@code ALREADY_EXISTS}, {@code
 * NOT_A_DIRECTORY} and {@code NOT_FOUND}.
 */
public final class ManagedDirectory {
  public static final int MAX_NAME_BYTES = 255;

  /** Leaves room for the root's own path within the 4,096 bytes that other programs can open. */
  public static final int MAX_PATH_BYTES = 3072;

  public static final VolumePath METADATA = VolumePath.parse(VolumeFileSystem.MARKER_DIRECTORY);

  public static final VolumePath VERSIONS = METADATA.resolve(FileName.of("versions"));

  static final VolumePath STAGING = METADATA.resolve(FileName.of("staging"));
  private static final VolumePath FLAG = METADATA.resolve(FileName.of(ManagedFlag.FILE_NAME));
  private static final VolumePath MARKER = VolumePath.parse(VolumeRegistrar.MARKER_FILE);
  private static final int MAX_MARKER_BYTES = 4096;

  /** Bounds the open directories of a batch, and the time for which it delays other writers. */
  private static final int MAX_GROUP_CHANGES = 512;

  @FunctionalInterface
  private interface Operation<T> {
    T run(OpenDirectories directories) throws IOException;
  }

  @FunctionalInterface
  interface Sync {
    void run() throws IOException;
  }

  private final Id volume;
  private final Supplier<@Nullable Path> findRoot;
  private final DirectoryHandle.Opener opener;
  private final Executor syncExecutor;
  private final Set<VolumePath> stagedPaths = ConcurrentHashMap.newKeySet();
  private final Object nameLock = new Object();

  /**
   * Creates the directory's accessor, without I/O. A process must have only one for {@code volume}.
   *
   * @param findRoot returns the current root, or null while the volume is not attached
   * @param syncExecutor runs blocking fsyncs concurrently
   */
  public ManagedDirectory(
      Id volume,
      Supplier<@Nullable Path> findRoot,
      DirectoryHandle.Opener opener,
      Executor syncExecutor) {
    this.volume = volume;
    this.findRoot = findRoot;
    this.opener = opener;
    this.syncExecutor = syncExecutor;
  }

  /** Creates an empty file that nothing lists until it is committed. */
  public StagedFile stageFile() {
    VolumePath path = STAGING.resolve(FileName.of(UUID.randomUUID().toString()));
    stagedPaths.add(path);
    try {
      return runOperation(
          null,
          directories -> {
            directories.createDirectories(STAGING);
            return new StagedFile(
                this,
                path,
                directories.openFile(
                    path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE));
          });
    } catch (RuntimeException e) {
      stagedPaths.remove(path);
      throw e;
    }
  }

  /** Applies {@code change} durably, or throws its failure. */
  public void applyChange(FileChange change) {
    List<FileChange.Failure> failures = applyChanges(List.of(change));
    if (!failures.isEmpty()) {
      throw failures.getFirst().cause();
    }
  }

  /**
   * Applies {@code changes} as if in order, each on its own, and returns those that failed. All
   * others are durable. It takes a few commits of the file system's journal for hundreds of
   * changes. The staged file of a failed change can be committed again, or must be closed.
   */
  public List<FileChange.Failure> applyChanges(List<? extends FileChange> changes) {
    return applyChanges(changes, ChangeGuard.NONE);
  }

  /** As {@link #applyChanges(List)}, with the checks of {@code guard}. */
  public List<FileChange.Failure> applyChanges(
      List<? extends FileChange> changes, ChangeGuard guard) {
    List<FileChange.Failure> failures = new ArrayList<>();
    List<FileChange> validChanges = new ArrayList<>();
    for (FileChange change : changes) {
      try {
        listPaths(change).forEach(ManagedDirectory::requireValidPath);
        validChanges.add(change);
      } catch (HometreeException e) {
        failures.add(new FileChange.Failure(change, e));
      }
    }
    for (List<FileChange> group : splitIntoGroups(validChanges)) {
      List<FileChange> applied = new ArrayList<>(group);
      ChangeGroup changeGroup = new ChangeGroup(this, group, guard, nameLock);
      try {
        for (FileChange.Failure failure : runOperation(null, changeGroup::applyChanges)) {
          failures.add(failure);
          applied.remove(failure.change());
        }
        try {
          guard.confirmChanges(applied);
        } catch (HometreeException e) {
          throw undoGroups(List.of(changeGroup), e);
        }
        markCommitted(applied);
      } catch (HometreeException e) {
        applied.forEach(change -> failures.add(new FileChange.Failure(change, e)));
      }
    }
    return failures;
  }

  /**
   * Applies all of {@code changes} in order, or undoes them and throws the first failure. A crash
   * can leave some of them applied. None may be a {@link FileChange.Delete}.
   */
  public void applyAllOrNone(List<? extends FileChange> changes, ChangeGuard guard) {
    changes.forEach(change -> listPaths(change).forEach(ManagedDirectory::requireValidPath));
    List<ChangeGroup> startedGroups = new ArrayList<>();
    try {
      for (List<FileChange> group : splitIntoGroups(changes)) {
        List<FileChange.Failure> failures =
            runOperation(
                null,
                directories -> {
                  startedGroups.add(new ChangeGroup(this, group, guard, nameLock));
                  return startedGroups.getLast().applyChanges(directories);
                });
        if (!failures.isEmpty()) {
          throw failures.getFirst().cause();
        }
      }
      guard.confirmChanges(changes);
    } catch (HometreeException e) {
      throw undoGroups(startedGroups, e);
    }
    markCommitted(changes);
  }

  /** Returns {@code failure} of a request whose change may have stayed on the disk. */
  public static HometreeException addUnknownOutcome(HometreeException failure) {
    return new HometreeException(
        failure.getCode(),
        "the outcome is unknown, since the host has begun the change: " + failure.getMessage(),
        failure);
  }

  /** Undoes {@code groups} after {@code refusal}, and returns the failure for the caller. */
  private HometreeException undoGroups(List<ChangeGroup> groups, HometreeException refusal) {
    try {
      for (ChangeGroup group : groups.reversed()) {
        runOperation(
            null,
            directories -> {
              group.undoChanges(directories, _ -> true);
              return true;
            });
      }
    } catch (HometreeException e) {
      return addUnknownOutcome(e);
    }
    return groups.stream().anyMatch(ChangeGroup::hasFailedUndo)
        ? addUnknownOutcome(refusal)
        : refusal;
  }

  /** Returns whether both attributes exist and are those of one file in one state. */
  public static boolean isSameFile(
      @Nullable BasicFileAttributes first, @Nullable BasicFileAttributes second) {
    return first != null
        && second != null
        && Objects.equals(first.fileKey(), second.fileKey())
        && first.size() == second.size()
        && first.lastModifiedTime().equals(second.lastModifiedTime());
  }

  /** Makes the existing file {@code path} durable, which a killed process may have left undone. */
  public void syncFile(VolumePath path) {
    runOperation(
        path,
        directories -> {
          directories.openParent(path).syncFile(path.getName());
          for (VolumePath entry = path; !entry.isRoot(); entry = entry.getParent()) {
            directories.openParent(entry).syncEntries();
          }
          return true;
        });
  }

  /** Returns the attributes of the entry {@code path}, or null if there is none. */
  public @Nullable BasicFileAttributes readAttributes(VolumePath path) {
    return runOperation(path, directories -> Optional.ofNullable(directories.readAttributes(path)))
        .orElse(null);
  }

  /** Opens the regular file {@code path} for reading. */
  public FileChannel openFile(VolumePath path) {
    return runOperation(
        path,
        directories -> {
          BasicFileAttributes attributes = directories.readAttributes(path);
          if (attributes == null || !attributes.isRegularFile()) {
            throw new NoSuchFileException(path.toString());
          }
          return directories.openFile(path);
        });
  }

  /** Passes the entries of {@code directory}, if it exists, to {@code visitor}, in any order. */
  public void listDirectory(
      VolumePath directory, BiConsumer<FileName, BasicFileAttributes> visitor) {
    runOperation(
        directory,
        directories -> {
          BasicFileAttributes own = directories.readAttributes(directory);
          if (own == null || !own.isDirectory()) {
            return false;
          }
          directories
              .openDirectory(directory)
              .visitNames(name -> {
                BasicFileAttributes attributes =
                    directories.readAttributes(directory.resolve(name));
                if (attributes != null) {
                  visitor.accept(name, attributes);
                }
              });
          return true;
        });
  }

  /** As {@link #listDirectory}, but also of entries whose attributes cannot be read. */
  public void listNames(VolumePath directory, Consumer<FileName> visitor) {
    runOperation(
        directory,
        directories -> {
          BasicFileAttributes own = directories.readAttributes(directory);
          if (own != null && own.isDirectory()) {
            directories.openDirectory(directory).visitNames(visitor::accept);
          }
          return true;
        });
  }

  /** Creates {@code directory} unless it exists, and keeps other users of the host out of it. */
  public void createPrivateDirectory(VolumePath directory) {
    if (readAttributes(directory) == null) {
      applyChange(new FileChange.CreateDirectory(directory));
    }
    runOperation(
        directory,
        directories -> {
          directories.openDirectory(directory).denyOtherUsers();
          return true;
        });
  }

  /** Returns whether the volume's disk is attached, but has no {@link ManagedFlag} file. */
  public boolean lacksFlag() {
    Path root = findRoot.get();
    if (root == null) {
      return false;
    }
    try (OpenDirectories directories = new OpenDirectories(root, opener)) {
      return directories.readAttributes(FLAG) == null && hasMarker(directories);
    } catch (IOException e) {
      return false; // An absent or failing disk may have it.
    }
  }

  /** Returns the free space of the volume's disk. */
  public long readUsableBytes() {
    return runOperation(null, directories -> directories.getRootPath().toFile().getUsableSpace());
  }

  /** Deletes the staged files that a crash, or a drive that was unplugged, has left. */
  public void deleteStaleFiles() {
    List<FileChange> deletions = new ArrayList<>();
    listDirectory(
        STAGING,
        (name, _) -> {
          if (!stagedPaths.contains(STAGING.resolve(name))) {
            deletions.add(new FileChange.Delete(STAGING.resolve(name)));
          }
        });
    var _ = applyChanges(deletions);
  }

  /** Throws {@code INVALID_PATH} if {@code path} is the root, or exceeds a limit of length. */
  public static void requireValidPath(VolumePath path) {
    if (path.isRoot()
        || path.appendTo(new byte[0]).length > MAX_PATH_BYTES
        || path.getNames().stream().anyMatch(name -> name.bytes().length > MAX_NAME_BYTES)) {
      throw new HometreeException(
          ErrorCode.INVALID_PATH,
          "cannot write \"%s\": a name has 1 to %d bytes, and a path at most %d"
              .formatted(path, MAX_NAME_BYTES, MAX_PATH_BYTES));
    }
  }

  /** Returns a future of the failure of {@code sync}, or of null. */
  CompletableFuture<@Nullable IOException> startSync(Sync sync) {
    return CompletableFuture.<@Nullable IOException>supplyAsync(
        () -> {
          try {
            sync.run();
            return null;
          } catch (IOException e) {
            return e;
          }
        },
        syncExecutor);
  }

  /** Opens a staged file for appending. A drive that was unplugged may have lost its end. */
  FileChannel reopenStagedFile(VolumePath path, long expectedSize) throws IOException {
    FileChannel channel =
        runOperation(null, directories -> directories.openFile(path, StandardOpenOption.APPEND));
    if (channel.size() != expectedSize) {
      channel.close();
      throw new IOException("its beginning was lost");
    }
    return channel;
  }

  void releaseStagedFile(VolumePath path, boolean isCommitted) {
    try {
      if (!isCommitted) {
        runOperation(
            null,
            directories -> {
              directories.deleteEntry(path);
              return true;
            });
      }
    } catch (HometreeException e) {
      LoggerFactory.getLogger(ManagedDirectory.class).debug("{} is left for later", path, e);
    } finally {
      stagedPaths.remove(path);
    }
  }

  /** Returns {@code failure} with its code. {@code path} is null for a staged file. */
  HometreeException describeFailure(@Nullable VolumePath path, Exception failure) {
    String subject = path == null ? "a file" : "\"" + path + "\"";
    return switch (failure) {
      case HometreeException known -> known;
      case InvalidPathException invalid ->
          new HometreeException(
              ErrorCode.INVALID_PATH,
              "cannot write %s: %s".formatted(subject, invalid.getReason()));
      case FileAlreadyExistsException _, DirectoryNotEmptyException _ ->
          new HometreeException(ErrorCode.ALREADY_EXISTS, subject + " already exists", failure);
      case NotDirectoryException _ ->
          new HometreeException(
              ErrorCode.NOT_A_DIRECTORY, "a parent of " + subject + " is not a directory", failure);
      case AtomicMoveNotSupportedException _ ->
          new HometreeException(
              ErrorCode.STORAGE_FAILURE,
              "cannot write %s: it is on another disk than the volume's root; add that disk as a managed volume of its own"
                  .formatted(subject),
              failure);
      case NoSuchFileException _ when path != null ->
          new HometreeException(ErrorCode.NOT_FOUND, subject + " does not exist", failure);
      default -> {
        String cause =
            failure instanceof IOException io
                ? ScanStoppedException.describeFailure(io)
                : failure.toString();
        // FAT and exFAT refuse characters such as ":" with EINVAL.
        yield path != null && cause.contains("Invalid argument")
            ? new HometreeException(
                ErrorCode.INVALID_PATH,
                "cannot write %s: the volume's file system does not allow this name"
                    .formatted(subject),
                failure)
            : new HometreeException(
                ErrorCode.STORAGE_FAILURE,
                "cannot store %s in the managed volume: %s; free space on its disk, or check the disk"
                    .formatted(subject, cause),
                failure);
      }
    };
  }

  private static List<VolumePath> listPaths(FileChange change) {
    List<VolumePath> paths = new ArrayList<>(List.of(change.path()));
    if (change instanceof FileChange.Put put && put.versionPath() != null) {
      paths.add(put.versionPath());
    } else if (change instanceof FileChange.Move move) {
      paths.add(move.source());
      if (move.versionPath() != null) {
        paths.add(move.versionPath());
      }
    }
    return paths;
  }

  /** The changes of one group are independent of each other. */
  private static List<List<FileChange>> splitIntoGroups(List<? extends FileChange> changes) {
    List<List<FileChange>> groups = new ArrayList<>();
    Set<VolumePath> groupPaths = new HashSet<>();
    Set<VolumePath> groupAncestors = new HashSet<>();
    for (FileChange change : changes) {
      List<VolumePath> paths = listPaths(change);
      if (groups.isEmpty()
          || groups.getLast().size() == MAX_GROUP_CHANGES
          || paths.stream()
              .anyMatch(path -> path.isWithinAny(groupPaths) || groupAncestors.contains(path))) {
        groups.add(new ArrayList<>());
        groupPaths.clear();
        groupAncestors.clear();
      }
      groups.getLast().add(change);
      groupPaths.addAll(paths);
      for (VolumePath path : paths) {
        for (VolumePath ancestor = path.getParent();
            groupAncestors.add(ancestor);
            ancestor = ancestor.getParent()) {}
      }
    }
    return groups;
  }

  private static void markCommitted(List<? extends FileChange> changes) {
    for (FileChange change : changes) {
      if (change instanceof FileChange.Put put) {
        put.file().markCommitted();
      }
    }
  }

  private <T> T runOperation(@Nullable VolumePath path, Operation<T> operation) {
    try (OpenDirectories directories = openRoot()) {
      return operation.run(directories);
    } catch (IOException | InvalidPathException e) {
      throw describeFailure(path, e);
    }
  }

  private boolean hasMarker(OpenDirectories directories) throws IOException {
    try (InputStream marker = Channels.newInputStream(directories.openFile(MARKER))) {
      return ManagedFlag.isMarkerOf(marker.readNBytes(MAX_MARKER_BYTES), volume);
    }
  }

  /** The check keeps writes out of an empty mount point, and off another drive at this path. */
  private OpenDirectories openRoot() {
    Path root = findRoot.get();
    IOException cause = null;
    String message = "the managed volume is not attached to its host; plug in or mount its drive";
    if (root != null) {
      OpenDirectories directories = null;
      try {
        directories = new OpenDirectories(root, opener);
        if (hasMarker(directories)) {
          if (directories.readAttributes(FLAG) != null) {
            return directories;
          }
          message =
              "the managed volume lacks its file %s; run \"hometree volume add --managed\" for its directory on its host"
                  .formatted(FLAG);
        }
      } catch (IOException e) {
        cause = e;
      }
      if (directories != null) {
        directories.close();
      }
    }
    throw new HometreeException(ErrorCode.OWNER_UNREACHABLE, message, cause);
  }
}

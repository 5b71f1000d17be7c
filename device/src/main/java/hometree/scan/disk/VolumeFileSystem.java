package hometree.scan.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The files of one volume. Thread-safe.
 *
 * <p>No method follows a symbolic link below the root, and none blocks on a FIFO. FIFOs, sockets
 * and devices are treated as absent. An implementation keeps nothing open between calls, except
 * after {@link #holdRoot}, so the drive can be unmounted and remounted.
 */
public interface VolumeFileSystem {
  /** The directory in the root that holds the marker; the only one that hometree writes to. */
  String MARKER_DIRECTORY = ".hometree";

  /** The permissions that apply where the real ones are unknown. */
  int PRIVATE_PERMISSIONS = 0600;

  /** A regular file, open for reading. Thread-safe. */
  interface OpenFile extends AutoCloseable {
    /** Returns the current status of the file that was opened. */
    FileStatus readStatus() throws IOException;

    /** Returns the nine POSIX permission bits. */
    default int readPermissions() throws IOException {
      return PRIVATE_PERMISSIONS;
    }

    /** Returns whether a write, such as one through a mapping, can leave the ctime unchanged. */
    default boolean mayHideWrites() {
      return false;
    }

    /** Reads at {@code position} and returns the byte count, or -1 at the end of the file. */
    int read(ByteBuffer target, long position) throws IOException;

    /** Lets the system drop its cached pages of the bytes before {@code endPosition}. */
    default void releaseCachedPages(long endPosition) throws IOException {}

    /** Reads until {@code target} is full or the file ends, and returns the byte count. */
    default int readFully(ByteBuffer target, long position) throws IOException {
      int total = 0;
      while (target.hasRemaining()) {
        int count = read(target, position + total);
        if (count <= 0) {
          break;
        }
        total += count;
      }
      return total;
    }

    @Override
    void close();
  }

  /** A directory whose files are opened without resolving its path again. Not thread-safe. */
  interface OpenDirectory extends AutoCloseable {
    /** Returns the status of the entry {@code name}, or null if there is none. */
    @Nullable FileStatus readStatus(FileName name) throws IOException;

    /**
     * Opens the entry {@code name}. If it is no regular file, this or {@link OpenFile#readStatus}
     * throws.
     */
    OpenFile openFile(FileName name) throws IOException;

    @Override
    default void close() {}
  }

  /** Receives change notifications on any thread. Its methods return at once. */
  interface ChangeListener {
    /**
     * The entry at {@code path} was created or renamed to there, or changed in an unknown way. A
     * directory there is rescanned with all its descendants, so a change of only its attributes is
     * not reported.
     */
    void onEntryChanged(VolumePath path);

    /** The entry at {@code path} was deleted. */
    default void onEntryDeleted(VolumePath path) {
      onEntryChanged(path);
    }

    /** The entry at {@code path} was renamed to another path, or possibly deleted. */
    void onEntryMovedAway(VolumePath path);

    /** The bytes or attributes of the file at {@code path} were written. */
    void onFileWritten(VolumePath path);

    /** The file at {@code path}, which was open for writing, was closed. */
    void onFileClosed(VolumePath path);

    /** Notifications about the entries of {@code directory} were lost. */
    void onDirectoryOverflow(VolumePath directory);

    /** Notifications about any part of the volume were lost. */
    void onVolumeOverflow();
  }

  /** A subscription to change notifications. Thread-safe. */
  interface Watcher extends AutoCloseable {
    /**
     * Requests notifications about the entries of {@code directory}. Called before every listing,
     * so also with the new path of a directory that has moved.
     *
     * @return whether changes there will be reported; false once the watch budget is used up
     */
    boolean watchDirectory(VolumePath directory);

    /** Passes the notifications that the system has queued to the listener before it returns. */
    default void flushNotifications() {}

    /** Expires every watch until it is requested again, as a directory's move does below it. */
    default void expireWatches() {}

    /** Ends the expired watches. Called when every notified directory has been listed again. */
    default void releaseExpiredWatches() {}

    @Override
    void close();
  }

  /**
   * Resolves all paths in the directory that is the root now, until {@link #releaseRoot}. While
   * another one is at the root's path, reading the root's status fails. A nested FAT disk stays
   * mounted from its first reading. Idempotent; a system without directory descriptors ignores it.
   */
  default void holdRoot() {}

  default void releaseRoot() {}

  /** Returns the status of {@code path}, or null if no entry has its name in that letter case. */
  @Nullable FileStatus readStatus(VolumePath path) throws IOException;

  /**
   * As {@link #readStatus}, but never reads a directory that has replaced the parent of {@code
   * path}.
   *
   * @throws java.nio.file.NoSuchFileException if the parent is absent or fails {@code
   *     isExpectedParent}
   */
  default @Nullable FileStatus readChildStatus(
      VolumePath path, Predicate<FileStatus> isExpectedParent) throws IOException {
    return readStatus(path);
  }

  /** Returns the status of {@code path}, or null if nothing is there or it cannot be read. */
  default @Nullable FileStatus tryReadStatus(VolumePath path) {
    try {
      return readStatus(path);
    } catch (IOException e) {
      return null;
    }
  }

  /**
   * Passes each entry of {@code directory} to {@code visitor}, in any order. The visitor may block.
   *
   * @throws UnreadableEntriesException after all other entries have been visited
   * @throws IOException if the listing is incomplete
   */
  void listDirectory(VolumePath directory, BiConsumer<FileName, FileStatus> visitor)
      throws IOException;

  /**
   * Opens the regular file at {@code path}. If its change stamp then equals one that was read
   * before this call, its bytes are durable and any later change of them changes the stamp.
   *
   * @throws java.nio.file.NoSuchFileException if there is none
   */
  OpenFile openFile(VolumePath path) throws IOException;

  /** Opens {@code directory}, for reading several of its files. */
  default OpenDirectory openDirectory(VolumePath directory) throws IOException {
    return new OpenDirectory() {
      @Override
      public @Nullable FileStatus readStatus(FileName name) throws IOException {
        return VolumeFileSystem.this.readStatus(directory.resolve(name));
      }

      @Override
      public OpenFile openFile(FileName name) throws IOException {
        return VolumeFileSystem.this.openFile(directory.resolve(name));
      }
    };
  }

  /** Returns the content of the marker, or null if the volume has none. */
  byte @Nullable [] readMarker() throws IOException;

  /** Returns whether the root is that of a local file system, and nothing is mounted below it. */
  default boolean isWholeDisk() {
    return false;
  }

  /**
   * Returns whether the marker seems to have been written to this very disk, by a driver whose
   * identities may not be comparable with those of the driver that reported {@code rootStatus}.
   */
  default boolean isMarkerOnSameDisk(FileStatus rootStatus) throws IOException {
    return false;
  }

  /**
   * Returns whether the marker was evidently written to another disk. If {@code rootStatus} has a
   * unique identity, the caller must have found that it differs from that in the marker.
   */
  default boolean isMarkerFromOtherDisk(FileStatus rootStatus) throws IOException {
    return false;
  }

  /** Returns whether the marker's directory is known to be newer than {@code epochMillis}. */
  default boolean isMarkerDirectoryCreatedAfter(long epochMillis) throws IOException {
    return false;
  }

  /**
   * Returns whether the marker is evidently not the file that {@link #writeMarker} created. A
   * backup program replaces or overwrites that file; a snapshot or a block-level clone keeps it.
   */
  default boolean isMarkerRestored() throws IOException {
    return false;
  }

  /** Returns the names that {@link #writeMarkerTag} wrote here, or in a source of a copy. */
  default List<String> listMarkerTags() throws IOException {
    return List.of();
  }

  /** Makes {@code name} the only tag beside the marker. A copy adds its tag and replaces none. */
  default void writeMarkerTag(String name) throws IOException {}

  /**
   * Returns the readable markers of {@code directory} and its ancestors, also above the root,
   * except those that were evidently written to another directory and copied.
   */
  default List<byte[]> readEnclosingMarkers(VolumePath directory) throws IOException {
    byte[] marker = readMarker();
    return marker == null ? List.of() : List.of(marker);
  }

  /**
   * Returns up to {@code maxBytes} of each readable file {@code name} in the {@link
   * #MARKER_DIRECTORY} of an ancestor of the root, by the root's path below that ancestor.
   */
  default Map<VolumePath, byte[]> readFilesAboveRoot(String name, int maxBytes) throws IOException {
    return Map.of();
  }

  /** Returns whether the mount and the permissions allow replacing an existing marker. */
  default boolean canReplaceMarker() {
    return true;
  }

  /** Creates {@link #MARKER_DIRECTORY} unless it exists. */
  default void createMarkerDirectory() throws IOException {}

  /**
   * Replaces the marker atomically and durably. Its directory must exist.
   *
   * @throws IOException if the volume is read-only or full, which the scanner tolerates
   */
  void writeMarker(byte[] content) throws IOException;

  default MetadataFiles getMetadataFiles() {
    return MetadataFiles.READ_ONLY;
  }

  /** Starts reporting changes to {@code listener}, which tolerates any extra notification. */
  Watcher startWatcher(ChangeListener listener) throws IOException;

  /** Returns the nested mounts by path, and under the root's path the mount that holds the root. */
  default Map<VolumePath, VolumeMount> listMounts() {
    return Map.of();
  }

  /**
   * Returns the ID of the file system that holds {@code path}, or 0. It may change with a mount.
   */
  default long readFileSystemId(VolumePath path) throws IOException {
    return 0;
  }

  /**
   * Returns a value that formatting gave the root's file system and that every host reads alike, or
   * 0 if it is unknown.
   */
  default long readDiskSerial() throws IOException {
    return 0;
  }

  /**
   * Returns the serial number, as Windows shows it, of the root's disk if that has FAT or exFAT, or
   * 0. {@code status} is that of an entry without a ctime on this disk.
   */
  default int readFatSerial(FileStatus status) throws IOException {
    return 0;
  }

  /**
   * Returns the birth time that a driver omits from the status of {@code path}, in its own unit, or
   * 0.
   */
  default long readDriverBirthTime(VolumePath path) throws IOException {
    return 0;
  }

  /** Returns the working branches of the pool that holds {@code path}, or null if none does. */
  default @Nullable List<VolumeMount.Branch> listPoolBranches(VolumePath path) throws IOException {
    return null;
  }

  /** Returns a file system rooted at a pool's {@code directory} for each accessible branch. */
  default List<VolumeFileSystem> openOnBranches(VolumePath directory) throws IOException {
    return List.of();
  }

  /**
   * Returns a file system rooted at {@code directory} for each accessible layer of the overlay that
   * holds it, topmost first. The list is empty for any other mount.
   */
  default List<VolumeFileSystem> openOnLayers(VolumePath directory) {
    return List.of();
  }

  default boolean isInOverlay(VolumePath directory) {
    return false;
  }

  /**
   * Returns the status of an overlay's file without the layer number that {@code xino} adds to its
   * inode number, or null if unknown.
   */
  default @Nullable FileStatus readStatusWithoutLayerNumber(VolumePath path) throws IOException {
    return null;
  }

  /** Returns false only if an overlay's file is known to have been created on the upper layer. */
  default boolean mayHaveLowerLayerOrigin(VolumePath path) throws IOException {
    return false;
  }

  /** Returns the status of a pool's file on the branch that stores it, or null if unknown. */
  default @Nullable FileStatus readBranchStatus(VolumePath path) throws IOException {
    return null;
  }

  /** Returns the paths that the root can have if its drive is now at another mount point. */
  default List<Path> listAlternativeRoots() {
    return List.of();
  }
}

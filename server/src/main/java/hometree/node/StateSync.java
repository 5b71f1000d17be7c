package hometree.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import hometree.platform.Platform;
import hometree.platform.rocksdb.RocksKeyValueStore;
import hometree.scan.disk.FileStatus;
import hometree.scan.disk.VolumeFileSystem;
import hometree.scan.disk.VolumePath;
import hometree.store.DirectorySync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes durable the files without which a start cannot reach the saved edits. A restore is a plain
 * copy, so they may exist only in the page cache when the first edit is acknowledged.
 *
 * <p>Each fsync flushes the disk, and a store has hundreds of table files. {@link #FILE_NAME} lists
 * the inode identity and change stamp of those that are durable, which no copy keeps.
 */
final class StateSync implements AutoCloseable {
  static final String FILE_NAME = "synced-tables";

  private static final Logger LOG = LoggerFactory.getLogger(StateSync.class);

  private final StateDirectory state;
  private final Path listFile;
  private boolean areTablesDurable;

  StateSync(StateDirectory state) {
    this.state = state;
    listFile = state.getPath().resolve(FILE_NAME);
  }

  /**
   * Must precede opening the store: closing any descriptor of a file releases its locks.
   *
   * @return the files and directories that needed a sync
   */
  List<Path> syncRequiredFiles() {
    try {
      List<Path> entries = listUnsyncedEntries();
      areTablesDurable = true;
      entries.forEach(this::syncEntry);
      return entries;
    } catch (IOException e) {
      throw StateDirectory.createFailure(state.getPath(), e);
    }
  }

  /** Must follow closing the store, which syncs each new table file before it refers to it. */
  @Override
  public void close() {
    try {
      Set<String> stamps = Set.copyOf(readTableStamps().values());
      if (areTablesDurable && !stamps.equals(readSyncedStamps())) {
        Files.write(listFile, stamps, ISO_8859_1);
      }
    } catch (IOException e) {
      LOG.debug("cannot write {}: {}", listFile, e.toString());
    }
  }

  private List<Path> listUnsyncedEntries() throws IOException {
    List<Path> entries = new ArrayList<>();
    for (Path directory : List.of(state.getStorePath(), state.getMirrorPath(), state.getPath())) {
      if (Files.isDirectory(directory)) {
        entries.addAll(listFiles(directory));
        entries.add(directory);
      }
    }
    Path parent = state.getPath().getParent();
    if (parent != null && Files.isReadable(parent)) {
      entries.add(parent);
    }
    Set<String> syncedStamps = readSyncedStamps();
    Map<Path, String> stamps = readTableStamps();
    entries.removeIf(entry ->
        entry.endsWith(StateLock.FILE_NAME)
            || (stamps.containsKey(entry) && syncedStamps.contains(stamps.get(entry))));
    return entries;
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.filter(entry -> Files.isRegularFile(entry, NOFOLLOW_LINKS)).toList();
    }
  }

  /** Omits a file whose status could also be that of its copy. */
  private Map<Path, String> readTableStamps() throws IOException {
    Map<Path, String> stamps = new HashMap<>();
    for (Path directory : List.of(state.getStorePath(), state.getMirrorPath())) {
      if (Files.isDirectory(directory)) {
        VolumeFileSystem fileSystem = Platform.detectPlatform().openVolume(directory);
        for (Path file : listFiles(directory)) {
          FileStatus status =
              RocksKeyValueStore.isTableFile(file)
                  ? fileSystem.tryReadStatus(VolumePath.parse(String.valueOf(file.getFileName())))
                  : null;
          if (status != null && status.hasUniqueIdentity() && status.hasChangeTime()) {
            stamps.put(file, status.identity() + " " + status.changeStamp());
          }
        }
      }
    }
    return stamps;
  }

  private Set<String> readSyncedStamps() {
    try {
      return Set.copyOf(Files.readAllLines(listFile, ISO_8859_1));
    } catch (IOException e) {
      LOG.debug("cannot read {}: {}", listFile, e.toString());
      return Set.of();
    }
  }

  /** A failure is only logged, because a device starts on a full disk and with damaged files. */
  private void syncEntry(Path entry) {
    try {
      if (Files.isDirectory(entry)) {
        DirectorySync.syncDirectory(entry);
      } else {
        DirectorySync.syncFile(entry);
      }
    } catch (IOException e) {
      areTablesDurable = false;
      LOG.warn("cannot sync {}: {}", entry, e.toString());
    }
  }
}

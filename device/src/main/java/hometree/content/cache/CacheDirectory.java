package hometree.content.cache;

import hometree.store.DirectorySync;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of a cache. A file's mtime is its entry's last use. */
final class CacheDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(CacheDirectory.class);

  private record StoredEntry(CacheEntry entry, long usedMillis) {}

  private final Path directory;

  CacheDirectory(Path directory) {
    this.directory = directory;
  }

  /** Returns the readable entries, least recently used first. */
  List<CacheEntry> loadEntries() {
    List<StoredEntry> stored = new ArrayList<>();
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(Files.createDirectories(directory))) {
      for (Path path : paths) {
        CacheEntry entry = CacheEntry.parseFileName(path.getFileName().toString());
        if (entry != null && loadProgress(entry)) {
          stored.add(new StoredEntry(entry, path.toFile().lastModified()));
        }
      }
    } catch (IOException e) {
      LOG.warn("cannot load the cache directory {}: {}", directory, e.toString());
    }
    stored.sort(Comparator.comparingLong(StoredEntry::usedMillis));
    return stored.stream().map(StoredEntry::entry).toList();
  }

  ChunkFile openFile(CacheEntry entry) throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory); // Users and cleaning tools delete cache directories.
    }
    return ChunkFile.openForWriting(getPath(entry), entry.key, entry.state.impliesComplete());
  }

  ChunkFile openReadOnly(CacheEntry entry) throws IOException {
    return ChunkFile.openReadOnly(getPath(entry), entry.key);
  }

  void renameFile(CacheEntry entry, CacheEntry.State newState) throws IOException {
    Path target = directory.resolve(entry.formatFileName(newState));
    if (entry.openFile == null) {
      Files.move(getPath(entry), target, StandardCopyOption.ATOMIC_MOVE);
    } else {
      entry.openFile.renameFile(getPath(entry), target);
    }
  }

  void syncFile(CacheEntry entry) throws IOException {
    try (FileChannel file = FileChannel.open(getPath(entry), StandardOpenOption.WRITE)) {
      file.force(false);
    }
  }

  void syncNames() throws IOException {
    DirectorySync.syncDirectory(directory);
  }

  void recordUse(CacheEntry entry) throws IOException {
    Files.setLastModifiedTime(getPath(entry), FileTime.from(Instant.now()));
  }

  void deleteFile(CacheEntry entry) {
    try {
      Files.deleteIfExists(getPath(entry));
    } catch (IOException e) {
      LOG.warn("cannot delete {}: {}", getPath(entry), e.toString());
    }
  }

  boolean hasFullLength(CacheEntry entry) {
    return getPath(entry).toFile().length() >= ChunkFile.getCompleteLength(entry.key);
  }

  boolean isOnSameDisk(Path path) {
    try {
      FileStore other = Files.getFileStore(path);
      FileStore own = Files.getFileStore(directory);
      // Bind mounts and subvolumes name one device file. Other names, such as tmpfs, are not
      // unique.
      File source = new File(own.name());
      return own.equals(other)
          || (own.name().equals(other.name())
              && own.getTotalSpace() == other.getTotalSpace()
              && source.isAbsolute()
              && source.exists());
    } catch (IOException e) {
      return false;
    }
  }

  long getUsableBytes() {
    return directory.toFile().getUsableSpace();
  }

  private Path getPath(CacheEntry entry) {
    return directory.resolve(entry.formatFileName(entry.state));
  }

  private boolean loadProgress(CacheEntry entry) {
    if (entry.state.impliesComplete()) {
      entry.complete = true;
      entry.storedBytes = entry.key.size();
      return true;
    }
    try (ChunkFile file = openFile(entry)) {
      if (file.isComplete()) {
        file.verifyChunks(); // A power loss may have torn it.
      }
      entry.complete = file.isComplete();
      entry.mayBeTorn = !entry.complete;
      entry.storedBytes = file.getStoredBytes();
      return true;
    } catch (IOException e) {
      LOG.warn("ignoring the cache file {}: {}", getPath(entry), e.toString());
      return false;
    }
  }
}

package hometree.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import hometree.index.FileImageStore;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.platform.Platform;
import hometree.store.DirectorySync;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.LoggerFactory;

/**
 * The exclusively locked directory that holds one device's state. The {@code format} file is
 * written last, so a directory without it holds no device, whatever else is in it.
 */
public final class StateDirectory implements AutoCloseable {
  /** Holds disk space for {@link #writeFileUsingReserve}. */
  static final String RESERVE_FILE = "reserve";

  /** XFS refuses even a rename unless several hundred KiB are free. */
  private static final int RESERVE_BYTES = 1 << 20;

  static final String RELOCATED_SUFFIX = ".relocated";

  /** The entries that a device replaces or moves. */
  private static final List<String> RESERVED_NAMES =
      List.of(
          "api-port",
          "api-token",
          "api.json",
          "device.key",
          "identity",
          "index",
          RestoreDetector.FILE_NAME,
          "lan-authority",
          "lan.json",
          "lan.p12",
          "paused",
          "reserve",
          RevocationLog.FILE_NAME,
          "served",
          "store",
          "store-mirror",
          StateSync.FILE_NAME);

  private final Path path;
  private final StateLock lock;
  private final RevocationLog revocationLog;

  private StateDirectory(Path path, StateLock lock) {
    this.path = path;
    this.lock = lock;
    revocationLog = new RevocationLog(this);
  }

  /** Returns whether {@code home} holds a device. */
  public static boolean isInitialized(Path home) {
    return Files.exists(home.resolve(StateFormat.FILE_NAME));
  }

  /** Locks {@code home}, which must hold a device in a known format, and upgrades that. */
  static StateDirectory open(Path home) {
    if (!isInitialized(home)) {
      throw new HometreeException(
          ErrorCode.NOT_FOUND,
          home
              + " holds no device: run \"hometree init --name NAME\" or"
              + " \"hometree join CODE --name NAME\" first");
    }
    try {
      int version = StateFormat.readVersion(home);
      StateDirectory directory = lock(home);
      try {
        StateFormat.migrateDirectory(directory, version);
      } catch (IOException e) {
        directory.close();
        throw e;
      }
      return directory;
    } catch (IOException e) {
      throw createFailure(home, e);
    }
  }

  /** Creates and locks {@code home}, which must not hold a device. */
  static StateDirectory create(Path home) {
    requireUninitialized(home);
    requireNoForeignEntries(home);
    try {
      StateDirectory directory = lock(Files.createDirectories(home));
      try {
        requireUninitialized(home);
      } catch (HometreeException e) {
        directory.close();
        throw e;
      }
      return directory;
    } catch (IOException e) {
      throw createFailure(home, e);
    }
  }

  /** Returns the absolute path without symbolic links. */
  public Path getPath() {
    return path;
  }

  public StateLock getLock() {
    return lock;
  }

  public RevocationLog getRevocationLog() {
    return revocationLog;
  }

  Path getStorePath() {
    return findCopyPath("store", "store-mirror");
  }

  Path getMirrorPath() {
    return findCopyPath("store-mirror", "store");
  }

  /** A directory whose inode is damaged can be neither renamed nor deleted, so its copy moves. */
  private Path findCopyPath(String name, String otherName) {
    Path usual = path.resolve(name);
    Path relocated = path.resolve(name + RELOCATED_SUFFIX);
    boolean isUnreadable = !Files.exists(usual) && !Files.notExists(usual);
    boolean hasOtherCopy =
        Files.exists(path.resolve(otherName))
            || Files.exists(path.resolve(otherName + RELOCATED_SUFFIX));
    return Files.exists(relocated) || (isUnreadable && hasOtherCopy) ? relocated : usual;
  }

  Path getCachePath() {
    return path.resolve("cache");
  }

  Path getServedRevisionsPath() {
    return path.resolve("served");
  }

  static Path getIndexManifestPath(Path home) {
    return home.resolve("index").resolve(FileImageStore.MANIFEST_NAME);
  }

  Path getIndexPath() {
    return path.resolve("index");
  }

  /** Replaces the file {@code name} atomically and durably; only the owner can read it. */
  public void writeFile(String name, byte[] content) {
    Path temporary = path.resolve(name + ".tmp");
    try {
      Files.deleteIfExists(temporary);
      try (FileChannel channel = FileChannel.open(temporary, CREATE_NEW, WRITE)) {
        Platform.detectPlatform().restrictToOwner(temporary);
        Channels.newOutputStream(channel).write(content);
        channel.force(true);
      }
      moveFile(temporary, name);
    } catch (IOException e) {
      throw createFailure(path, e);
    }
  }

  /** Like {@link #writeFile}, for a small file that must be written on a full disk too. */
  public synchronized void writeFileUsingReserve(String name, byte[] content) {
    try {
      writeFile(name, content);
    } catch (HometreeException e) {
      if (!overwriteReserve(name, content)) {
        writeFile(name, content);
      }
    }
  }

  /**
   * Turns the reserve into the file {@code name}. Where overwriting needs new blocks, as on btrfs,
   * frees the reserve and returns false.
   */
  private boolean overwriteReserve(String name, byte[] content) {
    Path reserve = path.resolve(RESERVE_FILE);
    try {
      try (FileChannel channel = FileChannel.open(reserve, WRITE)) {
        Channels.newOutputStream(channel).write(content);
        channel.truncate(content.length);
        channel.force(true);
      }
      renameOnFullDisk(reserve, name);
      return true;
    } catch (IOException e) {
      var _ = reserve.toFile().delete();
      return false;
    }
  }

  /**
   * XFS adds the new entry before it removes the old one, and needs a block if this directory has
   * no room for both. {@code source} then leaves the directory first.
   */
  private void renameOnFullDisk(Path source, String name) throws IOException {
    try {
      moveFile(source, name);
    } catch (IOException e) {
      Path staged = moveToSubdirectory(source);
      try {
        moveFile(staged, name);
      } finally {
        Files.deleteIfExists(staged);
      }
    }
  }

  /** {@code store} may have no room for an entry either, and {@code cache} may be missing. */
  private Path moveToSubdirectory(Path source) throws IOException {
    try {
      return Files.move(
          source, getStorePath().resolve(RESERVE_FILE), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      return Files.move(
          source, getCachePath().resolve(RESERVE_FILE), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Preallocates the revocation log, and extends the reserve as far as the disk has space. */
  public synchronized void restoreReserve() {
    extendReserve();
    revocationLog.createMissingFile();
  }

  private void extendReserve() {
    Path reserve = path.resolve(RESERVE_FILE);
    long missingBytes = RESERVE_BYTES - reserve.toFile().length();
    if (missingBytes <= 0) {
      return;
    }
    // Random, so that a compressing file system allocates all of it.
    byte[] bytes = new byte[(int) missingBytes];
    ThreadLocalRandom.current().nextBytes(bytes);
    try (OutputStream output = Files.newOutputStream(reserve, CREATE, StandardOpenOption.APPEND)) {
      Platform.detectPlatform().restrictToOwner(reserve);
      output.write(bytes);
    } catch (IOException e) {
      LoggerFactory.getLogger(StateDirectory.class)
          .debug("cannot extend {}: {}", reserve, e.toString());
    }
  }

  /**
   * Removes the file {@code name} if it exists. Its block becomes the reserve, so that no other
   * program takes it.
   */
  public synchronized void recycleFile(String name) throws IOException {
    Path reserve = path.resolve(RESERVE_FILE);
    if (reserve.toFile().length() == 0 && Files.exists(path.resolve(name))) {
      renameOnFullDisk(path.resolve(name), RESERVE_FILE);
    }
    Files.deleteIfExists(path.resolve(name));
  }

  /** Renames an entry of this directory, durably. */
  void moveFile(Path source, String newName) throws IOException {
    Files.move(source, path.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    DirectorySync.syncDirectory(path);
  }

  public byte[] readFile(String name) {
    try {
      return Files.readAllBytes(path.resolve(name));
    } catch (IOException e) {
      throw createFailure(path, e);
    }
  }

  /** Declares that every other file is complete. */
  void markInitialized() {
    writeFile(StateFormat.FILE_NAME, StateFormat.encodeVersion());
    Path parent = path.getParent();
    try {
      if (parent != null && Files.isReadable(parent)) {
        DirectorySync.syncDirectory(parent);
      }
    } catch (IOException e) {
      throw createFailure(path, e);
    }
  }

  @Override
  public synchronized void close() {
    lock.close();
  }

  private static void requireUninitialized(Path home) {
    if (isInitialized(home)) {
      throw new HometreeException(
          ErrorCode.ALREADY_EXISTS,
          home + " already holds a device: run \"hometree serve\", or choose another --home");
    }
  }

  /** An interrupted attempt has created the lock file first; without it, entries are the user's. */
  private static void requireNoForeignEntries(Path home) {
    for (String name : RESERVED_NAMES) {
      if (Files.exists(home.resolve(name), NOFOLLOW_LINKS)
          && !Files.exists(home.resolve(StateLock.FILE_NAME))) {
        throw new HometreeException(
            ErrorCode.ALREADY_EXISTS,
            "%s exists and hometree would replace it: give a new or empty directory as --home"
                .formatted(home.resolve(name)));
      }
    }
  }

  private static StateDirectory lock(Path home) throws IOException {
    Path path = home.toRealPath();
    Platform.detectPlatform().restrictToOwner(path);
    StateLock lock = StateLock.tryAcquire(path);
    if (lock != null) {
      return new StateDirectory(path, lock);
    }
    throw new HometreeException(
        ErrorCode.ALREADY_EXISTS,
        home + " is in use by a running hometree process: stop it, or choose another --home");
  }

  static HometreeException createFailure(Path home, IOException cause) {
    return new HometreeException(
        ErrorCode.STORAGE_FAILURE,
        "cannot use the state directory %s (%s): check its permissions and free space"
            .formatted(home, cause),
        cause);
  }
}

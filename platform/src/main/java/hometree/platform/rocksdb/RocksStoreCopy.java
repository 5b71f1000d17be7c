package hometree.platform.rocksdb;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.store.DirectorySync;
import hometree.store.DirectoryTrees;
import hometree.store.KeyValueStore;
import hometree.store.MirroredKeyValueStore;
import hometree.store.StoreCopy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of the two sibling directories of a mirrored store. */
public final class RocksStoreCopy implements StoreCopy {
  /** The sibling directory that keeps the most recently replaced copy. */
  public static final String DAMAGED_COPY_NAME = "store.damaged-copy";

  private static final Logger LOG = LoggerFactory.getLogger(RocksStoreCopy.class);

  private final Path directory;
  private final Path otherDirectory;
  private final Predicate<KeyValueStore> isForeign;
  private final Runnable onReplacement;
  private final long maxVerifiedBytes;

  private RocksStoreCopy(
      Path directory,
      Path otherDirectory,
      Predicate<KeyValueStore> isForeign,
      Runnable onReplacement,
      long maxVerifiedBytes) {
    this.maxVerifiedBytes = maxVerifiedBytes;
    this.isForeign = isForeign;
    this.directory = directory;
    this.otherDirectory = otherDirectory;
    this.onReplacement = onReplacement;
  }

  /**
   * See {@link MirroredKeyValueStore#open}.
   *
   * @param isForeign whether the store in {@code mirror} is the copy of another primary; it is then
   *     renamed and never read
   * @param onReplacement runs whenever a damaged copy has become {@link #DAMAGED_COPY_NAME}
   * @param maxVerifiedBytes that of {@link RocksKeyValueStore#open(Path, long)}
   */
  public static KeyValueStore openMirroredStore(
      Path primary,
      Path mirror,
      Predicate<KeyValueStore> isForeign,
      Runnable onReplacement,
      long maxVerifiedBytes) {
    return MirroredKeyValueStore.open(
        new RocksStoreCopy(primary, mirror, _ -> false, onReplacement, maxVerifiedBytes),
        new RocksStoreCopy(mirror, primary, isForeign, onReplacement, maxVerifiedBytes));
  }

  @Override
  public @Nullable KeyValueStore openIfIntact() {
    try {
      return Files.notExists(directory) ? null : openUnlessForeign();
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.DAMAGED_DATA) {
        throw e;
      }
      LOG.error("{}", e.getMessage());
      return null;
    }
  }

  private @Nullable KeyValueStore openUnlessForeign() {
    KeyValueStore store = RocksKeyValueStore.open(directory, maxVerifiedBytes);
    try {
      if (!isForeign.test(store)) {
        return store;
      }
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
    store.close();
    Path abandoned =
        directory.resolveSibling(
            directory.getFileName() + ".abandoned-" + System.currentTimeMillis());
    LOG.warn("{} belongs to another device; moving it to {}", directory, abandoned);
    try {
      Files.move(directory, abandoned, ATOMIC_MOVE);
      return null;
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.STORAGE_FAILURE,
          "%s belongs to another device and cannot be renamed (%s): move it away"
              .formatted(directory, e.getMessage()),
          e);
    }
  }

  @Override
  public KeyValueStore replaceStore(Consumer<KeyValueStore> initializer) {
    Path replacement = directory.resolveSibling("store.new-copy");
    try {
      DirectoryTrees.deleteRecursively(replacement);
      requireSpaceForCopy();
      try (KeyValueStore store = RocksKeyValueStore.open(replacement)) {
        initializer.accept(store);
      } catch (HometreeException e) {
        DirectoryTrees.deleteRecursively(replacement);
        throw e;
      }
      if (Files.exists(directory)) {
        Path damaged = directory.resolveSibling(DAMAGED_COPY_NAME);
        DirectoryTrees.deleteRecursively(damaged);
        Files.move(directory, damaged, ATOMIC_MOVE);
        LOG.warn("replacing the damaged store in {} with a copy of {}", directory, otherDirectory);
        onReplacement.run();
      }
      Files.move(replacement, directory, ATOMIC_MOVE);
      DirectorySync.syncDirectory(requireNonNull(directory.toAbsolutePath().getParent()));
      return RocksKeyValueStore.open(directory);
    } catch (IOException e) {
      throw new HometreeException(
          ErrorCode.STORAGE_FAILURE,
          "cannot copy the store from %s to %s (%s): free space on its disk, or check its permissions"
              .formatted(otherDirectory, directory, e.getMessage()),
          e);
    }
  }

  /** Every write repeats a failed replacement, which must not fill the disk each time. */
  private void requireSpaceForCopy() throws IOException {
    try (Stream<Path> files = Files.list(otherDirectory)) {
      long requiredBytes = files.mapToLong(file -> file.toFile().length()).sum();
      if (otherDirectory.toFile().getUsableSpace() < requiredBytes) {
        throw new IOException("the disk is full; the copy needs " + requiredBytes + " bytes");
      }
    }
  }
}

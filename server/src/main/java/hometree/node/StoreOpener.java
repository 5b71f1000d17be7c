package hometree.node;

import hometree.codec.ByteWriter;
import hometree.codec.MalformedDataException;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.platform.rocksdb.RocksKeyValueStore;
import hometree.platform.rocksdb.RocksSalvager;
import hometree.platform.rocksdb.RocksStoreCopy;
import hometree.store.DirectoryTrees;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.log.Batch;
import hometree.store.log.ChangeLog;
import hometree.sync.SyncEngine;
import hometree.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a device's mirrored store. If neither copy is intact, both are replaced by a new store with
 * whatever could be salvaged, marked so that the device catches up with a peer before it answers.
 */
final class StoreOpener {
  private static final Logger LOG = LoggerFactory.getLogger(StoreOpener.class);
  private static final String DAMAGED_PREFIX = "store.damaged-";

  /** Verifying a copy of this size takes about 10 ms from the page cache. */
  private static final long MAX_VERIFIED_BYTES = 16 << 20;

  /** The complete result of a salvage, until it has replaced both copies. */
  private static final String SALVAGED_NAME = "store.salvaged";

  /** A restore into the state directory of a new device may leave that device's mirror behind. */
  private static final byte[] OWNER_KEY = KeySpace.VERSION.startKey().writeByte('o').toByteArray();

  private StoreOpener() {}

  /**
   * {@code onReplacement} runs whenever one copy is replaced, which changes the warnings. Unless
   * {@code isDamageSuspected}, a large store is left to be verified in the background.
   */
  static KeyValueStore openStore(
      StateDirectory directory, DeviceId owner, Runnable onReplacement, boolean isDamageSuspected) {
    long maxVerifiedBytes = isDamageSuspected ? Long.MAX_VALUE : MAX_VERIFIED_BYTES;
    Path storePath = directory.getStorePath();
    Path salvaged = directory.getPath().resolve(SALVAGED_NAME);
    try {
      if (Files.notExists(salvaged)) {
        try {
          return openCopies(directory, owner, onReplacement, maxVerifiedBytes);
        } catch (HometreeException e) {
          if (e.getCode() != ErrorCode.DAMAGED_DATA) {
            throw e;
          }
          LOG.error("{}", e.getMessage());
        }
        Path replacement = directory.getPath().resolve("store.new");
        salvageStore(listCopies(directory), replacement);
        directory.moveFile(replacement, SALVAGED_NAME);
      }
      // A crash between the moves resumes here. The image would hide which chunks are lost.
      Files.deleteIfExists(StateDirectory.getIndexManifestPath(directory.getPath()));
      String damagedName = DAMAGED_PREFIX + System.currentTimeMillis();
      for (Path copy : listCopies(directory)) {
        directory.moveFile(copy, copy.equals(storePath) ? damagedName : damagedName + "-mirror");
      }
      directory.moveFile(salvaged, String.valueOf(storePath.getFileName()));
      LOG.warn("the store was rebuilt; this device answers again once it has synced with a peer");
      return openCopies(directory, owner, onReplacement, Long.MAX_VALUE);
    } catch (IOException e) {
      throw StateDirectory.createFailure(directory.getPath(), e);
    }
  }

  /** Returns one warning for each damaged store that the user has not deleted. */
  static List<String> findWarnings(StateDirectory directory) {
    try (Stream<Path> files = Files.list(directory.getPath())) {
      return files
          .filter(file ->
              String.valueOf(file.getFileName()).startsWith(DAMAGED_PREFIX)
                  || isUnreadableCopy(file))
          .map(StoreOpener::describeDamage)
          .toList();
    } catch (IOException e) {
      throw StateDirectory.createFailure(directory.getPath(), e);
    }
  }

  private static KeyValueStore openCopies(
      StateDirectory directory, DeviceId owner, Runnable onReplacement, long maxVerifiedBytes) {
    byte[] ownerValue = new ByteWriter().writeDeviceId(owner).toByteArray();
    KeyValueStore store =
        RocksStoreCopy.openMirroredStore(
            directory.getStorePath(),
            directory.getMirrorPath(),
            mirror -> {
              byte[] storedOwner = mirror.get(OWNER_KEY);
              return storedOwner != null && !Arrays.equals(storedOwner, ownerValue);
            },
            onReplacement,
            maxVerifiedBytes);
    try {
      if (!Arrays.equals(store.get(OWNER_KEY), ownerValue)) {
        store.write(List.of(new Mutation(OWNER_KEY, ownerValue)), false);
      }
    } catch (HometreeException e) {
      LOG.debug("a later start records the owner of the store: {}", e.getMessage());
    }
    return store;
  }

  /** The primary copy receives each write first, so its values are salvaged last. */
  private static List<Path> listCopies(StateDirectory directory) {
    return Stream.of(directory.getMirrorPath(), directory.getStorePath())
        .filter(Files::exists)
        .toList();
  }

  private static boolean isUnreadableCopy(Path file) {
    return !Files.exists(file)
        && Files.exists(file.resolveSibling(file.getFileName() + StateDirectory.RELOCATED_SUFFIX));
  }

  private static String describeDamage(Path damaged) {
    return damaged.endsWith(RocksStoreCopy.DAMAGED_COPY_NAME) || isUnreadableCopy(damaged)
        ? "one copy of the store was damaged and has been replaced from the other; nothing is"
            + " lost: check the disk, then delete "
            + damaged
        : "the store was damaged and has been rebuilt; changes that had not synced may be"
            + " lost: check the disk and recent edits, then delete "
            + damaged;
  }

  private static void salvageStore(List<Path> copies, Path replacement) throws IOException {
    DirectoryTrees.deleteRecursively(replacement);
    try (RocksKeyValueStore target = RocksKeyValueStore.open(replacement)) {
      for (Path damaged : copies) {
        RocksSalvager salvager = new RocksSalvager(damaged);
        salvager.copyIntactEntries(target);
        // A damaged block hides its intact neighbours, which may be changes that no peer holds.
        salvager.forEachUnverifiedValue(
            KeySpace.LOG.startKey().toByteArray(), value -> copyBatchIfIntact(value, target));
      }
      deleteCredentials(target);
      deleteBackupIndexes(target);
      target.write(List.of(new Mutation(KeySpace.VERSION.startKey().toByteArray(), null)), false);
      SyncEngine.markNew(target);
    }
  }

  /** Invitations are dropped, because the record of their use may be lost. */
  private static void deleteCredentials(KeyValueStore store) {
    store.scan(
        KeySpace.NODE.startKey().toByteArray(),
        (key, _) -> {
          if (!Transport.isOwnKey(key)) {
            store.write(List.of(new Mutation(key, null)), false);
          }
          return true;
        });
  }

  /** An index with a hole would pass for complete. Each is rebuilt from its catalog. */
  private static void deleteBackupIndexes(KeyValueStore store) {
    store.scan(
        KeySpace.BACKUP.startKey().toByteArray(),
        (key, _) -> {
          store.write(List.of(new Mutation(key, null)), false);
          return true;
        });
  }

  private static void copyBatchIfIntact(byte[] value, KeyValueStore target) {
    try {
      target.write(List.of(ChangeLog.createInsertion(new Batch(value))), false);
    } catch (MalformedDataException e) {
      LOG.warn("a damaged batch of {} bytes must be fetched again", value.length);
    }
  }
}

package hometree.platform.rocksdb;

import static java.util.Objects.requireNonNull;

import hometree.codec.ByteReader;
import hometree.codec.MalformedDataException;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rocksdb.AbstractRocksIterator;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIteratorInterface;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads what is left of a damaged {@link RocksKeyValueStore}, without modifying it. */
public final class RocksSalvager {
  private static final Logger LOG = LoggerFactory.getLogger(RocksSalvager.class);
  private static final byte PUT_TAG = 1;

  private final Path directory;

  public RocksSalvager(Path directory) {
    RocksLibrary.load();
    this.directory = directory;
  }

  /**
   * Copies the entries whose checksums hold to {@code target}. An entry keeps an older value where
   * a log record is lost. Without a usable manifest, deleted entries may return too.
   */
  public void copyIntactEntries(RocksKeyValueStore target) {
    try (Options options = new Options();
        ReadOptions verified = new ReadOptions()) {
      try (RocksDB database = RocksKeyValueStore.openTables(options, directory)) {
        forEachEntry(
            () -> database.newIterator(verified),
            entry -> new Mutation(entry.key(), entry.value()),
            entry -> target.write(List.of(entry), false));
      } catch (RocksDBException e) {
        LOG.warn("cannot open {}; reading its files one by one: {}", directory, e.getMessage());
        forEachFile(
            table ->
                forEachEntry(
                    () -> table.newIterator(verified),
                    entry -> new Mutation(entry.key(), entry.value()),
                    entry -> {
                      if (!RocksBlobFiles.isReference(requireNonNull(entry.value()))) {
                        target.write(List.of(entry), false);
                      }
                    }),
            (key, value, isIntact) -> {
              if (isIntact) {
                target.write(List.of(new Mutation(key, value)), false);
              }
            });
      }
      // RocksDB drops the rest of a 32 KiB block after an invalid record.
      RocksLogReader.forEachWrite(directory, target::replayWrite, _ -> {});
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /**
   * Visits the values under {@code prefix} in each table file, blob file and damaged log record,
   * ignoring the files' checksums. They may be damaged, overwritten or deleted, so this suits
   * immutable values with their own checksums.
   */
  public void forEachUnverifiedValue(byte[] prefix, Consumer<byte[]> action) {
    try (ReadOptions unverified = new ReadOptions().setVerifyChecksums(false)) {
      forEachFile(
          table -> {
            try (SstFileReaderIterator iterator = table.newIterator(unverified)) {
              for (iterator.seek(prefix);
                  iterator.isValid() && KeyValueStore.hasPrefix(iterator.key(), prefix);
                  iterator.next()) {
                byte[] value = iterator.value();
                if (!RocksBlobFiles.isReference(value)) {
                  action.accept(value);
                }
              }
            }
          },
          (key, value, _) -> {
            if (KeyValueStore.hasPrefix(key, prefix)) {
              action.accept(value);
            }
          });
      RocksLogReader.forEachWrite(
          directory, _ -> {}, bytes -> forEachPutValue(bytes, prefix, action));
    } catch (IOException e) {
      throw createFailure(e);
    }
  }

  /** Visits the table and blob files that can be opened, in the order of their creation. */
  private void forEachFile(Consumer<SstFileReader> tableAction, RocksBlobFiles.Visitor blobVisitor)
      throws IOException {
    try (Stream<Path> files = Files.list(directory);
        Options options = new Options()) {
      for (Path file : files.sorted().toList()) {
        if (file.toString().endsWith(".blob")) {
          RocksBlobFiles.forEachRecord(file, blobVisitor);
        } else if (file.toString().endsWith(".sst")) {
          try (SstFileReader reader = new SstFileReader(options)) {
            reader.open(RocksPaths.formatPath(file));
            tableAction.accept(reader);
          } catch (RocksDBException e) {
            LOG.warn("cannot read {}: {}", file, e.getMessage());
          }
        }
      }
    }
  }

  /** Tries every offset for a put: its tag, then the key and the value, each after its length. */
  private static void forEachPutValue(byte[] bytes, byte[] prefix, Consumer<byte[]> action) {
    for (int offset = 0; offset < bytes.length; offset++) {
      if (bytes[offset] == PUT_TAG) {
        ByteReader reader = new ByteReader(bytes, offset + 1, bytes.length);
        try {
          if (KeyValueStore.hasPrefix(reader.readBytes(), prefix)) {
            action.accept(reader.readBytes());
          }
        } catch (MalformedDataException e) {
          LOG.trace("no put at offset {}", offset, e);
        }
      }
    }
  }

  private static <T extends AbstractRocksIterator<?>> void forEachEntry(
      Supplier<T> iterators, Function<T, Mutation> readEntry, Consumer<Mutation> action) {
    for (byte[] startKey = {0}; startKey != null; ) {
      try (T iterator = iterators.get()) {
        byte[] lastKey = startKey;
        for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
          Mutation entry = readEntry.apply(iterator);
          lastKey = entry.key();
          action.accept(entry);
        }
        // Each failure increments the key's last byte, and drops that byte when it overflows, so
        // the steps grow and pass any damaged block in a bounded number of seeks.
        startKey = hasFailed(iterator) ? RocksKeyValueStore.computePrefixEnd(lastKey) : null;
      }
    }
  }

  private static boolean hasFailed(RocksIteratorInterface iterator) {
    try {
      iterator.status();
      return false;
    } catch (RocksDBException e) {
      return true;
    }
  }

  private HometreeException createFailure(Exception cause) {
    return new HometreeException(
        ErrorCode.STORAGE_FAILURE,
        "cannot salvage the damaged store in %s (%s): free space on its disk, or restore a backup"
            .formatted(directory, cause.getMessage()),
        cause);
  }
}

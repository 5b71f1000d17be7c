package hometree.platform.rocksdb;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.ReadErrors;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstPartitionerFactory;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.Status;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable store, in about 16 MB of native memory.
 *
 * <p>RocksDB refuses every write after one has failed, so the next write reopens the database. A
 * failed write is invisible until then. While the disk is full the database is open read-only. A
 * scan reads page by page and holds no lock while it visits, so it may or may not see concurrent
 * writes.
 */
public final class RocksKeyValueStore implements KeyValueStore {
  private static final Logger LOG = LoggerFactory.getLogger(RocksKeyValueStore.class);
  private static final long KIB = 1024;
  private static final long MIB = 1024 * KIB;
  private static final long MEMTABLE_BYTES = 4 * MIB;
  private static final long MAX_PAGE_BYTES = MIB;

  /** Tables of this size are rewritten often enough to move large values to blob files. */
  private static final long MAX_INLINE_BYTES = 32 * MIB;

  /** Free space that reopening needs besides a copy of the write-ahead log. */
  private static final long REOPEN_RESERVE_BYTES = MIB;

  private static final Pattern MISSING_FILE =
      Pattern.compile("\\.(sst|blob): No such file or directory");

  private interface Operation<T> {
    @Nullable T run(RocksDB database) throws RocksDBException;
  }

  private interface FileCheck {
    void run() throws IOException, RocksDBException;
  }

  private final Path directory;
  private final LRUCache blockCache = new LRUCache(2 * MIB, 0);
  private final SstPartitionerFactory partitioner = new SstPartitionerFixedPrefixFactory(1);
  private final Options options = createOptions(blockCache, partitioner);
  private final WriteOptions syncedWrite = new WriteOptions().setSync(true);
  private final WriteOptions unsyncedWrite = new WriteOptions();

  /** Shared by operations; exclusive while the database opens or closes. */
  private final ReentrantReadWriteLock lifecycleLock = new ReentrantReadWriteLock();

  /** Serializes writes, so that the latest sequence number after a synced write is its own. */
  private final Lock writeLock = new ReentrantLock(true);

  private final SyncedSequenceFile syncedSequence;

  private volatile @Nullable RocksDB database;
  private volatile boolean writable;
  private volatile boolean hasUnverifiedFiles;
  private volatile boolean writesBlobs;
  private boolean closed;

  private RocksKeyValueStore(Path directory) {
    this.directory = directory;
    syncedSequence = new SyncedSequenceFile(directory);
  }

  /**
   * Opens the store in {@code directory} and verifies every checksum. Creates it if the directory
   * is missing.
   */
  public static RocksKeyValueStore open(Path directory) {
    return open(directory, Long.MAX_VALUE);
  }

  /**
   * As the other form, but tables of more than {@code maxVerifiedBytes} are verified only block by
   * block, as they are read: see {@link #hasUnverifiedFiles}.
   */
  public static RocksKeyValueStore open(Path directory, long maxVerifiedBytes) {
    RocksLibrary.load();
    RocksKeyValueStore store = new RocksKeyValueStore(directory);
    try {
      // A directory that has lost its CURRENT file is damaged and must not pass for a new store.
      store.options.setCreateIfMissing(!Files.exists(directory));
      Files.createDirectories(directory);
      store.openDatabase(maxVerifiedBytes);
      return store;
    } catch (IOException e) {
      store.close();
      throw store.translateFailure(e);
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  private static Options createOptions(LRUCache blockCache, SstPartitionerFactory partitioner) {
    return new Options()
        .setWriteBufferSize(MEMTABLE_BYTES)
        .setMaxWriteBufferNumber(3)
        .setArenaBlockSize(256 * KIB)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setTableFormatConfig(
            new BlockBasedTableConfig().setBlockCache(blockCache).setBlockSize(16 * KIB))
        // Each flush spans every key space, and so rewrites the whole first level. Below that,
        // files
        // of one key space move without a rewrite: see journal/store-write-amplification.md.
        .setTargetFileSizeBase(4 * MIB)
        .setMaxBytesForLevelBase(8 * MIB)
        .setSstPartitionerFactory(partitioner)
        .setMinBlobSize(RocksBlobFiles.MIN_BLOB_BYTES)
        .setBlobFileSize(4 * MIB)
        // Most blob files become garbage as a whole. This empties the others, once they are among
        // the oldest quarter.
        .setEnableBlobGarbageCollection(true)
        .setCompactionReadaheadSize(256 * KIB)
        .setMaxFileOpeningThreads(1)
        .setAllowFAllocate(false)
        .setManifestPreallocationSize(0)
        .setMaxManifestFileSize(MIB)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(128 * KIB)
        .setKeepLogFileNum(2)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return run(rocks -> rocks.get(key));
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, Visitor visitor) {
    byte[] nextKey = Arrays.compareUnsigned(startKey, prefix) < 0 ? prefix : startKey;
    // Pages start small because many visitors stop after one entry.
    for (long pageBytes = 4 * KIB; ; pageBytes = Math.min(4 * pageBytes, MAX_PAGE_BYTES)) {
      List<Map.Entry<byte[], byte[]>> page = new ArrayList<>();
      nextKey = readPage(prefix, nextKey, pageBytes, page);
      for (Map.Entry<byte[], byte[]> entry : page) {
        if (!visitor.visit(entry.getKey(), entry.getValue())) {
          return;
        }
      }
      if (nextKey == null) {
        return;
      }
    }
  }

  /** Fills {@code page} and returns the key that follows it, or null at the end. */
  private byte @Nullable [] readPage(
      byte[] prefix, byte[] startKey, long pageBytes, List<Map.Entry<byte[], byte[]>> page) {
    return run(rocks -> {
      byte[] prefixEnd = computePrefixEnd(prefix);
      try (Slice upperBound = prefixEnd == null ? null : new Slice(prefixEnd);
          ReadOptions readOptions = new ReadOptions().setFillCache(false)) {
        if (upperBound != null) {
          readOptions.setIterateUpperBound(upperBound);
        }
        try (RocksIterator iterator = rocks.newIterator(readOptions)) {
          long byteCount = 0;
          for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
            byte[] key = iterator.key();
            if (byteCount >= pageBytes) {
              return key;
            }
            byte[] value = iterator.value();
            page.add(Map.entry(key, value));
            byteCount += key.length + value.length;
          }
          iterator.status();
          return null;
        }
      }
    });
  }

  /** Returns the least key above all keys with {@code prefix}, or null if there is none. */
  static byte @Nullable [] computePrefixEnd(byte[] prefix) {
    for (int length = prefix.length; length > 0; length--) {
      if (prefix[length - 1] != (byte) 0xff) {
        byte[] bound = Arrays.copyOf(prefix, length);
        bound[length - 1]++;
        return bound;
      }
    }
    return null;
  }

  @Override
  public void write(List<Mutation> mutations, boolean sync) {
    runWrite(rocks -> {
      try (WriteBatch batch = new WriteBatch()) {
        for (Mutation mutation : mutations) {
          if (mutation.value() == null) {
            batch.delete(mutation.key());
          } else {
            batch.put(mutation.key(), mutation.value());
          }
        }
        writeBatch(rocks, batch, sync);
        return true;
      }
    });
  }

  /** Applies one write as RocksDB serializes it in its log. */
  void replayWrite(byte[] serialized) {
    runWrite(rocks -> {
      try (WriteBatch batch = new WriteBatch(serialized)) {
        writeBatch(rocks, batch, false);
        return true;
      }
    });
  }

  private void writeBatch(RocksDB rocks, WriteBatch batch, boolean sync) throws RocksDBException {
    writeLock.lock();
    try {
      if (!writesBlobs
          && batch.getDataSize() >= RocksBlobFiles.MIN_BLOB_BYTES
          && getStoredBytes(rocks) > MAX_INLINE_BYTES) {
        rocks.setOptions(MutableColumnFamilyOptions.builder().setEnableBlobFiles(true).build());
        writesBlobs = true;
      }
      rocks.write(sync ? syncedWrite : unsyncedWrite, batch);
      if (sync) {
        syncedSequence.writeSequence(rocks.getLatestSequenceNumber());
      }
    } finally {
      writeLock.unlock();
    }
  }

  @Override
  public void verifyChecksums(Runnable yieldIfDue) {
    run(rocks -> {
      if (writable) {
        retainFiles(rocks, this::readIntactPrefix);
      }
      return true;
    });
    verifyTables(() -> {
      // A close or a reopening waits for this thread's lock, and every other call waits behind it.
      if (!lifecycleLock.hasQueuedThreads()) {
        yieldIfDue.run();
      }
    });
    hasUnverifiedFiles = false;
  }

  @Override
  public boolean hasUnverifiedFiles() {
    return hasUnverifiedFiles;
  }

  private void verifyTables(Runnable yieldIfDue) {
    run(rocks -> {
      rocks.verifyChecksum();
      if (rocks.getLongProperty("rocksdb.num-blob-files") > 0) {
        retainFiles(rocks, () -> verifyBlobs(yieldIfDue));
      }
      return true;
    });
  }

  /** {@code verifyChecksum} reads no blob file, and an open database no header or footer again. */
  private void verifyBlobs(Runnable yieldIfDue) throws IOException, RocksDBException {
    try (Options tableOptions = new Options(options);
        RocksDB tables = openTables(tableOptions, directory);
        ReadOptions readOptions = new ReadOptions().setFillCache(false);
        RocksIterator iterator = tables.newIterator(readOptions)) {
      // Each step reads the entry's blob, and compares its checksum.
      iterator.seekToFirst();
      while (iterator.isValid()) {
        yieldIfDue.run();
        iterator.next();
      }
      iterator.status();
    }
  }

  /** Keeps flushes and compactions from deleting files while {@code check} reads them. */
  private void retainFiles(RocksDB rocks, FileCheck check) throws RocksDBException {
    boolean deletesFiles = writable;
    if (deletesFiles) {
      rocks.disableFileDeletions();
    }
    try {
      check.run();
    } catch (IOException e) {
      throw translateFailure(e);
    } finally {
      if (deletesFiles) {
        rocks.enableFileDeletions();
      }
    }
  }

  private static long getStoredBytes(RocksDB rocks) throws RocksDBException {
    return rocks.getLongProperty("rocksdb.live-sst-files-size")
        + rocks.getLongProperty("rocksdb.live-blob-file-size");
  }

  @Override
  public void reclaimSpace() {
    runWithoutReopening(rocks -> {
      try (CompactRangeOptions compaction = new CompactRangeOptions()) {
        compaction.setExclusiveManualCompaction(false);
        rocks.compactRange(rocks.getDefaultColumnFamily(), null, null, compaction);
        return true;
      }
    });
  }

  @Override
  public void close() {
    lifecycleLock.writeLock().lock();
    try {
      RocksDB rocks = database;
      if (rocks != null && writable) {
        // The next start then has no log to replay.
        try (FlushOptions flush = new FlushOptions().setWaitForFlush(true)) {
          rocks.flush(flush);
        } catch (RocksDBException e) {
          LOG.warn("cannot flush {}; the next start replays its log: {}", directory, e.toString());
        }
      }
      closed = true;
      closeDatabase();
      syncedSequence.close();
      syncedWrite.close();
      unsyncedWrite.close();
      options.close();
      partitioner.close();
      blockCache.close();
    } finally {
      lifecycleLock.writeLock().unlock();
    }
  }

  private void runWrite(Operation<Boolean> operation) {
    if (!writable) {
      reopenDatabase();
    }
    runWithoutReopening(operation);
  }

  private void runWithoutReopening(Operation<Boolean> operation) {
    run(rocks -> {
      if (!writable) {
        throw createStorageFailure(new IOException("the disk is full or refuses writes"));
      }
      try {
        return operation.run(rocks);
      } catch (RocksDBException e) {
        writable = false;
        if (getCode(e) == Status.Code.Corruption) {
          throw e;
        }
        // A record whose fsync failed may be in the log all the same.
        throw new HometreeException(
            ErrorCode.STORAGE_FAILURE,
            "a write to the store in %s failed (%s), so its outcome is unknown and it may take effect after a restart: free space on the disk or check it, then repeat the write"
                .formatted(directory, e.getMessage()),
            e);
      }
    });
  }

  private <T> @Nullable T run(Operation<T> operation) {
    lifecycleLock.readLock().lock();
    try {
      RocksDB rocks = database;
      if (rocks == null) {
        throw new HometreeException(
            ErrorCode.STORAGE_FAILURE,
            "the store in " + directory + " is closed: restart hometree");
      }
      return operation.run(rocks);
    } catch (RocksDBException e) {
      throw translateFailure(e);
    } finally {
      lifecycleLock.readLock().unlock();
    }
  }

  private void reopenDatabase() {
    lifecycleLock.writeLock().lock();
    try {
      if (!closed && !writable && (database == null || hasSpaceToOpen())) {
        closeDatabase();
        openDatabase(Long.MAX_VALUE);
      }
    } catch (IOException e) {
      throw translateFailure(e);
    } finally {
      lifecycleLock.writeLock().unlock();
    }
  }

  private void openDatabase(long maxVerifiedBytes) throws IOException {
    if (!options.createIfMissing()) {
      requireReadableFiles();
      truncateUnsyncedTail();
    }
    try {
      database = RocksDB.open(options, RocksPaths.formatPath(directory));
      writable = true;
      options.setCreateIfMissing(false);
    } catch (RocksDBException e) {
      if (getCode(e) != Status.Code.IOError || options.createIfMissing()) {
        throw translateFailure(e);
      }
      LOG.warn("opening {} read-only until its disk accepts writes: {}", directory, e.getMessage());
      try {
        database = RocksDB.openReadOnly(options, RocksPaths.formatPath(directory));
      } catch (RocksDBException readFailure) {
        throw translateFailure(readFailure);
      }
    }
    Long tableBytes = run(RocksKeyValueStore::getStoredBytes);
    hasUnverifiedFiles = tableBytes != null && tableBytes > maxVerifiedBytes;
    if (!hasUnverifiedFiles) {
      verifyTables(() -> {});
    }
  }

  /** Returns whether {@code file} is one of the immutable files that hold a store's entries. */
  public static boolean isTableFile(Path file) {
    return file.toString().endsWith(".sst") || file.toString().endsWith(".blob");
  }

  /**
   * RocksDB reports a damaged file without entries, such as IDENTITY or LOG, like a full disk.
   * {@link #verifyTables} reads the others.
   */
  private void requireReadableFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(entry -> !isTableFile(entry)).toList()) {
        try (InputStream input = Files.newInputStream(file)) {
          var _ = input.read();
        } catch (IOException e) {
          if (ReadErrors.indicatesDamage(e)) {
            throw e;
          }
        }
      }
    }
  }

  /**
   * Cuts the write-ahead log at its first gap, because a power loss may keep any subset of the
   * unsynced pages. If a synced write is missing, throws and leaves the files for a salvage.
   */
  private void truncateUnsyncedTail() throws IOException {
    for (Map.Entry<Path, Integer> entry : readIntactPrefix().byteCounts().entrySet()) {
      try (RandomAccessFile log = new RandomAccessFile(entry.getKey().toFile(), "rw")) {
        log.setLength(entry.getValue());
      }
    }
  }

  /** Throws unless the manifest and the write-ahead log on the disk hold every synced write. */
  private RocksLogReader.IntactPrefix readIntactPrefix() throws IOException {
    // Read first, because an open database keeps writing.
    long expectedSequence = syncedSequence.readSequence();
    RocksLogReader.IntactPrefix prefix;
    try (Options tableOptions = new Options(options);
        RocksDB tables = openTables(tableOptions, directory)) {
      prefix = RocksLogReader.findIntactPrefix(directory, tables.getLatestSequenceNumber());
    } catch (RocksDBException e) {
      throw translateFailure(e);
    }
    if (prefix.lastSequence() < expectedSequence) {
      throw createDamage(
          "it ends at sequence number %d, but %d was synced"
              .formatted(prefix.lastSequence(), expectedSequence),
          null);
    }
    if (expectedSequence == 0 && prefix.hasLaterRecords()) {
      throw createDamage("its log has a gap after sequence number " + prefix.lastSequence(), null);
    }
    return prefix;
  }

  /** Opens the table files in {@code directory} read-only, without the write-ahead log. */
  static RocksDB openTables(Options options, Path directory) throws IOException, RocksDBException {
    String damage = RocksLogReader.findManifestDamage(directory);
    if (damage != null) {
      throw new RocksDBException(
          damage, new Status(Status.Code.Corruption, Status.SubCode.None, damage));
    }
    // RocksDB needs an existing directory, and replays every NUMBER.log in it. Users write no files
    // into the runtime's, and unlike a temporary directory it needs no free space.
    options.setWalDir(RocksPaths.formatPath(Path.of(System.getProperty("java.home"), "lib")));
    return RocksDB.openReadOnly(options, RocksPaths.formatPath(directory));
  }

  private void closeDatabase() {
    RocksDB rocks = database;
    database = null;
    writable = false;
    writesBlobs = false;
    if (rocks != null) {
      rocks.close();
    }
  }

  private boolean hasSpaceToOpen() throws IOException {
    long requiredBytes = REOPEN_RESERVE_BYTES;
    for (Path log : RocksLogReader.listLogs(directory)) {
      requiredBytes += log.toFile().length();
    }
    return directory.toFile().getUsableSpace() >= requiredBytes;
  }

  private static Status.Code getCode(RocksDBException e) {
    return e.getStatus() == null ? Status.Code.Undefined : e.getStatus().getCode();
  }

  private HometreeException translateFailure(IOException e) {
    return ReadErrors.indicatesDamage(e) ? createDamage(e.toString(), e) : createStorageFailure(e);
  }

  private HometreeException translateFailure(RocksDBException e) {
    return switch (getCode(e)) {
      // Opening reports a missing CURRENT file as an invalid argument.
      case Corruption, InvalidArgument -> createDamage(String.valueOf(e.getMessage()), e);
      default ->
          ReadErrors.indicatesDamage(e) || isFileMissing(e)
              ? createDamage(String.valueOf(e.getMessage()), e)
              : createStorageFailure(e);
    };
  }

  /** An open database reports a missing table or blob file as an I/O error, like a full disk. */
  private static boolean isFileMissing(RocksDBException e) {
    return MISSING_FILE.matcher(String.valueOf(e.getMessage())).find();
  }

  private HometreeException createDamage(String detail, @Nullable Exception cause) {
    return new HometreeException(
        ErrorCode.DAMAGED_DATA,
        "the store in %s is damaged (%s): hometree replaces it from its second copy, or else rebuilds it at the next start"
            .formatted(directory, detail),
        cause);
  }

  private HometreeException createStorageFailure(Exception cause) {
    return new HometreeException(
        ErrorCode.STORAGE_FAILURE,
        "cannot access the store in %s (%s): free space on its disk, or check its permissions"
            .formatted(directory, cause.getMessage()),
        cause);
  }
}

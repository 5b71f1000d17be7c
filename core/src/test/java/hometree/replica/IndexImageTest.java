package hometree.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.codec.ByteReader;
import hometree.codec.ByteWriter;
import hometree.index.DamagedIndexException;
import hometree.index.FileImageStore;
import hometree.index.IndexCompaction;
import hometree.index.OffHeapPageAllocator;
import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.runtime.ManualTaskRunner;
import hometree.runtime.Scheduler;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.MemoryKeyValueStore;
import hometree.store.log.ChangeLog;
import hometree.tree.TreeFixture;
import hometree.tree.column.Names;
import hometree.tree.column.ReferenceOrder;
import hometree.tree.column.RowColumns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts from real image files, with small and large pages. */
@ParameterizedClass(name = "{0} anonymous bytes")
@ValueSource(longs = {0, 1L << 30})
class IndexImageTest {
  private static final int FILE_COUNT = 1000;
  private static final Limits LIMITS =
      new Limits(64, 100, 1024, 256, 1 << 20, 32 << 20, 64, 1000, 2, 2000);

  @Parameter long anonymousBytes;
  @TempDir Path directory;

  private KeyValueStore store = new MemoryKeyValueStore();
  private Replica replica;
  private List<String> expectedRows;

  @BeforeEach
  void writeFirstImage() {
    restartReplica();
    writeDirectory();
    replica.closeIndexImage();
  }

  @Test
  void startsFromTheImageAndReplaysLaterChangesAfterEachCrash() {
    for (int round = 0; round < 3; round++) {
      writeDirectory();
      assertRestartUsesImage();
      if (round == 1) {
        writeImage();
      }
    }
  }

  @Test
  void bulkTrafficWithoutAPauseOnlyDelaysTheImage() {
    replica.storage.images.deleteImage();
    restartReplica();
    writeDirectory();
    Compactor compactor = new Compactor(replica, vector -> vector, () -> false);

    compactor.tick(0);
    assertThat(getManifest()).doesNotExist();
    compactor.postponeJobs();
    compactor.tick(Compactor.MAX_IMAGE_DELAY_MILLIS);

    assertRestartUsesImage();
  }

  @Test
  void anImageIgnoresRowsThatAreAppendedWhileItIsWritten() {
    restartReplica();
    writeDirectory();
    ReplicaSnapshot snapshot = replica.getSnapshot();
    writeDirectory();
    deriveColumns();
    replica.storage.images.writeImage(snapshot, () -> {});
    assertRestartUsesImage();
  }

  @Test
  void aCopyTakenDuringAWriteStartsFromThePreviousImage() {
    restartReplica();
    writeDirectory();
    Path copy = directory.resolve("copy");
    AtomicInteger writeCount = new AtomicInteger();
    replica.storage.images.writeImage(
        replica.getSnapshot(),
        () -> {
          if (writeCount.incrementAndGet() == 8) {
            copyFiles(directory.resolve("index"), copy.resolve("index"));
          }
        });
    directory = copy;
    assertRestartUsesImage();
  }

  @Test
  void restoresDerivedColumns() {
    restartReplica();
    writeDirectory();
    int storedRowCount = deriveColumns().getRowCount() / 64 * 64;
    writeImage();
    writeDirectory();

    assertRestartUsesImage();

    RecordTable table = replica.getSnapshot().getTable();
    RowColumns columns = new RowColumns(table, Runnable::run);
    assertThat(columns.getRowCount()).isEqualTo(storedRowCount);
    columns.extendTo(replica.getSnapshot().getRowCount());
    for (int row = 0; row < replica.getSnapshot().getRowCount(); row++) {
      RecordType type = table.getType(row);
      String name = type.isDiskEntry() ? Names.decodeName(table.readData(row)) : "";
      assertThat(columns.getNameHash(row)).isEqualTo(Names.computeHash(name));
      assertThat(columns.getSortPrefix(row)).isEqualTo(ReferenceOrder.computeSortPrefix(name));
      assertThat((columns.getFileWord(row / 64) >>> row & 1) == 1)
          .isEqualTo(type == RecordType.FILE);
    }
  }

  @Test
  void rebuildsAfterAPageLostItsWrites() throws IOException {
    try (FileChannel page = FileChannel.open(findNamePage(), StandardOpenOption.WRITE)) {
      page.write(ByteBuffer.allocate(4096), 4096);
    }
    assertRestartRebuilds();
  }

  @Test
  void rebuildsAfterAPageWasDeleted() throws IOException {
    Files.delete(findNamePage());
    assertRestartRebuilds();
  }

  @Test
  void rebuildsAfterAPageWasTruncated() throws IOException {
    Path page = findNamePage();
    Files.delete(page);
    Files.createFile(page);
    assertRestartRebuilds();
  }

  @Test
  void rebuildsAfterTheManifestWasTruncated() throws IOException {
    try (FileChannel manifest = FileChannel.open(getManifest(), StandardOpenOption.WRITE)) {
      manifest.truncate(manifest.size() / 2);
    }
    assertRestartRebuilds();
  }

  @Test
  void rebuildsAnImageOfAnotherFormat() throws IOException {
    ByteReader reader = ByteReader.ofChecksummed(Files.readAllBytes(getManifest()));
    ByteWriter writer = new ByteWriter().writeString(reader.readString() + " other");
    while (reader.hasRemaining()) {
      writer.writeByte(reader.readByte());
    }
    Files.write(getManifest(), writer.toChecksummedArray());
    assertRestartRebuilds();
  }

  @Test
  void rebuildsAnImageWithAnotherPageSize() {
    restartReplica(anonymousBytes == 0 ? Long.MAX_VALUE : 0);
    assertThat(getManifest()).doesNotExist();
    assertThat(replica.verify()).isEmpty();
  }

  @Test
  void continuesAnImageThatIsOlderThanTheCheckpointAndTheLog() {
    writeDirectory();
    replica.storage.writeCheckpoint(replica.getSnapshot(), 1, Runnable::run, () -> {});
    replica.storage.trimLog(replica.getSnapshot().getFullVector(), false);
    assertRestartUsesImage();
  }

  @Test
  void damageToALargeImageIsFoundByTheFirstRead() throws IOException {
    writeLargeImage(true);
    restartReplica();
    RecordTable table = replica.getSnapshot().getTable();
    assertThat(getManifest()).exists();
    assertThat(table.isDamaged()).isFalse();

    assertThatThrownBy(this::describeRows).isInstanceOf(DamagedIndexException.class);
    replica.closeIndexImage();
    assertThat(getManifest()).doesNotExist();
  }

  @Test
  void unsyncedPagesOfALargeImageAreVerifiedAtStart() throws IOException {
    writeLargeImage(false);
    restartReplica();
    assertThat(getManifest()).doesNotExist();
    assertThat(replica.verify()).isEmpty();
  }

  @Test
  void storedLinksFollowChangesAcrossImagesAndRestarts() {
    Random random = new Random(1);
    List<Id> entries = new ArrayList<>();
    restartReplica();
    for (int round = 0; round < 8; round++) {
      changeEntries(entries, random);
      ReplicaSnapshot snapshot = replica.getSnapshot();
      changeEntries(entries, random);
      replica.storage.images.writeImage(snapshot, () -> {});
      if (round == 4) {
        replica.prepareReplacement(new IndexCompaction(replica.getSnapshot()), () -> {}).run();
      } else if (round % 3 != 0) {
        expectedRows = describeRows();
        assertRestartUsesImage();
      }
    }
  }

  @Test
  void compactionPacksDeletedFilesThatLieBetweenLiveOnes() throws IOException {
    restartReplica();
    Random random = new Random(1);
    List<Id> deleted = new ArrayList<>();
    for (int round = 0; round < 1000; round++) {
      replica.write(transaction -> {
        for (int count = 0; count < 50; count++) {
          Body body = TreeFixture.createFileBody(Id.NONE, "job", random.nextInt(1 << 30));
          Id file = transaction.create(body);
          if (count > 0) {
            transaction.put(RecordKey.ofEntity(file), Body.ofTombstone(RecordType.FILE));
            deleted.add(file);
          }
        }
        return true;
      });
    }
    expectedRows = describeRows();
    String digest = replica.getSnapshot().getDigest();
    long initialBytes = countPageBytes();
    replica.prepareReplacement(new IndexCompaction(replica.getSnapshot()), () -> {}).run();
    writeImage();

    assertThat(countPageBytes() - initialBytes).isLessThan(12L * deleted.size());
    assertThat(replica.getSnapshot().getDigest()).isEqualTo(digest);
    assertRestartUsesImage();

    Body restored = TreeFixture.createFileBody(Id.NONE, "restored", 1);
    replica.write(transaction -> transaction.put(RecordKey.ofEntity(deleted.get(7)), restored));
    assertThat(replica.verify()).isEmpty();
  }

  private long countPageBytes() throws IOException {
    return listPages().stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /** Creates, moves and tags entries in several pages of each link array. */
  private void changeEntries(List<Id> entries, Random random) {
    replica.write(transaction -> {
      for (int count = 0; count < 1500; count++) {
        Id parent = entries.isEmpty() ? Id.NONE : entries.get(random.nextInt(entries.size()));
        Body body = Body.of(RecordType.DIRECTORY, parent, new byte[] {'d'});
        entries.add(transaction.create(body));
        if (count % 100 == 0) {
          Id other = entries.get(random.nextInt(entries.size()));
          transaction.put(RecordKey.ofEntity(other), body);
          transaction.put(new RecordKey(parent, "tag:" + random.nextInt(3)), Body.ofText(""));
        }
      }
      return true;
    });
  }

  /** Stores 18 MB of values, and overwrites some in the middle of each of their files. */
  private void writeLargeImage(boolean isSynced) throws IOException {
    restartReplica();
    for (int count = 0; count < 600; count++) {
      Body body = Body.of(RecordType.FILE, Id.NONE, "v".repeat(30_000).getBytes(UTF_8));
      replica.write(transaction -> transaction.create(body));
    }
    if (isSynced) {
      writeImage();
    }
    replica.closeIndexImage();
    for (Path file : listPages()) {
      if (Files.size(file) > 2 << 20) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.write(ByteBuffer.allocate(8), 1 << 20);
        }
      }
    }
  }

  @Test
  void aLargeStoreIsReadBeyondTheImageAtStartAndWholeLater() {
    restartReplica();
    for (int count = 0; count < 10; count++) {
      writeDirectory();
    }
    writeImage();
    List<Mutation> batches = readEntries(KeySpace.LOG.startKey().toByteArray());
    writeDirectory();
    LargeStore large = new LargeStore(store, new AtomicInteger());
    store = large;

    assertRestartKeepsRecords();

    assertThat(large.visitedBatchCount().get()).isLessThan(batches.size() / 5);
    assertThat(replica.storage.verifyStore(replica::getSnapshot, () -> {}))
        .hasValue(readEntries(KeySpace.LOG.startKey().toByteArray()).size());
    for (byte[] value : new byte[][] {new byte[100], null}) {
      store.putDurably(batches.get(batches.size() / 2).key(), value);
      assertRestartKeepsRecords();
      assertThat(replica.storage.verifyStore(replica::getSnapshot, () -> {})).isEmpty();
    }
  }

  @Test
  void aGapBeyondTheImageOfALargeStoreIsFoundAtStart() {
    restartReplica();
    writeDirectory();
    Id last = replica.getSnapshot().getVector().getEntries().getFirst();
    writeDirectory();
    store.write(List.of(ChangeLog.createDeletion(last)), true);
    store = new LargeStore(store, new AtomicInteger());

    restartReplica();

    assertThat(replica.storage.wasDamagedAtStart()).isTrue();
  }

  /** Leaves its verification to the caller, as a store of over 16 MB does. */
  private record LargeStore(KeyValueStore store, AtomicInteger visitedBatchCount)
      implements KeyValueStore {
    @Override
    public byte[] get(byte[] key) {
      return store.get(key);
    }

    @Override
    public void scan(byte[] prefix, byte[] startKey, Visitor visitor) {
      store.scan(
          prefix,
          startKey,
          (key, value) -> {
            if (KeyValueStore.hasPrefix(key, KeySpace.LOG.startKey().toByteArray())) {
              visitedBatchCount.incrementAndGet();
            }
            return visitor.visit(key, value);
          });
    }

    @Override
    public void write(List<Mutation> mutations, boolean sync) {
      store.write(mutations, sync);
    }

    @Override
    public boolean hasUnverifiedFiles() {
      return true;
    }

    @Override
    public void reclaimSpace() {}

    @Override
    public void close() {}
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresAnImageThatIsAheadOfARestoredStore(boolean isLarge) {
    restartReplica();
    List<String> backupRows = describeRows();
    KeyValueStore backup = new MemoryKeyValueStore();
    backup.write(readEntries(new byte[0]), true);
    writeDirectory();
    writeImage();
    store = isLarge ? new LargeStore(backup, new AtomicInteger()) : backup;

    restartReplica();

    assertThat(getManifest()).doesNotExist();
    assertThat(describeRows()).isEqualTo(backupRows);
  }

  @Test
  void anImageDoesNotHideADamagedCheckpoint() {
    replica.storage.writeCheckpoint(replica.getSnapshot(), 1, Runnable::run, () -> {});
    assertRestartUsesImage();
    store.putDurably(
        readEntries(KeySpace.CHUNK.startKey().toByteArray()).getLast().key(), new byte[100]);

    assertRestartRebuilds();

    assertThat(replica.storage.wasDamagedAtStart()).isTrue();
  }

  @Test
  void aFailedVerificationDiscardsTheImage() {
    restartReplica();
    store.putDurably(
        readEntries(KeySpace.LOG.startKey().toByteArray()).getLast().key(), new byte[100]);
    assertThat(replica.verify()).isNotEmpty();
    replica.closeIndexImage();
    assertThat(getManifest()).doesNotExist();
  }

  @Test
  void theImageOfACompactedIndexDeletesThePreviousPages() throws IOException {
    restartReplica();
    List<Path> previousPages = listPages();
    replica.prepareReplacement(new IndexCompaction(replica.getSnapshot()), () -> {}).run();
    writeImage();
    assertThat(listPages())
        .filteredOn(previousPages::contains)
        .as(
            "the files of record keys, property links, their headers and field names, which both tables share")
        .hasSize(5);
    assertRestartUsesImage();
  }

  @Test
  void runsWithoutAnImageIfItsDirectoryCannotBeCreated() throws IOException {
    Files.move(directory.resolve("index"), directory.resolve("moved"));
    Files.createFile(directory.resolve("index"));
    assertRestartRebuilds();
    writeDirectory();
    replica.closeIndexImage();
    assertRestartRebuilds();
  }

  private void assertRestartUsesImage() {
    assertRestartKeepsRecords();
    assertThat(getManifest()).exists();
    assertThat(replica.verify()).isEmpty();
  }

  private void assertRestartRebuilds() {
    assertRestartKeepsRecords();
    assertThat(getManifest()).doesNotExist();
  }

  private void assertRestartKeepsRecords() {
    ReplicaSnapshot before = replica.getSnapshot();
    restartReplica();
    assertThat(describeRows()).isEqualTo(expectedRows);
    assertThat(replica.getSnapshot().getVector()).isEqualTo(before.getVector());
    assertThat(replica.getSnapshot().getDigest()).isEqualTo(before.getDigest());
    assertThat(replica.getSnapshot().getFileCount()).isEqualTo(before.getFileCount());
  }

  /** Reads every record through the link arrays, which an image stores. */
  private List<String> describeRows() {
    ReplicaSnapshot snapshot = replica.getSnapshot();
    RecordTable table = snapshot.getTable();
    List<String> descriptions = new ArrayList<>();
    snapshot.forEachRowInSubjectOrder(row -> {
      List<Id> children = new ArrayList<>();
      snapshot.forEachChild(
          table.getRecord(row), child -> children.add(table.getRevisionId(child)));
      children.sort(Comparator.naturalOrder());
      descriptions.add(table.readState(row) + " " + snapshot.isLive(row) + " " + children);
    });
    return descriptions.stream().sorted().toList();
  }

  /** Opens the replica again without closing it, as a start after a crash does. */
  private void restartReplica() {
    restartReplica(anonymousBytes);
  }

  private void restartReplica(long anonymousByteCount) {
    replica =
        Replica.open(
            store,
            new DeviceId(0, 1),
            new Environment(
                System::currentTimeMillis,
                new SecureRandom(),
                new SerialExecutor(),
                new Scheduler(new ManualTaskRunner(() -> 0, Runnable::run), Integer.MAX_VALUE),
                new FileImageStore(
                    directory.resolve("index"),
                    new OffHeapPageAllocator(directory, anonymousByteCount)),
                LIMITS));
  }

  private void writeImage() {
    assertThat(replica.storage.images.isWriteDue(replica.getSnapshot())).isTrue();
    replica.storage.images.writeImage(replica.getSnapshot(), () -> {});
    assertThat(replica.storage.images.isWriteDue(replica.getSnapshot())).isFalse();
  }

  private RowColumns deriveColumns() {
    RowColumns columns = new RowColumns(replica.getSnapshot().getTable(), Runnable::run);
    columns.extendTo(replica.getSnapshot().getRowCount());
    return columns;
  }

  /** Creates files whose names fill more than half a page, then tags and deletes some of them. */
  private void writeDirectory() {
    List<Id> files =
        replica.write(transaction -> {
          Id parent = transaction.create(Body.of(RecordType.DIRECTORY, Id.NONE, new byte[] {'d'}));
          return IntStream.range(0, FILE_COUNT)
              .mapToObj(number -> (number + "n".repeat(300)).getBytes(UTF_8))
              .map(name -> transaction.create(Body.of(RecordType.FILE, parent, name)))
              .toList();
        });
    replica.write(transaction -> {
      for (int index = 0; index < FILE_COUNT; index += 10) {
        transaction.put(new RecordKey(files.get(index), "tag:a"), Body.ofText(""));
        transaction.put(new RecordKey(files.get(index), "tag:b"), Body.ofText(""));
        transaction.put(new RecordKey(files.get(index + 1), ""), Body.ofTombstone(RecordType.FILE));
      }
      return true;
    });
    expectedRows = describeRows();
  }

  private List<Mutation> readEntries(byte[] prefix) {
    List<Mutation> entries = new ArrayList<>();
    store.scan(prefix, (key, value) -> entries.add(new Mutation(key, value)));
    return entries;
  }

  private static void copyFiles(Path source, Path target) {
    try (Stream<Path> files = Files.list(source)) {
      Files.createDirectories(target);
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getManifest() {
    return directory.resolve("index/manifest");
  }

  private List<Path> listPages() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("index"))) {
      return files.filter(file -> file.toString().endsWith(".page")).toList();
    }
  }

  private Path findNamePage() throws IOException {
    for (Path page : listPages()) {
      if (new String(Files.readAllBytes(page), UTF_8).contains("n".repeat(300))) {
        return page;
      }
    }
    throw new AssertionError("no page holds the names");
  }
}

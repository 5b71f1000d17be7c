package hometree.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Sha256;
import hometree.model.VersionVector;
import hometree.replica.Bundle;
import hometree.replica.Limits;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.MemoryKeyValueStore;
import hometree.store.log.CheckpointStore;
import hometree.store.log.Installation;
import hometree.store.log.Manifest;
import hometree.sync.TestNetwork.Device;
import hometree.sync.TestNetwork.Link;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers from peers that have trimmed their whole log. */
class StateTransferTest {
  private static final int FILE_COUNT = 20_000;
  private static final int LARGE_VALUE_BYTES = 20_000;

  /** Gives a checkpoint of about 80 chunks and 200 KB. */
  private static final Limits LIMITS =
      new Limits(4096, 4096, 1024, 256, 1 << 20, 32 << 20, 1024, 100_000, 4, 2000);

  private final TestNetwork network = new TestNetwork(LIMITS);
  private final Random random = new Random(1);
  private Consumer<List<Mutation>> onOwnerWrite = _ -> {};
  private final Device owner = network.start(1, new ObservedStore());
  private List<Id> files;

  private final class ObservedStore implements KeyValueStore {
    private final KeyValueStore store = new MemoryKeyValueStore();

    @Override
    public byte[] get(byte[] key) {
      return store.get(key);
    }

    @Override
    public void scan(byte[] prefix, byte[] startKey, Visitor visitor) {
      store.scan(prefix, startKey, visitor);
    }

    @Override
    public void write(List<Mutation> mutations, boolean sync) {
      onOwnerWrite.accept(mutations);
      store.write(mutations, sync);
    }

    @Override
    public void reclaimSpace() {}

    @Override
    public void close() {}
  }

  @BeforeEach
  void createCheckpoint() {
    files = createFiles(owner, FILE_COUNT);
    replaceLogByCheckpoint(owner);
  }

  @Test
  void restoredDeviceReceivesOnlyTheRecordsThatChanged() {
    Device restored = startCopy(2, owner);
    // The backup's stream then ends at a predecessor that the request's vector only implies.
    owner.replica.endStream();
    editFiles(owner, 50);
    Manifest checkpoint = replaceLogByCheckpoint(owner);

    network.connect(restored, owner);
    network.runFor(1000);

    assertSameRecords(restored, owner);
    assertThat(owner.sentBytes).isLessThan(checkpoint.getByteCount() / 5);
    assertSameRecords(startCopy(2, restored), owner);
  }

  @Test
  void digestThatCopiesShareIsSentOnceAlsoByARelay() {
    network.write(
        owner,
        transaction -> {
          for (int index = 0; index < FILE_COUNT; index++) {
            byte[] digest =
                Sha256.computeDigest(("file " + index % (FILE_COUNT / 4)).getBytes(UTF_8));
            transaction.put(
                new RecordKey(files.get(index), Fields.SHA256),
                Body.of(RecordType.PROPERTY, Id.NONE, digest));
          }
          return FILE_COUNT;
        });
    Manifest checkpoint = replaceLogByCheckpoint(owner);
    Device source = owner;
    for (int number = 2; number <= 3; number++) {
      Device phone = startNewDevice(number);

      network.connect(phone, source);
      network.runFor(2000);

      assertSameRecords(phone, owner);
      assertThat(source.sentBytes).isLessThan(checkpoint.getByteCount() / 2);
      source = phone;
    }
  }

  @Test
  void sourceRewritesACheckpointThatLacksAChunk() {
    byte[] key =
        CheckpointStore.createChunkInsertion(findCheckpoint(owner).checkpointId(), 5, new byte[0])
            .key();
    owner.replica.getStore().write(List.of(new Mutation(key, null)), true);
    Device phone = network.start(3);

    network.connect(phone, owner);
    network.runFor(10_000);

    assertSameRecords(phone, owner);
    assertThat(owner.replica.verify()).isEmpty();
  }

  @Test
  void filteredCheckpointIsNotServedToANewDevice() {
    Device restored = startCopy(2, owner);
    editFiles(owner, 50);
    replaceLogByCheckpoint(owner);
    network.connect(restored, owner);
    network.runFor(1000);
    Device phone = network.start(3);

    network.connect(phone, restored);
    network.runFor(3000);

    assertSameRecords(phone, owner);
  }

  @Test
  void transferResumesOnAnotherPeersNewerCheckpoint() {
    Device other = startCopy(2, owner);
    editFiles(other, 50);
    Manifest checkpoint = replaceLogByCheckpoint(other);
    Device phone = network.start(3);
    Link link = network.connect(owner, phone);
    while (owner.sentBytes < checkpoint.getByteCount() * 3 / 4) {
      network.runFor(1);
    }
    owner.isRunning = false;
    link.receiverSession.close();

    network.connect(phone, other);
    network.runFor(1000);

    assertSameRecords(phone, other);
    assertThat(other.sentBytes).isLessThan(checkpoint.getByteCount() / 2);
    assertSameRecords(startCopy(3, phone), other);
  }

  @Test
  void sourceThatReportsAFastLinkIsPreferred() {
    Device fast = startCopy(2, owner);
    fast.nanosPerByte = 1;
    Device neighbour = startCopy(3, owner);
    network.connect(fast, neighbour);
    createFiles(fast, 3 * FILE_COUNT);
    network.runFor(1000);
    neighbour.isRunning = false;
    Manifest checkpoint = replaceLogByCheckpoint(fast);
    Device slow = startCopy(4, fast);
    // Behind the phones' own slow links, both sources look the same.
    fast.nanosPerByte = slow.nanosPerByte;

    for (int number = 5; number < 11; number++) {
      Device phone = network.start(number);
      network.connect(phone, slow);
      network.connect(phone, fast);
      network.runFor(1000);
      assertSameRecords(phone, fast);
      phone.isRunning = false;
    }

    assertThat(slow.sentBytes).isLessThan(checkpoint.getByteCount() / 10);
  }

  @Test
  void sourceWithTheShorterRoundTripIsPreferred() {
    Device distant = network.start(2);
    distant.delayMillis = 15;
    PeerSession phone = network.connect(distant, owner).receiverSession;
    PeerSession computer = network.connect(network.start(3), owner).receiverSession;
    network.runFor(100);

    TransferSources sources = new TransferSources(LIMITS);

    assertThat(sources.chooseSource(List.of(phone, computer), VersionVector.EMPTY))
        .isSameAs(computer);
  }

  @Test
  void firstSourceIsReplacedAtOnceByOneThatReportsAFastLink() {
    Device fast = startCopy(2, owner);
    fast.nanosPerByte = 1;
    network.connect(fast, startCopy(3, owner));
    createFiles(fast, 3 * FILE_COUNT);
    network.runFor(1000);
    replaceLogByCheckpoint(fast);
    Device slow = startCopy(4, fast);
    slow.nanosPerByte = 20_000;
    Device phone = network.start(5);
    network.connect(phone, slow);
    network.runFor(500);
    assertThat(phone.replica.storage.checkpoints.findTransferInProgress()).isNotNull();

    network.connect(phone, fast);
    network.runFor(700);

    assertSameRecords(phone, fast);
  }

  @Test
  void slowSourceIsReplacedByAPeerThatConnectsLater() {
    Device other = startCopy(2, owner);
    replaceLogByCheckpoint(other);
    // The transfer would take 40 s.
    owner.nanosPerByte = 200_000;
    Device phone = network.start(3);
    network.connect(phone, owner);
    network.runFor(1000);
    assertThat(phone.engine.getStatus().transfer()).isNotNull();

    network.connect(phone, other);
    network.runFor(3000);

    assertSameRecords(phone, owner);
  }

  @Test
  void ownSlowLinkCarriesNoDiscardedChunks() {
    Manifest checkpoint = writeCheckpointOfLargeChunks();
    Device phone = network.start(9);
    // 224 kbit/s.
    phone.downlinkBytesPerMillisecond = 28;
    for (int number = 2; number <= 5; number++) {
      Device holder = startCopy(number, owner);
      replaceLogByCheckpoint(holder);
      network.connect(phone, holder);
    }

    network.runFor(checkpoint.getByteCount() / phone.downlinkBytesPerMillisecond + 6000);

    assertSameRecords(phone, owner);
  }

  /** The owner sends 5 KB per second. The other holder's links are 20 Mbit/s and 400 kbit/s. */
  @ParameterizedTest
  @CsvSource({"400, 7000", "20000, 60000"})
  void slowSourceOfLargeChunksIsReplacedByAFasterOne(long nanosPerByte, long timeoutMillis) {
    writeCheckpointOfLargeChunks();
    Device other = startCopy(2, owner);
    replaceLogByCheckpoint(other);
    other.nanosPerByte = nanosPerByte;
    owner.nanosPerByte = 200_000;
    Device phone = network.start(3);
    Link fromOwner = network.connect(owner, phone);
    runWithPartialFrames(3000, fromOwner);

    runWithPartialFrames(timeoutMillis, fromOwner, network.connect(other, phone));

    assertSameRecords(phone, owner);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void candidateIsProbedAgainAfterASlowOrLostProbe(boolean isProbeLost) {
    writeCheckpointOfLargeChunks();
    Device other = startCopy(2, owner);
    replaceLogByCheckpoint(other);
    other.nanosPerByte = 200_000;
    owner.nanosPerByte = 200_000;
    Device phone = network.start(3);
    Link fromOwner = network.connect(owner, phone);
    runWithPartialFrames(3000, fromOwner);
    Link fromOther = network.connect(other, phone);
    runWithPartialFrames(2000, fromOwner, fromOther);

    other.nanosPerByte = 400;
    if (isProbeLost) {
      fromOther = network.connect(other, phone);
    }
    runWithPartialFrames(45_000, fromOwner, fromOther);

    assertSameRecords(phone, owner);
  }

  /** A real link reports the parts of a long frame, so that a slow peer is not a stalled one. */
  private void runWithPartialFrames(long durationMillis, Link... links) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      long nowNanos = owner.replica.environment.getMonotonicMillis() * 1_000_000;
      for (Link link : links) {
        link.receiverSession.failureDetector.recordFrame(nowNanos);
      }
      network.runFor(100);
    }
  }

  @Test
  void bundleReplacesTheSlowLinkOfItsExporter() {
    writeCheckpointOfLargeChunks();
    CompletableFuture<Bundle> bundle = owner.engine.exportBundle(true);
    Device phone = network.start(3);
    phone.downlinkBytesPerMillisecond = 16;
    network.connect(phone, owner);
    network.runFor(3000);

    CompletableFuture<Void> imported = phone.engine.importBundle(bundle.resultNow());
    network.runFor(5000);

    assertThat(imported).isCompleted();
    assertSameRecords(phone, owner);
  }

  private Manifest writeCheckpointOfLargeChunks() {
    byte[] value = new byte[LARGE_VALUE_BYTES];
    for (Id file : files.subList(0, 60)) {
      random.nextBytes(value);
      Body body = Body.ofText(Base64.getEncoder().encodeToString(value));
      network.write(owner, transaction -> transaction.put(new RecordKey(file, "note"), body));
    }
    return replaceLogByCheckpoint(owner);
  }

  @Test
  void sourceIsNotSlowForItsStartOrForTheBytesOfItsPredecessor() {
    Device phone = network.start(2);
    PeerSession source = network.connect(owner, phone).receiverSession;
    TransferSources sources = new TransferSources(LIMITS);
    long totalBytes = 100_000_000;
    sources.startInterval(0, new SyncStatus.Transfer(0, totalBytes));
    sources.measureRate(source, 2000, new SyncStatus.Transfer(1_000_000, totalBytes));
    assertThat(sources.isSlow(source)).isFalse();

    sources.addDiscardedBytes(3_000_000);
    sources.measureRate(source, 4000, new SyncStatus.Transfer(2_000_000, totalBytes));
    assertThat(sources.isSlow(source)).isFalse();

    sources.measureRate(source, 6000, new SyncStatus.Transfer(3_000_000, totalBytes));
    assertThat(sources.isSlow(source)).isTrue();
  }

  @Test
  void transferDoesNotReviveACheckpointWhoseManifestWasDamaged() {
    KeyValueStore store = TestNetwork.copyStore(owner.replica.getStore());
    Manifest manifest = findCheckpoint(owner);
    byte[] key = KeySpace.MANIFEST.startKey().writeLong(manifest.checkpointId()).toByteArray();
    store.write(List.of(new Mutation(key, new byte[] {1, 2, 3, 4, 5})), true);
    List<Installation.Stage> stages = Installation.ofWholeCheckpoint(manifest).stages();

    new CheckpointStore(store, _ -> {})
        .save(new Installation(1, false, manifest.vector(), stages), List.of());

    assertThat(new CheckpointStore(store, _ -> {}).getCommitted()).isEmpty();
  }

  @Test
  void editsDuringAWholeTransferSurviveIt() {
    Device phone = network.start(2);
    network.connect(phone, owner);
    network.runFor(30);
    assertThat(List.of(phone, owner)).allMatch(device -> device.engine.isExchangingBacklog());

    createFiles(phone, 1);
    network.runFor(1000);

    assertThat(phone.replica.getSnapshot().getFileCount()).isEqualTo(FILE_COUNT + 1);
    assertSameRecords(phone, owner);
    assertThat(findCheckpoint(phone).checkpointId())
        .isEqualTo(findCheckpoint(owner).checkpointId());
    assertThat(List.of(phone, owner)).noneMatch(device -> device.engine.isExchangingBacklog());
  }

  @Test
  void logAboveItsSizeLimitIsKeptWhileAPeerFetchesIt() {
    Device phone = startCopy(2, owner);
    // Edits of the same files make the log larger than 1 MiB and than the checkpoint.
    Id first = editFiles(owner, 1).getFirst();
    for (int round = 0; round < 10; round++) {
      editFiles(owner, 1);
    }
    assertThat(TestNetwork.countBytes(owner.replica.getStore(), KeySpace.LOG))
        .isGreaterThan(LIMITS.minCheckpointLogBytes());
    owner.nanosPerByte = 4000;
    // Background jobs start after 5 s without bulk traffic.
    network.runFor(4900);
    network.connect(phone, owner);

    while (!findCheckpoint(owner).vector().covers(first)) {
      network.runFor(100);
    }
    assertThat(phone.replica.getSnapshot().covers(owner.replica.getSnapshot().getVector()))
        .isFalse();
    network.runFor(1000);

    assertThat(phone.replica.storage.checkpoints.findTransferInProgress()).isNull();
    assertThat(owner.replica.storage.getTrimmedVector())
        .isNotEqualTo(findCheckpoint(owner).vector());
  }

  @Test
  void newDeviceAsksForACheckpointInsteadOfReplayingALongLog() {
    Id last = createFiles(owner, 16 * LIMITS.commitChanges()).getLast();
    Device phone = startNewDevice(2);

    network.connect(phone, owner);
    network.runFor(3000);

    assertSameRecords(phone, owner);
    assertThat(findCheckpoint(phone).vector().covers(last)).isTrue();
    assertThat(TestNetwork.countBytes(phone.replica.getStore(), KeySpace.LOG)).isZero();
  }

  @Test
  void recoveringDeviceFetchesTheLogFromTheSourceOfItsCheckpoint() {
    writeLargeValues(80);
    Device slowRelay = startCopy(2, owner);
    slowRelay.nanosPerByte = 5000;
    Device phone = startNewDevice(3);
    network.connect(phone, owner);
    network.runFor(30);

    network.connect(phone, slowRelay);
    network.runFor(650);
    assertThat(owner.engine.isExchangingBacklog()).as("long after the last chunk").isTrue();
    network.runFor(500);

    assertSameRecords(phone, owner);
    assertThat(slowRelay.sentBytes).isLessThan(LARGE_VALUE_BYTES);
  }

  @Test
  void checkpointOfLargeValuesIsWrittenInPiecesAndHoldsThemAll() {
    // These rows are one segment of 6 MB.
    writeLargeValues(300);

    replaceLogByCheckpoint(owner);

    assertSameRecords(startCopy(1, owner), owner);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void chunksArriveWhileTheCheckpointIsWritten(boolean isRestored) {
    Device phone = isRestored ? startCopy(2, owner) : startNewDevice(2);
    Id edit = editFiles(owner, 2).getLast();

    Manifest checkpoint = writeOnlyCheckpointSlowly(phone, _ -> {});
    long earlyBytes = owner.sentBytes;
    assertThat(phone.replica.getSnapshot().covers(edit)).isFalse();
    network.runFor(1000);

    assertSameRecords(phone, owner);
    assertThat(owner.sentBytes - earlyBytes).isLessThan(checkpoint.getByteCount() / 4);
    assertSameRecords(startCopy(2, phone), owner);
  }

  @Test
  void restartedDeviceKeepsTheChunksOfACheckpointThatWasThenCompleted() {
    Device phone = startNewDevice(2);
    Manifest checkpoint = writeOnlyCheckpointSlowly(phone, step -> phone.isRunning = step < 70);
    long earlyBytes = owner.sentBytes;
    Device restarted = startCopy(2, phone);

    network.connect(restarted, owner);
    network.runFor(1000);

    assertSameRecords(restarted, owner);
    assertThat(owner.sentBytes - earlyBytes).isLessThan(checkpoint.getByteCount() / 2);
  }

  @Test
  void chunksOfAnAbandonedCheckpointAreNotUsed() {
    Device other = startCopy(3, owner);
    Device phone = startNewDevice(2);
    Manifest checkpoint =
        writeOnlyCheckpointSlowly(
            phone,
            step -> {
              if (step == 70) {
                throw new HometreeException(ErrorCode.STORAGE_FAILURE, "the disk is full");
              }
            });
    assertThat(checkpoint).isNull();
    assertThat(owner.sentBytes).isGreaterThan(findCheckpoint(other).getByteCount() / 2);
    owner.isRunning = false;

    network.connect(phone, other);
    network.runFor(5000);

    assertSameRecords(phone, other);
    assertThat(other.sentBytes).isGreaterThan(findCheckpoint(other).getByteCount());
  }

  @Test
  void peerThatCannotWriteACheckpointGivesWayToASlowerOne() {
    Device healthy = startCopy(2, owner);
    healthy.delayMillis = 20;
    owner.replica.storage.checkpoints.removeIf(_ -> true);
    onOwnerWrite =
        _ -> {
          throw new HometreeException(ErrorCode.STORAGE_FAILURE, "the disk is full");
        };
    Device phone = network.start(3);

    network.connect(phone, owner);
    network.connect(phone, healthy);
    network.runFor(10_000);

    assertSameRecords(phone, healthy);
  }

  @Test
  void onlySourceIsKeptAlthoughEachChunkFollowsASilence() {
    writeLargeValues(1);
    Manifest checkpoint = replaceLogByCheckpoint(owner);
    owner.nanosPerByte = 200_000;
    Device phone = network.start(3);

    network.connect(phone, owner);
    network.runFor(checkpoint.getByteCount() * owner.nanosPerByte / 1_000_000 + 10_000);

    assertSameRecords(phone, owner);
  }

  /**
   * Replaces the owner's checkpoint in steps of 20 ms, about one per chunk, while it serves {@code
   * receiver}.
   */
  private Manifest writeOnlyCheckpointSlowly(Device receiver, IntConsumer onStep) {
    replaceLogByCheckpoint(owner);
    owner.replica.storage.checkpoints.removeIf(_ -> true);
    AtomicInteger step = new AtomicInteger();
    onOwnerWrite =
        mutations -> {
          if (mutations.size() == 1
              && mutations.getFirst().value() != null
              && KeyValueStore.hasPrefix(
                  mutations.getFirst().key(), KeySpace.CHUNK.startKey().toByteArray())) {
            onStep.accept(step.getAndIncrement());
            network.runFor(20);
          }
        };
    network.connect(receiver, owner);
    for (int millis = 0; step.get() == 0; millis++) {
      assertThat(millis).isLessThan(5000);
      network.runFor(1);
    }
    onOwnerWrite = _ -> {};
    return findCheckpoint(owner);
  }

  private void writeLargeValues(int count) {
    byte[] value = new byte[LARGE_VALUE_BYTES];
    for (int index = 0; index < count; index++) {
      random.nextBytes(value);
      RecordKey key = RecordKey.ofHousehold("n" + index);
      Body body = Body.ofText(Base64.getEncoder().encodeToString(value));
      network.write(owner, transaction -> transaction.put(key, body));
    }
  }

  private Device startNewDevice(int number) {
    KeyValueStore store = new MemoryKeyValueStore();
    SyncEngine.markNew(store);
    return network.start(number, store);
  }

  private static void assertSameRecords(Device actual, Device expected) {
    assertThat(actual.replica.getSnapshot().getDigest())
        .isEqualTo(expected.replica.getSnapshot().getDigest());
    assertThat(actual.replica.verify()).isEmpty();
  }

  private Device startCopy(int number, Device original) {
    KeyValueStore store = TestNetwork.copyStore(original.replica.getStore());
    return network.start(number, store);
  }

  private Manifest replaceLogByCheckpoint(Device device) {
    Manifest checkpoint =
        device.replica.storage.writeCheckpoint(
            device.replica.getSnapshot(), random.nextLong(), Runnable::run, () -> {});
    device.replica.storage.trimLog(checkpoint.vector(), false);
    assertThat(TestNetwork.countBytes(device.replica.getStore(), KeySpace.LOG)).isZero();
    return checkpoint;
  }

  private static Manifest findCheckpoint(Device device) {
    return device.replica.storage.checkpoints.findWholeCheckpoint(VersionVector.EMPTY);
  }

  private List<Id> createFiles(Device device, int count) {
    return network.write(
        device,
        transaction ->
            IntStream.range(0, count).mapToObj(_ -> transaction.create(createBody())).toList());
  }

  private List<Id> editFiles(Device device, int stride) {
    return network.write(
        device,
        transaction ->
            IntStream.range(0, FILE_COUNT / stride)
                .mapToObj(
                    i -> transaction.put(RecordKey.ofEntity(files.get(stride * i)), createBody()))
                .toList());
  }

  private Body createBody() {
    return Body.of(RecordType.FILE, Id.NONE, Long.toHexString(random.nextLong()).getBytes(UTF_8));
  }
}

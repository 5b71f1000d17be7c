package hometree.replication;

import static hometree.replication.TestNetwork.countBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.model.RecordState;
import hometree.model.RecordType;
import hometree.replication.TestNetwork.Device;
import hometree.replication.TestNetwork.Link;
import hometree.store.BodyCodec;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import hometree.store.index.RecordTable;
import hometree.store.log.ChangeLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SyncEngineTest {
  private final TestNetwork network = new TestNetwork();

  @Test
  void slowSenderUploadsItsBacklogAboutOnce() {
    List<Device> receivers = startMesh(6);
    Device laptop = network.start(0);
    createFiles(laptop, 100_000);
    long backlogBytes = countBytes(laptop.replica.getStore(), KeySpace.LOG);
    receivers.forEach(receiver -> network.connect(laptop, receiver));
    network.runFor(3000);
    assertThat(receivers)
        .allMatch(receiver -> receiver.replica.getSnapshot().getFileCount() == 100_000);
    assertThat(laptop.sentBytes).isBetween(backlogBytes, backlogBytes * 3 / 2);
  }

  @Test
  void receiverSwitchesSourceWhenItStalls() {
    List<Device> holders = startMesh(2);
    createFiles(holders.getFirst(), 100_000);
    network.runFor(1500);
    holders.forEach(holder -> holder.sentBytes = 0);
    Device receiver = network.start(0);
    holders.forEach(holder -> network.connect(receiver, holder));
    network.runFor(30);
    holders.stream().max((a, b) -> Long.compare(a.sentBytes, b.sentBytes)).orElseThrow().isRunning =
        false;
    network.runFor(2500);
    assertThat(receiver.replica.getSnapshot().getFileCount()).isEqualTo(100_000);
  }

  @Test
  void smallChangeOvertakesAnotherDevicesBacklog() {
    List<Device> mesh = startMesh(2);
    createFiles(mesh.getFirst(), 200_000);
    network.runFor(2000);
    Id edit = setNote(mesh.getLast(), "n", "urgent");
    Device phone = network.start(0);
    network.connect(phone, mesh.getLast());
    network.runFor(150);
    assertThat(phone.replica.getSnapshot().covers(edit)).isTrue();
    assertThat(phone.replica.getSnapshot().getFileCount()).isLessThan(100_000);
  }

  @Test
  void peersDoNotEchoEachSmallChange() {
    List<Device> mesh = startMesh(4);
    setNote(mesh.getFirst(), "n", "first");
    network.runFor(1000);
    Device receiver = mesh.getLast();
    receiver.sentFrameCount = 0;
    for (int index = 0; index < 20; index++) {
      Id edit = setNote(mesh.getFirst(), "n", "edit " + index);
      network.runFor(49);
      assertThat(receiver.replica.getSnapshot().covers(edit)).isTrue();
    }
    assertThat(receiver.sentFrameCount).as("four announcements to three peers").isBetween(3, 12);
  }

  @Test
  void relayForwardsAtOnceToAPeerThatDependsOnIt() {
    List<Device> mesh = startMesh(2);
    Device remote = network.start(0);
    network.connect(remote, mesh.getLast());
    Id first = setNote(mesh.getFirst(), "n", "first");
    network.runFor(400);
    assertThat(remote.replica.getSnapshot().covers(first)).isTrue();
    Id second = setNote(mesh.getFirst(), "n", "second");
    network.runFor(10);
    assertThat(remote.replica.getSnapshot().covers(second)).isTrue();
  }

  @Test
  void bulkWritesKeepPaceWithASlowPeer() {
    List<Device> mesh = startMesh(2);
    int writeCount = 40;
    CompletableFuture<?> writes = startBulkWrites(mesh.getFirst(), writeCount);
    long maxLag = 0;
    for (int millis = 0; millis < 5000 && !writes.isDone(); millis++) {
      network.runFor(1);
      maxLag = Math.max(maxLag, countFiles(mesh.getFirst()) - countFiles(mesh.getLast()));
    }
    assertThat(countFiles(mesh.getFirst())).isEqualTo(writeCount * 4096L);
    assertThat(maxLag).isLessThan(80_000);
  }

  @Test
  void frozenPeerDelaysEachBulkWriteByAtMostOneTick() {
    List<Device> mesh = startMesh(2);
    mesh.getLast().isRunning = false;
    CompletableFuture<?> writes = startBulkWrites(mesh.getFirst(), 26);
    network.runFor(10 * SyncEngine.TICK_INTERVAL_MILLIS);
    assertThat(writes).isCompleted();
  }

  @Test
  void compactedIndexIsPreparedBeforeItIsPublished() {
    Device device = network.start(0);
    List<Boolean> isPublishedAtAdoption = new ArrayList<>();
    device.replica.setIndexPreparer((compacted, _) -> {
      var _ = device.replica.submit(createFileWriter(1));
      return () ->
          isPublishedAtAdoption.add(
              device.replica.getSnapshot().getTable().equals(compacted.getTable()));
    });
    write(
        device,
        transaction ->
            IntStream.rangeClosed(0, Limits.DEFAULT.minGarbageRows() + 1)
                .mapToObj(i -> transaction.put(RecordKey.ofHousehold("n"), Body.ofText("" + i)))
                .toList());
    network.runFor(7000);
    assertThat(isPublishedAtAdoption).containsExactly(false);
    assertThat(device.replica.getGarbageRowCount()).isZero();
    assertThat(countFiles(device)).as("written during the preparation").isEqualTo(1);
  }

  @Test
  void indexIsCompactedDuringEndlessBulkTraffic() {
    Device device = network.start(0);
    RecordTable initialTable = device.replica.getSnapshot().getTable();
    int changesPerSecond = Limits.DEFAULT.minGarbageRows() / 10;
    for (int second = 0; second < 23; second++) {
      if (second == 19) {
        assertThat(device.replica.getSnapshot().getTable()).isSameAs(initialTable);
      }
      write(
          device,
          transaction ->
              IntStream.range(0, changesPerSecond)
                  .mapToObj(i -> transaction.put(RecordKey.ofHousehold("n"), Body.ofText("" + i)))
                  .toList());
      network.runFor(1000);
    }
    assertThat(device.replica.getSnapshot().getTable()).isNotSameAs(initialTable);
  }

  @Test
  void restoredDeviceRecoversUntilItHoldsWhatItHadConfirmed() {
    List<Device> mesh = startMesh(2);
    KeyValueStore backup = TestNetwork.copyStore(mesh.getLast().replica.getStore());
    createFiles(mesh.getFirst(), 50_000);
    network.runFor(1500);
    mesh.getLast().isRunning = false;
    Device restored = network.start(2, backup);
    network.connect(restored, mesh.getFirst());
    network.runFor(10);
    assertThat(restored.engine.isRecovering()).isTrue();
    restored.isRunning = false;

    Device restarted = network.start(2, TestNetwork.copyStore(backup));
    network.runFor(500);
    assertThat(restarted.engine.isRecovering()).as("cut off after a restart").isTrue();
    network.connect(restarted, mesh.getFirst());
    network.runFor(2500);
    assertThat(restarted.engine.isRecovering()).isFalse();
    assertThat(restarted.replica.getSnapshot().getFileCount()).isEqualTo(50_000);
  }

  @Test
  void recoveryEndsOnceNoMemberHoldsItsTarget() {
    List<Device> mesh = startMesh(3);
    for (Device device : mesh) {
      Member member = new Member(device.replica.getDeviceId(), "d" + mesh.indexOf(device), "");
      write(
          device,
          transaction ->
              transaction.put(
                  RecordKey.ofHousehold(Fields.MEMBER_PREFIX + member.id()),
                  BodyCodec.encodeMember(member)));
    }
    network.runFor(500);
    List<KeyValueStore> backups =
        mesh.stream().map(device -> TestNetwork.copyStore(device.replica.getStore())).toList();
    mesh.forEach(device -> device.isRunning = false);
    Device lostDevice = network.start(2, TestNetwork.copyStore(backups.get(1)));
    createFiles(lostDevice, 50_000);
    SyncEngine.markNew(backups.getFirst());
    Device recovering = network.start(1, backups.getFirst());
    Link link = network.connect(lostDevice, recovering);
    network.runFor(10);
    lostDevice.isRunning = false;
    link.receiverSession.close();

    network.connect(recovering, network.start(2, backups.get(1)));
    network.runFor(10_000);
    assertThat(recovering.engine.isRecovering()).as("while a member is away").isTrue();
    network.connect(recovering, network.start(3, backups.get(2)));
    network.runFor(6000);
    assertThat(recovering.engine.isRecovering()).isFalse();
  }

  @Test
  void devicesThatAllAwaitAPeerRecoverOnceEveryKnownMemberIsConnected() {
    List<Device> devices =
        IntStream.rangeClosed(1, 3)
            .mapToObj(number -> {
              KeyValueStore store = new MemoryKeyValueStore();
              SyncEngine.markNew(store);
              return network.start(number, store);
            })
            .toList();
    Set<DeviceId> members =
        devices.stream().map(device -> device.replica.getDeviceId()).collect(Collectors.toSet());
    devices.forEach(device -> device.engine.setKnownMembers(members));

    network.connect(devices.get(0), devices.get(1));
    network.runFor(10_000);
    assertThat(devices)
        .as("while a member is away")
        .allMatch(device -> device.engine.isRecovering());
    network.connect(devices.get(0), devices.get(2));
    network.runFor(6000);
    assertThat(devices).noneMatch(device -> device.engine.isRecovering());
  }

  @Test
  void bundleImportCompletesWithoutWaitingForATick() {
    Device exporter = network.start(1);
    Device importer = network.start(2);
    Id edit = setNote(exporter, "n", "carried");
    CompletableFuture<Bundle> bundle = exporter.engine.exportBundle(true);
    network.runFor(1);

    CompletableFuture<Void> result = importer.engine.importBundle(bundle.resultNow());
    network.runFor(1);

    assertThat(result).isCompleted();
    assertThat(importer.replica.getSnapshot().covers(edit)).isTrue();
  }

  @Test
  void deviceThatWasOnlyAwayKeepsServing() {
    Device away = network.start(1);
    Device home = network.start(2);
    createFiles(home, 50_000);
    network.connect(away, home);
    network.runFor(10);
    assertThat(away.replica.getSnapshot().getFileCount()).isZero();
    assertThat(away.engine.isRecovering()).isFalse();
  }

  @Test
  void isolatedDeviceServesAfterAcceptStale() {
    KeyValueStore store = new MemoryKeyValueStore();
    SyncEngine.markNew(store);
    Device device = network.start(1, store);
    network.runFor(2000);
    assertThat(device.engine.isRecovering()).isTrue();
    CompletableFuture<Void> accepted = device.engine.submitAcceptStale();
    network.runFor(1);
    assertThat(accepted).isCompleted();
    Device restarted = network.start(1, TestNetwork.copyStore(store));
    network.runFor(1);
    assertThat(restarted.engine.isRecovering()).isFalse();
  }

  @Test
  void unsyncedEditsAfterADamagedBatchAreSalvaged() {
    Device device = network.start(1);
    setNote(device, "before", "1");
    Id damaged = setNote(device, "damaged", "2");
    setNote(device, "after", "3");
    KeyValueStore store = TestNetwork.copyStore(device.replica.getStore());
    store.putDurably(ChangeLog.createDeletion(damaged).key(), new byte[] {1, 2, 3, 4, 5});
    Device restarted = network.start(1, store);
    network.runFor(200);
    assertThat(restarted.engine.isRecovering()).isTrue();
    Device peer = network.start(2);
    network.connect(restarted, peer);
    network.runFor(3000);
    assertThat(
            peer.replica
                .getSnapshot()
                .findWinner(RecordKey.ofHousehold("before"))
                .body()
                .decodeText())
        .isEqualTo("1");
    assertThat(
            peer.replica
                .getSnapshot()
                .findWinner(RecordKey.ofHousehold("after"))
                .body()
                .decodeText())
        .isEqualTo("3");
    assertThat(restarted.replica.verify()).isEmpty();
  }

  @Test
  void runningCloneIsReportedAndBothSidesChangesSurvive() {
    List<Device> mesh = startMesh(2);
    Device clone = network.start(1, TestNetwork.copyStore(mesh.getFirst().replica.getStore()));
    network.connect(clone, mesh.getLast());
    for (int i = 0; i < 6; i++) {
      setNote(mesh.getFirst(), "original " + i, "x");
      setNote(clone, "clone " + i, "x");
      network.runFor(1000);
    }
    assertThat(clone.engine.getStatus().isCloneSuspected()).isTrue();
    assertThat(mesh.getLast().engine.getStatus().isCloneSuspected()).isFalse();
    assertThat(clone.replica.getSnapshot().getFullVector().countChanges()).isEqualTo(12);
    assertThat(clone.replica.getSnapshot().getDigest())
        .isEqualTo(mesh.getFirst().replica.getSnapshot().getDigest());
  }

  @Test
  void wrongClockIsReportedAndDoesNotOutrankALaterEdit() {
    long yearMillis = 365 * 86_400_000L;
    Device correct = network.start(1);
    Device ahead = network.start(2);
    ahead.clockOffsetMillis = 3 * yearMillis;
    Member member = new Member(ahead.replica.getDeviceId(), "ahead", "");
    write(
        ahead,
        transaction ->
            transaction.put(
                RecordKey.ofHousehold(Fields.MEMBER_PREFIX + member.id()),
                BodyCodec.encodeMember(member)));
    setNote(ahead, "n", "first");
    network.connect(correct, ahead);
    network.runFor(1000);
    Id later = setNote(correct, "n", "second");
    network.runFor(100);
    assertThat(correct.engine.getStatus().peers().get(member.id()).clockSkewMillis())
        .isBetween(3 * yearMillis - 100, 3 * yearMillis);
    assertThat(ahead.replica.getSnapshot().findWinner(RecordKey.ofHousehold("n")).id())
        .isEqualTo(later);
  }

  @Test
  void vectorDoesNotGrowWithRestarts() {
    KeyValueStore store = new MemoryKeyValueStore();
    Device device = null;
    for (int run = 0; run < 150; run++) {
      device = network.start(1, store);
      setNote(device, "n", "run " + run);
      device.isRunning = false;
    }
    device.isRunning = true;
    Device peer = network.start(2);
    network.connect(device, peer);
    network.runFor(500);
    assertThat(peer.replica.getSnapshot().getFullVector().getEntries()).hasSize(150);
    assertThat(peer.replica.getSnapshot().getVector().getEntries()).hasSize(1);
    assertThat(peer.replica.getSnapshot().findState(RecordKey.ofHousehold("n")).history())
        .hasSize(RecordState.MAX_EDITED_HISTORY);
  }

  @Test
  void unresolvedConflictsLevelOff() {
    List<Device> mesh = startMesh(2);
    RecordKey key = RecordKey.ofHousehold("n");
    for (int round = 0; round < 60; round++) {
      for (Device device : mesh) {
        Body body = Body.ofText(round + " on " + device.replica.getDeviceId());
        var _ = device.replica.submit(transaction -> transaction.put(key, body));
      }
      network.runFor(200);
    }
    assertThat(mesh.getFirst().replica.getSnapshot().findState(key).leaves())
        .hasSizeBetween(Transaction.MAX_OWN_LOSERS, 2 * (Transaction.MAX_OWN_LOSERS + 1));
  }

  @Test
  void tombstonesShrinkInACheckpoint() {
    Device device = network.start(1);
    List<Id> files = createFiles(device, 120_000);
    write(
        device,
        transaction ->
            files.stream()
                .map(id ->
                    transaction.put(RecordKey.ofEntity(id), Body.ofTombstone(RecordType.FILE)))
                .toList());
    network.runFor(20_000);
    assertThat(countBytes(device.replica.getStore(), KeySpace.LOG)).isZero();
    assertThat(countBytes(device.replica.getStore(), KeySpace.CHUNK))
        .isBetween(1L, 16L * files.size());
    assertThat(device.replica.getSnapshot().getRowCount()).isEqualTo(files.size());
    assertThat(device.replica.verify()).isEmpty();
  }

  @Test
  void halfMergedTransferStopsTheReplicaIfTheIndexCannotBeRebuilt() {
    Device holder = network.start(1);
    createFiles(holder, 120_000);
    network.runFor(20_000);
    Device receiver = network.start(2, new UnreadableAfterFirstChunkStore());
    network.connect(receiver, holder);

    // If it kept running, its next commit would publish the first chunk alone.
    assertThatIllegalStateException().isThrownBy(() -> network.runFor(3000));
    assertThat(receiver.replica.getSnapshot().getFileCount()).isZero();
  }

  @Test
  void malformedFramesCloseTheLinkAndChangeNothing() {
    Random random = new Random(5);
    Device device = network.start(1);
    setNote(device, "n", "kept");
    String digest = device.replica.getSnapshot().getDigest();
    int frameCount = Integer.getInteger("hometree.fuzz.frames", 500);
    for (int i = 0; i < frameCount; i++) {
      byte[] frame = new byte[1 + random.nextInt(40)];
      random.nextBytes(frame);
      frame[0] = (byte) random.nextInt(16);
      List<String> closeReasons = new ArrayList<>();
      PeerSession session =
          device.engine.connect(
              device.replica.getDeviceId(),
              new PeerLink() {
                @Override
                public void send(byte[] unused) {}

                @Override
                public void close(String reason) {
                  closeReasons.add(reason);
                }
              });
      session.receive(frame);
      session.receive(new byte[0]);
      network.runFor(1);
      assertThat(closeReasons).isNotEmpty();
    }
    assertThat(device.replica.getSnapshot().getDigest()).isEqualTo(digest);
  }

  private List<Device> startMesh(int count) {
    List<Device> devices = new ArrayList<>();
    for (int number = 1; number <= count; number++) {
      Device device = network.start(number);
      devices.forEach(other -> network.connect(device, other));
      devices.add(device);
    }
    network.runFor(10);
    return devices;
  }

  private List<Id> createFiles(Device device, int count) {
    return write(device, createFileWriter(count));
  }

  private static Function<Transaction, List<Id>> createFileWriter(int count) {
    Random random = new Random(count);
    return transaction ->
        IntStream.range(0, count)
            .mapToObj(i ->
                transaction.create(
                    new Body(
                        RecordType.FILE,
                        false,
                        Id.NONE,
                        ("file " + random.nextInt()).getBytes(UTF_8),
                        random.nextInt(1 << 20),
                        random.nextInt(),
                        Body.NO_DATE,
                        Id.NONE)))
            .toList();
  }

  /** Starts {@code writeCount} writes of 4,096 files, each when the one before has completed. */
  private static CompletableFuture<?> startBulkWrites(Device device, int writeCount) {
    CompletableFuture<?> writes = CompletableFuture.completedFuture(0);
    for (int index = 0; index < writeCount; index++) {
      writes = writes.thenCompose(_ -> device.replica.submitBulk(createFileWriter(4096)));
    }
    return writes;
  }

  private static long countFiles(Device device) {
    return device.replica.getSnapshot().getFileCount();
  }

  private Id setNote(Device device, String field, String text) {
    return write(
        device, transaction -> transaction.put(RecordKey.ofHousehold(field), Body.ofText(text)));
  }

  private <T> T write(Device device, Function<Transaction, T> function) {
    CompletableFuture<T> result = device.replica.submit(function);
    network.runFor(1);
    return result.resultNow();
  }

  /** Fails every read from the second read of a chunk on. */
  private static final class UnreadableAfterFirstChunkStore implements KeyValueStore {
    private final KeyValueStore store = new MemoryKeyValueStore();
    private int chunkReadCount;

    @Override
    public byte[] get(byte[] key) {
      if (KeyValueStore.hasPrefix(key, KeySpace.CHUNK.startKey().toByteArray())) {
        chunkReadCount++;
      }
      requireReadable();
      return store.get(key);
    }

    @Override
    public void scan(byte[] prefix, byte[] startKey, Visitor visitor) {
      requireReadable();
      store.scan(prefix, startKey, visitor);
    }

    @Override
    public void write(List<Mutation> mutations, boolean sync) {
      store.write(mutations, sync);
    }

    @Override
    public void reclaimSpace() {}

    @Override
    public void close() {}

    private void requireReadable() {
      if (chunkReadCount > 1) {
        throw new HometreeException(ErrorCode.STORAGE_FAILURE, "input/output error");
      }
    }
  }
}

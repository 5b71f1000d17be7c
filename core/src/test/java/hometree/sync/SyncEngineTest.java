package hometree.sync;

import static hometree.sync.TestNetwork.countBytes;
import static hometree.sync.TestNetwork.countFiles;
import static hometree.sync.TestNetwork.createFileWriter;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.Fields;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.replica.Bundle;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.KeyValueStore.Mutation;
import hometree.store.MemoryKeyValueStore;
import hometree.sync.TestNetwork.Device;
import hometree.sync.peer.PeerLink;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SyncEngineTest {
  private final TestNetwork network = new TestNetwork();

  @Test
  void frameOfAnUnknownOptionalTypeIsSkipped() {
    Device sender = network.start(1);
    Device receiver = network.start(2);
    network.connect(sender, receiver).send(new byte[] {(byte) 200, 1, 2});
    Id edit = network.setNote(sender, "n", "text");
    network.runFor(100);
    assertThat(receiver.closeReasons).isEmpty();
    assertThat(receiver.replica.getSnapshot().covers(edit)).isTrue();
  }

  @Test
  void contentYieldsToABacklogOnASlowLinkButNotOnAFastOne() {
    Device source = network.start(1);
    network.createFiles(source, 200_000);
    Device phone = network.start(2);
    network.connect(phone, source);
    network.runFor(400);
    assertThat(phone.engine.isBacklogOnSlowLink()).isTrue();
    network.runFor(3000);
    assertThat(phone.engine.isBacklogOnSlowLink()).isFalse();

    source.nanosPerByte = 1;
    Device desktop = network.start(3);
    network.connect(desktop, source);
    network.runFor(100);
    assertThat(List.of(source, desktop))
        .allMatch(
            device -> device.engine.isExchangingBacklog() && !device.engine.isBacklogOnSlowLink());
  }

  @Test
  void deviceRefusesMoreStreamsThanItsHeapHoldsAndStaysWritable() {
    Device computer = network.start(1);
    for (int index = 0; index < 150; index++) {
      computer.replica.endStream();
      network.setNote(computer, "n", "run " + index);
    }
    network.streamCapacityBytes = 100 << 10;
    Device phone = network.start(2);
    network.connect(phone, computer);
    network.runFor(1000);

    assertThat(phone.closeReasons).singleElement().asString().contains("at most 100 streams");
    assertThat(phone.replica.getSnapshot().getStreamHeaders()).hasSizeLessThanOrEqualTo(100);
    Id edit = network.setNote(phone, "n", "local");
    assertThat(phone.replica.getSnapshot().covers(edit)).isTrue();
  }

  @Test
  void slowSenderUploadsItsBacklogAboutOnce() {
    List<Device> receivers = network.startMesh(6);
    Device laptop = network.start(0);
    network.createFiles(laptop, 100_000);
    long backlogBytes = countBytes(laptop.replica.getStore(), KeySpace.LOG);
    receivers.forEach(receiver -> network.connect(laptop, receiver));
    network.runFor(3000);
    assertThat(receivers)
        .allMatch(receiver -> receiver.replica.getSnapshot().getFileCount() == 100_000);
    assertThat(laptop.sentBytes).isBetween(backlogBytes, backlogBytes * 3 / 2);
  }

  @Test
  void receiverSwitchesSourceWhenItStalls() {
    List<Device> holders = network.startMesh(2);
    network.createFiles(holders.getFirst(), 100_000);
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
    List<Device> mesh = network.startMesh(2);
    network.createFiles(mesh.getFirst(), 200_000);
    network.runFor(2000);
    Id edit = network.setNote(mesh.getLast(), "n", "urgent");
    Device phone = network.start(0);
    network.connect(phone, mesh.getLast());
    network.runFor(150);
    assertThat(phone.replica.getSnapshot().covers(edit)).isTrue();
    assertThat(phone.replica.getSnapshot().getFileCount()).isLessThan(100_000);
  }

  @Test
  void peersDoNotEchoEachSmallChange() {
    List<Device> mesh = network.startMesh(4);
    network.setNote(mesh.getFirst(), "n", "first");
    network.runFor(1000);
    Device receiver = mesh.getLast();
    receiver.sentFrameCount = 0;
    for (int index = 0; index < 20; index++) {
      Id edit = network.setNote(mesh.getFirst(), "n", "edit " + index);
      network.runFor(49);
      assertThat(receiver.replica.getSnapshot().covers(edit)).isTrue();
    }
    assertThat(receiver.sentFrameCount).as("four announcements to three peers").isBetween(3, 12);
  }

  @Test
  void oneEditCostsFourMessagesPerPeerAndEveryDeviceLearnsItsHolders() {
    List<Device> mesh = network.startMesh(31);
    Device observer = network.start(0);
    List<PeerSession> sessions =
        mesh.stream().map(peer -> network.connect(peer, observer).receiverSession).toList();
    mesh.add(observer);
    network.runFor(1000);
    mesh.forEach(device -> device.sentFrameCount = 0);

    Id edit = network.setNote(mesh.getFirst(), "n", "text");
    network.runFor(2500);

    assertThat(mesh).allMatch(device -> device.replica.getSnapshot().covers(edit));
    assertThat(sessions).allMatch(session -> session.covers(edit));
    assertThat(mesh.stream().mapToInt(device -> device.sentFrameCount).sum()).isEqualTo(4 * 31);
  }

  @Test
  void pushedEditIsRelayedAlthoughItsOriginStops() {
    List<Device> mesh = network.startMesh(2);
    Device remote = network.start(0);
    network.connect(remote, mesh.getLast());
    network.runFor(1000);
    Id edit = network.setNote(mesh.getFirst(), "n", "text");
    mesh.getFirst().isRunning = false;
    network.runFor(1200);
    assertThat(remote.replica.getSnapshot().covers(edit)).isTrue();
  }

  @Test
  void relayForwardsAtOnceToAPeerThatDependsOnIt() {
    List<Device> mesh = network.startMesh(2);
    Device remote = network.start(0);
    network.connect(remote, mesh.getLast());
    Id first = network.setNote(mesh.getFirst(), "n", "first");
    network.runFor(400);
    assertThat(remote.replica.getSnapshot().covers(first)).isTrue();
    Id second = network.setNote(mesh.getFirst(), "n", "second");
    network.runFor(10);
    assertThat(remote.replica.getSnapshot().covers(second)).isTrue();
  }

  @Test
  void bulkWritesKeepPaceWithASlowPeer() {
    List<Device> mesh = network.startMesh(2);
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
    List<Device> mesh = network.startMesh(2);
    mesh.getLast().isRunning = false;
    CompletableFuture<?> writes = startBulkWrites(mesh.getFirst(), 26);
    network.runFor(10 * SyncEngine.TICK_INTERVAL_MILLIS);
    assertThat(writes).isCompleted();
  }

  @Test
  void bundleImportCompletesWithoutWaitingForATick() {
    Device exporter = network.start(1);
    Device importer = network.start(2);
    Id edit = network.setNote(exporter, "n", "carried");
    CompletableFuture<Bundle> bundle = exporter.engine.exportBundle(true);
    network.runFor(1);

    CompletableFuture<Void> result = importer.engine.importBundle(bundle.resultNow());
    network.runFor(1);

    assertThat(result).isCompleted();
    assertThat(importer.replica.getSnapshot().covers(edit)).isTrue();
  }

  @Test
  void runningCloneIsReportedAndBothSidesChangesSurvive() {
    List<Device> mesh = network.startMesh(2);
    Device clone = network.start(1, TestNetwork.copyStore(mesh.getFirst().replica.getStore()));
    network.connect(clone, mesh.getLast());
    for (int i = 0; i < 6; i++) {
      network.setNote(mesh.getFirst(), "original " + i, "x");
      network.setNote(clone, "clone " + i, "x");
      network.runFor(1000);
    }
    assertThat(clone.engine.getStatus().isCloneSuspected()).isTrue();
    assertThat(mesh.getLast().engine.getStatus().isCloneSuspected()).isFalse();
    assertThat(clone.replica.getSnapshot().getFullVector().countChanges()).isEqualTo(12);
    assertThat(clone.replica.getSnapshot().getDigest())
        .isEqualTo(mesh.getFirst().replica.getSnapshot().getDigest());
  }

  @Test
  void restoredDeviceWhoseChangesReturnFromTwoPeersIsNoClone() {
    List<Device> mesh = network.startMesh(3);
    Device original = mesh.getFirst();
    KeyValueStore backup = TestNetwork.copyStore(original.replica.getStore());
    List<KeyValueStore> peerStores = new ArrayList<>();
    for (Device peer : mesh.subList(1, 3)) {
      network.setNote(original, "note", "for peer " + peerStores.size());
      network.runFor(1000);
      peerStores.add(TestNetwork.copyStore(peer.replica.getStore()));
    }
    mesh.forEach(device -> device.isRunning = false);

    Device restored = network.start(1, backup);
    for (int index = 0; index < 2; index++) {
      network.connect(restored, network.start(index + 2, peerStores.get(index)));
      network.runFor(5000);
    }

    assertThat(restored.replica.getSnapshot().getDigest())
        .isEqualTo(original.replica.getSnapshot().getDigest());
    assertThat(restored.engine.getStatus().isCloneSuspected()).isFalse();
  }

  @Test
  void wrongClockIsReportedAndDoesNotOutrankALaterEdit() {
    long yearMillis = 365 * 86_400_000L;
    Device correct = network.start(1);
    Device ahead = network.start(2);
    ahead.clockOffsetMillis = 3 * yearMillis;
    Member member = new Member(ahead.replica.getDeviceId(), "ahead", "");
    network.write(
        ahead,
        transaction ->
            transaction.put(
                RecordKey.ofHousehold(Fields.MEMBER_PREFIX + member.id()),
                BodyCodec.encodeMember(member)));
    network.setNote(ahead, "n", "first");
    network.connect(correct, ahead);
    network.runFor(1000);
    Id later = network.setNote(correct, "n", "second");
    network.runFor(100);
    assertThat(correct.engine.getStatus().peers().get(member.id()).clockSkewMillis())
        .isBetween(3 * yearMillis - 100, 3 * yearMillis);
    assertThat(correct.replica.getClockSkews().getSkewMillis(member.id()))
        .isBetween(3 * yearMillis - 100, 3 * yearMillis);
    assertThat(ahead.replica.getSnapshot().findWinner(RecordKey.ofHousehold("n")).id())
        .isEqualTo(later);
  }

  @Test
  void halfMergedTransferStopsTheReplicaIfTheIndexCannotBeRebuilt() {
    Device holder = network.start(1);
    network.createFiles(holder, 120_000);
    network.runFor(20_000);
    Device receiver = network.start(2, new UnreadableAfterFirstChunkStore());
    network.connect(receiver, holder);

    network.runFor(3000);

    assertThat(receiver.replica.getReopenRequest()).isDone();
    // A commit would publish the first chunk alone.
    var write =
        receiver.replica.submit(
            transaction -> transaction.put(RecordKey.ofHousehold("other"), Body.ofText("refused")));
    network.runFor(1);
    assertThat(write.exceptionNow()).hasMessageContaining("the index and the store are damaged");
    network.runFor(60_000);
    assertThat(receiver.replica.getSnapshot().getFileCount()).isZero();
  }

  @Test
  void malformedFramesCloseTheLinkAndChangeNothing() {
    Random random = new Random(5);
    Device device = network.start(1);
    network.setNote(device, "n", "kept");
    String digest = device.replica.getSnapshot().getDigest();
    int frameCount = Integer.getInteger("hometree.fuzz.frames", 500);
    for (int i = 0; i < frameCount; i++) {
      byte[] frame = new byte[1 + random.nextInt(40)];
      random.nextBytes(frame);
      frame[0] = (byte) random.nextInt(20);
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

  /** Starts {@code writeCount} writes of 4,096 files, each when the one before has completed. */
  private static CompletableFuture<?> startBulkWrites(Device device, int writeCount) {
    CompletableFuture<?> writes = CompletableFuture.completedFuture(0);
    for (int index = 0; index < writeCount; index++) {
      writes = writes.thenCompose(_ -> device.replica.submitBulk(createFileWriter(4096)));
    }
    return writes;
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

  @Test
  void aProbeReportsOnlyThePeersThatAnswer() {
    List<Device> mesh = network.startMesh(3);
    Device device = mesh.getFirst();
    for (Device peer : mesh) {
      Member member = new Member(peer.replica.getDeviceId(), "d" + mesh.indexOf(peer), "");
      network.write(
          device,
          transaction ->
              transaction.put(
                  RecordKey.ofHousehold(Fields.MEMBER_PREFIX + member.id()),
                  BodyCodec.encodeMember(member)));
    }
    network.runFor(1000);
    mesh.getLast().isRunning = false;
    CompletableFuture<SyncStatus> status = device.engine.probePeers();
    network.runFor(1000);
    assertThat(status).isNotDone();
    network.runFor(8000);
    assertThat(status.resultNow().peers().values())
        .extracting(SyncStatus.Peer::isConnected)
        .containsExactly(true, false);
  }
}

package hometree.replica;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.model.Revision;
import hometree.model.VersionVector;
import hometree.store.KeySpace;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import hometree.store.log.ChangeLog;
import hometree.store.log.CheckpointStore;
import hometree.store.log.Installation;
import hometree.store.log.Manifest;
import hometree.sync.SyncEngine;
import hometree.sync.TestNetwork;
import hometree.sync.TestNetwork.Device;
import hometree.sync.TestNetwork.Link;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final TestNetwork network = new TestNetwork();

  @Test
  void restoredDeviceRecoversUntilItHoldsWhatItHadConfirmed() {
    List<Device> mesh = network.startMesh(2);
    KeyValueStore backup = TestNetwork.copyStore(mesh.getLast().replica.getStore());
    network.createFiles(mesh.getFirst(), 50_000);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryEndsOnceNoMemberHoldsItsTarget(boolean areMembersOnTogether) {
    List<Device> mesh = network.startMesh(3);
    for (Device device : mesh) {
      Member member = new Member(device.replica.getDeviceId(), "d" + mesh.indexOf(device), "");
      network.write(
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
    Device writer = network.start(1, TestNetwork.copyStore(backups.getFirst()));
    network.connect(writer, lostDevice);
    network.createFiles(writer, 50_000);
    network.runFor(1500);
    writer.isRunning = false;
    Device recovering = network.start(1, backups.getFirst());
    Link link = network.connect(lostDevice, recovering);
    network.runFor(10);
    lostDevice.isRunning = false;
    link.receiverSession.close();

    network.connect(recovering, network.start(2, backups.get(1)));
    network.runFor(10_000);
    assertThat(recovering.engine.isRecovering()).as("while a member is away").isTrue();
    if (!areMembersOnTogether) {
      recovering.isRunning = false;
      recovering = network.start(1, TestNetwork.copyStore(recovering.replica.getStore()));
    }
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
  void deviceThatWasOnlyAwayKeepsServing() {
    Device away = network.start(1);
    Device home = network.start(2);
    network.createFiles(home, 50_000);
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
  void salvagedEditLosesToTheEditThatSupersededItsOriginal() {
    Device device = network.start(1);
    Device absent = network.start(3);
    network.connect(device, absent);
    Id damaged = network.setNote(device, "damaged", "1");
    network.setNote(device, "note", "old");
    network.runFor(1000);
    KeyValueStore store = TestNetwork.copyStore(device.replica.getStore());
    store.putDurably(ChangeLog.createDeletion(damaged).key(), new byte[] {1, 2, 3, 4, 5});
    network.setNote(absent, "note", "new");
    Device restarted = network.start(1, store);
    Device peer = network.start(2);
    network.connect(restarted, peer);
    network.runFor(3000);
    RecordKey note = RecordKey.ofHousehold("note");
    assertThat(peer.replica.getSnapshot().findWinner(note).body().decodeText()).isEqualTo("old");

    network.connect(absent, peer);
    network.runFor(3000);
    assertThat(peer.replica.getSnapshot().findWinner(note).body().decodeText()).isEqualTo("new");
    ReplicaSnapshot snapshot = peer.replica.getSnapshot();
    assertThat(snapshot.omitSupersededLeaves(snapshot.findState(note)).conflicts()).isEmpty();

    network.setNote(peer, "note", "newest");
    assertThat(peer.replica.getSnapshot().findState(note).leaves()).hasSize(1);
  }

  @Test
  void editThatIsRepeatedAfterARestoreIsKeptAsAConflict() {
    Device device = network.start(1);
    Device peer = network.start(2);
    network.connect(device, peer);
    RecordKey note = RecordKey.ofHousehold(Fields.NOTE);
    long futureMillis = Instant.parse("2100-01-01T00:00:00Z").toEpochMilli();
    network.write(
        peer,
        transaction ->
            transaction.putWithTimestamp(note, Body.ofText("first"), List.of(), futureMillis));
    network.runFor(1000);
    KeyValueStore backup = TestNetwork.copyStore(device.replica.getStore());
    network.setNote(device, Fields.NOTE, "repeated");
    network.setNote(device, Fields.NOTE, "replacement");
    network.runFor(1000);
    device.isRunning = false;

    Device restored = network.start(1, backup);
    Id repeated = network.setNote(restored, Fields.NOTE, "repeated");
    network.connect(restored, peer);
    network.runFor(3000);
    ReplicaSnapshot snapshot = peer.replica.getSnapshot();
    assertThat(snapshot.omitSupersededLeaves(snapshot.findState(note)).conflicts())
        .extracting(Revision::id)
        .containsExactly(repeated);

    network.setNote(peer, Fields.NOTE, "newest");
    assertThat(peer.replica.getSnapshot().findState(note).conflicts())
        .extracting(Revision::id)
        .containsExactly(repeated);
  }

  @Test
  void installationWithADamagedManifestIsNotRevivedByAnotherTransfer() {
    Device device = network.start(1);
    network.createFiles(device, 10);
    Manifest manifest =
        device.replica.storage.writeCheckpoint(
            device.replica.getSnapshot(), 7, Runnable::run, () -> {});
    KeyValueStore store = TestNetwork.copyStore(device.replica.getStore());
    store.putDurably(
        KeySpace.MANIFEST.startKey().writeLong(7).toByteArray(), new byte[] {1, 2, 3, 4, 5});

    Installation.Stage stage = new Installation.Stage(manifest, 0, new BitSet());
    new CheckpointStore(store, _ -> {})
        .save(new Installation(8, false, VersionVector.EMPTY, List.of(stage)), List.of());

    assertThat(new CheckpointStore(store, _ -> {}).getCommitted()).isEmpty();
  }

  @Test
  void unsyncedEditsAfterADamagedBatchAreSalvaged() {
    Device device = network.start(1);
    network.setNote(device, "before", "1");
    Id damaged = network.setNote(device, "damaged", "2");
    network.setNote(device, "after", "3");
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
  void peerThatWasAwayRevealsARollbackToo() {
    List<Device> mesh = network.startMesh(2);
    Device nas = mesh.getFirst();
    Member tablet = new Member(mesh.getLast().replica.getDeviceId(), "tablet", "");
    network.write(
        nas,
        transaction ->
            transaction.put(
                RecordKey.ofHousehold(Fields.MEMBER_PREFIX + tablet.id()),
                BodyCodec.encodeMember(tablet)));
    network.runFor(500);
    KeyValueStore backup = TestNetwork.copyStore(mesh.getLast().replica.getStore());
    Device laptop = network.start(3, TestNetwork.copyStore(backup));
    network.createFiles(nas, 50_000);
    network.runFor(1500);
    mesh.getLast().isRunning = false;
    network.connect(laptop, nas);
    network.runFor(1500);
    nas.isRunning = false;

    Device restored = network.start(2, backup);
    network.connect(restored, laptop);
    network.runFor(10);

    assertThat(restored.engine.isRecovering()).isTrue();
    network.runFor(2500);
    assertThat(restored.engine.isRecovering()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredDeviceWaitsOnlyForWhatItHadWritten(boolean hasReadyPeerTheEdit) {
    Device desktop = network.start(1);
    Device nas = network.start(2);
    Device laptop = network.start(3);
    KeyValueStore backup = TestNetwork.copyStore(desktop.replica.getStore());
    network.connect(desktop, laptop);
    if (hasReadyPeerTheEdit) {
      network.connect(desktop, nas);
    }
    network.setNote(desktop, "note", "after the backup");
    network.runFor(1000);
    desktop.isRunning = false;
    network.createFiles(laptop, 50_000);

    Device restored = network.start(1, backup);
    Link link = network.connect(laptop, restored);
    network.runFor(1);
    laptop.isRunning = false;
    network.runFor(10);
    link.receiverSession.close();
    network.runFor(1000);
    assertThat(restored.engine.isRecovering()).as("with no peer").isTrue();

    network.connect(restored, nas);
    network.runFor(1000);
    assertThat(restored.engine.isRecovering()).isNotEqualTo(hasReadyPeerTheEdit);
  }
}

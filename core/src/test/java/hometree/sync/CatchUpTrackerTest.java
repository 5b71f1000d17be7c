package hometree.sync;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.codec.BodyCodec;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.RecordKey;
import hometree.model.VersionVector;
import hometree.replica.RollbackStatus;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import hometree.sync.TestNetwork.Device;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A volume of {@link #waiting} waits until no member is known to hold its lost records. */
class CatchUpTrackerTest {
  private final TestNetwork network = new TestNetwork();
  private final Device waiting = network.start(1);
  private final Device ready = network.start(2);
  private final RollbackStatus status = waiting.replica.getRollbackStatus();

  @Test
  void memberThatKeepsWritingCountsOnceItsEarlierChangesHaveArrived() {
    addMembers(ready);
    status.requestCatchUp();
    Id earlierChange = network.createFiles(ready, 100).getLast();
    waiting.delayMillis = 100;
    network.connect(waiting, ready);
    for (int index = 0; index < 100 && !status.hasCaughtUpWithAll(); index++) {
      // The link's round trip keeps the newest announced change from having arrived.
      var _ = ready.replica.submit(TestNetwork.createFileWriter(5000));
      network.runFor(50);
    }
    assertThat(status.hasCaughtUpWithAll()).isTrue();
    assertThat(waiting.replica.getSnapshot().covers(earlierChange)).isTrue();
  }

  @Test
  void memberThatHasLeftCountsOnceAnotherHasSuppliedItsChanges() {
    Device leaving = network.start(3);
    addMembers(ready, leaving);
    status.requestCatchUp();
    network.connect(ready, leaving);
    Id lastChange = network.createFiles(leaving, 100).getLast();
    network.runFor(1000);
    waiting.delayMillis = 300;
    PeerSession session = network.connect(leaving, waiting).receiverSession;
    network.runFor(500);
    leaving.isRunning = false;
    session.close();
    network.runFor(5000);
    assertThat(waiting.replica.getSnapshot().covers(lastChange)).isFalse();
    assertThat(status.hasCaughtUpWith(leaving.replica.getDeviceId())).isFalse();

    network.connect(waiting, ready);
    network.runFor(5000);

    assertThat(status.hasCaughtUpWithAll()).isTrue();
    assertThat(waiting.replica.getSnapshot().covers(lastChange)).isTrue();
  }

  @Test
  void recoveringMemberCountsOnceAllMembersHaveAnsweredAtOnce() {
    Device recovering = startRestoredDevice(new Id(99, 1), new DeviceId(9, 9));
    addMembers(ready, recovering);
    addRetiredMember(new DeviceId(9, 9));
    status.requestCatchUp();

    status.markCaughtUpWith(ready.replica.getDeviceId(), List.of());
    Id lostChange = network.setNote(ready, "note", "passed on before the restore");
    network.connect(waiting, recovering);
    network.runFor(10_000);
    assertThat(recovering.engine.isRecovering()).isTrue();
    assertThat(status.hasCaughtUpWithAll()).isFalse();

    network.connect(waiting, ready);
    for (int millis = 0; millis < 3000 && !status.hasCaughtUpWithAll(); millis++) {
      network.runFor(1);
    }
    assertThat(status.hasCaughtUpWithAll()).isTrue();
    assertThat(recovering.engine.isRecovering()).isTrue();
    assertThat(waiting.replica.getSnapshot().covers(lostChange)).isTrue();
  }

  /** {@link #ready} joined after the state that {@link #waiting} was restored to. */
  @Test
  void recoveringMemberDoesNotCountWhileItLacksTheChangesOfAnUnknownMember() {
    Id lostChange = network.setNote(ready, "note", "held only by the later member");
    Device recovering = startRestoredDevice(lostChange, ready.replica.getDeviceId());
    addMembers(recovering);
    status.requestCatchUp();

    network.connect(waiting, recovering);
    network.runFor(10_000);

    assertThat(recovering.engine.isRecovering()).isTrue();
    assertThat(waiting.replica.getSnapshot().covers(lostChange)).isFalse();
    assertThat(status.hasCaughtUpWithAll()).as("the end of the wait").isFalse();
  }

  /** Returns a device that waits for a change which only an absent device holds. */
  private Device startRestoredDevice(Id lostChange, DeviceId holder) {
    KeyValueStore store = new MemoryKeyValueStore();
    Device original = network.start(3, store);
    original.isRunning = false;
    VersionVector lost = VersionVector.of(List.of(lostChange));
    new Recovery(original.replica).handleRollback(lost, lost);
    Device restored = network.start(3, TestNetwork.copyStore(store));
    restored.engine.setKnownMembers(Set.of(holder));
    return restored;
  }

  private void addRetiredMember(DeviceId device) {
    RecordKey key = RecordKey.ofHousehold(Fields.RETIRED_PREFIX + device);
    network.write(waiting, transaction -> transaction.put(key, Body.ofText("")));
  }

  private void addMembers(Device... devices) {
    for (Device device : devices) {
      Member member = new Member(device.replica.getDeviceId(), "member", "");
      Body body = BodyCodec.encodeMember(member);
      network.write(
          waiting,
          transaction ->
              transaction.put(RecordKey.ofHousehold(Fields.MEMBER_PREFIX + member.id()), body));
    }
  }
}

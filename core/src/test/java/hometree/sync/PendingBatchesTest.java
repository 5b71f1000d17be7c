package hometree.sync;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.Body;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import hometree.store.log.Batch;
import hometree.store.log.ChangeLog;
import hometree.sync.TestNetwork.Device;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

/**
 * A member has received a lost device's last change and not applied it. The successor of that
 * device must not conclude that no member has the change.
 */
class PendingBatchesTest {
  private final TestNetwork network = new TestNetwork();
  private final Device lost = network.start(1);
  private final Device member = network.start(2, createFillableStore());
  private final Device successor = network.start(3);
  private boolean isDiskFull;

  @Test
  void memberWithAnUnsavedBatchCountsOnceItHasSuppliedThat() {
    network.connect(lost, member);
    network.runFor(1000);
    isDiskFull = true;
    Id lastChange = network.setNote(lost, "note", "last");
    network.runFor(1000);
    lost.isRunning = false;

    network.connect(successor, member);
    network.runFor(60_000);
    assertThat(hasCaughtUp()).isFalse();

    isDiskFull = false;
    for (int millis = 0; millis < 10_000 && !hasCaughtUp(); millis++) {
      network.runFor(1);
    }
    assertThat(hasCaughtUp()).isTrue();
    assertThat(successor.replica.getSnapshot().covers(lastChange)).isTrue();
  }

  @Test
  void blockedBatchCountsOnlyOnceItsDependencyIsKnownToExist() {
    Device other = network.start(4);
    network.connect(lost, other);
    Id dependency = network.setNote(other, "note", "first");
    network.runFor(1000);
    Id lastChange =
        network.write(
            lost, transaction -> transaction.put(RecordKey.ofHousehold("note"), Body.ofText("2")));
    lost.isRunning = false;
    other.isRunning = false;
    member.replica.receive(readBatch(lost, lastChange));
    network.connect(successor, member);
    network.runFor(1000);
    assertThat(hasCaughtUp()).isTrue();

    successor.replica.receive(readBatch(other, dependency));
    for (int millis = 0; millis < 5000; millis++) {
      network.runFor(1);
      assertThat(hasCaughtUp() && !successor.replica.getSnapshot().covers(lastChange)).isFalse();
    }
    assertThat(hasCaughtUp()).isTrue();
  }

  private boolean hasCaughtUp() {
    return successor.replica.getRollbackStatus().hasCaughtUpWith(member.replica.getDeviceId());
  }

  private static Batch readBatch(Device device, Id lastChange) {
    return new Batch(device.replica.getStore().get(ChangeLog.createDeletion(lastChange).key()));
  }

  private KeyValueStore createFillableStore() {
    KeyValueStore store = new MemoryKeyValueStore();
    return (KeyValueStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {KeyValueStore.class},
            (_, method, arguments) -> {
              if (isDiskFull && method.getName().equals("write")) {
                throw new HometreeException(ErrorCode.STORAGE_FAILURE, "the disk is full");
              }
              return method.invoke(store, arguments);
            });
  }
}

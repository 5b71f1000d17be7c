package hometree.replica;

import static hometree.sync.TestNetwork.countFiles;
import static hometree.sync.TestNetwork.createFileWriter;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.index.RecordTable;
import hometree.index.ReplicaSnapshot;
import hometree.model.Body;
import hometree.model.Id;
import hometree.model.RecordKey;
import hometree.model.VersionVector;
import hometree.store.KeyValueStore;
import hometree.store.log.ChangeLog;
import hometree.sync.TestNetwork;
import hometree.sync.TestNetwork.Device;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactorTest {
  private final TestNetwork network = new TestNetwork();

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
    network.write(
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
  void verificationWaitsForARunningCompaction() throws Exception {
    Device device = network.start(0);
    FutureTask<List<String>> verification = new FutureTask<>(device.replica::verify);
    List<Thread.State> states = new ArrayList<>();
    device.replica.setIndexPreparer((_, _) -> {
      Thread thread = Thread.ofPlatform().start(verification);
      while (thread.isAlive() && !isBlockedInVerify(thread)) {
        Thread.onSpinWait();
      }
      states.add(thread.getState());
      return () -> {};
    });
    network.write(
        device,
        transaction ->
            IntStream.rangeClosed(0, Limits.DEFAULT.minGarbageRows() + 1)
                .mapToObj(i -> transaction.put(RecordKey.ofHousehold("n"), Body.ofText("" + i)))
                .toList());
    network.runFor(7000);

    assertThat(states).containsExactly(Thread.State.BLOCKED);
    assertThat(verification.get()).isEmpty();
  }

  private static boolean isBlockedInVerify(Thread thread) {
    return thread.getState() == Thread.State.BLOCKED
        && Arrays.stream(thread.getStackTrace())
            .limit(1)
            .anyMatch(frame -> frame.getMethodName().equals("verify"));
  }

  @Test
  void damagedLogEntryThatACheckpointCoversIsDeletedDuringBulkTraffic() {
    Device device = network.start(0);
    Id damaged = network.setNote(device, "n", "1");
    device.replica.storage.writeCheckpoint(
        device.replica.getSnapshot(), 1, Runnable::run, () -> {});
    KeyValueStore store = TestNetwork.copyStore(device.replica.getStore());
    store.putDurably(ChangeLog.createDeletion(damaged).key(), new byte[] {1, 2, 3, 4, 5});

    Device restarted = network.start(0, store);
    for (int second = 0; second < 3; second++) {
      network.createFiles(restarted, Limits.DEFAULT.bulkChanges());
      network.runFor(1000);
    }

    assertThat(restarted.replica.verify()).isEmpty();
    assertThat(restarted.replica.getSnapshot().covers(damaged)).isTrue();
    assertThat(restarted.replica.storage.hasRedundantDamage()).isFalse();
  }

  @Test
  void transferredChangesDoNotCountAsLogThatMakesACheckpointUrgent() {
    TestNetwork shortLogNetwork =
        new TestNetwork(
            new Limits(4096, 4096, 1024, 256, 1 << 10, 1 << 16, 1024, 100_000, 4, 2000));
    Device owner = shortLogNetwork.start(0);
    shortLogNetwork.createFiles(owner, 3000);
    KeyValueStore backup = TestNetwork.copyStore(owner.replica.getStore());
    shortLogNetwork.createFiles(owner, 9000);
    ReplicaSnapshot snapshot = owner.replica.getSnapshot();
    owner.replica.storage.writeCheckpoint(snapshot, 1, Runnable::run, () -> {});
    owner.replica.storage.trimLog(snapshot.getFullVector(), false);
    Device restored = shortLogNetwork.start(1, backup);

    shortLogNetwork.connect(restored, owner);
    shortLogNetwork.runFor(3000);

    assertThat(countFiles(restored)).isEqualTo(12_000);
    assertThat(restored.replica.storage.checkpoints.findWholeCheckpoint(VersionVector.EMPTY))
        .isNull();
    shortLogNetwork.runFor(10_000);
    assertThat(restored.replica.storage.checkpoints.findWholeCheckpoint(snapshot.getVector()))
        .isNotNull();
  }

  @Test
  void onlyReplacedRecordsMakeACheckpointUrgent() {
    TestNetwork shortLogNetwork =
        new TestNetwork(
            new Limits(4096, 4096, 1024, 256, 1 << 10, 1 << 12, 1024, 100_000, 4, 2000));
    Device device = shortLogNetwork.start(0);
    for (int second = 0; second < 4; second++) {
      shortLogNetwork.createFiles(device, 2000);
      shortLogNetwork.runFor(1000);
    }
    assertThat(device.replica.storage.checkpoints.getCommitted()).isEmpty();

    for (int second = 0; second < 6; second++) {
      shortLogNetwork.write(
          device,
          transaction ->
              IntStream.range(0, 2000)
                  .mapToObj(i -> transaction.put(RecordKey.ofHousehold("n"), Body.ofText("" + i)))
                  .toList());
      shortLogNetwork.runFor(1000);
    }
    assertThat(device.replica.storage.checkpoints.getCommitted()).hasSize(1);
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
      network.write(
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
  void aJobThatThrowsAnErrorIsReportedAndRetried() {
    Device device = network.start(0);
    device.replica.setIndexPreparer((_, _) -> {
      throw new StackOverflowError();
    });
    network.write(
        device,
        transaction ->
            IntStream.rangeClosed(0, Limits.DEFAULT.minGarbageRows() + 1)
                .mapToObj(i -> transaction.put(RecordKey.ofHousehold("n"), Body.ofText("" + i)))
                .toList());
    network.runFor(7000);
    assertThat(device.replica.getJobMonitor().listFailures())
        .containsExactly(
            "compacting the index failed and will be retried: java.lang.StackOverflowError");

    device.replica.setIndexPreparer((_, _) -> () -> {});
    network.runFor(7000);
    assertThat(device.replica.getGarbageRowCount()).isZero();
    assertThat(device.replica.getJobMonitor().listFailures()).isEmpty();
  }
}

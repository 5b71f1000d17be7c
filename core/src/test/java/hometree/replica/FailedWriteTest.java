package hometree.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.index.PageAllocator;
import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.runtime.Scheduler;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import hometree.store.log.Batch;
import hometree.store.log.ChangeLog;
import hometree.sync.SyncEngine;
import hometree.sync.TestNetwork;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A write that reports a failure may have reached the disk. No later start may reveal it. */
class FailedWriteTest {
  private final AtomicBoolean isFailing = new AtomicBoolean();
  private final KeyValueStore store = new FailingStore(new MemoryKeyValueStore(), isFailing);
  private final SerialExecutor applyExecutor = new SerialExecutor();
  private final Replica replica =
      Replica.open(
          store,
          new DeviceId(0, 1),
          Environment.ofSystem(applyExecutor, Scheduler.ofSystem(), PageAllocator.HEAP));

  /** Stores each write, and then reports a failed fsync if {@code isFailing}. */
  private record FailingStore(KeyValueStore store, AtomicBoolean isFailing)
      implements KeyValueStore {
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
      store.write(mutations, sync);
      if (isFailing.get()) {
        throw new HometreeException(ErrorCode.STORAGE_FAILURE, "fsync failed");
      }
    }

    @Override
    public void close() {}

    @Override
    public void reclaimSpace() {}
  }

  @Test
  void failedEditIsDeletedOnceTheDiskWorks() {
    SyncEngine engine = new SyncEngine(replica);
    isFailing.set(true);
    assertThatThrownBy(() -> replica.write(TestNetwork.createFileWriter(1)))
        .hasMessageContaining("fsync failed");
    isFailing.set(false);
    engine.tick();

    assertThat(Replica.openStandalone(store, replica.getDeviceId()).getSnapshot().getFileCount())
        .isZero();
  }

  @Test
  void receivedBatchIsAppliedOnceTheDiskWorksThoughNoPeerRepeatsIt() {
    SyncEngine engine = new SyncEngine(replica);
    Replica source = Replica.openStandalone(new MemoryKeyValueStore(), new DeviceId(0, 2));
    source.write(TestNetwork.createFileWriter(1));
    isFailing.set(true);
    applyExecutor.execute(() ->
        new ChangeLog(source.getStore())
            .forEachEntry((_, bytes) -> replica.receive(new Batch(bytes))));
    assertThat(replica.getStorageError()).isEqualTo("fsync failed");
    isFailing.set(false);
    engine.tick();

    assertThat(replica.getSnapshot().getFileCount()).isOne();
  }
}

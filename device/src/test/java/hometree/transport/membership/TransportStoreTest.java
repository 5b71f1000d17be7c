package hometree.transport.membership;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.model.DeviceId;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.store.KeyValueStore;
import hometree.store.MemoryKeyValueStore;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TransportStoreTest {
  private static final DeviceId REPORTER = new DeviceId(1, 2);

  private final SyncedWritesStore disk = new SyncedWritesStore();

  @Test
  void retirementVerdictSurvivesAPowerLoss() {
    new TransportStore(disk).recordVerdict(REPORTER, true);

    assertThat(new TransportStore(disk).getRetirementReporters()).containsExactly(REPORTER);
  }

  @Test
  void retirementVerdictIsSavedOnceTheDiskHasSpace() {
    TransportStore store = new TransportStore(disk);
    disk.isFull = true;
    store.recordVerdict(REPORTER, true);
    disk.isFull = false;
    store.saveVerdicts();

    assertThat(new TransportStore(disk).getRetirementReporters()).containsExactly(REPORTER);
  }

  /** Loses every write that is not synced. */
  private static final class SyncedWritesStore implements KeyValueStore {
    private final KeyValueStore durable = new MemoryKeyValueStore();
    private boolean isFull;

    @Override
    public byte @Nullable [] get(byte[] key) {
      return durable.get(key);
    }

    @Override
    public void scan(byte[] prefix, byte[] startKey, Visitor visitor) {
      durable.scan(prefix, startKey, visitor);
    }

    @Override
    public void write(List<Mutation> mutations, boolean sync) {
      if (isFull) {
        throw new HometreeException(ErrorCode.STORAGE_FAILURE, "no space left on device");
      }
      if (sync) {
        durable.write(mutations, true);
      }
    }

    @Override
    public void reclaimSpace() {}

    @Override
    public void close() {}
  }
}

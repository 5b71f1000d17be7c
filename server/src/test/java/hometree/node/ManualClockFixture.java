package hometree.node;

import hometree.index.PageAllocator;
import hometree.replica.Environment;
import hometree.replica.Limits;
import hometree.replica.Replica;
import hometree.runtime.ManualTaskRunner;
import hometree.runtime.Scheduler;
import hometree.store.MemoryKeyValueStore;
import hometree.transport.tls.DeviceKey;
import java.time.Instant;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;

/** A replica in memory whose wall clock and monotonic clock a test sets. */
public abstract class ManualClockFixture {
  @AutoClose private final ExecutorService applyExecutor = Executors.newSingleThreadExecutor();

  protected Instant now = Instant.parse("2027-01-08T12:00:00Z");
  protected long monotonicNanos;
  protected final DeviceKey deviceKey = DeviceKey.generate();
  protected final Replica replica =
      Replica.open(
          new MemoryKeyValueStore(),
          deviceKey.getDeviceId(),
          new Environment(
              () -> now.toEpochMilli(),
              new Random(1),
              applyExecutor,
              new Scheduler(
                  new ManualTaskRunner(() -> monotonicNanos, Runnable::run), Integer.MAX_VALUE),
              PageAllocator.HEAP,
              Limits.DEFAULT));
}

package hometree.scan;

import hometree.model.Id;
import hometree.model.Volume;
import hometree.replication.Replica;
import hometree.store.index.ReplicaSnapshot;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link AttributeInheritor} shortly after the replica changes. */
final class InheritanceService implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(InheritanceService.class);
  private static final long DELAY_MILLIS = 250;

  private final Replica replica;
  private final Set<Id> attachedVolumes;
  private final BooleanSupplier isRecovering;
  private final AttributeInheritor inheritor;
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final Consumer<ReplicaSnapshot> listener;
  private final ScanEnvironment.Scheduler executor;

  InheritanceService(
      Replica replica,
      ScanEnvironment environment,
      Set<Id> attachedVolumes,
      BooleanSupplier isRecovering,
      Duration startDelay) {
    this.replica = replica;
    this.attachedVolumes = attachedVolumes;
    this.isRecovering = isRecovering;
    this.inheritor = new AttributeInheritor(replica, this::isHosted);
    executor = environment.createScheduler("scan-inheritance");
    listener = _ -> scheduleRun();
    scheduleRun(startDelay.toMillis() + DELAY_MILLIS);
    replica.addListener(listener);
  }

  /** Examines every record again, for a volume that has just been attached. */
  void reset() {
    inheritor.reset();
    scheduleRun();
  }

  /** Brings the attributes up to date on the calling thread. */
  void processChanges() {
    if (!attachedVolumes.isEmpty()) {
      inheritor.processChanges();
    }
  }

  @Override
  public void close() {
    replica.removeListener(listener);
    executor.close();
  }

  private boolean isHosted(Id id) {
    Volume volume = replica.getSnapshot().getHousehold().volumes().get(id);
    return volume != null && volume.host().equals(replica.getDeviceId());
  }

  private void scheduleRun() {
    scheduleRun(DELAY_MILLIS);
  }

  private void scheduleRun(long delayMillis) {
    if (!attachedVolumes.isEmpty() && isScheduled.compareAndSet(false, true)) {
      executor.schedule(Duration.ofMillis(delayMillis), this::run);
    }
  }

  private void run() {
    isScheduled.set(false);
    try {
      if (isRecovering.getAsBoolean()) {
        scheduleRun();
      } else {
        processChanges();
      }
    } catch (RuntimeException e) {
      logger.warn("cannot pass attributes on to moved files; retrying at the next change", e);
    }
  }
}

package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.MILLISECOND;

import hometree.harness.InvariantViolation;
import hometree.index.RecordTable;
import hometree.model.VersionVector;
import hometree.replica.Environment;
import hometree.replica.Replica;
import hometree.runtime.Scheduler;
import hometree.runtime.TaskRunner;
import hometree.runtime.WorkClass;
import hometree.sync.SyncEngine;
import hometree.tree.service.Tree;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run of a machine's process: the production objects on simulated threads. */
final class SimulatedProcess {
  private static final long MAX_WAIT_MICROS = 120 * EventQueue.SECOND;

  final Machine machine;
  final Replica replica;
  final SyncEngine engine;
  final Tree tree;
  final DamagedIndexIsRepaired indexDamage;
  @Nullable RecordTable publishedTable;
  @Nullable VersionVector publishedVector;

  private final World world;
  private final Queue<Runnable> applyTasks = new ArrayDeque<>();
  private boolean isAlive = true;
  private boolean isInBlockingTask;
  private boolean isApplying;
  private boolean isCheckpointSuspended;
  private @Nullable Error applyThreadError;
  private long frozenUntilMicros;

  SimulatedProcess(World world, Machine machine) {
    this.world = world;
    this.machine = machine;
    Environment environment =
        new Environment(
            () -> world.getWallClockMillis(machine),
            new SplittableRandom(world.random.nextLong()),
            this::executeOnApplyThread,
            new Scheduler(new SimulatedTaskRunner(), Integer.MAX_VALUE),
            machine.imageStore,
            world.limits);
    machine.disk.setBeforeChunkWrite(this::delayCheckpoint);
    replica = Replica.open(machine.disk, machine.device, environment);
    engine = new SyncEngine(replica);
    updateKnownMembers();
    tree = new Tree(replica, () -> Instant.ofEpochMilli(world.getWallClockMillis(machine)));
    indexDamage = new DamagedIndexIsRepaired(replica, world.counters);
    schedule(world.random.nextLong(100 * MILLISECOND), engine::startTimer);
    schedule(1000 * MILLISECOND, engine::endStartupGrace);
  }

  void updateKnownMembers() {
    engine.setKnownMembers(
        world.machines.stream().map(other -> other.device).collect(Collectors.toSet()));
  }

  boolean isAlive() {
    return isAlive;
  }

  boolean isCheckpointSuspended() {
    return isCheckpointSuspended;
  }

  boolean isFrozen() {
    return world.events.getNowMicros() < frozenUntilMicros;
  }

  void freezeFor(long durationMicros) {
    frozenUntilMicros = world.events.getNowMicros() + durationMicros;
  }

  void kill() {
    isAlive = false;
  }

  /** Runs {@code task} in this process after a delay, unless it has died; later if it is frozen. */
  void schedule(long delayMicros, Runnable task) {
    world.events.schedule(delayMicros, () -> runTask(task));
  }

  /**
   * Runs {@code task}, which may wait for commits. The apply thread has no delay meanwhile, so each
   * commit is complete before the task waits for it.
   */
  void runBlockingTask(Runnable task) {
    runUntilPowerLoss(task, true);
  }

  /** Keeps the state that a client reads next from changing before the write that follows. */
  void finishQueuedCommits() {
    if (!isApplying) {
      runBlockingTask(() -> {});
    }
  }

  /** Suspends the current blocking task, and runs the world until {@code condition} holds. */
  void waitUntil(BooleanSupplier condition) {
    suspendTask(() -> {
      if (!world.events.runUntil(() -> !isAlive || condition.getAsBoolean(), MAX_WAIT_MICROS)) {
        throw new InvariantViolation("RequestsComplete", "a request on " + machine + " hangs");
      }
    });
  }

  /** Suspends the current blocking task during {@code action}, which may run the world. */
  void suspendTask(Runnable action) {
    isInBlockingTask = false;
    action.run();
    if (!isAlive) {
      throw new SimulatedDisk.PowerLoss();
    }
    isInBlockingTask = true;
    runApplyTasks(Integer.MAX_VALUE);
  }

  /**
   * A suspended checkpoint holds the storage's monitor, which does not exclude this same thread.
   */
  private void executeInBackground(Runnable task) {
    schedule(
        world.random.nextLong(300 * MILLISECOND),
        () -> {
          if (isCheckpointSuspended) {
            executeInBackground(task);
          } else {
            task.run();
          }
        });
  }

  /**
   * Sometimes runs the world in the middle of a checkpoint, so that peers fetch its first chunks.
   */
  private void delayCheckpoint() {
    if (world.events.getDepth() == 1
        && !isInBlockingTask
        && !isApplying
        && world.random.nextInt(8) == 0) {
      isCheckpointSuspended = true;
      world.events.runFor(world.random.nextLong(800 * MILLISECOND));
      isCheckpointSuspended = false;
      world.countIncompleteTransfers();
      if (!isAlive) {
        throw new SimulatedDisk.PowerLoss();
      }
    }
  }

  private void runTask(Runnable task) {
    if (isAlive && isFrozen()) {
      schedule(Math.min(frozenUntilMicros - world.events.getNowMicros(), 500 * MILLISECOND), task);
    } else if (isAlive) {
      runUntilPowerLoss(task, false);
    }
  }

  private void runUntilPowerLoss(Runnable task, boolean isBlocking) {
    boolean wasBlocking = isInBlockingTask;
    isInBlockingTask = isBlocking;
    try {
      if (isBlocking) {
        // A new write would join a commit that is already queued.
        runApplyTasks(Integer.MAX_VALUE);
      }
      task.run();
      rethrowApplyThreadError();
      machine.disk.requirePower();
    } catch (SimulatedDisk.PowerLoss e) {
      isInBlockingTask = false;
      if (isAlive) {
        world.crash(machine);
        world.scheduleStart(machine);
      }
    } finally {
      isInBlockingTask = wasBlocking;
    }
  }

  private void executeOnApplyThread(Runnable task) {
    applyTasks.add(task);
    if (isInBlockingTask) {
      runApplyTasks(Integer.MAX_VALUE);
    } else {
      schedule(world.random.nextLong(3 * MILLISECOND), () -> runApplyTasks(1));
    }
  }

  private void runApplyTasks(int maxCount) {
    rethrowApplyThreadError();
    if (!isApplying) {
      isApplying = true;
      for (int count = 0; count < maxCount && !applyTasks.isEmpty(); count++) {
        runApplyTask(applyTasks.remove());
      }
      isApplying = false;
    }
  }

  private void runApplyTask(Runnable task) {
    try {
      task.run();
    } catch (Error e) {
      applyThreadError = e;
    } catch (RuntimeException e) {
      applyThreadError = new AssertionError("the apply thread of " + machine + " failed: " + e, e);
    }
    rethrowApplyThreadError();
  }

  /** A background job that waits for a commit catches every error, so it is raised again. */
  private void rethrowApplyThreadError() {
    if (applyThreadError != null) {
      throw applyThreadError;
    }
  }

  /** Runs the scheduler's tasks and timers as events. */
  private final class SimulatedTaskRunner implements TaskRunner {
    @Override
    public long getMonotonicNanos() {
      return world.getMonotonicNanos();
    }

    @Override
    public void execute(WorkClass workClass, Runnable task) {
      executeInBackground(workClass == WorkClass.BLOCKING ? () -> runBlockingTask(task) : task);
    }

    @Override
    public Timer startTimer(long delayNanos, Runnable callback) {
      AtomicBoolean isCancelled = new AtomicBoolean();
      schedule(
          Math.ceilDiv(delayNanos, 1000),
          () -> {
            if (!isCancelled.get()) {
              callback.run();
            }
          });
      return () -> isCancelled.set(true);
    }
  }
}

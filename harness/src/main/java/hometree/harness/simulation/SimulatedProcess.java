package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.MILLISECOND;

import hometree.replication.Environment;
import hometree.replication.Replica;
import hometree.replication.SyncEngine;
import hometree.store.index.RecordTable;
import hometree.tree.Tree;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run of a machine's process: the production objects on simulated threads. */
final class SimulatedProcess {
  /** 2027-01-01T00:00Z. */
  private static final long START_MILLIS = 1_798_761_600_000L;

  final Machine machine;
  final Replica replica;
  final SyncEngine engine;
  final Tree tree;
  @Nullable RecordTable publishedTable;

  private final World world;
  private final Queue<Runnable> applyTasks = new ArrayDeque<>();
  private boolean isAlive = true;
  private long frozenUntilMicros;

  SimulatedProcess(World world, Machine machine) {
    this.world = world;
    this.machine = machine;
    Environment environment =
        new Environment(
            () ->
                START_MILLIS
                    + machine.clockOffsetMillis
                    + world.events.getNowMicros() / MILLISECOND,
            () -> world.events.getNowMicros() * 1000,
            new SplittableRandom(world.random.nextLong()),
            this::executeOnApplyThread,
            task -> schedule(world.random.nextLong(300 * MILLISECOND), task),
            machine.imageStore,
            world.limits,
            machine.index % 2 == 0 ? 8 : 2);
    replica = Replica.open(machine.disk, machine.device, environment);
    engine = new SyncEngine(replica);
    engine.setKnownMembers(
        world.machines.stream().map(other -> other.device).collect(Collectors.toSet()));
    tree = new Tree(replica);
    schedule(world.random.nextLong(100 * MILLISECOND), this::tick);
    schedule(1000 * MILLISECOND, engine::endStartupGrace);
  }

  boolean isAlive() {
    return isAlive;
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

  private void runTask(Runnable task) {
    if (isAlive && isFrozen()) {
      schedule(Math.min(frozenUntilMicros - world.events.getNowMicros(), 500 * MILLISECOND), task);
    } else if (isAlive) {
      try {
        task.run();
      } catch (SimulatedDisk.PowerLoss e) {
        world.crash(machine);
        world.scheduleStart(machine);
      }
    }
  }

  private void executeOnApplyThread(Runnable task) {
    applyTasks.add(task);
    schedule(world.random.nextLong(3 * MILLISECOND), () -> applyTasks.remove().run());
  }

  private void tick() {
    engine.tick();
    schedule(SyncEngine.TICK_INTERVAL_MILLIS * MILLISECOND, this::tick);
  }
}

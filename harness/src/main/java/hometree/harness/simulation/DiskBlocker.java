package hometree.harness.simulation;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Leaves one system call of a scanner unanswered. A simulated thread can wait only by running the
 * world inside its call, so the scenario continues there too.
 */
final class DiskBlocker {
  /** Longer than the interval of a scanner's probes. */
  private static final long CALL_TIMEOUT_MICROS = 5 * EventQueue.SECOND;

  private record Block(SimulatedProcess process, String volume, Runnable whileBlocked) {}

  private final World world;
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private @Nullable Block requested;
  private @Nullable Block current;
  private @Nullable Throwable failure;
  private int queueTaskDepth;

  DiskBlocker(World world) {
    this.world = world;
  }

  /** Runs {@code whileBlocked} in the next call of {@code process} on {@code volume}, if any. */
  void blockNextCall(SimulatedProcess process, String volume, Runnable whileBlocked) {
    requested = new Block(process, volume, whileBlocked);
    world.events.runUntil(() -> requested == null, CALL_TIMEOUT_MICROS);
    requested = null;
    switch (failure) {
      case null -> {}
      case Error error -> throw error;
      default -> throw (RuntimeException) failure;
    }
  }

  boolean isBlocking(SimulatedProcess process) {
    return current != null && current.process().equals(process);
  }

  /** Precedes a system call of {@code process} on {@code volume}. */
  void enterCall(SimulatedProcess process, String volume) {
    Block block = requested;
    // A task that is waiting further down the stack would be blocked too.
    if (block == null
        || !block.process().equals(process)
        || !block.volume().equals(volume)
        || world.events.getDepth() > 1
        || queueTaskDepth > 0) {
      return;
    }
    requested = null;
    process.suspendTask(() -> {
      current = block;
      try {
        block.whileBlocked().run();
      } catch (RuntimeException | Error e) {
        failure = e; // The scanner would catch it.
      }
      current = null;
      deferredTasks.forEach(task -> process.schedule(0, () -> process.runBlockingTask(task)));
      deferredTasks.clear();
    });
  }

  /** Runs a {@code task} of the queue of {@code volume} at once, or when its disk answers again. */
  void runQueueTask(SimulatedProcess process, String volume, Runnable task) {
    if (current != null && isBlocking(process) && current.volume().equals(volume)) {
      deferredTasks.add(task);
      return;
    }
    queueTaskDepth++;
    try {
      task.run();
    } finally {
      queueTaskDepth--;
    }
  }
}

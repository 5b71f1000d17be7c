package hometree.sync;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Passes tasks in order to a serial executor, with at most {@code windowSize} of them in its queue.
 * The other users of that executor thus wait for one window, however many tasks there are.
 * Thread-safe.
 */
final class WindowedExecutor implements Executor {
  private final Executor target;
  private final int windowSize;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  WindowedExecutor(Executor target, int windowSize) {
    this.target = target;
    this.windowSize = windowSize;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      tasks.add(task);
      if (tasks.size() > windowSize) {
        return;
      }
    }
    target.execute(this::runOldestTask);
  }

  /** Returns whether more tasks are waiting than the window holds. */
  synchronized boolean isOverflowing() {
    return tasks.size() > windowSize;
  }

  private void runOldestTask() {
    Runnable task;
    boolean wasOverflowing;
    synchronized (this) {
      wasOverflowing = isOverflowing();
      task = tasks.remove();
    }
    if (wasOverflowing) {
      target.execute(this::runOldestTask);
    }
    task.run();
  }
}

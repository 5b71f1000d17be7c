package hometree.content.pin;

import hometree.model.Id;
import hometree.replica.Futures;
import hometree.runtime.DiskEnvironment;
import hometree.runtime.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Runs at most one task for each source volume, so that a source that blocks delays only its own
 * files. Confined to the job of the {@link PinWorker}.
 */
final class SourceTasks {
  private final Executor executor;
  private final Runnable onTaskEnded;
  private final Map<Id, CompletableFuture<?>> tasksBySource = new ConcurrentHashMap<>();
  private final Set<Id> skippedSources = new HashSet<>();

  /** {@code onTaskEnded} runs on any thread. */
  SourceTasks(Executor executor, Runnable onTaskEnded) {
    this.executor = executor;
    this.onTaskEnded = onTaskEnded;
  }

  /** Skips {@code task} if the previous one of {@code source} has not been removed. */
  void startUnlessBusy(Id source, Runnable task) {
    if (tasksBySource.containsKey(source)) {
      skippedSources.add(source);
      return;
    }
    CompletableFuture<?> result = CompletableFuture.runAsync(task, executor);
    tasksBySource.put(source, result);
    var _ = result.whenComplete((_, _) -> onTaskEnded.run());
  }

  /**
   * Returns whether any task has ended since the previous call, and rethrows its failure.
   *
   * @param onSkippedSourceIdle runs if a task was skipped because of such a one
   */
  boolean removeEndedTasks(Runnable onSkippedSourceIdle) {
    List<Map.Entry<Id, CompletableFuture<?>>> ended =
        Map.copyOf(tasksBySource).entrySet().stream()
            .filter(task -> task.getValue().isDone())
            .toList();
    for (Map.Entry<Id, CompletableFuture<?>> task : ended) {
      tasksBySource.remove(task.getKey());
      if (skippedSources.remove(task.getKey())) {
        onSkippedSourceIdle.run();
      }
      var _ = Futures.awaitResult(task.getValue().thenApply(_ -> true));
    }
    return !ended.isEmpty();
  }

  boolean isIdle() {
    return tasksBySource.isEmpty();
  }

  /** Waits up to {@link Scheduler#CLOSE_TIMEOUT} for the tasks. Thread-safe. */
  void awaitTasks() {
    new DiskEnvironment()
        .awaitCompletion(
            CompletableFuture.allOf(tasksBySource.values().toArray(CompletableFuture<?>[]::new)),
            Scheduler.CLOSE_TIMEOUT);
  }
}

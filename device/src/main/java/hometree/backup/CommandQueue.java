package hometree.backup;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.replica.Futures;
import hometree.runtime.DiskQueue;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Passes clients' commands to the job of a backup. A command that has not started when its caller
 * times out never runs. Thread-safe.
 */
final class CommandQueue {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final LongSupplier monotonicNanos;
  private final Runnable signalJob;
  private final Queue<Runnable> commands = new ConcurrentLinkedQueue<>();
  private final AtomicInteger callerCount = new AtomicInteger();
  private volatile long progressNanos = Long.MIN_VALUE;

  CommandQueue(LongSupplier monotonicNanos, Runnable signalJob) {
    this.monotonicNanos = monotonicNanos;
    this.signalJob = signalJob;
  }

  /** Returns the result of {@code command}, however long the job keeps making progress. */
  <T> T runCommand(Supplier<T> command) {
    long startNanos = monotonicNanos.getAsLong();
    return awaitResult(
            command, () -> Math.max(startNanos, progressNanos) + DiskQueue.CLIENT_TIMEOUT.toNanos())
        .orElseThrow(() ->
            new HometreeException(
                ErrorCode.OWNER_UNREACHABLE, "the backup's disk does not answer; try again"));
  }

  /** Returns the result of {@code command}, or none after {@code timeout}. */
  <T> Optional<T> tryRunCommand(Duration timeout, Supplier<T> command) {
    long deadlineNanos = monotonicNanos.getAsLong() + timeout.toNanos();
    return awaitResult(command, () -> deadlineNanos);
  }

  boolean hasCallers() {
    return callerCount.get() > 0;
  }

  void recordProgress() {
    progressNanos = monotonicNanos.getAsLong();
  }

  /** Must be called from the job. */
  void runQueuedCommands() {
    for (Runnable command = commands.poll(); command != null; command = commands.poll()) {
      command.run();
    }
  }

  private <T> Optional<T> awaitResult(Supplier<T> command, LongSupplier deadlineNanos) {
    CompletableFuture<Optional<T>> result = new CompletableFuture<>();
    commands.add(() -> {
      try {
        if (!result.isDone()) {
          result.complete(Optional.of(command.get()));
        }
      } catch (RuntimeException e) {
        result.completeExceptionally(e);
      }
    });
    callerCount.incrementAndGet();
    signalJob.run();
    try {
      while (!Futures.awaitCompletion(result, POLL_INTERVAL)) {
        if (monotonicNanos.getAsLong() >= deadlineNanos.getAsLong()) {
          result.complete(Optional.empty());
        }
      }
      return Futures.awaitResult(result);
    } finally {
      callerCount.decrementAndGet();
      signalJob.run();
    }
  }
}

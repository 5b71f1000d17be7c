package hometree.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.runtime.DiskQueue.DiskTimeoutException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The timeouts of a {@link DiskQueue}, on a clock that advances only while a caller waits. */
class DiskQueueTest {
  private static final Duration THRESHOLD = Duration.ofSeconds(10);

  private final List<Runnable> suspendedTasks = new ArrayList<>();
  private final List<String> events = new ArrayList<>();
  private long nowNanos;
  private boolean runsTasks;
  private final DiskQueue queue =
      new DiskQueue(
          new DiskEnvironment() {
            @Override
            public long getMonotonicNanos() {
              return nowNanos;
            }

            @Override
            public void execute(Runnable task) {
              if (runsTasks) {
                task.run();
              } else {
                suspendedTasks.add(task);
              }
            }

            @Override
            public void awaitCompletion(CompletableFuture<?> future, Duration timeout) {
              nowNanos += future.isDone() ? 0 : timeout.toNanos();
            }
          },
          THRESHOLD,
          () -> events.add("unblocked"));

  @Test
  void clientWaitsForSpinUpAndThenOnlyBriefly() {
    try (DiskMonitor.Call _ = queue.getMonitor().startCall()) {
      assertThat(measureTimeout()).isEqualTo(DiskQueue.CLIENT_TIMEOUT);
      assertThat(measureTimeout()).isEqualTo(DiskQueue.RETRY_TIMEOUT);
    }
    assertThat(queue.getMonitor().isBlocked()).isFalse();
    assertThat(events).containsExactly("unblocked");
  }

  @Test
  void sharedWorkWaitsOnlyUntilTheDiskCountsAsBlocked() {
    try (DiskMonitor.Call _ = queue.getMonitor().startCall()) {
      assertThat(DiskQueue.callWithoutBlockedDisks(this::measureTimeout)).isEqualTo(THRESHOLD);
      assertThat(DiskQueue.callWithoutBlockedDisks(this::measureTimeout)).isZero();
      assertThat(suspendedTasks).hasSize(1);
    }
  }

  @Test
  void blockedDiskHoldsBoundedThreadsAndClosesLateResults() {
    try (DiskMonitor.Call _ = queue.getMonitor().startCall()) {
      for (int index = 0; index < 3 * DiskQueue.MAX_WAITING_TASKS; index++) {
        var _ = measureTimeout();
      }
      assertThat(suspendedTasks).hasSize(DiskQueue.MAX_WAITING_TASKS);
      suspendedTasks.forEach(Runnable::run);
      assertThat(events).hasSize(DiskQueue.MAX_WAITING_TASKS).containsOnly("closed");
    }
  }

  @Test
  void answeringPartOfBlockedDiskStaysReadable() throws IOException {
    try (DiskMonitor.Call _ = queue.getMonitor().startCall()) {
      nowNanos += THRESHOLD.toNanos();
      runsTasks = true;
      assertThat(queue.getMonitor().isBlocked()).isTrue();
      assertThat(queue.runCall(() -> "bytes")).isEqualTo("bytes");
      assertThatThrownBy(() ->
              queue.runCall(() -> {
                throw new NoSuchFileException("absent");
              }))
          .isInstanceOf(NoSuchFileException.class);
    }
  }

  @Test
  void slowCallbackIsNoBlockedDisk() {
    try (DiskMonitor.Call call = queue.getMonitor().startCall()) {
      call.runUntimed(() -> {
        nowNanos += THRESHOLD.toNanos();
        assertThat(queue.getMonitor().isBlocked()).isFalse();
      });
      assertThat(queue.getMonitor().isBlocked()).isFalse();
    }
    assertThat(events).isEmpty();
  }

  private Duration measureTimeout() {
    long startNanos = nowNanos;
    AutoCloseable resource = () -> events.add("closed");
    assertThatThrownBy(() -> queue.runCall(() -> resource))
        .isInstanceOf(DiskTimeoutException.class);
    return Duration.ofNanos(nowNanos - startNanos);
  }
}

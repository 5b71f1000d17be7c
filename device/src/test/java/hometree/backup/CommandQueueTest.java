package hometree.backup;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** For how long a client waits for a backup, as in {@code backup remove --delete-copies}. */
class CommandQueueTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicLong clockReadCount = new AtomicLong();
  private final CommandQueue queue =
      new CommandQueue(
          () -> {
            clockReadCount.incrementAndGet();
            return nowNanos.get();
          },
          () -> {});

  @Test
  void commandThatMakesProgressHasNoTimeout() {
    CompletableFuture<String> result =
        CompletableFuture.supplyAsync(() ->
            queue.runCommand(() -> {
              for (int step = 0; step < 3; step++) {
                nowNanos.addAndGet(Duration.ofSeconds(50).toNanos());
                long readCount = clockReadCount.get();
                waitUntil("the caller has checked", () -> clockReadCount.get() > readCount + 1);
                queue.recordProgress();
              }
              return "deleted";
            }));
    waitUntil("the command is queued", queue::hasCallers);
    queue.runQueuedCommands();

    assertThat(result.join()).isEqualTo("deleted");
  }

  @Test
  void commandBehindAStalledJobFailsAndNeverRuns() {
    AtomicBoolean hasRun = new AtomicBoolean();
    CompletableFuture<Boolean> result =
        CompletableFuture.supplyAsync(() -> queue.runCommand(() -> hasRun.getAndSet(true)));
    waitUntil("the command is queued", queue::hasCallers);
    nowNanos.addAndGet(Duration.ofSeconds(55).toNanos());

    assertThatThrownBy(result::join).hasMessageContaining("disk does not answer");
    queue.runQueuedCommands();
    assertThat(hasRun).isFalse();
  }
}

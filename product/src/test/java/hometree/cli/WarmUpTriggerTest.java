package hometree.cli;

import static hometree.cli.WarmUpTrigger.MIN_FILE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class WarmUpTriggerTest {
  private record DeviceState(long fileCount, boolean isIdle) {}

  /** The current state is the first, and each sleep advances to the next. */
  private final Deque<DeviceState> states = new ArrayDeque<>();

  private final WarmUpTrigger trigger =
      new WarmUpTrigger(
          () -> states.element().fileCount(),
          () -> states.element().isIdle(),
          _ -> states.remove());

  @Test
  void isDueOnlyWhenTheTreeIsLargeAndTheDeviceIdle() {
    DeviceState dueState = new DeviceState(MIN_FILE_COUNT, true);
    states.addAll(
        List.of(
            new DeviceState(0, true),
            new DeviceState(MIN_FILE_COUNT - 1, true),
            new DeviceState(MIN_FILE_COUNT, false),
            dueState));
    trigger.waitUntilDue();
    assertThat(states).containsExactly(dueState);
  }

  @Test
  void laterRequestWaitsOnlyForTheEndOfABacklog() {
    DeviceState idleState = new DeviceState(0, true);
    states.addAll(List.of(new DeviceState(MIN_FILE_COUNT, false), idleState));
    trigger.waitUntilIdle();
    assertThat(states).containsExactly(idleState);
  }

  @Test
  void interruptCancelsTheWarmUpOfASmallOrLargeIdleTree() {
    for (long fileCount : new long[] {0, MIN_FILE_COUNT}) {
      WarmUpTrigger interrupted = new WarmUpTrigger(() -> fileCount, () -> true, Thread::sleep);
      Thread.currentThread().interrupt();
      assertThatThrownBy(interrupted::waitUntilDue).isInstanceOf(CancellationException.class);
    }
  }
}

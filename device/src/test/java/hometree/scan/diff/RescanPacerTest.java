package hometree.scan.diff;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.runtime.ManualTaskRunner;
import hometree.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A full pass on a device for which a client is waiting. */
class RescanPacerTest {
  private long nowMillis;
  private boolean isAwaited;
  private final Scheduler scheduler =
      new Scheduler(new ManualTaskRunner(() -> nowMillis * 1_000_000, Runnable::run), 2);
  private final RescanPacer pacer = new RescanPacer(scheduler, () -> isAwaited);
  private final List<Runnable> resumedListings = new ArrayList<>();

  @BeforeEach
  void startLoad() {
    scheduler.getLoad().startWaiter();
    pacer.startPass();
  }

  @Test
  void passThatFindsNothingPausesUntilACallerWaitsForIt() {
    assertThat(listDirectory(9000, false)).isTrue();
    assertThat(listDirectory(9000, false)).isFalse();
    pacer.resumeListings(resumedListings::add);
    assertThat(resumedListings).isEmpty();

    isAwaited = true;
    pacer.resumeListings(resumedListings::add);
    assertThat(resumedListings).hasSize(1);
  }

  @Test
  void firstScanNeverPauses() {
    for (int count = 0; count < 100; count++) {
      assertThat(listDirectory(1000, true)).isTrue();
    }
  }

  @Test
  void constantLoadDelaysAPassOnlyAtFirst() {
    assertThat(listDirectory(20_000, false)).isFalse();
    nowMillis = 30_000;
    for (int count = 0; count < 100; count++) {
      assertThat(listDirectory(1000, false)).isTrue();
    }
  }

  /** Takes 100 ms, and returns whether the next listing may run. */
  private boolean listDirectory(int entryCount, boolean hasChange) {
    nowMillis += 100;
    pacer.recordEntries(entryCount, hasChange);
    return !pacer.tryDefer(() -> {});
  }
}

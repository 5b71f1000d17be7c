package hometree.scan.watch;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.SystemEnvironment;
import hometree.scan.disk.VolumePath;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DirtyPathsTest {
  private final DirtyPaths paths = new DirtyPaths(new SystemEnvironment(), () -> {});

  @Test
  void extraPassAwaitsOnlyTheDelayAndLeavesTheIntervalOfTheNext() {
    long[] nowNanos = {0};
    SystemEnvironment environment =
        new SystemEnvironment() {
          @Override
          public long getMonotonicNanos() {
            return nowNanos[0];
          }
        };
    DirtyPaths paced = new DirtyPaths(environment, () -> {});
    VolumePath path = VolumePath.parse("replaced");
    for (int index = 0; index < 20; index++) {
      paced.onEntryMovedAway(path);
      nowNanos[0] += paced.getDelayNanos();
      paced.takeChanges();
    }
    paced.onEntryMovedAway(path);
    assertThat(Duration.ofNanos(paced.getDelayNanos())).hasMillis(200);

    paced.allowExtraPass();
    assertThat(Duration.ofNanos(paced.getDelayNanos())).hasMillis(25);

    nowNanos[0] += paced.getDelayNanos();
    paced.takeChanges();
    paced.onEntryMovedAway(path);
    assertThat(Duration.ofNanos(paced.getDelayNanos())).hasMillis(175);
  }

  @Test
  void moveSourceOutlastsMoreMovesThanAreStored() {
    VolumePath source = VolumePath.parse("/swapped");
    paths.onEntryMovedAway(source);
    for (int index = 0; index < 40_000; index++) {
      paths.onEntryMovedAway(VolumePath.parse("/other" + index));
    }
    assertThat(paths.isMoveSource(source)).isTrue();

    paths.takeChanges();
    paths.expireMoveSources();

    assertThat(paths.isMoveSource(source)).isFalse();
  }
}

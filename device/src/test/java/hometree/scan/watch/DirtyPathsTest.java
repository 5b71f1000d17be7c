package hometree.scan.watch;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.scan.SystemEnvironment;
import hometree.scan.disk.VolumePath;
import org.junit.jupiter.api.Test;

class DirtyPathsTest {
  private final DirtyPaths paths = new DirtyPaths(new SystemEnvironment(), () -> {});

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

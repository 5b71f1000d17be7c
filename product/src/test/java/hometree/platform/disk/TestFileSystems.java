package hometree.platform.disk;

import hometree.scan.disk.VolumeFileSystem;
import java.nio.file.Path;

/** Gives tests in other packages the portable implementation and the watch budget. */
public final class TestFileSystems {
  private TestFileSystems() {}

  public static VolumeFileSystem openPortable(Path root) {
    return new NioFileSystem(root, /* hasBirthTimes= */ true);
  }

  /** Returns what a Linux kernel without {@code statx} gets. */
  public static VolumeFileSystem openWithoutBirthTimes(Path root) {
    return new NioFileSystem(root, /* hasBirthTimes= */ false);
  }

  /** Leaves {@code watchCount} watches, until the result is run. */
  public static Runnable limitWatches(int watchCount) {
    int withheldCount = WatchBudget.PERMITS.drainPermits() - watchCount;
    WatchBudget.PERMITS.release(watchCount);
    return () -> WatchBudget.PERMITS.release(withheldCount);
  }

  public static int countFreeWatches() {
    return WatchBudget.PERMITS.availablePermits();
  }
}

package hometree.platform.disk;

import hometree.runtime.ResourceBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/** Limits the directories that this process watches, on all volumes together. */
final class WatchBudget {
  /** One permit for each watch. */
  static final Semaphore PERMITS = new Semaphore(computeLimit());

  /** A watch retains about 250 bytes, so the watches take at most a sixteenth of the heap. */
  private static final int HEAP_BYTES_PER_WATCH = 4096;

  private static final int DEFAULT_SYSTEM_LIMIT = 8192;

  private WatchBudget() {}

  /** Leaves half of the user's watches to other programs. */
  private static int computeLimit() {
    long heapLimit = ResourceBudget.PROCESS.getHeapBytes() / HEAP_BYTES_PER_WATCH;
    return (int) Math.min(heapLimit, readSystemLimit() / 2);
  }

  private static int readSystemLimit() {
    try {
      Path limitFile = Path.of("/proc/sys/fs/inotify/max_user_watches");
      return Integer.parseInt(Files.readAllLines(limitFile).getFirst().strip());
    } catch (IOException e) {
      return DEFAULT_SYSTEM_LIMIT;
    }
  }
}

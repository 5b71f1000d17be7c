package hometree.harness.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * One thread's counters in {@code /proc}.
 *
 * @param poolName the thread's name without its number
 * @param runNanos the time on a processor
 * @param queuedNanos the time in which it was runnable, but had no processor
 * @param isBlockedOnDisk whether it is in an uninterruptible sleep
 */
public record ThreadTimes(
    String poolName, long runNanos, long queuedNanos, boolean isBlockedOnDisk) {

  /** Returns the threads of {@code processId} by ID; none if it has ended. */
  public static Map<String, ThreadTimes> readAll(long processId) {
    Path directory = Path.of("/proc", Long.toString(processId), "task");
    Map<String, ThreadTimes> threads = new HashMap<>();
    for (String id :
        Objects.requireNonNullElse(new File(directory.toString()).list(), new String[0])) {
      try {
        threads.put(
            id,
            parse(
                Files.readString(directory.resolve(id, "stat")),
                Files.readString(directory.resolve(id, "schedstat"))));
      } catch (IOException e) {
        threads.remove(id); // The thread has ended since the listing.
      }
    }
    return threads;
  }

  static ThreadTimes parse(String stat, String schedstat) {
    int nameEnd = stat.lastIndexOf(')');
    String name = stat.substring(stat.indexOf('(') + 1, nameEnd);
    int length = name.length();
    while (length > 1 && !Character.isLetter(name.charAt(length - 1))) {
      length--;
    }
    String[] counters = schedstat.split(" ", 3);
    return new ThreadTimes(
        name.substring(0, length),
        Long.parseLong(counters[0]),
        Long.parseLong(counters[1]),
        stat.charAt(nameEnd + 2) == 'D');
  }
}

package hometree.backup;

import hometree.model.Id;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * For each hour, how many files a backup had in it, and how many of those lost their content by the
 * end of that hour on the next day. A file counts once per window, and later files do not dilute
 * it. The counts are derived from the histories, and take memory per hour. Not thread-safe.
 */
final class LossCounts {
  /** Of {@code fileCount} files, {@code lostCount} were overwritten or deleted within a day. */
  record Window(long lostCount, long fileCount) {
    static final Window NONE = new Window(0, 0);

    boolean isUnusual() {
      return (lostCount >= 3 && 2 * lostCount > fileCount)
          || (lostCount >= 10 && 5 * lostCount >= fileCount)
          || lostCount >= 10_000;
    }
  }

  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long WINDOW_HOURS = 24;

  /** By how much the window of each hour differs from that of the previous hour. */
  private final TreeMap<Long, Window> differencesByHour = new TreeMap<>();

  private final long settledMillis;
  private final long startMillis;

  /**
   * @param settledMillis the running time up to which losses do not count
   * @param startMillis files that existed by then count as having always existed
   */
  LossCounts(long settledMillis, long startMillis) {
    this.settledMillis = settledMillis;
    this.startMillis = startMillis;
  }

  /** Adds {@code history} to the counts {@code factor} times, which is 1 or -1. */
  void countHistory(FileHistory history, int factor) {
    Map<Id, String> digests = new HashMap<>();
    history.copies().forEach(copy -> digests.put(copy.version(), copy.sha256()));
    // Content that ended before the first copy was never the backup's to lose.
    List<Span> spans =
        history.spans().stream()
            .dropWhile(span -> !span.isOpen() && !digests.containsKey(span.version()))
            .toList();
    if (history.isDirectory() || spans.isEmpty()) {
      return;
    }
    SortedSet<Long> lossHours = findLossHours(spans, digests);
    // A file whose deletion was accepted is no longer the backup's either.
    if (lossHours.isEmpty() && spans.stream().noneMatch(Span::isOpen)) {
      return;
    }
    long fromMillis = spans.getFirst().fromMillis();
    long firstHour = fromMillis <= startMillis ? Long.MIN_VALUE : toHour(fromMillis);
    long lastHour =
        toHour(spans.stream().mapToLong(Span::toMillis).max().orElseThrow()); // Open: the maximum.
    if (!lossHours.isEmpty()) {
      firstHour = Math.min(firstHour, lossHours.first());
      lastHour = Math.max(lastHour, lossHours.last());
    }
    // A file that came and went within one hour must not count beside its replacement.
    if (firstHour < lastHour) {
      addInterval(firstHour, lastHour, 0, factor);
    }
    long nextHour = firstHour;
    for (long hour : lossHours) {
      addInterval(Math.max(nextHour, hour - WINDOW_HOURS), hour, factor, 0);
      nextHour = hour + 1;
    }
  }

  /** Returns the window with the most losses that {@code test} accepts, or {@link Window#NONE}. */
  Window findWorstWindow(Predicate<Window> test) {
    Window worst = Window.NONE;
    Window window = Window.NONE;
    for (Window difference : differencesByHour.values()) {
      window = addWindows(window, difference);
      if (window.lostCount() > worst.lostCount() && test.test(window)) {
        worst = window;
      }
    }
    return worst;
  }

  /**
   * A loss counts both when its owner saw it and when the host did, because either clock can jump,
   * and an absence can part the changes of one day or join those of many.
   */
  private SortedSet<Long> findLossHours(List<Span> spans, Map<Id, String> digests) {
    Map<Object, Span> lastSpansByContent = new HashMap<>();
    for (Span span : spans) {
      String digest = digests.get(span.version());
      lastSpansByContent.merge(
          digest != null ? digest : span.version(),
          span,
          (earlier, later) -> earlier.toMillis() > later.toMillis() ? earlier : later);
    }
    SortedSet<Long> hours = new TreeSet<>();
    for (Span span : lastSpansByContent.values()) {
      Retention.Time ending = span.ending();
      if (ending != null && ending.runningMillis() > settledMillis) {
        hours.add(toHour(span.toMillis()));
        hours.add(toHour(ending.wallMillis()));
      }
    }
    return hours;
  }

  private void addInterval(long firstHour, long lastHour, int lostCount, int fileCount) {
    addDifference(firstHour, new Window(lostCount, fileCount));
    addDifference(lastHour + 1, new Window(-lostCount, -fileCount));
  }

  private void addDifference(long hour, Window difference) {
    differencesByHour.merge(hour, difference, LossCounts::addWindows);
    differencesByHour.remove(hour, Window.NONE);
  }

  private static Window addWindows(Window first, Window second) {
    return new Window(first.lostCount + second.lostCount, first.fileCount + second.fileCount);
  }

  private static long toHour(long millis) {
    return Math.floorDiv(millis, HOUR_MILLIS);
  }
}

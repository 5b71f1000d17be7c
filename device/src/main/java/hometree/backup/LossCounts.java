package hometree.backup;

import hometree.model.Id;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * For each hour, how many files a backup had in it, and how many of those lost their content by the
 * end of that hour on the next day. A file counts once per window, and later files do not dilute
 * it. The counts are derived from the histories, and take memory per hour. In an hour whose new
 * files may dilute a loss, a window starts at each second. Not thread-safe.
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

  private static final long HOUR_SECONDS = Duration.ofHours(1).toSeconds();
  private static final long WINDOW_HOURS = 24;

  /** By how much the window that starts at each second differs from the previous one. */
  private final TreeMap<Long, Window> differencesBySecond = new TreeMap<>();

  /** The part of each hour's {@link Window#fileCount} that was created in that hour. */
  private final Map<Long, Long> createdCountsByHour = new HashMap<>();

  private final Set<Long> splitHours;

  private final long settledMillis;
  private final long startMillis;
  private final Predicate<FileHistory> isExcluded;

  /**
   * @param settledMillis the running time up to which losses do not count
   * @param startMillis files that existed by then count as having always existed
   * @param isExcluded accepts the files that have ended because their owner stopped sharing them
   */
  private LossCounts(
      long settledMillis,
      long startMillis,
      Predicate<FileHistory> isExcluded,
      Set<Long> splitHours) {
    this.isExcluded = isExcluded;
    this.splitHours = splitHours;
    this.settledMillis = settledMillis;
    this.startMillis = startMillis;
  }

  LossCounts(long settledMillis, long startMillis, Predicate<FileHistory> isExcluded) {
    this(settledMillis, startMillis, isExcluded, Set.of());
  }

  /**
   * Returns this, or new counts that {@code addHistories} has filled, in which no loss is diluted.
   */
  LossCounts splitDilutedHours(Consumer<LossCounts> addHistories) {
    Set<Long> hours = new HashSet<>(splitHours);
    Window window = Window.NONE;
    for (Map.Entry<Long, Window> difference : differencesBySecond.entrySet()) {
      window = addWindows(window, difference.getValue());
      if (window.isUnusual()) {
        return this;
      }
      long hour = Math.floorDiv(difference.getKey(), HOUR_SECONDS);
      long olderCount = window.fileCount() - createdCountsByHour.getOrDefault(hour, 0L);
      if (new Window(window.lostCount(), olderCount).isUnusual()) {
        hours.add(hour);
      }
    }
    if (hours.equals(splitHours)) {
      return this;
    }
    LossCounts split = new LossCounts(settledMillis, startMillis, isExcluded, hours);
    addHistories.accept(split);
    return split;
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
    if (history.isDirectory() || spans.isEmpty() || isExcluded.test(history)) {
      return;
    }
    SortedSet<Long> lossHours = findLossHours(spans, digests);
    // A file whose deletion was accepted is no longer the backup's either.
    if (lossHours.isEmpty() && spans.stream().noneMatch(Span::isOpen)) {
      return;
    }
    long fromMillis = spans.getFirst().fromMillis();
    long firstHour = toHour(fromMillis <= startMillis ? Long.MIN_VALUE : fromMillis);
    long lastHour =
        toHour(spans.stream().mapToLong(Span::toMillis).max().orElseThrow()); // Open: the maximum.
    if (!lossHours.isEmpty()) {
      firstHour = Math.min(firstHour, lossHours.first());
      lastHour = Math.max(lastHour, lossHours.last());
    }
    long nextSecond =
        fromMillis > startMillis
                && firstHour == toHour(fromMillis)
                && splitHours.contains(firstHour)
            ? toSecond(fromMillis)
            : firstHour * HOUR_SECONDS;
    // A file that came and went within one hour must not count beside its replacement.
    if (firstHour < lastHour) {
      addInterval(nextSecond, lastHour, 0, factor);
      createdCountsByHour.merge(firstHour, (long) factor, Long::sum);
    }
    for (long hour : lossHours) {
      addInterval(Math.max(nextSecond, (hour - WINDOW_HOURS) * HOUR_SECONDS), hour, factor, 0);
      nextSecond = (hour + 1) * HOUR_SECONDS;
    }
  }

  /** Returns the window with the most losses that {@code test} accepts, or {@link Window#NONE}. */
  Window findWorstWindow(Predicate<Window> test) {
    Window worst = Window.NONE;
    Window window = Window.NONE;
    for (Window difference : differencesBySecond.values()) {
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

  private void addInterval(long firstSecond, long lastHour, int lostCount, int fileCount) {
    addDifference(firstSecond, new Window(lostCount, fileCount));
    addDifference((lastHour + 1) * HOUR_SECONDS, new Window(-lostCount, -fileCount));
  }

  private void addDifference(long second, Window difference) {
    differencesBySecond.merge(second, difference, LossCounts::addWindows);
    differencesBySecond.remove(second, Window.NONE);
  }

  private static Window addWindows(Window first, Window second) {
    return new Window(first.lostCount + second.lostCount, first.fileCount + second.fileCount);
  }

  private static long toHour(long millis) {
    return Math.floorDiv(toSecond(millis), HOUR_SECONDS);
  }

  private static long toSecond(long millis) {
    return Math.floorDiv(millis, 1000);
  }
}

package hometree.scan.status;

import static hometree.scan.status.VolumeStatus.MAX_LISTED_PATHS;

import hometree.scan.disk.FileName;
import hometree.scan.disk.VolumePath;
import hometree.scan.status.VolumeStatus.IgnoredEntries;
import hometree.scan.status.VolumeStatus.Problem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The progress, problems and ignored paths of one volume. Thread-safe. */
public final class ScanReport {
  private record Line(VolumePath file, int number) {}

  private final Map<VolumePath, String> problems = new LinkedHashMap<>();
  private final Map<Line, String> warnings = new LinkedHashMap<>();
  private final Map<IgnoreReason, List<String>> ignoredPaths = new EnumMap<>(IgnoreReason.class);
  private final Map<IgnoreReason, Long> ignoredCounts = new EnumMap<>(IgnoreReason.class);
  private long scannedCount;
  private long lastScanMillis;
  private long lastSeenMillis;
  private boolean hasUnwatchedDirectories;

  public synchronized void startFullScan() {
    problems.clear();
    ignoredPaths.clear();
    scannedCount = 0;
    ignoredCounts.clear();
    warnings.clear();
    hasUnwatchedDirectories = false;
  }

  public synchronized void finishFullScan(long nowMillis) {
    lastScanMillis = nowMillis;
  }

  /** Notes that every change before {@code millis} is recorded, unless a path was unreadable. */
  public synchronized void updateLastSeen(long millis) {
    if (problems.isEmpty()) {
      lastSeenMillis = millis;
    }
  }

  /** Returns a time before which no entry that has a live record was deleted, or 0. */
  public synchronized long getLastSeenMillis() {
    return lastSeenMillis;
  }

  public synchronized void addScanned(int entryCount) {
    scannedCount += entryCount;
  }

  public synchronized void addIgnored(VolumePath path, IgnoreReason reason) {
    if (ignoredCounts.merge(reason, 1L, Long::sum) <= MAX_LISTED_PATHS) {
      ignoredPaths.computeIfAbsent(reason, _ -> new ArrayList<>()).add(path.toString());
    }
  }

  /** Reports a line of an ignore file, once. */
  public synchronized void addWarning(VolumePath file, int lineNumber, String message) {
    if (warnings.size() < MAX_LISTED_PATHS) {
      warnings.put(new Line(file, lineNumber), message);
    }
  }

  public synchronized void removeWarnings(VolumePath file) {
    warnings.keySet().removeIf(line -> line.file().equals(file));
  }

  public synchronized void addUnwatchedDirectory() {
    hasUnwatchedDirectories = true;
  }

  public synchronized void addProblem(VolumePath path, String message) {
    for (VolumePath ancestor = path.getParent();
        !ancestor.isRoot();
        ancestor = ancestor.getParent()) {
      if (message.equals(problems.get(ancestor))) {
        return;
      }
    }
    if (problems.size() < MAX_LISTED_PATHS) {
      problems.put(path, message);
    }
  }

  public synchronized void removeProblem(VolumePath path) {
    problems.remove(path);
  }

  /** Removes the problems of {@code path} and of its descendants. */
  public synchronized void removeProblemsWithin(VolumePath path) {
    List<FileName> names = path.getNames();
    problems.keySet().removeIf(other -> Collections.indexOfSubList(other.getNames(), names) == 0);
  }

  public synchronized List<VolumePath> listProblemPaths() {
    return List.copyOf(problems.keySet());
  }

  public synchronized List<Problem> listProblems() {
    return problems.entrySet().stream()
        .map(problem -> new Problem(problem.getKey().toString(), problem.getValue()))
        .toList();
  }

  public synchronized List<Problem> listWarnings() {
    return warnings.entrySet().stream()
        .map(warning -> new Problem(warning.getKey().file().toString(), warning.getValue()))
        .toList();
  }

  public synchronized List<IgnoredEntries> listIgnored() {
    return ignoredPaths.entrySet().stream()
        .map(paths ->
            new IgnoredEntries(
                paths.getKey(),
                ignoredCounts.getOrDefault(paths.getKey(), 0L),
                List.copyOf(paths.getValue())))
        .toList();
  }

  public synchronized long getScannedCount() {
    return scannedCount;
  }

  public synchronized long getLastScanMillis() {
    return lastScanMillis;
  }

  public synchronized boolean isFullyWatched() {
    return !hasUnwatchedDirectories;
  }
}

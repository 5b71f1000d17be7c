package hometree.scan;

import static hometree.scan.VolumeStatus.MAX_LISTED_PATHS;

import hometree.scan.VolumeStatus.Problem;
import hometree.scan.disk.VolumePath;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The progress, problems and ignored paths of one volume. Thread-safe. */
final class ScanReport {
  private final Map<VolumePath, String> problems = new LinkedHashMap<>();
  private final List<String> ignoredPaths = new ArrayList<>();
  private long scannedCount;
  private long ignoredCount;
  private long lastScanMillis;
  private boolean hasUnwatchedDirectories;

  synchronized void startFullScan() {
    problems.clear();
    ignoredPaths.clear();
    scannedCount = 0;
    ignoredCount = 0;
    hasUnwatchedDirectories = false;
  }

  synchronized void finishFullScan(long nowMillis) {
    lastScanMillis = nowMillis;
  }

  synchronized void addScanned(int entryCount) {
    scannedCount += entryCount;
  }

  synchronized void addIgnored(VolumePath path) {
    if (ignoredCount++ < MAX_LISTED_PATHS) {
      ignoredPaths.add(path.toString());
    }
  }

  synchronized void addUnwatchedDirectory() {
    hasUnwatchedDirectories = true;
  }

  synchronized void addProblem(VolumePath path, String message) {
    if (problems.size() < MAX_LISTED_PATHS) {
      problems.put(path, message);
    }
  }

  synchronized void removeProblem(VolumePath path) {
    problems.remove(path);
  }

  synchronized List<VolumePath> listProblemPaths() {
    return List.copyOf(problems.keySet());
  }

  synchronized List<Problem> listProblems() {
    return problems.entrySet().stream()
        .map(problem -> new Problem(problem.getKey().toString(), problem.getValue()))
        .toList();
  }

  synchronized List<String> listIgnoredPaths() {
    return List.copyOf(ignoredPaths);
  }

  synchronized long getScannedCount() {
    return scannedCount;
  }

  synchronized long getIgnoredCount() {
    return ignoredCount;
  }

  synchronized long getLastScanMillis() {
    return lastScanMillis;
  }

  synchronized boolean isFullyWatched() {
    return !hasUnwatchedDirectories;
  }
}

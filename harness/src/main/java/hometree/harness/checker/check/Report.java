package hometree.harness.checker.check;

import hometree.harness.checker.history.Event.Fault;
import hometree.harness.checker.history.Event.Listing;
import hometree.harness.checker.history.Event.Rollback;
import hometree.harness.checker.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The violations that the checks found, and counts of what they examined. */
public final class Report {
  private static final int MAX_PRINTED_PER_PROMISE = 5;
  private static final int MAX_LINE_LENGTH = 500;

  private final Map<String, List<String>> violations = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();

  /** Checks {@code history} against all four promises. */
  public static Report checkHistory(History history) {
    Report report = new Report();
    WriteLog writes = new WriteLog(history);
    Map<Listing, Map<WriteLog.Segment, Integer>> prefixes =
        new PrefixCheck(writes, report).checkListings(history);
    new SurvivalCheck(writes, prefixes, report).checkFinalStates(history);
    ReadCheck.checkReads(history, report);
    FailureCheck.checkFailures(history, report);
    MonotonicityCheck.checkListings(history, writes, report);
    ConvergenceCheck.checkFinalStates(history, report);
    report.addCount("rollbacks", history.listEvents(Rollback.class).size());
    history.listEvents(Fault.class).forEach(fault -> report.addCount("fault " + fault.kind(), 1));
    return report;
  }

  synchronized void addViolation(String promise, String description) {
    violations.computeIfAbsent(promise, _ -> new ArrayList<>()).add(description);
  }

  synchronized void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  synchronized void raiseMaximum(String name, long value) {
    counts.merge(name, value, Math::max);
  }

  public long getCount(String name) {
    return counts.getOrDefault(name, 0L);
  }

  public boolean hasViolations() {
    return !violations.isEmpty();
  }

  /** Returns the promises that were violated, such as "P1". */
  public Set<String> getViolatedPromises() {
    return violations.keySet();
  }

  public int countViolations() {
    return violations.values().stream().mapToInt(List::size).sum();
  }

  @Override
  public String toString() {
    List<String> lines = new ArrayList<>();
    counts.forEach((name, count) -> lines.add("  " + name + ": " + count));
    violations.forEach((promise, descriptions) ->
        descriptions.stream()
            .limit(MAX_PRINTED_PER_PROMISE)
            .forEach(description ->
                lines.add(
                    "  %s violation (of %d): %s"
                        .formatted(
                            promise,
                            descriptions.size(),
                            description.substring(
                                0, Math.min(description.length(), MAX_LINE_LENGTH))))));
    return String.join("\n", lines);
  }
}

package hometree.harness;

import java.util.Map;
import java.util.TreeMap;

/** Counts what a run exercised, which shows that the faults and rare paths really occur. */
public final class Counters {
  private final Map<String, Long> counts = new TreeMap<>();

  public void increment(String name) {
    add(name, 1);
  }

  public void add(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }

  public Map<String, Long> getCounts() {
    return counts;
  }
}

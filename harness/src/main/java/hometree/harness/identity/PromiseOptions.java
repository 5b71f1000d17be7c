package hometree.harness.identity;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;

/** Selects the promises to check. A run ends at its first violation, which can hide others. */
public final class PromiseOptions {
  @Option(
      names = "--promises",
      split = ",",
      description = "Which of A1 to A4 to check (default: all).")
  List<Promise> promises = List.of(Promise.values());

  public Set<Promise> getPromises() {
    return EnumSet.copyOf(promises);
  }
}

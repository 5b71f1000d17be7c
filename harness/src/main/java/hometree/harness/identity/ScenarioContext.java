package hometree.harness.identity;

import hometree.harness.Counters;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * What the actions of one run share.
 *
 * @param concurrentActivity lets time pass, during which devices are edited and fail
 */
record ScenarioContext(
    TestedHousehold household,
    FileModel model,
    FileOperations operations,
    RandomGenerator random,
    Counters counters,
    Runnable concurrentActivity) {

  /** Runs {@code action} on a listed entry that matches {@code filter}, if there is one. */
  void selectEntry(Predicate<LogicalEntry> filter, Consumer<LogicalEntry> action) {
    List<LogicalEntry> candidates =
        model.listExpectedEntries().stream()
            .filter(entry -> !entry.isAuxiliary)
            .filter(filter)
            .toList();
    if (!candidates.isEmpty()) {
      // The bias towards the oldest entries gives them long histories.
      action.accept(candidates.get(random.nextInt(1 + random.nextInt(candidates.size()))));
    }
  }

  void selectFile(Consumer<LogicalEntry> action) {
    selectEntry(entry -> !entry.isDirectory(), action);
  }

  /** Runs {@code action} on a random one of {@code items}, unless there is none. */
  <T> void selectItem(List<T> items, Consumer<T> action) {
    if (!items.isEmpty()) {
      action.accept(items.get(random.nextInt(items.size())));
    }
  }

  /**
   * Returns the listed directories outside {@code entry} in which no other has had {@code name}.
   */
  List<LogicalEntry> listDestinations(LogicalEntry entry, String name) {
    return model.listEntries(directory ->
        directory.isDirectory()
            && directory.isListed()
            && !directory.isWithin(entry)
            && directory.nameOwners.getOrDefault(name, entry).equals(entry));
  }

  /** Half of the time, runs the queued steps and lets time pass before the next one. */
  void pauseRandomly() {
    if (random.nextBoolean()) {
      operations.flushSteps();
      concurrentActivity.run();
    }
  }

  void logAction(String kind, Object detail) {
    counters.increment("action: " + kind);
    household.logAction(kind + " " + detail);
  }
}

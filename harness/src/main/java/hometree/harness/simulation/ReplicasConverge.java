package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.SECOND;

import hometree.harness.InvariantViolation;
import hometree.index.ReplicaSnapshot;
import hometree.tree.service.Tree;
import java.util.List;

/**
 * P4: within 60 s of healing, every replica holds every change that any of them held, serves
 * clients, and shows the same tree.
 */
final class ReplicasConverge {
  private static final long DEADLINE_MICROS = 60 * SECOND;

  /** Long enough for compaction and salvage, which follow convergence, to disturb it. */
  private static final int STABLE_SECONDS = 8;

  private ReplicasConverge() {}

  /** Runs the world until it has converged, and returns the seconds since {@code healedAt}. */
  static long await(World world, long healedAt) {
    DamagedIndexIsRepaired.awaitRepairs(world);
    int stableSeconds = 0;
    long elapsed = 0;
    while (stableSeconds < STABLE_SECONDS) {
      world.network.connectPeers();
      world.events.runFor(SECOND);
      List<SimulatedProcess> processes = world.getRunningProcesses();
      boolean areEqual =
          processes.stream()
                  .map(process -> process.replica.getSnapshot().getFullVector())
                  .distinct()
                  .count()
              == 1;
      if (areEqual && processes.stream().noneMatch(process -> process.engine.isRecovering())) {
        stableSeconds++;
        continue;
      }
      stableSeconds = 0;
      elapsed = world.events.getNowMicros() - healedAt;
      if (elapsed > DEADLINE_MICROS) {
        throw new InvariantViolation(
            "ReplicasConverge",
            "after 60 s: " + processes.stream().map(ReplicasConverge::describe).toList());
      }
    }
    if (world.lastChangeMicros - healedAt > DEADLINE_MICROS) {
      throw new InvariantViolation(
          "ReplicasConverge",
          "a replica changed "
              + (world.lastChangeMicros - healedAt) / SECOND
              + " s after the last fault");
    }
    requireEqualTrees(world.getRunningProcesses());
    return elapsed / SECOND + 1;
  }

  private static void requireEqualTrees(List<SimulatedProcess> processes) {
    // A tree built from nothing and never sealed also exposes errors in the others' maintenance.
    TreeWalk expected = new TreeWalk(new Tree(processes.getFirst().replica).getView());
    String expectedDigest = processes.getFirst().replica.getSnapshot().getDigest();
    for (SimulatedProcess process : processes) {
      process.tree.runMaintenance();
      TreeWalk actual = new TreeWalk(process.tree.getView());
      if (!actual.getEntries().equals(expected.getEntries())
          || !process.replica.getSnapshot().getDigest().equals(expectedDigest)) {
        throw new InvariantViolation(
            "ReplicasConverge",
            process.machine
                + " shows "
                + actual.getEntries()
                + ", expected "
                + expected.getEntries());
      }
      List<String> problems = process.replica.verify();
      if (!problems.isEmpty()) {
        throw new InvariantViolation("StoreMatchesIndex", process.machine + ": " + problems);
      }
    }
  }

  private static String describe(SimulatedProcess process) {
    ReplicaSnapshot snapshot = process.replica.getSnapshot();
    return process.machine
        + " has "
        + snapshot.getFullVector().countChanges()
        + " changes"
        + (process.engine.isRecovering() ? ", recovering" : "")
        + ", transfer "
        + process.engine.getStatus().transfer();
  }
}

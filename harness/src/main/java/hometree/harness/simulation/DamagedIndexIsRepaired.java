package hometree.harness.simulation;

import static hometree.harness.simulation.EventQueue.SECOND;

import hometree.harness.Counters;
import hometree.harness.InvariantViolation;
import hometree.index.DamagedIndexException;
import hometree.index.RecordTable;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.replica.Replica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A process finds a flipped bit in its index after one read, and rebuilds the index. Until then its
 * own listings are exempt from the checks; what it stores, writes and sends is not.
 */
final class DamagedIndexIsRepaired {
  private static final int DEADLINE_SECONDS = 30;

  private final Replica replica;
  private final Counters counters;

  /** The table that {@link #isSuspect} describes; null if no page was ever damaged. */
  private @Nullable RecordTable examinedTable;

  private boolean isSuspect;

  DamagedIndexIsRepaired(Replica replica, Counters counters) {
    this.replica = replica;
    this.counters = counters;
  }

  /** Runs the healed {@code world} until no process has a damaged index. */
  static void awaitRepairs(World world) {
    listSuspects(world).forEach(DamagedIndexIsRepaired::listTree);
    for (int second = 0; second < DEADLINE_SECONDS && !listSuspects(world).isEmpty(); second++) {
      world.network.connectPeers();
      world.events.runFor(SECOND);
    }
    for (SimulatedProcess process : listSuspects(world)) {
      process.indexDamage.verifyTable();
      if (process.indexDamage.isSuspect) {
        throw new InvariantViolation(
            "DamagedIndexIsRepaired",
            process.machine
                + " has a damaged index "
                + DEADLINE_SECONDS
                + " s after the last fault");
      }
    }
    world.machines.forEach(world::start);
  }

  void recordDamage() {
    examinedTable = replica.getSnapshot().getTable();
    isSuspect = true;
  }

  /** Returns whether the current table may be damaged. The page may belong to a later table. */
  boolean isSuspect() {
    if (examinedTable != null && !examinedTable.equals(replica.getSnapshot().getTable())) {
      if (examinedTable.isDamaged()) {
        counters.increment("damaged indexes repaired");
      }
      verifyTable();
    }
    return isSuspect;
  }

  /**
   * Returns whether the index is damaged, and the API would say so in answer to {@code failure}.
   */
  boolean explainsFailure(RuntimeException failure) {
    return isSuspect()
        && (failure instanceof HometreeException
                ? failure
                : replica.getSnapshot().getTable().diagnoseFailure(failure))
            instanceof HometreeException refusal
        && refusal.getCode() == ErrorCode.DAMAGED_DATA;
  }

  /** Sends a client's first request after the damage, which must not fail as an internal error. */
  private static void listTree(SimulatedProcess process) {
    RecordTable table = process.indexDamage.replica.getSnapshot().getTable();
    try {
      process.runBlockingTask(() -> new TreeWalk(process.tree.getView()));
    } catch (RuntimeException e) {
      // The API replaces a refusal with damaged_data only if a read has found the damage.
      boolean isReplacedRefusal =
          e instanceof HometreeException refusal
              && refusal.getCode().getHttpStatus() < 500
              && table.isDamaged();
      if (!isReplacedRefusal && !process.indexDamage.explainsFailure(e)) {
        throw new AssertionError(
            "listing the damaged index of " + process.machine + " failed: " + e, e);
      }
    }
  }

  private static List<SimulatedProcess> listSuspects(World world) {
    return world.getRunningProcesses().stream()
        .filter(process -> process.indexDamage.isSuspect())
        .toList();
  }

  private void verifyTable() {
    examinedTable = replica.getSnapshot().getTable();
    try {
      examinedTable.verifyPages(() -> {});
      isSuspect = examinedTable.isDamaged();
    } catch (DamagedIndexException e) {
      isSuspect = true;
    }
  }
}

package hometree.harness.simulation;

import hometree.harness.identity.Promise;
import java.util.Map;
import java.util.Set;

/** What a simulated household does. */
public enum Scenario {
  /** Devices write colliding records directly, and are cloned and wiped: P1 to P4. */
  RECORDS,
  /** People change files and annotate them, and the scanners write the records: also A1 to A4. */
  FILES,
  /** As {@link #FILES}, while drives change hosts, disks are swapped, and edits keep the mtime. */
  DISKS,
  /** As {@link #DISKS}, while disks stop answering. */
  BLOCKED_DISKS,
  /** As {@link #DISKS}, where half of the disks have generations in place of birth times. */
  GENERATIONS,
  /** The actions of {@link #FILES} without faults, once with equal clocks and once with skew. */
  CLOCKS,
  /** Phones send each edit to any member, and lose responses: it must count once. */
  PHONES;

  /**
   * Runs the simulation that {@code seed} determines and returns what it exercised.
   *
   * @throws AssertionError if an invariant is violated
   */
  public Map<String, Long> runSeed(long seed, Set<Promise> promises) {
    return switch (this) {
      case RECORDS -> Simulation.run(seed);
      case CLOCKS -> OtherClocksChangeNothing.runSeed(seed);
      case FILES, DISKS, BLOCKED_DISKS, GENERATIONS ->
          SimulatedHousehold.runScenario(seed, promises, this);
      case PHONES -> PhoneSimulation.runSeed(seed);
    };
  }
}

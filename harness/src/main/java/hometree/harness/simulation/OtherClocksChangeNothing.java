package hometree.harness.simulation;

import hometree.harness.InvariantViolation;
import hometree.harness.identity.SettledScenario;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The same actions leave the same tags on the same paths, whether or not the clocks agree. */
final class OtherClocksChangeNothing {
  private static final List<Duration> MAX_SKEWS =
      List.of(Duration.ofMinutes(1), Duration.ofHours(3), Duration.ofDays(400));

  private OtherClocksChangeNothing() {}

  static Map<String, Long> runSeed(long seed) {
    List<List<String>> expected = runActions(new World(seed), seed, 0);
    World world = new World(seed);
    long maxSkewMillis = MAX_SKEWS.get(Math.floorMod(seed, MAX_SKEWS.size())).toMillis();
    List<List<String>> actual = runActions(world, seed, maxSkewMillis);
    for (int index = 0; index < expected.size(); index++) {
      if (!actual.get(index).equals(expected.get(index))) {
        throw new InvariantViolation(
            "OtherClocksChangeNothing",
            "after action %d, only equal clocks give %s, and only skewed ones %s"
                .formatted(
                    index,
                    subtractLines(expected.get(index), actual.get(index)),
                    subtractLines(actual.get(index), expected.get(index))));
      }
      world.counters.add("tagged entries compared", expected.get(index).size());
    }
    return world.counters.getCounts();
  }

  private static List<List<String>> runActions(World world, long seed, long maxSkewMillis) {
    SplittableRandom random = new SplittableRandom(seed);
    SimulatedHousehold household = SimulatedHousehold.foundSettledHousehold(world, random.split());
    SplittableRandom clockRandom = random.split();
    for (Machine machine : world.machines) {
      machine.clockOffsetMillis = clockRandom.nextLong(-maxSkewMillis, maxSkewMillis + 1);
    }
    return new SettledScenario(household, random, world.counters).runActions();
  }

  private static List<String> subtractLines(List<String> lines, List<String> others) {
    return lines.stream().filter(line -> !others.contains(line)).toList();
  }
}

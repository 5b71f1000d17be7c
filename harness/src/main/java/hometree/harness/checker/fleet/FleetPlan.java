package hometree.harness.checker.fleet;

import hometree.harness.HarnessException;
import hometree.harness.checker.fleet.HouseholdPlan.Kind;
import hometree.harness.checker.load.Plan;
import hometree.harness.process.ResourceDemand;
import hometree.harness.workload.DeviceClass;
import hometree.harness.workload.DevicePlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The households of a run, which follow from its options.
 *
 * @param quietHousehold null in every part but the first
 * @param households the others, the largest first
 * @param householdCount the number of those in all parts
 */
record FleetPlan(
    @Nullable HouseholdPlan quietHousehold, List<HouseholdPlan> households, int householdCount) {
  static final int RELAY_COUNT = 3;
  static final int QUIET_DEVICE_COUNT = 3;

  private static final int DEVICES_PER_HEAVY_HOUSEHOLD = 150;
  private static final int LAPTOPS_PER_AWAY_LAPTOP = 3;
  private static final int ORDINARY_FILES_PER_DEVICE = 200;
  private static final int ORDINARY_BACKLOG_SIZE = 500;
  private static final int QUIET_FILE_COUNT = 10_000;
  private static final int QUIET_BACKLOG_SIZE = 1_000;
  private static final int NOTE_BYTES = 200;
  private static final ResourceDemand HARNESS = new ResourceDemand(1_000, 100);

  static FleetPlan create(FleetOptions options) {
    List<Integer> sizes =
        drawSizes(options.deviceCount - QUIET_DEVICE_COUNT, new Random(options.seed));
    int heavyCount = Math.max(1, options.deviceCount / DEVICES_PER_HEAVY_HOUSEHOLD);
    List<HouseholdPlan> households = new ArrayList<>();
    int laptopCount = 0;
    for (int size : sizes) {
      Set<Integer> awayLaptops = new HashSet<>();
      List<DeviceClass> classes = HouseholdPlan.listDeviceClasses(size);
      for (int index = 0; index < size; index++) {
        if (classes.get(index) == DeviceClass.LAPTOP
            && laptopCount++ % LAPTOPS_PER_AWAY_LAPTOP == 0) {
          awayLaptops.add(index);
        }
      }
      int number = households.size() + 1;
      boolean isHeavy = number <= heavyCount;
      households.add(
          new HouseholdPlan(
              number,
              isHeavy ? Kind.HEAVY : Kind.ORDINARY,
              planLoad(
                  options,
                  number,
                  size,
                  isHeavy ? options.backlogSize : size * ORDINARY_FILES_PER_DEVICE),
              Set.copyOf(awayLaptops),
              isHeavy ? options.backlogSize : ORDINARY_BACKLOG_SIZE,
              // The browsers are spread over all sizes of household.
              (number - 1) * options.browserCount % sizes.size() < options.browserCount));
    }
    return new FleetPlan(
        new HouseholdPlan(
            0,
            Kind.QUIET,
            planLoad(options, 0, QUIET_DEVICE_COUNT, QUIET_FILE_COUNT),
            Set.of(1),
            QUIET_BACKLOG_SIZE,
            false),
        List.copyOf(households),
        households.size());
  }

  /** As if a URL had leaked, the two smallest households hold the same tokens. */
  boolean sharesRelayUrls(HouseholdPlan household) {
    return household.number() >= householdCount - 1;
  }

  /**
   * Returns the households of one machine. Part 0 has only the quiet one and those that share URLs.
   * Each other part gets at least two, because {@link IsolationCheck} needs a stranger.
   */
  FleetPlan selectPart(int partIndex, int partCount) {
    if (householdCount < 2 * partCount) {
      throw new HarnessException(
          "%d households fill at most %d parts, but --parts is %d"
              .formatted(householdCount, householdCount / 2, partCount));
    }
    if (partIndex == 0) {
      return new FleetPlan(
          quietHousehold,
          households.stream().filter(this::sharesRelayUrls).toList(),
          householdCount);
    }
    Deque<HouseholdPlan> remaining =
        new ArrayDeque<>(households.stream().filter(other -> !sharesRelayUrls(other)).toList());
    List<List<HouseholdPlan>> parts = new ArrayList<>();
    while (parts.size() < partCount - 1) {
      parts.add(new ArrayList<>(List.of(remaining.removeFirst(), remaining.removeLast())));
    }
    Comparator<List<HouseholdPlan>> byDeviceCount =
        Comparator.comparingInt(
            part -> part.stream().mapToInt(HouseholdPlan::getDeviceCount).sum());
    remaining.forEach(household -> Collections.min(parts, byDeviceCount).add(household));
    return new FleetPlan(
        null,
        parts.get(partIndex - 1).stream()
            .sorted(Comparator.comparingInt(HouseholdPlan::number))
            .toList(),
        householdCount);
  }

  ResourceDemand estimateDemand() {
    ResourceDemand demand =
        HARNESS
            .add(ResourceDemand.RELAY.multiply(RELAY_COUNT))
            .add(ResourceDemand.DEVICE.multiply(QUIET_DEVICE_COUNT));
    for (HouseholdPlan household : households) {
      demand =
          demand
              .add(ResourceDemand.COMPACT_DEVICE.multiply(household.getDeviceCount()))
              .add(household.hasBrowser() ? ResourceDemand.BROWSER : ResourceDemand.NONE);
    }
    return demand;
  }

  private static Plan planLoad(FleetOptions options, int number, int size, int fileCount) {
    return new Plan(
        options.seed * 1_000 + number,
        size,
        options.seconds,
        fileCount,
        NOTE_BYTES,
        options.intervalFactor);
  }

  /** Returns sizes with the sum {@code total}: one as large as allowed, and mostly small ones. */
  private static List<Integer> drawSizes(int total, Random random) {
    int minSize = DevicePlan.MIN_DEVICE_COUNT;
    int maxSize = Math.clamp(total / 2, minSize + 1, DevicePlan.MAX_DEVICE_COUNT);
    List<Integer> sizes = new ArrayList<>();
    for (int remaining = total; remaining > 0; remaining -= sizes.getLast()) {
      double exponent = sizes.isEmpty() ? 1 : Math.pow(random.nextDouble(), 2);
      int size = (int) Math.round(minSize * Math.pow((double) maxSize / minSize, exponent));
      if (remaining - size < minSize) {
        size = remaining <= maxSize ? remaining : remaining - minSize;
      }
      sizes.add(size);
    }
    sizes.sort(Collections.reverseOrder());
    return sizes;
  }
}

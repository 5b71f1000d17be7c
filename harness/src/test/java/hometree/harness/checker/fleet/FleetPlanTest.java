package hometree.harness.checker.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.harness.workload.DeviceClass;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FleetPlanTest {
  @Test
  void householdsOfTwoToThirtyTwoAddUpToEverySize() {
    FleetOptions options = new FleetOptions();
    for (options.deviceCount = 8; options.deviceCount <= 600; options.deviceCount++) {
      options.seed = options.deviceCount;
      List<Integer> sizes =
          FleetPlan.create(options).households().stream()
              .map(HouseholdPlan::getDeviceCount)
              .toList();

      assertThat(sizes).hasSizeGreaterThan(1).allMatch(size -> size >= 2 && size <= 32);
      assertThat(sizes.stream().mapToInt(size -> size).sum() + FleetPlan.QUIET_DEVICE_COUNT)
          .isEqualTo(options.deviceCount);
    }
  }

  @Test
  void partsHoldEachHouseholdOnceAndAtLeastTwoEach() {
    FleetPlan plan = FleetPlan.create(new FleetOptions());
    for (int partCount : List.of(2, 9, 17, plan.householdCount() / 2)) {
      List<FleetPlan> parts =
          IntStream.range(0, partCount)
              .mapToObj(index -> plan.selectPart(index, partCount))
              .toList();

      assertThat(parts.stream().flatMap(part -> part.households().stream()))
          .containsExactlyInAnyOrderElementsOf(plan.households());
      assertThat(parts).allMatch(part -> part.households().size() >= 2);
      assertThat(parts).filteredOn(part -> part.quietHousehold() != null).hasSize(1);
    }
  }

  @Test
  void defaultFleetIsUnevenAndHasAThirdOfItsLaptopsAway() {
    FleetOptions options = new FleetOptions();
    List<HouseholdPlan> households = FleetPlan.create(options).households();
    int laptopCount =
        households.stream()
            .mapToInt(household ->
                Collections.frequency(
                    HouseholdPlan.listDeviceClasses(household.getDeviceCount()),
                    DeviceClass.LAPTOP))
            .sum();

    assertThat(households).extracting(HouseholdPlan::getDeviceCount).startsWith(32).endsWith(2);
    assertThat(households)
        .filteredOn(household -> household.kind() == HouseholdPlan.Kind.HEAVY)
        .hasSize(3);
    assertThat(households).filteredOn(HouseholdPlan::hasBrowser).hasSize(options.browserCount);
    assertThat(households.stream().mapToInt(household -> household.awayLaptops().size()).sum())
        .isEqualTo(Math.ceilDiv(laptopCount, 3));
  }
}

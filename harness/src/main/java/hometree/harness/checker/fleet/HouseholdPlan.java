package hometree.harness.checker.fleet;

import hometree.harness.checker.load.Plan;
import hometree.harness.workload.DeviceClass;
import hometree.harness.workload.DevicePlan;
import java.util.List;
import java.util.Set;

/**
 * One household of a fleet. Device 0 is its NAS, and device 1 a laptop.
 *
 * @param awayLaptops the indexes of the devices that reach the others only through relays
 * @param backlogSize the changes with which each laptop returns
 */
record HouseholdPlan(
    int number,
    Kind kind,
    Plan load,
    Set<Integer> awayLaptops,
    int backlogSize,
    boolean hasBrowser) {

  enum Kind {
    /** Has no load but the timed job of {@link QuietJob}. */
    QUIET,
    ORDINARY,
    /** Its laptops that are away also read large files without a pause. */
    HEAVY
  }

  String getName() {
    return "household-" + number;
  }

  int getDeviceCount() {
    return load.deviceCount();
  }

  static List<DeviceClass> listDeviceClasses(int deviceCount) {
    return DevicePlan.planHousehold(deviceCount, 0, 0).stream()
        .map(DevicePlan::deviceClass)
        .toList();
  }
}

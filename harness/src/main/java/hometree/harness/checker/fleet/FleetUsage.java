package hometree.harness.checker.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Json;
import hometree.harness.process.ProcessUsage;
import java.lang.management.ManagementFactory;
import java.util.List;

/** The resources that a fleet's processes use at one moment. */
final class FleetUsage {
  private FleetUsage() {}

  /** CPU times count since each process's start. Shared files are not part of the memory. */
  static ObjectNode measureUsage(List<FleetHousehold> households) {
    List<Long> deviceIds =
        households.stream()
            .flatMap(household -> household.members.stream())
            .filter(member -> member.process.isRunning())
            .map(member -> member.process.getProcessId())
            .toList();
    ObjectNode usage = Json.createObject();
    usage.set("devices", sumUsage(deviceIds));
    usage.set("harness", sumUsage(List.of(ProcessHandle.current().pid())));
    return usage.put(
        "load_average",
        Math.round(ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage()));
  }

  private static ObjectNode sumUsage(List<Long> processIds) {
    return Json.createObject()
        .put("processes", processIds.size())
        .put("threads", processIds.stream().mapToInt(ProcessUsage::readThreadCount).sum())
        .put(
            "anonymous_mib",
            processIds.stream()
                .mapToLong(id -> ProcessUsage.readMemoryMebibytes(id, "RssAnon"))
                .sum())
        .put(
            "cpu_seconds",
            processIds.stream().mapToLong(id -> ProcessUsage.readCpuTime(id).toMillis()).sum()
                / 1000);
  }
}

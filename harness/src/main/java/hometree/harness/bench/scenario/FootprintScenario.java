package hometree.harness.bench.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.Json;
import hometree.harness.Stopwatch;
import hometree.harness.bench.household.BenchContext;
import hometree.harness.bench.household.BenchHousehold;
import hometree.harness.client.DeviceStatus;
import hometree.harness.process.DeviceProcess;
import hometree.harness.process.ProcessUsage;
import java.time.Duration;

/** T11: a phone's memory and disk use, and its CPU time and traffic while the household is idle. */
final class FootprintScenario {
  private static final double SECONDS_PER_HOUR = 3_600;
  private static final int MAX_SETTLING_SECONDS = 120;

  /** Cursors retain a replaced index for up to 40 s, and a collection then frees it. */
  private static final int QUIET_SECONDS = 45;

  private static final int MAX_QUIET_CPU_MILLIS = 200;

  private FootprintScenario() {}

  static ObjectNode measurePhone(BenchContext context) {
    BenchHousehold household = context.getHousehold();
    DeviceProcess phone = household.getPhone().process();
    long processId = phone.getProcessId();
    Duration round = context.getSettings().toLoadDuration();
    Stopwatch settling = new Stopwatch();
    long peakDiskBytes = waitUntilSettled(phone);
    double settlingSeconds = settling.getSeconds();
    long initialBytes = sumPeerBytes(phone);
    Duration initialCpuTime = ProcessUsage.readCpuTime(processId);
    Stopwatch stopwatch = new Stopwatch();
    Concurrency.sleep(round.multipliedBy(context.getSettings().roundCount));
    double seconds = stopwatch.getSeconds();
    long cpuMillis = ProcessUsage.readCpuTime(processId).minus(initialCpuTime).toMillis();
    long idleBytes = sumPeerBytes(phone) - initialBytes;
    long fileCount = household.countExpectedFiles();
    long diskBytes = measureDiskBytes(phone);
    return Json.createObject()
        .put("file_count", fileCount)
        .put("peak_resident_mib", ProcessUsage.readMemoryMebibytes(processId, "VmHWM"))
        .put("resident_anonymous_mib", ProcessUsage.readMemoryMebibytes(processId, "RssAnon"))
        .put("resident_file_mib", ProcessUsage.readMemoryMebibytes(processId, "RssFile"))
        .put("disk_bytes_per_file", Rounds.computeRatio(diskBytes, fileCount))
        .put(
            "peak_disk_bytes_per_file",
            Rounds.computeRatio(Math.max(peakDiskBytes, diskBytes), fileCount))
        .put("settling_seconds", settlingSeconds)
        .put("idle_seconds", seconds)
        .put("idle_percent_of_core", Rounds.computeRatio(cpuMillis / 10.0, seconds))
        .put("idle_bytes_per_hour", Math.round(idleBytes / seconds * SECONDS_PER_HOUR));
  }

  /**
   * Waits for the compaction and compilation that earlier work triggered, which are not idle cost,
   * and returns the greatest disk use meanwhile.
   */
  private static long waitUntilSettled(DeviceProcess phone) {
    long peakDiskBytes = 0;
    int quietSeconds = 0;
    for (int second = 0; second < MAX_SETTLING_SECONDS && quietSeconds < QUIET_SECONDS; second++) {
      Duration initialCpuTime = ProcessUsage.readCpuTime(phone.getProcessId());
      Concurrency.sleep(Duration.ofSeconds(1));
      Duration cpuTime = ProcessUsage.readCpuTime(phone.getProcessId()).minus(initialCpuTime);
      quietSeconds = cpuTime.toMillis() < MAX_QUIET_CPU_MILLIS ? quietSeconds + 1 : 0;
      peakDiskBytes = Math.max(peakDiskBytes, measureDiskBytes(phone));
    }
    return peakDiskBytes;
  }

  static long measureDiskBytes(DeviceProcess device) {
    return Directories.measureBytes(device.getHomeDirectory())
        + ProcessUsage.measureUnlinkedMappedBytes(device.getProcessId());
  }

  private static long sumPeerBytes(DeviceProcess device) {
    DeviceStatus status = device.getClient().getStatus();
    return status.sumBytesSent() + status.sumBytesReceived();
  }
}

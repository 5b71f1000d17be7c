package hometree.harness.process;

import hometree.harness.Directories;
import hometree.harness.HarnessException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The resources of processes, as Linux reports them in {@code /proc}. */
public final class ProcessUsage {
  private ProcessUsage() {}

  /** Returns a size from {@code /proc/PID/status}, such as {@code VmHWM}, in mebibytes. */
  public static long readMemoryMebibytes(long processId, String field) {
    return Long.parseLong(readField(processId, "status", field).replace(" kB", "")) / 1024;
  }

  /** Returns the user and system time that the process has used. */
  public static Duration readCpuTime(long processId) {
    return ProcessHandle.of(processId)
        .flatMap(process -> process.info().totalCpuDuration())
        .orElseThrow(() -> new HarnessException("process " + processId + " has ended"));
  }

  /** Returns how long the living threads of the process have waited for a core, in total. */
  public static Duration readRunQueueTime(long processId) {
    long nanos = 0;
    for (Path task : Directories.listChildren(Path.of("/proc", Long.toString(processId), "task"))) {
      try {
        nanos += Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ", -1)[1]);
      } catch (IOException _) {
        // The thread has ended.
      }
    }
    return Duration.ofNanos(nanos);
  }

  public static int readThreadCount(long processId) {
    return Integer.parseInt(readField(processId, "status", "Threads"));
  }

  /** Returns how many bytes the process has read from disks, page faults included. */
  public static long readDiskReadBytes(long processId) {
    return Long.parseLong(readField(processId, "io", "read_bytes"));
  }

  /** Returns the numbers of the CPUs on which this process may run. */
  public static List<Integer> listAllowedCpus() {
    String ranges = readField(ProcessHandle.current().pid(), "status", "Cpus_allowed_list");
    return Arrays.stream(ranges.split(","))
        .map(range -> Arrays.stream(range.split("-")).map(Integer::valueOf).toList())
        .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).boxed())
        .toList();
  }

  /** Returns the size of the mappings of deleted files, which take disk space without a name. */
  public static long measureUnlinkedMappedBytes(long processId) {
    return readLines(processId, "maps").stream()
        .filter(line -> line.endsWith(" (deleted)"))
        .filter(line -> line.contains(" rw-s ") || line.endsWith(".page (deleted)"))
        .map(line -> line.split("[- ]", 3))
        .mapToLong(fields -> Long.parseLong(fields[1], 16) - Long.parseLong(fields[0], 16))
        .sum();
  }

  private static String readField(long processId, String fileName, String field) {
    return readLines(processId, fileName).stream()
        .filter(line -> line.startsWith(field + ":"))
        .map(line -> line.substring(field.length() + 1).strip())
        .findFirst()
        .orElseThrow(() -> new HarnessException("process " + processId + " has no " + field));
  }

  private static List<String> readLines(long processId, String fileName) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(processId), fileName));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

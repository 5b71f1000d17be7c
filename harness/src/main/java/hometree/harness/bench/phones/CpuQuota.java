package hometree.harness.bench.phones;

import hometree.harness.HarnessException;
import hometree.harness.process.ChildProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Limits the CPU time of a group of processes, in a child of this process's version 1 cgroup. */
final class CpuQuota {
  private static final int PERIOD_MICROS = 20_000;

  private final Path cgroup;

  CpuQuota() throws IOException {
    Path parent =
        Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
            .map(line -> line.split(":", 3))
            .filter(fields -> List.of(fields[1].split(",", -1)).contains("cpu"))
            .map(fields -> Path.of("/sys/fs/cgroup/cpu", fields[2]))
            .filter(Files::isWritable)
            .findAny()
            .orElseThrow(
                () -> new HarnessException("a CPU quota needs a writable version 1 cpu cgroup"));
    cgroup = Files.createTempDirectory(parent, "hometree-");
    ChildProcesses.runAtExit(() -> cgroup.toFile().delete());
    Files.writeString(cgroup.resolve("cpu.cfs_period_us"), Integer.toString(PERIOD_MICROS));
  }

  /** Returns a shell command by which a process enters the group. */
  String formatEntryCommand() {
    return "echo $$ >" + cgroup.resolve("cgroup.procs");
  }

  /** {@code percent} is of one core; 0 removes the limit. */
  void setLimit(int percent) {
    try {
      Files.writeString(
          cgroup.resolve("cpu.cfs_quota_us"),
          Integer.toString(percent == 0 ? -1 : PERIOD_MICROS * percent / 100));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the total length of the periods in which the group has used up its quota. */
  long readThrottledMillis() {
    try {
      return Files.readAllLines(cgroup.resolve("cpu.stat")).stream()
          .filter(line -> line.startsWith("nr_throttled "))
          .mapToLong(line -> Long.parseLong(line.split(" ", 2)[1]) * PERIOD_MICROS / 1000)
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<ProcessHandle> listProcesses() {
    try {
      return Files.readAllLines(cgroup.resolve("cgroup.procs")).stream()
          .flatMap(line -> ProcessHandle.of(Long.parseLong(line)).stream())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

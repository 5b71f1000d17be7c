package hometree.harness.checker.fleet;

import hometree.harness.process.ChildProcesses;
import hometree.harness.process.ProcessUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Real households share relays and no processors, so the relays and the quiet household get cores
 * of their own. On a machine with few cores, all three lists are equal.
 */
record CoreShares(List<Integer> relays, List<Integer> quietHousehold, List<Integer> others) {
  private static final int RESERVED_CORE_COUNT = 3;

  static CoreShares divideCores() {
    List<Integer> cores = ProcessUsage.listAllowedCpus();
    return cores.size() < 4 * RESERVED_CORE_COUNT
        ? new CoreShares(cores, cores, cores)
        : new CoreShares(
            cores.subList(0, RESERVED_CORE_COUNT),
            cores.subList(RESERVED_CORE_COUNT, 2 * RESERVED_CORE_COUNT),
            cores.subList(2 * RESERVED_CORE_COUNT, cores.size()));
  }

  /** Returns the command prefix that confines a program to {@code cores}. */
  static List<String> createPrefix(List<Integer> cores) {
    return List.of("taskset", "--cpu-list", formatCores(cores));
  }

  /** Confines this process, and so its later children, to {@link #others}. */
  void confineProcess() {
    runTaskset("-acp", others, Long.toString(ProcessHandle.current().pid()));
  }

  /** Confines the calling platform thread to {@link #quietHousehold}. */
  void confineQuietThread() {
    try {
      Path task = Files.readSymbolicLink(Path.of("/proc/thread-self"));
      runTaskset("-cp", quietHousehold, String.valueOf(task.getFileName()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void runTaskset(String flags, List<Integer> cores, String taskId) {
    ChildProcesses.runCommand(new ProcessBuilder("taskset", flags, formatCores(cores), taskId))
        .requireSuccess();
  }

  private static String formatCores(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}

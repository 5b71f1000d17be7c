package hometree.harness.process;

import com.sun.management.OperatingSystemMXBean;
import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The memory and process IDs that this machine has left. A run that exhausts either would hang, and
 * take other programs with it.
 */
public record MachineCapacity(long mebibytes, long threadCount) {
  /** What a run leaves to other programs. */
  private static final ResourceDemand RESERVE = new ResourceDemand(512, 500);

  private static final Duration WATCHDOG_INTERVAL = Duration.ofMillis(250);
  private static final Path MEMORY_FILE = Path.of("/proc/meminfo");
  private static final List<Path> CGROUP_DIRECTORIES =
      List.of(Path.of("/sys/fs/cgroup"), Path.of("/sys/fs/cgroup/pids"));

  /** Throws unless {@code demand} fits; the message names it {@code subject}. */
  public static void requireCapacity(ResourceDemand demand, String subject) {
    Optional<String> shortage = readCapacity().findShortage(demand);
    if (shortage.isPresent()) {
      throw new HarnessException(
          "cannot start %s: %s; choose a smaller size".formatted(subject, shortage.get()));
    }
  }

  /** Exits, which kills all children, as soon as less than the reserve is left. */
  public static void startWatchdog() {
    Thread.ofPlatform().daemon().name("capacity-watchdog").start(MachineCapacity::watchCapacity);
  }

  /** Returns which resource is too small for {@code demand} and the reserve, if any. */
  Optional<String> findShortage(ResourceDemand demand) {
    ResourceDemand required = demand.add(RESERVE);
    if (required.mebibytes() > mebibytes) {
      return Optional.of(
          "about %,d MB of memory are needed, and %,d are available"
              .formatted(required.mebibytes(), mebibytes));
    }
    if (required.threadCount() > threadCount) {
      return Optional.of(
          "about %,d process IDs are needed, one for each thread, and %,d are free (see kernel.pid_max)"
              .formatted(required.threadCount(), threadCount));
    }
    return Optional.empty();
  }

  /** The JVM knows a container's limit, but only Linux knows how much cache it can reclaim. */
  public static MachineCapacity readCapacity() {
    long totalMebibytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    if (!Files.exists(MEMORY_FILE)) {
      return new MachineCapacity(totalMebibytes / 2, Long.MAX_VALUE);
    }
    long mebibytes =
        readText(MEMORY_FILE)
            .lines()
            .filter(line -> line.startsWith("MemAvailable:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
            .reduce(totalMebibytes, Math::min);
    return new MachineCapacity(mebibytes, countFreeProcessIds());
  }

  private static void watchCapacity() {
    Optional<String> shortage = Optional.empty();
    while (shortage.isEmpty()) {
      Concurrency.sleep(WATCHDOG_INTERVAL);
      shortage = readCapacity().findShortage(ResourceDemand.NONE);
    }
    System.err.println("hometree: stopping all devices to protect this machine: " + shortage.get());
    System.exit(1);
  }

  private static long countFreeProcessIds() {
    long usedCount = Long.parseLong(readText(Path.of("/proc/loadavg")).split("[ /]", -1)[4]);
    LongStream kernelCounts =
        Stream.of("pid_max", "threads-max")
            .mapToLong(name -> readLimit(Path.of("/proc/sys/kernel", name)) - usedCount);
    LongStream cgroupCounts =
        CGROUP_DIRECTORIES.stream()
            .filter(directory -> Files.exists(directory.resolve("pids.max")))
            .mapToLong(directory ->
                readLimit(directory.resolve("pids.max"))
                    - readLimit(directory.resolve("pids.current")));
    return LongStream.concat(kernelCounts, cgroupCounts).min().orElseThrow();
  }

  private static long readLimit(Path file) {
    String text = readText(file).strip();
    return text.equals("max") ? Long.MAX_VALUE : Long.parseLong(text);
  }

  private static String readText(Path file) {
    // A sysctl answers only the first read, so it must not start with a single byte.
    try (Stream<String> lines = Files.lines(file)) {
      return String.join("\n", lines.toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

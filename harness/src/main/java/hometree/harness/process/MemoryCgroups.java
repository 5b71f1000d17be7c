package hometree.harness.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Caps a device's memory, page cache included, in a child of this process's version 1 cgroup. */
public final class MemoryCgroups {
  private static final @Nullable Path PARENT = findWritableCgroup();

  private MemoryCgroups() {}

  public static boolean isAvailable() {
    return PARENT != null;
  }

  /** Returns a command prefix that enters a new cgroup; empty unless {@link #isAvailable}. */
  public static List<String> createCommandPrefix(int limitMebibytes) {
    if (PARENT == null) {
      return List.of();
    }
    try {
      Path cgroup = Files.createTempDirectory(PARENT, "hometree-");
      ChildProcesses.runAtExit(() -> cgroup.toFile().delete());
      Files.writeString(cgroup.resolve("memory.limit_in_bytes"), limitMebibytes + "M");
      return List.of(
          "sh", "-c", "echo $$ >\"$0\" && exec \"$@\"", cgroup.resolve("cgroup.procs").toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable Path findWritableCgroup() {
    try {
      return Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
          .map(line -> line.split(":", 3))
          .filter(fields -> fields[1].equals("memory"))
          .map(fields -> Path.of("/sys/fs/cgroup/memory", fields[2]))
          .filter(Files::isWritable)
          .findAny()
          .orElse(null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package hometree.harness.process;

import hometree.harness.Concurrency;
import hometree.harness.HarnessException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A running {@code hometree mount}. */
public final class MountProcess implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Path mountPoint;
  private final Process process;

  /** Returns as soon as {@code mountPoint} shows the tree. */
  public MountProcess(DeviceProcess device, Path mountPoint) {
    this.mountPoint = mountPoint;
    process =
        ChildProcesses.startProcess(
            device
                .buildCommand(List.of("mount", mountPoint.toString()))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(device.getLogFile().toFile())));
    Concurrency.waitUntil(
        "the mount at " + mountPoint, TIMEOUT, () -> Files.exists(mountPoint.resolve("Devices")));
  }

  public String getLocalPath(String treePath) {
    return mountPoint + treePath;
  }

  @Override
  public void close() {
    process.destroy();
    if (!ChildProcesses.waitForExit(process, TIMEOUT)) {
      throw new HarnessException("the mount at " + mountPoint + " ignored SIGTERM for " + TIMEOUT);
    }
  }
}

package hometree.harness.checker;

import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.checker.load.Plan;
import hometree.harness.process.DeviceProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A further, empty volume of one device, on a mergerfs mount whose daemon can be stopped. */
final class BlockedMount implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final DeviceProcess device;
  private final Path mountPoint;
  private final Process daemon;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  BlockedMount(DeviceProcess device) {
    this.device = device;
    Path branch = Directories.createRecursively(device.getHomeDirectory().resolveSibling("branch"));
    Directories.createRecursively(branch.resolve("share"));
    mountPoint = Directories.createRecursively(branch.resolveSibling("blocking"));
    daemon =
        startProgram(
            "mergerfs", "-f", "-o", "minfreespace=1M", branch.toString(), mountPoint.toString());
  }

  /** Adds the volume, stops the daemon, and waits until the device has noticed that. */
  void addAndBlockVolume() {
    Path root = mountPoint.resolve("share");
    Concurrency.waitUntil("mergerfs to mount " + mountPoint, TIMEOUT, () -> Files.exists(root));
    device.getClient().addVolume(root, Plan.BLOCKED_VOLUME_NAME);
    device.waitUntilScanned(TIMEOUT);
    signalDaemon("-STOP");
    var _ = timer.scheduleWithFixedDelay(this::allowExit, 0, 50, TimeUnit.MILLISECONDS);
    Concurrency.waitUntil(
        device + " to report its blocked disk",
        TIMEOUT,
        () -> device.getClient().sendGet("/v1/status").getText().contains("does not answer"));
  }

  @Override
  public void close() {
    timer.close();
    daemon.destroyForcibly().onExit().join();
    runProgram("fusermount3", "-uz", mountPoint.toString());
  }

  /** A process that has a file open on the mount exits only once the daemon answers its flush. */
  private void allowExit() {
    device
        .findExitingProcess()
        .ifPresent(process -> {
          signalDaemon("-CONT");
          process.onExit().join();
          signalDaemon("-STOP");
        });
  }

  private void signalDaemon(String signal) {
    runProgram("kill", signal, Long.toString(daemon.pid()));
  }

  private static void runProgram(String... command) {
    int status = startProgram(command).onExit().join().exitValue();
    if (status != 0) {
      throw new HarnessException(String.join(" ", command) + " exited with status " + status);
    }
  }

  private static Process startProgram(String... command) {
    try {
      return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package hometree.harness.process;

import hometree.harness.Concurrency;
import hometree.harness.Directories;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One {@code hometree relay serve} on loopback, which keeps its port across restarts. */
public final class RelayProcess {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  /** Supplies the command line, the home directory and the log; its own process never runs. */
  private final DeviceProcess launcher;

  private final String address;
  private @Nullable Process process;

  /** Uses {@code directory} for the relay's home and log. Starts nothing. */
  public RelayProcess(DeviceSpec spec, Path directory) {
    this(
        spec,
        directory,
        PeerPorts.loadOrAssignPort(Directories.createRecursively(directory).resolve("peer-port")));
  }

  public RelayProcess(DeviceSpec spec, Path directory, int port) {
    launcher = new DeviceProcess(spec, directory);
    address = spec.peerHost() + ":" + port;
  }

  public String getAddress() {
    return address;
  }

  public Path getHomeDirectory() {
    return launcher.getHomeDirectory();
  }

  public int getPort() {
    return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
  }

  /** Returns the URL for one more household. */
  public String inviteHousehold() {
    return launcher
        .runCommand("relay", "invite", "--address", address)
        .requireSuccess()
        .stdout()
        .strip();
  }

  /** Starts the relay with further {@code arguments}, and returns its process once it listens. */
  public Process start(String... arguments) {
    ProcessBuilder command = launcher.buildCommand(List.of("relay", "serve", "--listen", address));
    command.command().addAll(List.of(arguments));
    Process started =
        ChildProcesses.startProcess(
            command
                .redirectErrorStream(true)
                .redirectOutput(Redirect.to(launcher.getLogFile().toFile())));
    process = started;
    Concurrency.waitUntil(
        () -> "relay " + address + " to listen: " + launcher.readLogTail(),
        START_TIMEOUT,
        Duration.ofMillis(20),
        () -> launcher.readLogTail().contains("is running"));
    return started;
  }

  /** Sends SIGKILL, if the relay runs, and waits for the process to end. */
  public void kill() {
    if (process != null) {
      ChildProcesses.killProcess(process);
    }
  }
}

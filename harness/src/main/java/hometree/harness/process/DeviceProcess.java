package hometree.harness.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import hometree.harness.Concurrency;
import hometree.harness.Directories;
import hometree.harness.HarnessException;
import hometree.harness.Json;
import hometree.harness.client.ApiClient;
import hometree.harness.client.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One device: its state directory and, while it runs, its {@code serve} process.
 *
 * <p>One thread at a time may change the process state; the client is usable from any thread. To
 * cut a device off without stopping it, use {@link ApiClient#pauseSync}.
 */
public final class DeviceProcess {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(5);
  private static final int LOG_TAIL_LENGTH = 4_000;

  private final DeviceSpec spec;
  private boolean usesDiscovery;
  private final Path directory;
  private final int peerPort;
  private final ApiClient client = new ApiClient(this::getEndpoint);
  private final ApiClient timingClient = client.withSocketPool();
  private volatile @Nullable Process process;
  private volatile @Nullable Endpoint endpoint;

  /** Uses {@code directory} for the state directory and the log. Starts nothing. */
  public DeviceProcess(DeviceSpec spec, Path directory) {
    this(
        spec,
        directory,
        PeerPorts.loadOrAssignPort(Directories.createRecursively(directory).resolve("peer-port")));
  }

  public DeviceProcess(DeviceSpec spec, Path directory, int peerPort) {
    this.spec = spec;
    this.directory = Directories.createRecursively(directory.toAbsolutePath());
    this.peerPort = peerPort;
  }

  public String getName() {
    return spec.name();
  }

  public ApiClient getClient() {
    return client;
  }

  /** Returns the client for requests that are timed or very numerous. */
  public ApiClient getTimingClient() {
    return timingClient;
  }

  /** Returns the state directory, which is passed as {@code --home}. */
  public Path getHomeDirectory() {
    return directory.resolve("home");
  }

  /** Returns the file that receives the output of every {@code serve} process of this device. */
  public Path getLogFile() {
    return directory.resolve("serve.log");
  }

  /** Fails like a refused connection while the device is down: its port may have a new owner. */
  private Endpoint getEndpoint() {
    boolean running = isRunning();
    Endpoint current = endpoint;
    if (!running || current == null) {
      throw new UncheckedIOException(
          new ConnectException("device " + getName() + " is not running"));
    }
    return current;
  }

  public boolean isRunning() {
    Process current = process;
    return current != null && current.isAlive();
  }

  public long getProcessId() {
    Process current = process;
    if (current == null || !current.isAlive()) {
      throw new HarnessException("device " + getName() + " is not running: " + readLogTail());
    }
    return current.pid();
  }

  /** Runs {@code ./hometree arguments --home HOME} to its end. */
  public CommandResult runCommand(String... arguments) {
    return ChildProcesses.runCommand(buildCommand(List.of(arguments)));
  }

  /** Returns {@code ./hometree arguments --home HOME}, for {@link ChildProcesses#startProcess}. */
  public ProcessBuilder buildCommand(List<String> arguments) {
    List<String> allArguments = new ArrayList<>(arguments);
    allArguments.addAll(List.of("--home", getHomeDirectory().toString()));
    return ProductLauncher.buildCommand(spec, allArguments);
  }

  /** Turns multicast discovery on from the next start. The network must be private. */
  public void enableDiscovery() {
    usesDiscovery = true;
  }

  /** Starts {@code serve} and returns once the API listens. The device may still be recovering. */
  public void start() {
    start(0);
  }

  /** As {@link #start()}, with the API on {@code apiPort}. */
  public void start(int apiPort) {
    if (isRunning()) {
      throw new HarnessException("device " + getName() + " is already running");
    }
    endpoint = null;
    Path endpointFile = getHomeDirectory().resolve("api.json");
    Directories.deleteRecursively(endpointFile);
    List<String> arguments =
        new ArrayList<>(usesDiscovery ? List.of("serve") : List.of("serve", "--no-discovery"));
    arguments.addAll(List.of("--api", spec.apiHost() + ":" + apiPort));
    arguments.addAll(List.of("--listen", spec.peerHost() + ":" + peerPort));
    arguments.addAll(spec.serveArguments());
    Process started =
        ChildProcesses.startProcess(
            buildCommand(arguments)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile().toFile())));
    process = started;
    Concurrency.waitUntil(
        () -> endpointFile + ": " + readLogTail(),
        START_TIMEOUT,
        START_POLL_INTERVAL,
        () -> endpointFile.toFile().length() > 0 || !started.isAlive());
    if (!started.isAlive()) {
      throw new HarnessException("device " + getName() + " exited at start: " + readLogTail());
    }
    endpoint = Json.decode(readFile(endpointFile), Endpoint.class);
  }

  /** Waits until the device reports the state {@code ready}. */
  public void waitUntilReady() {
    Concurrency.waitUntil(
        getName() + " to be ready", START_TIMEOUT, () -> client.getStatus().isReady());
  }

  /** Waits until no scan or capture-date pass runs on this device. */
  public void waitUntilScanned(Duration timeout) {
    Concurrency.waitUntil(
        getName() + " to finish scanning", timeout, () -> !client.getStatus().scanning());
  }

  /** Sends SIGTERM, if the device runs, and waits for a clean exit. */
  public void stop() {
    Process current = process;
    if (current != null) {
      current.destroy();
      if (!ChildProcesses.waitForExit(current, STOP_TIMEOUT)) {
        kill();
        throw new HarnessException("device " + getName() + " ignored SIGTERM for " + STOP_TIMEOUT);
      }
    }
  }

  /** Sends SIGKILL, if the device runs, and waits for the process to end. */
  public void kill() {
    Process current = process;
    if (current != null) {
      ChildProcesses.killProcess(current);
    }
  }

  /** Returns the process if its program has ended, but the kernel has not closed its files yet. */
  public Optional<Process> findExitingProcess() {
    return Optional.ofNullable(process)
        .filter(current -> current.isAlive() && current.info().command().isEmpty());
  }

  /** Stops the device cleanly and starts it again. */
  public void restart() {
    stop();
    start();
  }

  /** Sends SIGSTOP: the connections stay open and nothing answers. */
  public void freeze() {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void unfreeze() {
    sendSignal("CONT");
  }

  /** Kills the device and deletes its state; {@link LocalHousehold#joinDevice} enrols it again. */
  public void wipeState() {
    kill();
    Directories.deleteRecursively(getHomeDirectory());
  }

  /** Copies the state directory of a stopped or frozen device to a new {@code backupDirectory}. */
  public void backUpState(Path backupDirectory) {
    Directories.copyRecursively(getHomeDirectory(), backupDirectory);
  }

  /** Kills the device and replaces its state with a copy of {@code backupDirectory}. */
  public void restoreState(Path backupDirectory) {
    wipeState();
    Directories.copyRecursively(backupDirectory, getHomeDirectory());
  }

  /** Returns the end of the log, for failure messages. */
  public String readLogTail() {
    String log = Files.exists(getLogFile()) ? new String(readFile(getLogFile()), UTF_8) : "";
    return log.substring(Math.max(0, log.length() - LOG_TAIL_LENGTH)).strip();
  }

  @Override
  public String toString() {
    return getName();
  }

  private void sendSignal(String signal) {
    ChildProcesses.runCommand(
            new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + getProcessId()))
        .requireSuccess();
  }

  private static byte[] readFile(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package hometree.platform.windows;

import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.platform.Programs;
import hometree.platform.UserService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A batch file in the user's Startup directory on Windows, which needs no administrator. */
public final class StartupService implements UserService {
  /** Makes the launcher start the JVM without a console, and the JVM create the stop event. */
  static final String SERVICE_VARIABLE = "HOMETREE_SERVICE";

  private static final String FILE_NAME = "hometree-service.cmd";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Path startupDirectory;
  private final String userProfile;

  public StartupService(Path startupDirectory, String userProfile) {
    this.userProfile = userProfile;
    this.startupDirectory = startupDirectory;
  }

  /**
   * Starts {@code program} as the service would, without a console, from a temporary definition.
   */
  static CompletableFuture<Integer> startOnce(String program, List<String> arguments)
      throws IOException {
    Path directory = Files.createTempDirectory("hometree");
    StartupService service = new StartupService(directory, System.getProperty("user.home"));
    service.writeDefinition(program, arguments, Map.of());
    directory.toFile().deleteOnExit();
    service.getDefinitionFile().toFile().deleteOnExit();
    return service.runDefinition();
  }

  @Override
  public Path getDefinitionFile() {
    return startupDirectory.resolve(FILE_NAME);
  }

  @Override
  public void writeDefinition(String program, List<String> arguments, Map<String, String> variables)
      throws IOException {
    // cmd.exe decodes each line in the code page that is current when it reaches that line.
    List<String> lines =
        new ArrayList<>(
            List.of("@echo off", "setlocal DisableDelayedExpansion", "chcp 65001 >nul"));
    variables.forEach((name, value) -> lines.add("set " + quoteValue(name + "=" + value)));
    lines.add("set " + quoteValue(SERVICE_VARIABLE + "=1"));
    lines.add(
        Stream.concat(Stream.of(program), arguments.stream())
            // The JVM would take a backslash before the closing quote as an escape.
            .map(word -> quoteValue(word.replaceFirst("(\\\\+)\\z", "$1$1")))
            .collect(Collectors.joining(" ")));
    Files.createDirectories(startupDirectory);
    Files.writeString(getDefinitionFile(), String.join("\r\n", lines) + "\r\n");
  }

  @Override
  public void startService() throws IOException, InterruptedException {
    stopService();
    var _ = runDefinition();
    waitForState(true, "did not start: run " + getDefinitionFile() + " in a terminal to see why");
  }

  @Override
  public void requireRunning() {
    if (!StopEvent.isCreated()) {
      throw UserService.createExitFailure("run \"hometree serve\" to see why");
    }
  }

  @Override
  public void removeService() throws IOException, InterruptedException {
    stopService();
    Files.delete(getDefinitionFile());
  }

  private CompletableFuture<Integer> runDefinition() throws IOException {
    // A relative name keeps the user's directories off the command line that cmd.exe parses.
    return Programs.startInBackground(
        new ProcessBuilder(System.getenv("ComSpec"), "/d", "/c", ".\\" + FILE_NAME)
            .directory(startupDirectory.toFile()));
  }

  private static void stopService() throws InterruptedException {
    StopEvent.setEvent();
    waitForState(false, "did not stop: end javaw.exe in the Task Manager");
  }

  private static void waitForState(boolean isRunning, String timeoutMessage)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (StopEvent.isCreated() != isRunning) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new HometreeException(ErrorCode.INVALID_REQUEST, "the service " + timeoutMessage);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private String quoteValue(String value) {
    if (value.chars().anyMatch(character -> character == '"' || character < ' ')) {
      throw new HometreeException(
          ErrorCode.INVALID_REQUEST,
          "a batch file cannot pass on the quotes or control characters in "
              + value
              + ": remove them");
    }
    // The variable keeps the user's name, which may not be ASCII, independent of the code page.
    return '"' + value.replace("%", "%%").replace(userProfile + "\\", "%USERPROFILE%\\") + '"';
  }
}

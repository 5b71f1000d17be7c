package hometree.cli.command;

import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.node.StateLock;
import hometree.platform.UserService;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Starts {@code serve} in the background, as the login service or once, and waits until it answers.
 */
final class DeviceStarter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A JVM that has not locked the state directory by then has failed. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(60);

  private final CommandContext context;
  private final List<String> arguments = new ArrayList<>();

  DeviceStarter(CommandContext context, List<String> serveOptions) {
    this.context = context;
    arguments.addAll(List.of("serve", "--home", context.getHome().toString()));
    arguments.addAll(serveOptions);
    // A mistyped option is reported now, and not by a unit that fails at every login.
    Main.createCommandLine(new CommandContext(context.getTerminal(), Map.of()))
        .parseArgs(arguments.toArray(String[]::new));
  }

  UserService getService() {
    return context.getPlatform().getUserService(context.getEnvironment());
  }

  void writeServiceDefinition() throws IOException {
    Map<String, String> variables = new LinkedHashMap<>();
    for (String name : List.of("JAVA_HOME", "HOMETREE_JAVA_OPTS")) {
      String value = context.getEnvironment().findVariable(name);
      if (value != null) {
        variables.put(name, value);
      }
    }
    getService().writeDefinition(getLauncher(), arguments, variables);
  }

  void startService() throws IOException, InterruptedException {
    UserService service = getService();
    service.startService();
    while (!isServing()) {
      Thread.sleep(POLL_INTERVAL);
      service.requireRunning();
    }
  }

  /** Returns once the device answers, and starts it unless it is running or starting. */
  void ensureRunning() throws IOException, InterruptedException {
    if (isServing()) {
      return;
    }
    CompletableFuture<Integer> exitStatus =
        isLocked() ? CompletableFuture.completedFuture(1) : startProcess();
    long deadlineNanos = System.nanoTime() + LOCK_TIMEOUT.toNanos();
    while (!isServing()) {
      // A probe of the lock could make the new process fail, so it waits for a sign of failure.
      if ((exitStatus.getNow(0) != 0 || System.nanoTime() - deadlineNanos > 0) && !isLocked()) {
        throw new CommandException("the device did not start: run \"hometree serve\" to see why");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * A second process beside an installed service would lack its options, and keep it from starting.
   */
  private CompletableFuture<Integer> startProcess() throws IOException, InterruptedException {
    if (hasOwnService()) {
      startService();
      return new CompletableFuture<>();
    }
    return context.getPlatform().startDetached(getLauncher(), arguments);
  }

  private boolean hasOwnService() throws IOException {
    if (!Files.exists(getService().getDefinitionFile())) {
      return false;
    }
    String definition =
        Files.readString(getService().getDefinitionFile())
            .replace("%USERPROFILE%", System.getProperty("user.home"));
    // A unit and a batch file quote each argument, and a property list puts it in an element.
    return definition.contains('"' + context.getHome().toString() + '"')
        || definition.contains(">" + context.getHome() + "<");
  }

  private boolean isServing() {
    try {
      context.getClient().sendRequest(ApiRequest.get("/v1/status"));
      return true;
    } catch (CommandException _) {
      return false;
    }
  }

  private boolean isLocked() throws IOException {
    try (@Nullable StateLock lock = StateLock.tryAcquire(context.getHome())) {
      return lock == null;
    }
  }

  String getLauncher() {
    String launcher = context.getEnvironment().findVariable("HOMETREE_LAUNCHER");
    if (launcher == null) {
      throw new CommandException(
          "HOMETREE_LAUNCHER is not set: run this command through the \"hometree\" script");
    }
    return launcher;
  }
}

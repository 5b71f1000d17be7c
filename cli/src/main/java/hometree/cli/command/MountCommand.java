package hometree.cli.command;

import hometree.cli.client.ApiClient;
import hometree.cli.client.ApiMountSource;
import hometree.cli.output.CommandException;
import hometree.cli.output.Logging;
import hometree.model.ErrorCode;
import hometree.mount.Mount;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "mount",
    description = "Show the tree as a read-only file system until interrupted.")
final class MountCommand implements Callable<Integer> {
  private static final Duration UNMOUNT_POLL_INTERVAL = Duration.ofSeconds(1);

  @Parameters(paramLabel = "DIR", description = "An empty or new directory.")
  String directory = "";

  private final CommandContext context;

  MountCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public Integer call() throws Exception {
    Logging.logToConsole(Level.INFO);
    Path mountPoint = context.parseLocalPath(directory);
    ApiClient client = context.getClient();
    reportDeviceState(client);
    try (ShutdownSignal shutdownSignal = new ShutdownSignal();
        Mount mount = context.getPlatform().mountTree(new ApiMountSource(client), mountPoint)) {
      context.getTerminal().printNotice("Mounted at " + mountPoint + ". Unmount it with Ctrl-C.");
      String savedToken = null;
      for (boolean isSignalled = false; !isSignalled && mount.isMounted(); ) {
        isSignalled = shutdownSignal.awaitSignal(UNMOUNT_POLL_INTERVAL);
        // After a signal, the process ends before this command has returned.
        String token = client.getSessionToken();
        if (!Objects.equals(token, savedToken)) {
          context.saveSession();
          savedToken = token;
        }
      }
    }
    return 0;
  }

  /** A mount can only answer {@code EIO}, so the cause is printed before it starts. */
  private void reportDeviceState(ApiClient client) {
    try {
      client.statEntry("/");
    } catch (CommandException e) {
      if (!e.hasCode(ErrorCode.REPLICA_BEHIND)) {
        throw e;
      }
      context.getTerminal().printNotice("The mount is unreadable for now: " + e.getMessage());
    }
  }
}

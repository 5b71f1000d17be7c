package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.api.SetupServer;
import hometree.api.desktop.DesktopEndpoints;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.cli.output.Logging;
import hometree.node.StateDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "open",
    description =
        "Open the web page in a browser, signed in, or a file in its program. Sets up or starts the device if necessary.")
final class OpenCommand implements Callable<Integer> {
  private static final long SETUP_TIMEOUT_MINUTES = 60;

  @Parameters(
      arity = "0..1",
      paramLabel = "PATH",
      description = "A file in the tree. One of another device opens as a read-only copy.")
  @Nullable String path;

  @Option(names = "--reveal", description = "Show PATH in the file manager.")
  boolean reveals;

  @Option(
      names = "--no-browser",
      description = "Only print the single-use address, or the disk path of PATH.")
  boolean browserDisabled;

  @Option(
      names = "--serve-option",
      paramLabel = "OPTION",
      description =
          "An option of \"serve\", such as --serve-option=--no-discovery, if this starts the device. Repeatable.")
  List<String> serveOptions = new ArrayList<>();

  private final CommandContext context;

  OpenCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (path != null) {
      openEntry(path);
    } else if (reveals) {
      throw CommandException.ofUsage("--reveal needs a PATH");
    } else if (!context.isJson() && !StateDirectory.isInitialized(context.getHome())) {
      runSetup();
    } else {
      // A script that asks for the address is told that the device is stopped.
      if (!browserDisabled && !context.isJson()) {
        new DeviceStarter(context, serveOptions).ensureRunning();
      }
      JsonNode login = context.getClient().sendRequest(ApiRequest.post("/v1/login-codes"));
      context.printResult(login, login.path("url").asText());
      openBrowser(login.path("url").asText());
    }
    return 0;
  }

  /** This process starts the program, because the device may run outside the desktop's session. */
  private void openEntry(String treePath) {
    JsonNode result =
        context
            .getClient()
            .sendRequest(
                ApiRequest.post("/v1/open")
                    .withPath(treePath)
                    .withParameter("reveal", String.valueOf(reveals))
                    .withParameter("dry_run", "true"));
    String diskPath = result.path("disk_path").asText();
    context.printResult(result, diskPath);
    if (result.path("is_copy").asBoolean()) {
      context
          .getTerminal()
          .printNotice("This is a read-only copy: changes do not reach " + treePath);
    }
    if (!browserDisabled) {
      DesktopEndpoints.launchProgram(
          context.getPlatform(), Path.of(diskPath), result.path("revealed").asBoolean());
    }
  }

  private void runSetup() throws IOException {
    Logging.logToConsole(Level.WARNING);
    DeviceStarter starter = new DeviceStarter(context, serveOptions);
    var _ = starter.getLauncher();
    SetupEndpoints setup = new SetupEndpoints(context, starter);
    try (SetupServer server = new SetupServer(setup)) {
      String url = server.createLoginUrl();
      context.getTerminal().printLine(url);
      context.getTerminal().flush();
      context
          .getTerminal()
          .printNotice(
              "This computer has no household yet. Set it up in the browser, or stop with Ctrl-C.");
      openBrowser(url);
      if (!setup
          .getCompletion()
          .completeOnTimeout(false, SETUP_TIMEOUT_MINUTES, TimeUnit.MINUTES)
          .join()) {
        throw new CommandException(
            "the set-up was not finished within %d minutes: run \"hometree open\" again"
                .formatted(SETUP_TIMEOUT_MINUTES));
      }
    }
    context.getTerminal().printNotice("The device is running in the background.");
  }

  private void openBrowser(String url) {
    if (browserDisabled || context.isJson()) {
      return;
    }
    try {
      context.getPlatform().openBrowser(url);
    } catch (IOException e) {
      context
          .getTerminal()
          .printError("cannot start a browser: open the address in one on this computer");
    }
  }
}

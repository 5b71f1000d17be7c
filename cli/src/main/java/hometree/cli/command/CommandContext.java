package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiClient;
import hometree.cli.client.ApiRequest;
import hometree.cli.client.SessionFile;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Terminal;
import hometree.platform.Platform;
import hometree.platform.UserEnvironment;
import hometree.runtime.SpooledList;
import hometree.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that every command takes, and the terminal and API client that they select. */
@Command(
    name = "hometree",
    description = "One folder tree over every file on every device of a household.",
    synopsisSubcommandLabel = "COMMAND",
    versionProvider = CommandContext.VersionProvider.class,
    footer = {
      "",
      "With a browser:  \"open\" sets this computer up and shows the web page.",
      "First device:    init, serve, volume add, invite.",
      "Further devices: join, serve.",
      "In a checkout, \"./hometree demo\" starts a sample household and \"./hometree bench\" measures one.",
      "Exit status: 0 success, 1 failure, 2 usage error, 3 content unavailable."
    })
public final class CommandContext {
  @Option(
      names = "--home",
      paramLabel = "DIR",
      scope = ScopeType.INHERIT,
      description = "The state directory (default: HOMETREE_HOME, then the user's data directory).")
  @Nullable String homeOption;

  @Option(names = "--json", scope = ScopeType.INHERIT, description = "Print data as JSON.")
  boolean json;

  @Option(
      names = "--allow-stale",
      scope = ScopeType.INHERIT,
      description = "Accept an answer from a device that has not caught up.")
  boolean allowStale;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean versionRequested;

  private final Terminal terminal;
  private final UserEnvironment environment;
  private final Platform platform = Platform.detectPlatform();
  private @Nullable ApiClient client;
  private @Nullable String initialToken;

  public CommandContext(Terminal terminal, Map<String, String> environment) {
    this.terminal = terminal;
    this.environment = new UserEnvironment(environment);
  }

  Terminal getTerminal() {
    return terminal;
  }

  Platform getPlatform() {
    return platform;
  }

  UserEnvironment getEnvironment() {
    return environment;
  }

  /** Returns the absolute form of {@code path}, expanding a tilde that the shell left alone. */
  Path parseLocalPath(String path) {
    if (path.isEmpty()) {
      throw CommandException.ofUsage("a local path is empty: name a file or directory");
    }
    return environment.expandTilde(path).toAbsolutePath();
  }

  boolean isJson() {
    return json;
  }

  /** Returns the absolute path of the state directory. */
  public Path getHome() {
    String home = homeOption != null ? homeOption : environment.findVariable("HOMETREE_HOME");
    return home != null
        ? parseLocalPath(home)
        : platform.getUserDataDirectory(environment).resolve("hometree");
  }

  /** Returns the directory of what a restore of the state directory must not restore too. */
  Path getUserStateDirectory() {
    return environment.getDirectory("XDG_STATE_HOME", ".local/state").resolve("hometree");
  }

  SessionFile getSessionFile() {
    return new SessionFile(getUserStateDirectory().resolve("sessions"), getHome());
  }

  /**
   * Returns the client of the running device.
   *
   * @throws CommandException if no device is running
   */
  ApiClient getClient() {
    if (client == null) {
      initialToken = getSessionFile().readToken();
      client = ApiClient.create(getHome(), initialToken, allowStale);
      client.setRuleWarningListener(warning -> terminal.printError("warning: " + warning));
    }
    return client;
  }

  /** Prints {@code data} under {@code --json}, and otherwise {@code summary}. */
  void printResult(JsonNode data, String summary) {
    printResult(data, () -> terminal.printLine(summary));
  }

  /** Prints {@code data} under {@code --json}, and otherwise runs {@code textPrinter}. */
  void printResult(JsonNode data, Runnable textPrinter) {
    if (json) {
      terminal.printLine(Json.formatJson(data));
    } else {
      textPrinter.run();
    }
  }

  /** As {@link #printResult}, with the array {@code name}, of any size, added to {@code data}. */
  void printResult(ObjectNode data, String name, List<JsonNode> elements, Runnable textPrinter) {
    if (!json) {
      textPrinter.run();
      return;
    }
    data.putArray(name);
    String emptyForm = Json.formatJson(data);
    terminal.printText(emptyForm.substring(0, emptyForm.length() - "]}".length()));
    String separator = "";
    for (JsonNode element : elements) {
      terminal.printText(separator + Json.formatJson(element));
      separator = ",";
    }
    terminal.printLine("]}");
  }

  /** Prints the entries of all pages of {@code request} as JSON, or with {@code textPrinter}. */
  void printEntries(ApiRequest request, Consumer<List<JsonNode>> textPrinter) {
    try (SpooledList<JsonNode> entries = getClient().fetchEntries(request)) {
      printResult(
          Json.createObject().put("total_count", entries.size()),
          "entries",
          entries,
          () -> textPrinter.accept(entries));
    }
  }

  /** Stores the newest session token for the next command. */
  void saveSession() {
    String token = client == null ? null : client.getSessionToken();
    try {
      if (token != null) {
        getSessionFile().writeToken(initialToken, token);
      }
    } catch (IOException e) {
      terminal.printError("warning: cannot save the session token: " + Formats.formatIoFailure(e));
    }
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {
        "hometree %s (peer protocol %d)"
            .formatted(version == null ? "unpackaged" : version, Transport.PROTOCOL_VERSION)
      };
    }
  }
}

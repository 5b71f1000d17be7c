package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiClient;
import hometree.cli.client.ApiRequest;
import hometree.cli.client.Entries;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.ProgressBar;
import hometree.cli.output.Table;
import hometree.cli.output.Terminal;
import hometree.replica.Futures;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "volume", description = "Choose the directories and drives to index.")
final class VolumeCommand {
  static final String WATCH_LIMIT_REMEDY =
      "on Linux, run `sysctl fs.inotify.max_user_watches=1048576 fs.inotify.max_user_instances=16384`"
          + " as root, or else raise -Xmx, and restart hometree";

  private static final String VOLUME_DESCRIPTION = "A name, DEVICE/NAME or ID.";

  /** How long peers have to supply what an added volume waits for, before that is reported. */
  private static final Duration PEER_WAIT_TIMEOUT = Duration.ofSeconds(20);

  private static final int MAX_EXAMPLE_PATHS = 5;

  static final class InclusionOptions {
    @Option(
        names = "--include-clutter",
        negatable = true,
        description = "Index caches, trash, temporary files and snapshots.")
    @Nullable Boolean includesClutter;

    @Option(
        names = "--include-credentials",
        negatable = true,
        description = "Let every device and paired phone read keys, logins and application state.")
    @Nullable Boolean includesCredentials;

    ObjectNode addTo(ObjectNode body) {
      if (includesClutter != null) {
        body.put("include_clutter", includesClutter);
      }
      if (includesCredentials != null) {
        body.put("include_credentials", includesCredentials);
      }
      return body;
    }
  }

  private final CommandContext context;

  VolumeCommand(CommandContext context) {
    this.context = context;
  }

  @Command(
      name = "add",
      description =
          "Index a directory of this device. Without --managed, its files are never modified.")
  void addVolume(
      @Parameters(paramLabel = "PATH", description = "The directory.") String path,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "NAME",
              description = "Its name in the tree.")
          String name,
      @Option(names = "--portable", description = "It is a drive that moves between devices.")
          boolean portable,
      @Option(names = "--managed", description = "It is empty, and takes uploads and backups.")
          boolean managed,
      @Option(
              names = "--no-default-ignores",
              description = "Both --include-clutter and --include-credentials.")
          boolean defaultIgnoresDisabled,
      @Mixin InclusionOptions inclusions,
      @Option(
              names = "--exclude",
              paramLabel = "DIRECTORY",
              description =
                  "A subdirectory of PATH, relative to it, that is never shared. Repeatable.")
          @Nullable List<String> excludedPaths,
      @Option(names = "--no-wait", description = "Return while the first scan is still running.")
          boolean waitDisabled) {
    ObjectNode body =
        Json.createObject()
            .put("path", context.parseLocalPath(path).toString())
            .put("name", name)
            .put("portable", portable)
            .put("managed", managed)
            .put("default_ignores", !defaultIgnoresDisabled);
    Path root = context.parseLocalPath(path).normalize();
    for (String excludedPath : excludedPaths == null ? List.<String>of() : excludedPaths) {
      Path directory = root.resolve(context.getEnvironment().expandTilde(excludedPath)).normalize();
      body.withArrayProperty("exclude")
          .add(root.relativize(directory).toString().replace(File.separatorChar, '/'));
    }
    JsonNode created =
        context
            .getClient()
            .sendRequest(ApiRequest.post("/v1/volumes").withBody(inclusions.addTo(body)));
    if (waitDisabled) {
      context.printResult(
          created,
          "Added volume \""
              + name
              + "\". \"hometree status\" shows its scan. "
              + describeReaders(created));
      return;
    }
    String id = created.path("id").asText();
    JsonNode volume;
    try (ProgressBar progress = new ProgressBar(context.getTerminal())) {
      long waitDeadlineNanos = System.nanoTime() + PEER_WAIT_TIMEOUT.toNanos();
      for (volume = fetchVolume(id);
          !volume.hasNonNull("last_scan")
              && (!isStopped(volume)
                  || (isWaiting(volume) && System.nanoTime() - waitDeadlineNanos < 0));
          volume = fetchVolume(id)) {
        showScanProgress(progress, volume);
      }
    }
    printScanResults(volume, List.of(volume));
    if (!context.isJson()) {
      context.getTerminal().printLine(describeReaders(volume));
    }
  }

  @Command(name = "edit", description = "Change the settings of a volume of this device.")
  void editVolume(
      @Parameters(paramLabel = "NAME", description = VOLUME_DESCRIPTION) String name,
      @Mixin InclusionOptions inclusions,
      @Option(
              names = "--rescan-minutes",
              paramLabel = "N",
              description = "The time between full scans; 0 restores the default.")
          @Nullable Integer rescanMinutes) {
    ObjectNode body = inclusions.addTo(Json.createObject());
    if (body.isEmpty() && rescanMinutes == null) {
      throw CommandException.ofUsage(
          "give --[no-]include-clutter, --[no-]include-credentials or --rescan-minutes");
    }
    context
        .getClient()
        .sendRequest(
            ApiRequest.post("/v1/volumes/settings")
                .withParameter("volume", name)
                .withParameter("rescan_minutes", rescanMinutes)
                .withBody(body));
    rescanVolumes(name);
  }

  @Command(name = "list", description = "List the household's volumes.")
  void listVolumes() {
    JsonNode response = fetchVolumes();
    Terminal terminal = context.getTerminal();
    context.printResult(
        response,
        () -> {
          printVolumes(terminal, response.path("volumes"));
          response
              .path("volumes")
              .forEach(volume -> describeIgnored(volume).forEach(terminal::printLine));
          for (JsonNode volume : response.path("removed_volumes")) {
            terminal.printLine("Removed, and can be restored: " + qualifyName(volume));
          }
        });
  }

  @Command(
      name = "rescan",
      description = "Scan one volume, or all attached ones, and wait for the result.")
  void rescanVolumes(
      @Parameters(paramLabel = "NAME", arity = "0..1", description = VOLUME_DESCRIPTION)
          @Nullable String name) {
    ApiClient client = context.getClient();
    ApiRequest request = ApiRequest.post("/v1/volumes/rescan").withParameter("volume", name);
    CompletableFuture<JsonNode> response =
        CompletableFuture.supplyAsync(() -> client.sendRequest(request));
    try (ProgressBar progress = new ProgressBar(context.getTerminal())) {
      while (!response.isDone()) {
        JsonNode active = Json.createObject();
        for (JsonNode volume : fetchVolumes().path("volumes")) {
          active = isScanning(volume) ? volume : active;
        }
        showScanProgress(progress, active);
      }
      progress.close();
      JsonNode result = Futures.awaitResult(response);
      printScanResults(result, result.path("volumes"));
    }
  }

  @Command(
      name = "remove",
      description = "Remove a volume from every device's tree. Its files stay on the disk.")
  void removeVolume(
      @Parameters(paramLabel = "NAME", description = VOLUME_DESCRIPTION) String name,
      @Option(
              names = {"-y", "--yes"},
              description = "Do not ask for confirmation.")
          boolean isConfirmed) {
    JsonNode volume =
        context
            .getClient()
            .sendRequest(ApiRequest.get("/v1/volumes").withParameter("volume", name))
            .path("volumes")
            .path(0);
    if (!isConfirmed) {
      context
          .getTerminal()
          .requireConfirmation(
              "Remove volume \"%s\" from every device's tree?".formatted(qualifyName(volume)));
    }
    ApiRequest request =
        new ApiRequest("DELETE", "/v1/volumes").withParameter("volume", volume.path("id").asText());
    JsonNode result = context.getClient().sendRequest(request);
    boolean isStillListed =
        context
            .getClient()
            .sendRequest(ApiRequest.get("/v1/volumes"))
            .path("volumes")
            .findValues("id")
            .contains(volume.path("id"));
    String summary =
        isStillListed
            ? "Detached this device's copy of volume \"%s\". Repeat the command to remove the volume from the tree."
            : "Removed volume \"%s\". \"hometree volume restore\" undoes this.";
    context.printResult(result, summary.formatted(qualifyName(volume)));
  }

  @Command(
      name = "exclude",
      description = "Stop sharing a directory of this device. The disk is not touched.")
  void excludeDirectory(
      @Parameters(paramLabel = "TREE_PATH", description = "A directory in the tree.") String path) {
    context.printResult(
        context.getClient().sendRequest(ApiRequest.post("/v1/volumes/exclude").withPath(path)),
        "Stopped sharing %s. Other devices and phones delete their copies when they next sync."
            .formatted(Entries.normalizePath(path)));
  }

  @Command(name = "include", description = "Share an excluded directory again.")
  void includeDirectory(
      @Parameters(paramLabel = "TREE_PATH", description = "The path that was excluded.")
          String path) {
    context.printResult(
        context.getClient().sendRequest(ApiRequest.post("/v1/volumes/include").withPath(path)),
        "Removed the exclusion of %s.".formatted(Entries.normalizePath(path)));
  }

  @Command(name = "restore", description = "Return a removed volume to the tree.")
  void restoreVolume(
      @Parameters(paramLabel = "NAME", description = VOLUME_DESCRIPTION) String name) {
    ApiRequest request = ApiRequest.post("/v1/volumes/restore").withParameter("volume", name);
    context.printResult(
        context.getClient().sendRequest(request), "Restored volume \"" + name + "\".");
  }

  @Command(
      name = "accept",
      description =
          "Accept the content of a volume whose scan stopped to ask, such as an old copy of a disk.")
  void acceptVolume(
      @Parameters(paramLabel = "NAME", description = VOLUME_DESCRIPTION) String name) {
    ApiRequest request = ApiRequest.post("/v1/volumes/accept").withParameter("volume", name);
    context.printResult(
        context.getClient().sendRequest(request),
        "Accepted the current content of \"" + name + "\".");
  }

  static void printVolumes(Terminal terminal, JsonNode volumes) {
    Table table =
        new Table("VOLUME", "DEVICE", "STATE", "SCANNED", "IGNORED", "PATH").alignRight(3, 4);
    for (JsonNode volume : volumes) {
      table.addRow(
          volume.path("name").asText()
              + (volume.path("portable").asBoolean() ? " (portable)" : "")
              + (volume.path("managed").asBoolean() ? " (managed)" : ""),
          Formats.formatValue(volume.path("device")),
          volume.path("state").asText(),
          formatOptionalCount(volume.path("scanned_count")),
          formatOptionalCount(volume.path("ignored_count")),
          Formats.formatValue(volume.path("path")));
    }
    table.printRows(terminal);
    for (JsonNode volume : volumes) {
      for (JsonNode error : volume.path("errors")) {
        terminal.printLine("Warning: " + volume.path("name").asText() + ": " + error.asText());
      }
      if (volume.path("state").asText().equals("idle")
          && !volume.path("fully_watched").asBoolean(true)) {
        terminal.printLine(
            "Warning: "
                + volume.path("name").asText()
                + ": some directories have no watch, so it is rescanned often; "
                + WATCH_LIMIT_REMEDY);
      }
    }
  }

  /** Fails if no volume could be scanned; an absent drive among several is only a warning. */
  private void printScanResults(JsonNode data, Iterable<JsonNode> volumes) {
    List<String> summaries = new ArrayList<>();
    List<String> warnings = new ArrayList<>();
    for (JsonNode volume : volumes) {
      String name = "volume \"" + volume.path("name").asText() + "\": ";
      volume.path("errors").forEach(error -> warnings.add(name + error.asText()));
      if (!isStopped(volume)) {
        summaries.add(
            "Scanned %s%s, %s ignored"
                .formatted(
                    name,
                    Formats.formatCount(volume.path("scanned_count").asLong(), "item"),
                    Formats.formatCount(volume.path("ignored_count").asLong())));
        summaries.addAll(describeIgnored(volume));
      }
    }
    if (summaries.isEmpty() && !warnings.isEmpty()) {
      throw new CommandException(String.join("; ", warnings));
    }
    warnings.forEach(warning -> context.getTerminal().printError("warning: " + warning));
    if (summaries.isEmpty()) {
      summaries.add("This device has no volume. Add one with \"hometree volume add\".");
    }
    context.printResult(data, () -> summaries.forEach(context.getTerminal()::printLine));
  }

  private static List<String> describeIgnored(JsonNode volume) {
    List<String> lines = new ArrayList<>();
    for (JsonNode ignored : volume.path("ignored")) {
      List<String> examples =
          ignored
              .path("paths")
              .valueStream()
              .map(JsonNode::asText)
              .sorted()
              .limit(MAX_EXAMPLE_PATHS)
              .toList();
      long otherCount = ignored.path("count").asLong() - examples.size();
      lines.add(
          "Left out of \"%s\" (%s): %s%s"
              .formatted(
                  volume.path("name").asText(),
                  ignored.path("description").asText(),
                  String.join(", ", examples),
                  otherCount > 0 ? " and " + Formats.formatCount(otherCount) + " more" : ""));
    }
    return lines;
  }

  private static String describeReaders(JsonNode volume) {
    return "Every device of the household (%s) and every paired phone can read what is indexed."
        .formatted(
            String.join(
                ", ", volume.path("readable_by").valueStream().map(JsonNode::asText).toList()));
  }

  private static String qualifyName(JsonNode volume) {
    return volume.path("device").asText() + "/" + volume.path("name").asText();
  }

  private static boolean isStopped(JsonNode volume) {
    return isWaiting(volume)
        || List.of("unavailable", "old_copy", "failed").contains(volume.path("state").asText());
  }

  private static boolean isWaiting(JsonNode volume) {
    return volume.path("state").asText().equals("waiting");
  }

  private static String formatOptionalCount(JsonNode count) {
    return count.isNumber() ? Formats.formatCount(count.asLong()) : Formats.ABSENT;
  }

  private JsonNode fetchVolumes() {
    return context.getClient().sendRequest(ApiRequest.get("/v1/volumes"));
  }

  private JsonNode fetchVolume(String id) {
    for (JsonNode volume : fetchVolumes().path("volumes")) {
      if (volume.path("id").asText().equals(id)) {
        return volume;
      }
    }
    throw new CommandException("volume " + id + " was removed during its scan: add it again");
  }

  private static boolean isScanning(JsonNode volume) {
    return volume.path("state").asText().equals("scanning");
  }

  private static void showScanProgress(ProgressBar progress, JsonNode volume) {
    progress.showProgress(
        volume.path("scanned_count").asLong(),
        volume.hasNonNull("last_scan") ? volume.path("known_count").asLong() : 0,
        "scanning %s: %s entries"
            .formatted(
                volume.path("name").asText(),
                Formats.formatCount(volume.path("scanned_count").asLong())));
    LockSupport.parkNanos(ProgressBar.REDRAW_INTERVAL.toNanos());
  }
}

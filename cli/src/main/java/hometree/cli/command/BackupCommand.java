package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.ProgressBar;
import hometree.cli.output.Table;
import hometree.cli.output.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Keep copies and versions of a directory or folder on a managed volume.")
final class BackupCommand {
  private static final String PATH = "/v1/backups";
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);

  /** A device may be reconnecting, and a failed file is retried. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  /** Selects among the backups of one path. */
  static final class TargetOption {
    @Option(
        names = "--to",
        paramLabel = "TREE_DIRECTORY",
        description = "Only the backup on this managed volume.")
    @Nullable String target;

    ApiRequest createRequest(String method, String suffix, @Nullable String path) {
      ApiRequest request = new ApiRequest(method, PATH + suffix).withParameter("to", target);
      return path == null ? request : request.withPath(path);
    }
  }

  private final CommandContext context;

  BackupCommand(CommandContext context) {
    this.context = context;
  }

  @Command(name = "add", description = "Back up a path, or change the retention of its backup.")
  void addBackup(
      @Parameters(paramLabel = "PATH", description = "A directory or virtual folder of the tree.")
          String path,
      @Option(
              names = "--to",
              required = true,
              paramLabel = "TREE_DIRECTORY",
              description = "A managed volume, such as /Devices/nas/vault.")
          String target,
      @Option(
              names = "--keep-days",
              paramLabel = "DAYS",
              description = "How long replaced and deleted files stay (default: 30).")
          @Nullable Integer keepDays) {
    JsonNode response =
        context
            .getClient()
            .sendRequest(
                new ApiRequest("PUT", PATH)
                    .withPath(path)
                    .withParameter("to", target)
                    .withParameter("keep_days", keepDays));
    JsonNode backup = response.path("backups").path(0);
    context.printResult(
        response,
        "Backing up %s (%s) to %s. \"hometree backup wait\" follows it."
            .formatted(
                Formats.formatCount(backup.path("file_count").asLong(), "file"),
                Formats.formatSize(backup.path("byte_count").asLong()),
                backup.path("to").asText()));
  }

  @Command(name = "list", description = "Show what has no current copy, and since when.")
  void listBackups(
      @Parameters(paramLabel = "PATH", arity = "0..1", description = "Only its backups.")
          @Nullable String path,
      @Mixin TargetOption target) {
    printBackups(context.getClient().sendRequest(target.createRequest("GET", "", path)));
  }

  @Command(
      name = "wait",
      description =
          "Wait until every file has a current copy; exit with status 3 if one cannot be made now.")
  void waitForBackups(
      @Parameters(paramLabel = "PATH", arity = "0..1", description = "Only its backups.")
          @Nullable String path,
      @Mixin TargetOption target) {
    JsonNode response;
    List<JsonNode> incomplete;
    try (ProgressBar progress = new ProgressBar(context.getTerminal())) {
      Duration activeTime = Duration.ZERO;
      long maxCopiedCount = -1;
      while (true) {
        Duration startTime = progress.getElapsedTime();
        response = context.getClient().sendRequest(target.createRequest("GET", "", path));
        incomplete =
            response
                .path("backups")
                .valueStream()
                .filter(backup -> backup.path("state").asText().equals("incomplete"))
                .toList();
        long missingCount = sumField(incomplete, "missing_count");
        long copiedCount =
            sumField(response.path("backups").valueStream().toList(), "file_count") - missingCount;
        // Files that keep changing make the count fall and rise without end.
        boolean isScanning =
            response
                .path("backups")
                .valueStream()
                .anyMatch(backup -> backup.path("scanning").asBoolean());
        if (isScanning
            || copiedCount > maxCopiedCount
            || incomplete.stream().anyMatch(BackupCommand::canProgress)) {
          activeTime = startTime;
        }
        if ((incomplete.isEmpty() && !isScanning)
            || startTime.minus(activeTime).compareTo(STALL_TIMEOUT) > 0) {
          break;
        }
        maxCopiedCount = Math.max(maxCopiedCount, copiedCount);
        long fileCount = sumField(incomplete, "file_count");
        progress.showProgress(
            fileCount - missingCount,
            fileCount,
            Formats.formatCount(missingCount, "file") + " to copy");
        LockSupport.parkNanos(
            Math.max(
                MIN_POLL_INTERVAL.toNanos(),
                4 * progress.getElapsedTime().minus(startTime).toNanos()));
      }
    }
    printBackups(response);
    List<JsonNode> backups = response.path("backups").valueStream().toList();
    if (sumField(incomplete, "missing_count") > 0) {
      throw CommandException.ofProblem(
          "owner_unreachable",
          "some files have no current copy: remove the cause above, and they are copied by themselves");
    }
    if (!incomplete.isEmpty()) {
      throw CommandException.ofProblem(
          "owner_unreachable",
          "a backup cannot follow its source: remove the cause above, or stop it with \"hometree backup remove PATH\"");
    }
    if (backups.stream().allMatch(backup -> backup.path("state").asText().equals("removed"))
        && (backups.isEmpty() || sumField(backups, "missing_count") > 0)) {
      throw CommandException.ofProblem(
          "owner_unreachable",
          "no backup is running, so nothing is copied: see \"hometree backup add\"");
    }
  }

  @Command(
      name = "accept",
      description =
          "On its host, accept a large overwrite or deletion, so that versions expire again.")
  void acceptLosses(
      @Parameters(paramLabel = "PATH", arity = "0..1", description = "Only its backups.")
          @Nullable String path,
      @Mixin TargetOption target) {
    context.printResult(
        context.getClient().sendRequest(target.createRequest("POST", "/accept", path)),
        "Accepted. Versions expire again.");
  }

  @Command(
      name = "verify",
      description = "On its host, read every copy now, and fetch damaged ones again.")
  void verifyCopies(
      @Parameters(paramLabel = "PATH", arity = "0..1", description = "Only its backups.")
          @Nullable String path,
      @Mixin TargetOption target) {
    printBackups(context.getClient().sendRequest(target.createRequest("POST", "/verify", path)));
  }

  @Command(name = "remove", description = "Stop a backup. Its copies stay, and can be restored.")
  void removeBackup(
      @Parameters(paramLabel = "PATH", description = "The path that is backed up.") String path,
      @Mixin TargetOption target,
      @Option(
              names = "--delete-copies",
              description = "On its host, also delete every copy and version.")
          boolean deletesCopies) {
    context.printResult(
        context
            .getClient()
            .sendRequest(
                target
                    .createRequest("DELETE", "", path)
                    .withParameter("delete_copies", deletesCopies)),
        deletesCopies
            ? "Removed the backup and its copies."
            : "Stopped the backup. Its copies stay until its host repeats this with --delete-copies.");
  }

  @Command(
      name = "restore",
      description = "Write the contents of a backed-up path, as they were at a time.")
  int restoreFiles(
      @Parameters(
              index = "0",
              paramLabel = "PATH",
              description = "A path of the tree, which need not exist any more.")
          String path,
      @Parameters(
              index = "1",
              paramLabel = "OUTPUT_DIRECTORY",
              description = "Where to write. No file is replaced.")
          String outputDirectory,
      @Option(
              names = "--before",
              paramLabel = "TIME",
              description =
                  "An RFC 3339 time, or a local one such as \"2024-05-17 18:30\" (default: now).")
          @Nullable String before,
      @Mixin TargetOption target)
      throws IOException {
    if (before != null && before.isBlank()) {
      throw CommandException.ofUsage("--before is empty: give a time, or omit it for the present");
    }
    ApiRequest request =
        target
            .createRequest("GET", "/files", path)
            .withParameter("before", before == null ? null : BackupRestore.addLocalOffset(before));
    return new BackupRestore(context, context.parseLocalPath(outputDirectory))
        .restoreFiles(request);
  }

  @Command(
      name = "lost",
      description = "List the files of retired devices that no backup or copy holds.")
  void listLostFiles() {
    context.printEntries(
        ApiRequest.get(PATH + "/lost"),
        entries -> {
          entries.forEach(entry ->
              context.getTerminal().printLine(entry.path("path").asText() + describeRemedy(entry)));
          context
              .getTerminal()
              .printNotice(
                  entries.isEmpty()
                      ? "No file of a retired device is lost."
                      : "No active device has a backup or copy of %s. A pin or a cache may still hold some: try \"hometree get\" on each device before you remove a pin."
                          .formatted(Formats.formatCount(entries.size(), "file")));
        });
  }

  private static String describeRemedy(JsonNode lostFile) {
    if (!lostFile.path("detached_backups").isEmpty()) {
      return "  (backed up on \"%s\": attach that disk to another device)"
          .formatted(lostFile.path("detached_backups").path(0).asText());
    }
    if (lostFile.path("availability").asText().equals("cached")) {
      return "  (this device still has it: save it with \"hometree get\")";
    }
    return lostFile.path("has_older_version").asBoolean()
        ? "  (a backup has an older version)"
        : "";
  }

  private static boolean canProgress(JsonNode backup) {
    return backup.path("reachable").asBoolean()
        && !backup.hasNonNull("problem")
        && backup
            .path("missing")
            .valueStream()
            .anyMatch(files -> files.path("reachable").asBoolean());
  }

  private static long sumField(List<JsonNode> backups, String field) {
    return backups.stream().mapToLong(backup -> backup.path(field).asLong()).sum();
  }

  private void printBackups(JsonNode response) {
    Terminal terminal = context.getTerminal();
    context.printResult(
        response,
        () -> {
          if (response.path("backups").isEmpty()) {
            terminal.printLine("Nothing is backed up.");
            return;
          }
          Table table =
              new Table("PATH", "TO", "STATE", "FILES", "SIZE", "MISSING", "VERSIONS", "DAYS")
                  .alignRight(3, 4, 5, 6, 7);
          for (JsonNode backup : response.path("backups")) {
            table.addRow(
                backup.path("path").asText(),
                backup.path("to").asText(),
                backup.path("state").asText(),
                Formats.formatCount(backup.path("file_count").asLong()),
                Formats.formatSize(backup.path("byte_count").asLong()),
                Formats.formatCount(backup.path("missing_count").asLong()),
                Formats.formatCount(backup.path("version_count").asLong()),
                backup.path("keep_days").asText());
          }
          table.printRows(terminal);
          response
              .path("backups")
              .forEach(backup ->
                  listNotes(backup)
                      .forEach(
                          note -> terminal.printLine(backup.path("path").asText() + ": " + note)));
        });
  }

  private static List<String> listNotes(JsonNode backup) {
    List<String> notes = new ArrayList<>();
    for (JsonNode files : backup.path("missing")) {
      notes.add(
          "no current copy of %s (%s) of \"%s\"%s since %s, such as %s"
              .formatted(
                  Formats.formatCount(files.path("file_count").asLong(), "file"),
                  Formats.formatSize(files.path("byte_count").asLong()),
                  files.path("device").asText(),
                  files.path("reachable").asBoolean() ? "" : ", which is unreachable,",
                  Formats.formatTime(files.path("since")),
                  files.path("example_paths").path(0).asText()));
    }
    if (!backup.path("reachable").asBoolean()) {
      notes.add(backup.path("to").asText() + " is unreachable");
    }
    if (backup.path("scanning").asBoolean()) {
      notes.add("this device is still scanning it, and may find more files");
    }
    if (backup.hasNonNull("problem")) {
      notes.add(backup.path("problem").asText());
    }
    if (backup.path("damaged_count").asLong() > 0) {
      notes.add(
          "damaged copies: "
              + backup.path("damaged_count").asText()
              + "; those of current files are fetched again");
    }
    if (backup.path("expiry_suspended").asBoolean()) {
      notes.add(
          "expiry is suspended, because %s were overwritten or deleted; if that was intended, run \"hometree backup accept\" on \"%s\""
              .formatted(
                  Formats.formatCount(backup.path("unaccepted_count").asLong(), "file"),
                  backup.path("host").asText()));
    }
    return notes;
  }
}

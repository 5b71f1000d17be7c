package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.ProgressBar;
import hometree.cli.output.Table;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Fetches, verifies and prints the groups of copies of {@code duplicates} and {@code whereis}. */
final class CopyReports {
  private final CommandContext context;

  CopyReports(CommandContext context) {
    this.context = context;
  }

  /**
   * Prints the response to {@code request}. With {@code verify}, the files of its groups, their
   * backups and all uncompared files of their sizes are hashed first, and the command fails after
   * printing if one of them was unavailable.
   *
   * @param recordedRequest as {@code request}, but checks no disk. A check could have a damaged
   *     backup replaced before its verification, which would then not report it
   */
  void printReport(
      ApiRequest request,
      ApiRequest recordedRequest,
      boolean verify,
      Function<JsonNode, Iterable<JsonNode>> groupSelector,
      Consumer<JsonNode> printer) {
    List<CommandException> failures = new ArrayList<>();
    if (verify) {
      failures.addAll(
          hashFiles(groupSelector.apply(context.getClient().sendRequest(recordedRequest))));
      // Hashing can join the file with a copy that has a backup.
      failures.addAll(
          hashBackups(groupSelector.apply(context.getClient().sendRequest(recordedRequest))));
    }
    JsonNode report = context.getClient().sendRequest(request);
    context.printResult(report, () -> printer.accept(report));
    if (!failures.isEmpty()) {
      context
          .getTerminal()
          .printNotice(Formats.formatCount(failures.size(), "file") + " could not be hashed.");
      throw failures.getFirst();
    }
  }

  void printGroup(JsonNode group) {
    long fileCount = group.path("file_count").asLong();
    context
        .getTerminal()
        .printLine(
            "%s of %s on %s%s"
                .formatted(
                    Formats.formatCount(fileCount, "file"),
                    Formats.formatSize(group.path("size").asLong()),
                    Formats.formatCount(group.path("device_count").asLong(), "device"),
                    fileCount <= 1 ? "" : " (" + group.path("match").asText() + " copies)"));
    Table table = new Table();
    for (JsonNode entry : group.path("entries")) {
      table.addRow(
          "",
          entry.path("availability").asText(),
          entry.path("path").asText(),
          formatVerification(entry));
    }
    long omittedCount = fileCount - group.path("entries").size();
    if (omittedCount > 0) {
      table.addRow("", "", "and " + Formats.formatCount(omittedCount) + " more", "");
    }
    for (JsonNode volume : group.path("backups")) {
      table.addRow(
          "",
          volume.path("availability").asText(),
          "a backup on " + volume.path("path").asText(),
          "");
    }
    for (JsonNode entry : group.path("other_entries")) {
      String reason = entry.path("reason").asText().replace('_', ' ');
      table.addRow("", "no copy (" + reason + ")", entry.path("path").asText(), "");
    }
    table.printRows(context.getTerminal());
    long uncomparedCount = group.path("uncompared_count").asLong();
    if (uncomparedCount > 0) {
      context
          .getTerminal()
          .printLine(
              "Not compared with %s of this size; --verify compares them."
                  .formatted(Formats.formatCount(uncomparedCount, "file")));
    }
  }

  private static String formatVerification(JsonNode entry) {
    return entry.hasNonNull("verified")
        ? "verified "
            + LocalDate.ofInstant(
                Instant.parse(entry.path("verified").asText()), ZoneId.systemDefault())
        : "";
  }

  /** Adds the files of {@code group} and the uncompared ones of its size to {@code filesById}. */
  private void collectFiles(JsonNode group, Map<String, JsonNode> filesById) {
    List<JsonNode> files = new ArrayList<>();
    group.path("entries").forEach(files::add);
    String afterId = null;
    JsonNode page;
    do {
      ApiRequest request =
          ApiRequest.get("/v1/whereis")
              .withParameter("id", getMemberId(group))
              .withParameter("recorded", "true")
              .withParameter("uncompared_after", afterId);
      page = context.getClient().sendRequest(request).path("uncompared_entries");
      page.forEach(files::add);
      afterId = page.path(page.size() - 1).path("id").asText();
    } while (!page.isEmpty());
    if (files.size() > 1 || group.path("entries").isEmpty() || !group.path("backups").isEmpty()) {
      files.forEach(file -> filesById.putIfAbsent(file.path("id").asText(), file));
    }
  }

  private List<CommandException> hashFiles(Iterable<JsonNode> groups) {
    Map<String, JsonNode> filesById = new LinkedHashMap<>();
    groups.forEach(group -> collectFiles(group, filesById));
    return sendDigestRequests(
        filesById.values().stream()
            .map(file ->
                Map.entry(
                    file.path("name").asText(), createDigestRequest(file.path("id").asText())))
            .toList());
  }

  private List<CommandException> hashBackups(Iterable<JsonNode> groups) {
    List<Map.Entry<String, ApiRequest>> requests = new ArrayList<>();
    for (JsonNode group : groups) {
      for (JsonNode volume : group.path("backups")) {
        requests.add(
            Map.entry(
                "the backup on " + volume.path("name").asText(),
                createDigestRequest(getMemberId(group))
                    .withParameter("backup", volume.path("id").asText())));
      }
    }
    return sendDigestRequests(requests);
  }

  private static String getMemberId(JsonNode group) {
    String listName = group.path("entries").isEmpty() ? "other_entries" : "entries";
    return group.path(listName).path(0).path("id").asText();
  }

  private static ApiRequest createDigestRequest(String fileId) {
    return ApiRequest.post("/v1/digest")
        .withParameter("id", fileId)
        .withParameter("verify", "true")
        .withReadTimeout(Duration.ZERO);
  }

  /** Sends {@code requests}, each with the name of what it hashes, and returns the failures. */
  private List<CommandException> sendDigestRequests(List<Map.Entry<String, ApiRequest>> requests) {
    List<CommandException> failures = new ArrayList<>();
    try (ProgressBar progress = new ProgressBar(context.getTerminal())) {
      for (int i = 0; i < requests.size(); i++) {
        progress.showProgress(i, requests.size(), "hashing " + requests.get(i).getKey());
        try {
          context.getClient().sendRequest(requests.get(i).getValue());
        } catch (CommandException e) {
          failures.add(e);
        }
      }
    }
    return failures;
  }
}

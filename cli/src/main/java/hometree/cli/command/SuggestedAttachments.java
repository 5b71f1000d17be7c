package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.client.Entries;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Terminal;
import hometree.runtime.SpooledList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options and the work of {@code missing attach --suggested}. */
final class SuggestedAttachments {
  private static final int ATTACHMENTS_PER_REQUEST = 1000;

  @Option(names = "--suggested", description = "Accept every unambiguous suggestion.")
  boolean isEnabled;

  @Option(names = "--dry-run", description = "With --suggested: only print the pairs.")
  boolean isDryRun;

  @Option(
      names = "--to",
      paramLabel = "DIRECTORY",
      description = "With --suggested: the directory in which the files are now.")
  @Nullable String targetPath;

  static String formatSuggestion(JsonNode suggestion) {
    List<String> evidence = new ArrayList<>();
    suggestion.path("evidence").forEach(item -> evidence.add(item.asText().replace('_', ' ')));
    return "%s (same %s)".formatted(suggestion.path("path").asText(), String.join(", ", evidence));
  }

  /** Fails if {@code results} of attach requests count an attached value that is not shown. */
  static void checkResults(List<JsonNode> results) {
    List<String> causes = new ArrayList<>();
    int lostCount = sumMembers(results, "lost_value_count");
    if (lostCount > 0) {
      causes.add(
          "%s lost to a later one (see \"hometree conflicts\")"
              .formatted(Formats.formatCount(lostCount, "value")));
    }
    int remainingCount = sumMembers(results, "remaining_value_count");
    if (remainingCount > 0) {
      causes.add(
          "%s stayed missing (see \"hometree missing\")"
              .formatted(Formats.formatCount(remainingCount, "value")));
    }
    if (!causes.isEmpty()) {
      throw new CommandException("attached only in part: " + String.join("; ", causes));
    }
  }

  private static int sumMembers(List<JsonNode> results, String member) {
    return results.stream().mapToInt(result -> result.path(member).asInt()).sum();
  }

  /** Attaches the missing entries that were at or below {@code sourcePath}; for null, all. */
  void attachEntries(CommandContext context, @Nullable String sourcePath) {
    ApiRequest request =
        ApiRequest.get("/v1/missing")
            .withParameter("suggestions", "true")
            .withParameter("path", sourcePath == null ? null : Entries.normalizePath(sourcePath))
            .withParameter(
                "to",
                targetPath == null
                    ? null
                    : context.getClient().statEntry(targetPath).path("path").asText());
    AtomicInteger missingCount = new AtomicInteger();
    try (SpooledList<JsonNode> accepted = fetchUnambiguous(context, request, missingCount)) {
      if (missingCount.get() == 0 && sourcePath != null) {
        context
            .getTerminal()
            .printNotice(
                "no missing file was at or below " + sourcePath + ": see \"hometree missing\"");
      }
      if (!isDryRun) {
        checkResults(
            accepted.stream()
                .gather(Gatherers.windowFixed(ATTACHMENTS_PER_REQUEST))
                .map(batch -> sendAttachments(context, batch))
                .toList());
      }
      int remainingCount = missingCount.get() - accepted.size();
      ObjectNode result =
          Json.createObject()
              .put("dry_run", isDryRun)
              .put("total_count", accepted.size())
              .put("remaining_count", remainingCount);
      context.printResult(
          result,
          "entries",
          accepted,
          () -> printPairs(context.getTerminal(), accepted, remainingCount));
    }
  }

  /** The device compares the entries of one page, so those of two pages can share a target. */
  private static SpooledList<JsonNode> fetchUnambiguous(
      CommandContext context, ApiRequest request, AtomicInteger missingCount) {
    try (SpooledList<JsonNode> suggested = new SpooledList<>(Json.SPOOL_CODEC)) {
      context
          .getClient()
          .forEachEntry(
              request,
              entry -> {
                missingCount.incrementAndGet();
                if (entry.at("/suggestions/0/unambiguous").asBoolean()) {
                  suggested.add(entry);
                }
              });
      BitSet duplicates = suggested.findDuplicates(entry -> entry.at("/suggestions/0/id"));
      SpooledList<JsonNode> accepted = new SpooledList<>(Json.SPOOL_CODEC);
      IntStream.range(0, suggested.size())
          .filter(index -> !duplicates.get(index))
          .forEach(index -> accepted.add(suggested.get(index)));
      return accepted;
    }
  }

  private static JsonNode sendAttachments(CommandContext context, List<JsonNode> entries) {
    ObjectNode body = Json.createObject();
    ArrayNode attachments = body.putArray("attachments");
    for (JsonNode entry : entries) {
      attachments
          .addObject()
          .put("id", entry.path("id").asText())
          .put("to", entry.at("/suggestions/0/id").asText());
    }
    return context.getClient().sendRequest(ApiRequest.post("/v1/missing/attach").withBody(body));
  }

  private void printPairs(Terminal terminal, List<JsonNode> entries, int remainingCount) {
    for (JsonNode entry : entries) {
      terminal.printLine(
          entry.path("last_path").asText() + " -> " + formatSuggestion(entry.at("/suggestions/0")));
    }
    terminal.printLine(
        "%s %s; %d without an unambiguous suggestion"
            .formatted(
                isDryRun ? "Would attach" : "Attached",
                Formats.formatCount(entries.size(), "missing file"),
                remainingCount));
  }
}

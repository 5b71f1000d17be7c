package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.client.Entries;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Table;
import hometree.cli.output.Terminal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "missing", description = "List the tags, notes and album links whose file is gone.")
final class MissingCommand implements Runnable {
  private static final String ID_HELP = "An ID that \"hometree missing\" lists.";

  @Option(
      names = "--folder",
      paramLabel = "PATH",
      description = "List only the files of this album.")
  @Nullable String folder;

  @Spec @Nullable CommandSpec specification;

  private final CommandContext context;

  MissingCommand(CommandContext context) {
    this.context = context;
  }

  /** Prints a notice if the virtual folder {@code path} links files that are missing. */
  static void printFolderNotice(CommandContext context, String path) {
    String folder = Entries.normalizePath(path);
    if (context.isJson() || folder.matches("(?is)/|/Devices(/.*)?")) {
      return;
    }
    ApiRequest request =
        ApiRequest.get("/v1/missing").withParameter("folder", folder).withParameter("limit", 1);
    long count = context.getClient().sendRequest(request).path("total_count").asLong();
    if (count > 0) {
      context
          .getTerminal()
          .printNotice(
              "%s also links %s: see \"hometree missing\""
                  .formatted(folder, Formats.formatCount(count, "missing file")));
    }
  }

  @Override
  public void run() {

    ApiRequest request =
        ApiRequest.get("/v1/missing")
            .withParameter("folder", folder == null ? null : Entries.normalizePath(folder))
            .withParameter("suggestions", "true");
    context.printEntries(request, this::printEntries);
  }

  @Command(name = "attach", description = "Give a missing file's annotations to an existing one.")
  void attachEntry(
      @Mixin SuggestedAttachments suggested,
      @Parameters(
              index = "0",
              arity = "0..1",
              paramLabel = "ID",
              description =
                  ID_HELP + " With --suggested, the path where the files were (default: all).")
          @Nullable String id,
      @Parameters(
              index = "1",
              arity = "0..1",
              paramLabel = "PATH",
              description = "The existing entry (default: the listed successor).")
          @Nullable String path) {
    if (suggested.isEnabled && path == null) {
      suggested.attachEntries(context, id);
      return;
    }
    if (id == null || suggested.isEnabled || suggested.isDryRun || suggested.targetPath != null) {
      throw new ParameterException(
          Objects.requireNonNull(specification).subcommands().get("attach"),
          "give either ID [PATH], or --suggested [--dry-run] [--to DIRECTORY] [PATH]");
    }
    ObjectNode body = Json.createObject().put("id", id.strip());
    if (path != null) {
      body.set("to", context.getClient().statEntry(path).path("id"));
    }
    JsonNode result =
        context.getClient().sendRequest(ApiRequest.post("/v1/missing/attach").withBody(body));
    SuggestedAttachments.checkResults(List.of(result));
    int conflictCount = result.path("conflict_count").asInt();
    context.printResult(
        result,
        "Attached %s to %s"
                .formatted(id, path == null ? "its successor" : Entries.normalizePath(path))
            + (conflictCount == 0
                ? ""
                : "; %s of that entry lost (see \"hometree conflicts\")"
                    .formatted(Formats.formatCount(conflictCount, "earlier value"))));
  }

  @Command(name = "dismiss", description = "Remove the annotations of missing files.")
  void dismissEntries(
      @Parameters(arity = "1..*", paramLabel = "ID", description = ID_HELP) List<String> ids) {
    ObjectNode body = Json.createObject();
    ids.stream().map(String::strip).forEach(body.putArray("ids")::add);
    context.printResult(
        context.getClient().sendRequest(ApiRequest.post("/v1/missing/dismiss").withBody(body)),
        "Dismissed " + Formats.formatCount(ids.size(), "missing file"));
  }

  private void printEntries(List<JsonNode> entries) {
    Terminal terminal = context.getTerminal();
    for (JsonNode entry : entries) {
      terminal.printLine(
          "%s  %s (%s)"
              .formatted(
                  entry.path("id").asText(),
                  entry.path("last_path").asText("unknown path"),
                  formatReason(entry)));
      Table table = new Table();
      for (JsonNode value : entry.path("values")) {
        String field = value.path("field").asText();
        // The value of a tag or link repeats the rest of its field.
        table.addRow(
            "  " + (value.hasNonNull("value") ? field.replaceFirst(":.*", "") : field),
            HistoryCommand.formatRevisionValue(value));
      }
      for (JsonNode suggestion : entry.path("suggestions")) {
        table.addRow(
            suggestion.path("unambiguous").asBoolean() ? "  suggested" : "  possibly",
            SuggestedAttachments.formatSuggestion(suggestion));
      }
      table.printRows(terminal);
    }
    terminal.printLine(
        entries.isEmpty()
            ? "No annotated file is missing."
            : Formats.formatCount(entries.size(), "missing file")
                + ". Use \"hometree missing attach ID PATH\", \"hometree missing attach --suggested\""
                + " or \"hometree missing dismiss ID\".");
  }

  private static String formatReason(JsonNode entry) {
    return switch (entry.path("reason").asText()) {
      case "not_transferred" ->
          "moved to " + entry.path("successor_path").asText() + " without these values";
      case "not_shared" -> "not shared";
      case "volume_removed" -> "its volume was removed";
      default -> "deleted or ignored";
    };
  }
}

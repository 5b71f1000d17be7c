package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Table;
import hometree.runtime.SpooledList;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "versions", description = "Get back uploads that were replaced or deleted.")
final class VersionsCommand {
  private static final String PATH_DESCRIPTION =
      "A file or directory of a managed volume, which may no longer exist.";
  private static final String VERSION_DESCRIPTION = "From \"hometree versions list\".";

  private final CommandContext context;

  VersionsCommand(CommandContext context) {
    this.context = context;
  }

  @Command(name = "list", description = "List the versions at or below a path, newest first.")
  void listVersions(@Parameters(paramLabel = "PATH", description = PATH_DESCRIPTION) String path) {
    try (SpooledList<JsonNode> entries = new SpooledList<>(Json.SPOOL_CODEC)) {
      String cursor = null;
      do {
        JsonNode page =
            sendRequest(
                ApiRequest.get("/v1/versions").withPath(path).withParameter("cursor", cursor));
        page.path("entries").forEach(entries::add);
        cursor = page.path("next_cursor").textValue();
      } while (cursor != null);
      context.printResult(
          Json.createObject(), "entries", entries, () -> printVersions(path, entries));
    }
  }

  private void printVersions(String path, List<JsonNode> entries) {
    if (entries.isEmpty()) {
      context
          .getTerminal()
          .printLine("No upload at or below " + path + " has been replaced or deleted.");
      return;
    }
    Table table = new Table("VERSION", "SIZE", "MODIFIED", "PATH").alignRight(1);
    for (JsonNode entry : entries) {
      table.addRow(
          entry.path("version").asText(),
          Formats.formatSize(entry.path("size").asLong()),
          Formats.formatTime(entry.path("modified")),
          entry.path("path").asText());
    }
    table.printRows(context.getTerminal());
  }

  @Command(
      name = "restore",
      description = "Put a version back. A file that now has its name becomes a version.")
  void restoreVersion(
      @Parameters(paramLabel = "PATH", description = PATH_DESCRIPTION) String path,
      @Parameters(paramLabel = "VERSION", description = VERSION_DESCRIPTION) String version) {
    JsonNode result =
        sendRequest(
            ApiRequest.post("/v1/versions/restore")
                .withPath(path)
                .withParameter("version", version));
    context.printResult(
        result,
        "Restored " + Formats.formatCount(result.path("file_count").asLong(), "file") + ".");
  }

  @Command(
      name = "delete",
      description = "Delete a version permanently. Only on the volume's host.")
  void deleteVersion(
      @Parameters(paramLabel = "PATH", description = PATH_DESCRIPTION) String path,
      @Parameters(paramLabel = "VERSION", description = VERSION_DESCRIPTION) String version,
      @Option(
              names = {"-y", "--yes"},
              description = "Do not ask for confirmation.")
          boolean isConfirmed) {
    if (!isConfirmed) {
      context
          .getTerminal()
          .requireConfirmation(
              "Delete version %s of %s? It may be the only copy.".formatted(version, path));
    }
    context.printResult(
        sendRequest(
            new ApiRequest("DELETE", "/v1/versions")
                .withPath(path)
                .withParameter("version", version)),
        "Deleted version " + version + ".");
  }

  private JsonNode sendRequest(ApiRequest request) {
    return context.getClient().sendRequest(request.withReadTimeout(Duration.ZERO));
  }
}

package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.Formats;
import hometree.cli.output.Table;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "du", description = "Show the space that a path and its largest entries take.")
final class DiskUsageCommand implements Runnable {
  @Parameters(paramLabel = "PATH", arity = "0..1", description = "Default: /Devices.")
  String path = "/Devices";

  @Option(names = "--limit", paramLabel = "N", description = "Entries to show. Default: 50.")
  int limit = 50;

  private final CommandContext context;

  DiskUsageCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public void run() {
    JsonNode usage =
        context
            .getClient()
            .sendRequest(ApiRequest.get("/v1/du").withPath(path).withParameter("limit", limit));
    context.printResult(usage, () -> printUsage(usage));
  }

  private void printUsage(JsonNode usage) {
    Table table = new Table("SIZE", "FILES", "NAME").alignRight(0, 1);
    for (JsonNode entry : usage.path("entries")) {
      boolean isDirectory = entry.path("type").asText().equals("directory");
      addRow(table, entry, entry.path("name").asText() + (isDirectory ? "/" : ""));
    }
    long omittedCount = usage.path("total_count").asLong() - usage.path("entries").size();
    addRow(
        table,
        usage,
        omittedCount == 0
            ? "total"
            : "total, with " + Formats.formatCount(omittedCount) + " more not shown");
    table.printRows(context.getTerminal());
    long uncomparedCount = usage.path("uncompared_count").asLong();
    if (uncomparedCount > 0) {
      context
          .getTerminal()
          .printLine(
              "Not compared yet: %s (%s) that may share storage, each counted in full."
                  .formatted(
                      Formats.formatCount(uncomparedCount, "file"),
                      Formats.formatSize(usage.path("uncompared_bytes").asLong())));
    }
  }

  private static void addRow(Table table, JsonNode total, String label) {
    table.addRow(
        Formats.formatSize(total.path("byte_count").asLong()),
        Formats.formatCount(total.path("file_count").asLong()),
        label);
  }
}

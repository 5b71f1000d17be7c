package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiClient;
import hometree.cli.client.ApiRequest;
import hometree.cli.client.Entries;
import hometree.cli.output.Json;
import hometree.cli.output.Table;
import hometree.cli.output.Terminal;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "detach",
    description = "Stop an entry from sharing annotations with files that it was matched to.")
final class DetachCommand implements Runnable {
  @Parameters(paramLabel = "PATH", description = "The entry that was matched wrongly.")
  String path = "";

  @Option(
      names = "--keep",
      paramLabel = "FIELD=SIDE",
      description = "The side that keeps a field or a revision: entry, others or both.")
  Map<String, String> sides = new LinkedHashMap<>();

  @Option(
      names = "--keep-rest",
      paramLabel = "SIDE",
      description = "The side that keeps all other values (default: as --dry-run shows).")
  @Nullable String defaultSide;

  @Option(
      names = "--dry-run",
      description = "Only show the other files and each value's default side.")
  boolean dryRun;

  private final CommandContext context;

  DetachCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public void run() {
    ApiClient client = context.getClient();
    if (dryRun) {
      JsonNode component = client.sendRequest(ApiRequest.get("/v1/component").withPath(path));
      context.printResult(component, () -> printComponent(component));
      return;
    }
    ObjectNode body = Json.createObject().put("default_side", defaultSide);
    body.set("id", client.statRecordedEntry(path).path("id"));
    sides.forEach(body.putObject("sides")::put);
    context.printResult(
        client.sendRequest(ApiRequest.post("/v1/component/detach").withBody(body)),
        "Detached " + Entries.normalizePath(path));
  }

  private void printComponent(JsonNode component) {
    Terminal terminal = context.getTerminal();
    if (component.path("members").isEmpty()) {
      terminal.printLine("No other entry shares these annotations.");
      return;
    }
    terminal.printLine("Shares its annotations with:");
    for (JsonNode member : component.path("members")) {
      terminal.printLine(
          "  "
              + member.path("path").asText(member.path("id").asText())
              + (member.path("live").asBoolean() ? "" : " (deleted)"));
    }
    Table table = new Table("SIDE", "REVISION", "FIELD", "VALUE");
    for (JsonNode value : component.path("values")) {
      table.addRow(
          value.path("side").asText(),
          value.path("revision").asText(),
          value.path("field").asText(),
          HistoryCommand.formatRevisionValue(value));
    }
    table.printRows(terminal);
  }
}

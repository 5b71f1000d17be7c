package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Table;
import hometree.cli.output.Terminal;
import hometree.model.Id;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "conflicts",
    description = "List the edits that were made concurrently on different devices.")
final class ConflictsCommand implements Runnable {
  private static final String PATH = "/v1/conflicts";

  private final CommandContext context;

  ConflictsCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public void run() {
    context.printEntries(ApiRequest.get(PATH), this::printConflicts);
  }

  @Command(name = "resolve", description = "Settle a conflict by keeping one revision.")
  void resolveConflict(
      @Parameters(index = "0", paramLabel = "REVISION", description = "The revision to keep.")
          String keptRevision,
      @Option(
              names = "--discard",
              paramLabel = "REVISION",
              split = ",",
              description = "The revisions to discard (default: all others of that conflict).")
          @Nullable List<String> discardedRevisions) {
    ObjectNode body = Json.createObject().put("keep", keptRevision);
    ArrayNode discarded = body.putArray("discard");
    (discardedRevisions != null ? discardedRevisions : findCompetingRevisions(keptRevision))
        .forEach(discarded::add);
    context.printResult(
        context.getClient().sendRequest(ApiRequest.post("/v1/conflicts/resolve").withBody(body)),
        "Kept %s and discarded %s".formatted(keptRevision, Formats.formatValue(discarded)));
  }

  private List<String> findCompetingRevisions(String keptRevision) {
    ApiRequest request = ApiRequest.get(PATH).withParameter("revision", keptRevision);
    JsonNode conflict = context.getClient().sendRequest(request).path("entries").path(0);
    List<String> revisions = new ArrayList<>();
    revisions.add(conflict.path("winner").path("revision").asText());
    conflict.path("losers").forEach(loser -> revisions.add(loser.path("revision").asText()));
    if (revisions.remove(keptRevision)) {
      return revisions;
    }
    throw new CommandException(
        "no open conflict has revision " + keptRevision + ": \"hometree conflicts\" lists them");
  }

  private void printConflicts(List<JsonNode> conflicts) {
    Terminal terminal = context.getTerminal();
    for (JsonNode conflict : conflicts) {
      String id = conflict.path("id").asText();
      String defaultName = id.equals(Id.NONE.toString()) ? "Household" : id;
      terminal.printLine(
          conflict.path("path").asText(conflict.path("name").asText(defaultName))
              + ": "
              + conflict.path("field").asText());
      Table table = new Table();
      addRevision(table, "  winner", conflict.path("winner"));
      conflict.path("losers").forEach(loser -> addRevision(table, "  loser", loser));
      table.printRows(terminal);
    }
    terminal.printLine(
        conflicts.isEmpty()
            ? "No conflicts."
            : Formats.formatCount(conflicts.size(), "conflict")
                + ". Keep a revision with \"hometree conflicts resolve REVISION\".");
  }

  private static void addRevision(Table table, String role, JsonNode revision) {
    table.addRow(
        role,
        revision.path("revision").asText(),
        Formats.formatValue(revision.path("device")),
        Formats.formatTime(revision.path("timestamp")),
        HistoryCommand.formatRevisionValue(revision));
  }
}

package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.Formats;
import hometree.cli.output.Table;
import hometree.cli.output.Terminal;
import picocli.CommandLine.Command;

@Command(name = "status", description = "Show this device, its volumes and its peers.")
final class StatusCommand implements Runnable {
  private final CommandContext context;

  StatusCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public void run() {
    JsonNode status = context.getClient().sendRequest(ApiRequest.get("/v1/status"));
    // A recovering device cannot know what its pins cover.
    if (status.path("pin_count").asInt() > 0 && status.path("state").asText().equals("ready")) {
      ApiRequest request = ApiRequest.get("/v1/pins").withParameter("allow_stale", true);
      ((ObjectNode) status).set("offline", context.getClient().sendRequest(request));
    }
    context.printResult(status, () -> printStatus(status));
  }

  private void printStatus(JsonNode status) {
    Terminal terminal = context.getTerminal();
    Table summary = new Table();
    summary.addRow("Device:", status.path("device_name").asText());
    summary.addRow(
        "State:",
        status.path("state").asText()
            + (status.path("paused").asBoolean() ? ", sync paused" : "")
            + (status.path("metered").asBoolean() ? ", metered link" : "")
            + (status.path("scanning").asBoolean() ? ", scanning" : "")
            + (status.path("comparing").asBoolean() ? ", comparing copies" : ""));
    summary.addRow("Files:", Formats.formatCount(status.path("file_count").asLong()));
    summary.addRow("Tree digest:", status.path("tree_digest").asText());
    summary.printRows(terminal);
    if (!status.path("volumes").isEmpty()) {
      terminal.printLine("");
      VolumeCommand.printVolumes(terminal, status.path("volumes"));
    }
    if (!status.path("peers").isEmpty()) {
      terminal.printLine("");
      printPeers(status.path("peers"));
    }
    if (status.has("offline")) {
      terminal.printLine("");
      PinCommand.printReport(terminal, status.path("offline"));
    }
    for (JsonNode program : status.path("missing_programs")) {
      terminal.printLine(
          "For %s, install %s (package %s)."
              .formatted(
                  program.path("purpose").asText(),
                  program.path("name").asText(),
                  program.path("package").asText()));
    }
    status.path("errors").forEach(error -> terminal.printLine("Warning: " + error.asText()));
  }

  private void printPeers(JsonNode peers) {
    Table table =
        new Table("PEER", "STATE", "TO RECEIVE", "TO SEND", "RECEIVED", "SENT", "LAST SEEN")
            .alignRight(2, 3, 4, 5);
    for (JsonNode peer : peers) {
      // Such a device syncs with other members, and confirms nothing to this one.
      boolean isIndirect = peer.hasNonNull("route") && !peer.path("connected").asBoolean();
      table.addRow(
          peer.path("name").asText(),
          DeviceCommand.formatState(peer),
          isIndirect ? Formats.ABSENT : Formats.formatCount(peer.path("changes_ahead").asLong()),
          isIndirect ? Formats.ABSENT : Formats.formatCount(peer.path("changes_behind").asLong()),
          Formats.formatSize(peer.path("bytes_received").asLong()),
          Formats.formatSize(peer.path("bytes_sent").asLong()),
          Formats.formatTime(peer.path("last_seen")));
    }
    table.printRows(context.getTerminal());
  }
}

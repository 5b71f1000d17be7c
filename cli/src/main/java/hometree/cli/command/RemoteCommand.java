package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.ProgressBar;
import hometree.cli.output.Table;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "remote", description = "Let devices that are away connect through the router.")
final class RemoteCommand {
  private static final String PATH = "/v1/remote";

  private final CommandContext context;

  RemoteCommand(CommandContext context) {
    this.context = context;
  }

  @Command(
      name = "enable",
      description = "Keep this device's port mapped on the router, by UPnP, NAT-PMP or PCP.")
  void enableMapping(
      @Option(names = "--phones", description = "Also map the port of the LAN listener.")
          boolean includesPhones) {
    JsonNode mapping =
        applySetting(
            new ApiRequest("PUT", PATH).withParameter("phones", String.valueOf(includesPhones)));
    if (mapping.hasNonNull("error")) {
      throw new CommandException(
          mapping.path("error").asText()
              + "; this device keeps trying until \"hometree remote disable\"");
    }
    context.printResult(mapping, "This device is %s.".formatted(describeMapping(mapping)));
  }

  @Command(name = "disable", description = "Remove the mappings from the router.")
  void disableMapping() {
    JsonNode mapping = applySetting(new ApiRequest("DELETE", PATH));
    if (mapping.hasNonNull("error")) {
      throw new CommandException("port mapping is off, but " + mapping.path("error").asText());
    }
    context.printResult(mapping, "Port mapping is off.");
  }

  @Command(name = "status", description = "Show how this device can be reached from away.")
  void showStatus() {
    ObjectNode result = (ObjectNode) sendRequest(ApiRequest.get(PATH));
    for (JsonNode device : sendRequest(ApiRequest.get("/v1/devices")).path("devices")) {
      if (device.path("self").asBoolean()) {
        result.set("added_addresses", device.path("added_addresses"));
      }
    }
    var relays = result.putArray("relays");
    for (JsonNode relay : sendRequest(ApiRequest.get("/v1/relays")).path("relays")) {
      if (relay.path("state").asText().equals("registered")) {
        relays.add(relay.path("address"));
      }
    }
    context.printResult(
        result,
        () -> {
          Table table = new Table();
          table.addRow("Port mapping:", describeMapping(result));
          table.addRow("Added addresses:", formatList(result.path("added_addresses")));
          table.addRow("Registered with relays:", formatList(relays));
          table.printRows(context.getTerminal());
        });
  }

  /** Returns a phrase for a response of {@code GET /v1/remote}. */
  static String describeMapping(JsonNode mapping) {
    return switch (mapping.path("state").asText()) {
      case "mapped" ->
          "reachable at "
              + mapping.path("address").asText()
              + (mapping.hasNonNull("phone_port")
                  ? ", and for phones on port " + mapping.path("phone_port").asInt()
                  : "");
      case "failed" -> "failed: " + mapping.path("error").asText();
      case "pending" -> "waiting for the router";
      default -> "off";
    };
  }

  private static String formatList(JsonNode values) {
    return values.isEmpty() ? "none" : Formats.formatValue(values);
  }

  private JsonNode applySetting(ApiRequest request) {
    JsonNode mapping = sendRequest(request);
    try (ProgressBar progress = new ProgressBar(context.getTerminal())) {
      while (mapping.path("state").asText().equals("pending")) {
        progress.showProgress(0, 0, describeMapping(mapping));
        LockSupport.parkNanos(ProgressBar.REDRAW_INTERVAL.toNanos());
        mapping = sendRequest(ApiRequest.get(PATH));
      }
    }
    return mapping;
  }

  private JsonNode sendRequest(ApiRequest request) {
    return context.getClient().sendRequest(request);
  }
}

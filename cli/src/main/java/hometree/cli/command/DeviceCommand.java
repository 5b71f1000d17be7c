package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Table;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "device",
    description = "List and retire the household's devices, and tell where they are.",
    subcommands = DeviceAddressCommand.class)
final class DeviceCommand {
  private final CommandContext context;

  DeviceCommand(CommandContext context) {
    this.context = context;
  }

  CommandContext getContext() {
    return context;
  }

  @Command(name = "list", description = "List the devices.")
  void listDevices() {
    JsonNode response = context.getClient().sendRequest(ApiRequest.get("/v1/devices"));
    Table table = new Table("DEVICE", "STATE", "LAST SEEN", "ID", "ADDRESSES");
    for (JsonNode device : response.path("devices")) {
      table.addRow(
          device.path("name").asText(),
          formatState(device),
          Formats.formatTime(device.path("last_seen")),
          device.path("id").asText(),
          formatAddresses(device));
    }
    context.printResult(response, () -> table.printRows(context.getTerminal()));
  }

  @Command(
      name = "retire",
      description = "Refuse a lost or sold device permanently. Its earlier changes stay.")
  void retireDevice(@Parameters(paramLabel = "NAME", description = "A name or ID.") String name) {
    ApiRequest request = ApiRequest.post("/v1/devices/retire").withParameter("device", name);
    context.printResult(
        context.getClient().sendRequest(request), "Retired device \"" + name + "\".");
  }

  /** Returns the published addresses of {@code device}, and those added on this device. */
  static String formatAddresses(JsonNode device) {
    ArrayNode addresses = Json.createObject().putArray("addresses");
    Stream.concat(
            device.path("addresses").valueStream(), device.path("added_addresses").valueStream())
        .distinct()
        .forEach(addresses::add);
    return Formats.formatValue(addresses);
  }

  static String formatState(JsonNode device) {
    if (device.path("self").asBoolean()) {
      return "this device";
    }
    if (device.path("retired").asBoolean()) {
      return "retired";
    }
    String route = device.path("route").asText("direct");
    if (device.path("connected").asBoolean()) {
      return route.equals("direct") ? "connected" : "connected " + route;
    }
    return device.hasNonNull("route") ? "reachable " + route : "offline";
  }
}

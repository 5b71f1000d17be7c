package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Table;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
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
  void retireDevice(
      @Parameters(paramLabel = "NAME", arity = "1..*", description = "A name or ID.")
          List<String> names,
      @Option(
              names = "--recovery-key",
              paramLabel = "FILE",
              description = "The device was stolen: also reverse the retirements that it made.")
          @Nullable String keyFile,
      @Option(
              names = "--reverse-retirements",
              description = "The same without a recovery key. Repeat it on each device.")
          boolean reversesRetirements) {
    String summary = "Retired device \"" + String.join("\", \"", names) + "\".";
    if (keyFile != null || reversesRetirements) {
      ObjectNode body = Json.createObject();
      names.forEach(body.putArray("devices")::add);
      sendOrder("/v1/devices/expel", body, keyFile, summary);
    } else if (names.size() > 1) {
      throw CommandException.ofUsage("several names need --recovery-key: retire one at a time");
    } else {
      ApiRequest request =
          ApiRequest.post("/v1/devices/retire").withParameter("device", names.getFirst());
      context.printResult(context.getClient().sendRequest(request), summary);
    }
  }

  @Command(name = "reinstate", description = "Reverse the retirement of a device.")
  void reinstateDevice(
      @Parameters(paramLabel = "NAME", description = "A name or ID.") String name,
      @Option(
              names = "--recovery-key",
              paramLabel = "FILE",
              description = "Without it, repeat the command on each device.")
          @Nullable String keyFile) {
    sendOrder(
        "/v1/devices/reinstate",
        Json.createObject().put("device", name),
        keyFile,
        "Device \"" + name + "\" is active.");
  }

  private void sendOrder(
      String endpoint, ObjectNode body, @Nullable String keyFile, String summary) {
    if (keyFile != null) {
      body.put("key", RecoveryKeyCommand.readKey(context, keyFile));
    }
    JsonNode outcome = context.getClient().sendRequest(ApiRequest.post(endpoint).withBody(body));
    context.printResult(
        outcome,
        () ->
            List.of(
                    summary,
                    "Active again: " + formatNames(outcome.path("reinstated")),
                    "All active devices: " + formatNames(outcome.path("active")),
                    "If one of them is not yours, retire it with the same option.",
                    keyFile == null
                        ? "Repeat this command on each other device."
                        : "The other devices follow when they connect, if they trust the key.")
                .forEach(context.getTerminal()::printLine));
  }

  private static String formatNames(JsonNode devices) {
    return devices.isEmpty() ? "none" : String.join(", ", devices.findValuesAsText("name"));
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

package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.command.Diagnosis.Level;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Logging;
import hometree.media.thumbnail.MediaProgram;
import hometree.media.thumbnail.ProgramRunner;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

@Command(
    name = "doctor",
    description = "Test this computer on temporary files, and check the running device.")
final class DoctorCommand implements Callable<Integer> {
  private final CommandContext context;
  private final ObjectNode result = Json.createObject().put("ok", true);
  private final ArrayNode checks = result.putArray("checks");

  DoctorCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Logging.logToConsole(java.util.logging.Level.WARNING);
    SelfTest.runChecks(this::reportDiagnosis);
    checkPrograms();
    checkDevice();
    context.printResult(result, () -> {});
    return result.path("ok").asBoolean() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void checkPrograms() {
    ProgramRunner runner = context.getPlatform().getProgramRunner();
    for (MediaProgram program : MediaProgram.values()) {
      if (runner.isInstalled(program)) {
        reportResult(Level.OK, "programs", program.getCommand() + " is installed");
      } else {
        reportResult(
            Level.WARNING,
            "programs",
            "for %s, install %s (Debian package %s)"
                .formatted(program.getPurpose(), program.getCommand(), program.getPackageName()));
      }
    }
  }

  private void checkDevice() {
    JsonNode status;
    try {
      status = context.getClient().sendRequest(ApiRequest.get("/v1/status"));
    } catch (CommandException e) {
      reportResult(
          Level.WARNING, "device", "its ports and watches were not checked: " + e.getMessage());
      return;
    }
    reportResult(
        Level.OK,
        "ports",
        "the API answers at %s, and peers are accepted at %s"
            .formatted(
                context.getClient().getUrl(), Formats.formatValue(status.path("addresses"))));
    try {
      checkLanListener();
      checkRoutes(status.path("peers"));
    } catch (CommandException e) {
      reportResult(
          Level.WARNING,
          "routes",
          "they were not checked (%s): after an update, restart the device"
              .formatted(e.getMessage()));
    }
    status.path("volumes").forEach(this::checkVolume);
    if (status.path("paused").asBoolean()) {
      reportResult(Level.WARNING, "device", "sync is paused: run \"hometree sync resume\"");
    }
    status.path("errors").forEach(error -> reportResult(Level.WARNING, "device", error.asText()));
  }

  private void checkLanListener() {
    JsonNode lan = context.getClient().sendRequest(ApiRequest.get("/v1/lan"));
    if (lan.hasNonNull("error")) {
      reportResult(Level.WARNING, "ports", "phones cannot connect: " + lan.path("error").asText());
    } else if (lan.path("enabled").asBoolean()) {
      reportResult(
          Level.OK, "ports", "phones are accepted at " + Formats.formatValue(lan.path("urls")));
    }
  }

  private void checkRoutes(JsonNode peers) {
    JsonNode relays = context.getClient().sendRequest(ApiRequest.get("/v1/relays")).path("relays");
    for (JsonNode relay : relays) {
      String subject = "relay " + relay.path("address").asText();
      if (relay.hasNonNull("last_error")) {
        reportResult(
            Level.WARNING,
            "routes",
            subject + " does not work: " + relay.path("last_error").asText());
      } else {
        reportResult(Level.OK, "routes", subject + ": " + relay.path("state").asText());
      }
    }
    JsonNode mapping = context.getClient().sendRequest(ApiRequest.get("/v1/remote"));
    if (mapping.path("enabled").asBoolean()) {
      reportResult(
          mapping.hasNonNull("error") ? Level.WARNING : Level.OK,
          "routes",
          "port mapping: " + RemoteCommand.describeMapping(mapping));
    }
    String relayFinding;
    if (relays.isEmpty()) {
      relayFinding = "the household has no relay";
    } else if (relays.findValuesAsText("state").contains("registered")) {
      relayFinding = "it is at none of this device's relays";
    } else {
      relayFinding = "this device is registered with no relay";
    }
    peers.forEach(peer -> checkPeer(peer, relayFinding));
  }

  private void checkPeer(JsonNode peer, String relayFinding) {
    String name = peer.path("name").asText();
    if (peer.path("connected").asBoolean() || peer.hasNonNull("route")) {
      reportResult(
          Level.OK, "ports", "device \"" + name + "\" is " + DeviceCommand.formatState(peer));
    } else if (!peer.path("retired").asBoolean()) {
      reportResult(
          Level.WARNING,
          "ports",
          ("device \"%s\" at %s is not connected (%s), no connected member reaches it, and %s: if it runs,"
                  + " allow its port or this device's through the firewall, or see \"hometree remote\", \"hometree device address\""
                  + " and \"hometree relay\"")
              .formatted(
                  name,
                  DeviceCommand.formatAddresses(peer),
                  peer.path("last_error").asText("no attempt has ended yet"),
                  relayFinding));
    }
  }

  private void checkVolume(JsonNode volume) {
    String subject = "volume \"" + volume.path("name").asText() + "\"";
    if (!volume.path("fully_watched").asBoolean()) {
      reportResult(
          Level.WARNING,
          "watches",
          subject
              + " has unwatched directories, whose changes wait for a rescan: "
              + VolumeCommand.WATCH_LIMIT_REMEDY);
    } else if (volume.path("errors").isEmpty()) {
      reportResult(Level.OK, "watches", subject + " is fully watched");
    }
    volume
        .path("errors")
        .forEach(error -> reportResult(Level.WARNING, "volumes", subject + ": " + error.asText()));
  }

  private void reportDiagnosis(Diagnosis diagnosis) {
    reportResult(diagnosis.level(), diagnosis.check(), diagnosis.detail());
  }

  private void reportResult(Level level, String check, String detail) {
    String status = level.name().toLowerCase(Locale.ROOT);
    checks.addObject().put("check", check).put("status", status).put("detail", detail);
    if (level == Level.FAILED) {
      result.put("ok", false);
    }
    if (!context.isJson()) {
      context.getTerminal().printLine("%-8s %-14s %s".formatted(status, check, detail));
      context.getTerminal().flush();
    }
  }
}

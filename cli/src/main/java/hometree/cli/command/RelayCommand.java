package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Logging;
import hometree.cli.output.Table;
import hometree.relay.MetricsServer;
import hometree.relay.RelayHome;
import hometree.relay.RelayLimits;
import hometree.relay.RelayServer;
import hometree.transport.address.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "relay",
    description = {
      "Connect devices that cannot reach each other, through a relay at a public address.",
      "On the relay's computer: serve, invite, revoke, tokens. On a device: add, remove, list."
    })
final class RelayCommand {
  private static final String PATH = "/v1/relays";
  private static final Duration REVOCATION_INTERVAL = Duration.ofSeconds(1);

  private final CommandContext context;

  RelayCommand(CommandContext context) {
    this.context = context;
  }

  @Command(name = "serve", description = "Run a relay in the foreground. It needs no init.")
  void serveRelay(
      @Option(
              names = "--listen",
              required = true,
              paramLabel = "HOST:PORT",
              description = "Where to accept devices, such as :443.")
          String listenAddress,
      @Option(
              names = "--metrics",
              paramLabel = "HOST:PORT",
              description = "Where to answer GET /metrics, without authentication.")
          @Nullable String metricsAddress,
      @Option(
              names = "--household-devices",
              paramLabel = "N",
              defaultValue = "" + RelayLimits.DEFAULT_DEVICE_COUNT,
              description = "Each household's registered devices (default: ${DEFAULT-VALUE}).")
          int deviceCount,
      @Option(
              names = "--household-streams",
              paramLabel = "N",
              defaultValue = "" + RelayLimits.DEFAULT_STREAM_COUNT,
              description = "Each household's open streams (default: ${DEFAULT-VALUE}).")
          int streamCount,
      @Option(
              names = "--household-mbit",
              paramLabel = "N",
              defaultValue = "" + RelayLimits.DEFAULT_MEGABITS_PER_SECOND,
              description = "Each household's megabits per second (default: ${DEFAULT-VALUE}).")
          int megabitsPerSecond)
      throws IOException {
    Logging.logToConsole(Level.INFO);
    Address listen = Address.parse(listenAddress);
    RelayLimits limits = RelayLimits.ofHousehold(deviceCount, streamCount, megabitsPerSecond);
    try (ShutdownSignal shutdownSignal = new ShutdownSignal();
        RelayServer relay = new RelayServer(new RelayHome(context.getHome()), listen, limits)) {
      String notice = "The relay is running at " + new Address(listen.host(), relay.getPort());
      if (metricsAddress != null) {
        Address metrics = Address.parse(metricsAddress);
        notice +=
            ", with metrics at http://%s/metrics"
                .formatted(new Address(metrics.host(), MetricsServer.start(relay, metrics)));
      }
      context.getTerminal().printNotice(notice + ". Stop it with Ctrl-C.");
      while (!shutdownSignal.awaitSignal(REVOCATION_INTERVAL)) {
        relay.enforceRevocations();
      }
    }
  }

  @Command(name = "invite", description = "Print a URL that admits one household to this relay.")
  void inviteHousehold(
      @Option(
              names = "--address",
              required = true,
              paramLabel = "HOST:PORT",
              description = "Where devices reach this relay.")
          String address)
      throws IOException {
    String url = new RelayHome(context.getHome()).createInvitation(Address.parse(address)).encode();
    context.printResult(Json.createObject().put("url", url), url);
  }

  @Command(name = "revoke", description = "Disconnect a household from this relay, permanently.")
  void revokeToken(
      @Parameters(paramLabel = "URL", description = "Its URL, or its token's fingerprint.")
          String url)
      throws IOException {
    new RelayHome(context.getHome()).revokeToken(url);
    context.printResult(Json.createObject(), "Revoked the token.");
  }

  @Command(name = "tokens", description = "List the tokens that this relay accepts.")
  void listTokens() throws IOException {
    ObjectNode result = Json.createObject();
    ArrayNode tokens = result.putArray("tokens");
    Table table = new Table("FINGERPRINT", "CREATED");
    for (Path file : new RelayHome(context.getHome()).listTokenFiles()) {
      ObjectNode token =
          tokens
              .addObject()
              .put("fingerprint", file.getFileName().toString())
              .put("created", Files.getLastModifiedTime(file).toString());
      table.addRow(token.path("fingerprint").asText(), Formats.formatTime(token.path("created")));
    }
    context.printResult(result, () -> table.printRows(context.getTerminal()));
  }

  @Command(name = "add", description = "Make every device of the household use a relay.")
  void addRelay(
      @Parameters(paramLabel = "URL", description = "The output of \"relay invite\".") String url) {
    context.printResult(
        context.getClient().sendRequest(new ApiRequest("PUT", PATH).withParameter("url", url)),
        "Added the relay. \"hometree relay list\" shows whether it works.");
  }

  @Command(name = "remove", description = "Make the household stop using a relay.")
  void removeRelay(
      @Parameters(
              paramLabel = "URL",
              description = "One of its URLs, or its HOST:PORT for all of them.")
          String url) {
    context.printResult(
        context.getClient().sendRequest(new ApiRequest("DELETE", PATH).withParameter("url", url)),
        "Removed the relay.");
  }

  @Command(name = "list", description = "List the household's relays, the preferred ones first.")
  void listRelays() {
    JsonNode response = context.getClient().sendRequest(ApiRequest.get(PATH));
    Table table = new Table("RELAY", "STATE", "OTHER DEVICES", "URL", "ERROR");
    for (JsonNode relay : response.path("relays")) {
      table.addRow(
          relay.path("address").asText(),
          relay.path("state").asText(),
          relay.path("device_count").asText(),
          relay.path("url").asText(),
          Formats.formatValue(relay.path("last_error")));
    }
    context.printResult(response, () -> table.printRows(context.getTerminal()));
  }
}

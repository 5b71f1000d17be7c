package hometree.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.cli.client.ApiRequest;
import hometree.cli.client.Entries;
import hometree.cli.output.CommandException;
import hometree.cli.output.Formats;
import hometree.cli.output.Json;
import hometree.cli.output.Table;
import hometree.cli.output.Terminal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "lan", description = "Let phones on the local network use the web page and WebDAV.")
final class LanCommand {
  /** The light border that scanners need, in modules. */
  private static final int QUIET_ZONE = 4;

  private final CommandContext context;

  LanCommand(CommandContext context) {
    this.context = context;
  }

  @Command(name = "enable", description = "Listen with TLS, also after a restart.")
  void enableListener(
      @Option(
              names = "--listen",
              paramLabel = "HOST:PORT",
              description = "The address. Default: 0.0.0.0:7443.")
          @Nullable String listen,
      @Option(
              names = "--name",
              paramLabel = "HOST",
              description =
                  "A name of this device, such as nas.lan. Repeatable; replaces the previous names.")
          @Nullable List<String> names,
      @Option(
              names = "--new-authority",
              description =
                  "Replace this device's certificate authority. Its phones must install the new one.")
          boolean replacesAuthority) {
    ObjectNode body =
        Json.createObject().put("listen", listen).put("new_authority", replacesAuthority);
    if (names != null) {
      names.forEach(body.putArray("names")::add);
    }
    printStatus(new ApiRequest("PUT", "/v1/lan").withBody(body));
  }

  @Command(name = "disable", description = "Stop listening. Clients stay paired.")
  void disableListener() {
    printStatus(new ApiRequest("DELETE", "/v1/lan"));
  }

  @Command(name = "status", description = "Show the addresses and the paired clients.")
  void showStatus() {
    printStatus(ApiRequest.get("/v1/lan"));
  }

  @Command(
      name = "revoke",
      description =
          "Make every member refuse a paired client, and name those that have not confirmed.")
  void revokeClient(@Parameters(paramLabel = "NAME", description = "Its name.") String name) {
    printStatus(new ApiRequest("DELETE", "/v1/lan/clients").withParameter("name", name));
  }

  @Command(name = "pair", description = "Show a QR code and a WebDAV password for one phone.")
  void pairClient(
      @Parameters(paramLabel = "NAME", description = "A name for the phone.") String name,
      @Option(
              names = "--folder",
              paramLabel = "PATH",
              description = "Limit the phone to this folder. Repeatable; / is the whole tree.")
          @Nullable List<String> folderPaths,
      @Option(names = "--read-only", negatable = true, description = "Refuse the phone's edits.")
          @Nullable Boolean isReadOnly,
      @Option(
              names = "--upload",
              paramLabel = "TREE_DIRECTORY",
              description = "Let the phone write files below this directory of a managed volume.")
          @Nullable String uploadPath,
      @Option(names = "--no-upload", description = "Withdraw that right.") boolean withdrawsUpload,
      @Option(
              names = "--quota",
              paramLabel = "SIZE",
              description = "The most that the upload directory may hold. Default: 250 GB.")
          @Nullable String quota) {
    if (withdrawsUpload && uploadPath != null) {
      throw CommandException.ofUsage("give either --upload or --no-upload");
    }
    ObjectNode body =
        Json.createObject()
            .put("name", name)
            .put("read_only", isReadOnly)
            .put(
                "upload",
                withdrawsUpload
                    ? ""
                    : uploadPath == null ? null : Entries.normalizePath(uploadPath))
            .put("quota", quota);
    if (folderPaths != null) {
      folderPaths.forEach(body.putArray("folders")::add);
    }
    ApiRequest request = ApiRequest.post("/v1/lan/clients").withBody(body);
    JsonNode pairing = context.getClient().sendRequest(request);
    context.printResult(pairing, () -> printPairing(pairing));
  }

  private void printPairing(JsonNode pairing) {
    Terminal terminal = context.getTerminal();
    printQrCode(terminal, pairing.path("qr_code"));
    terminal.printLine(
        "Scan the code within %d minutes; it works once. The page offers a certificate:"
            .formatted(pairing.path("expires_in_seconds").asLong() / 60));
    terminal.printLine("install it only if it has this SHA-256 fingerprint.");
    Table table = new Table();
    table.addRow("Fingerprint:", pairing.path("fingerprint").asText());
    table.addRow("Access:", describeAccess(pairing));
    table.addRow("Web page:", pairing.path("url").asText());
    table.addRow("WebDAV:", pairing.path("webdav_url").asText());
    table.addRow("Password:", pairing.path("token").asText() + " (with any user name)");
    table.printRows(terminal);
  }

  private void printStatus(ApiRequest request) {
    JsonNode status = context.getClient().sendRequest(request);
    Table table = new Table();
    table.addRow("LAN listener:", status.path("enabled").asBoolean() ? "enabled" : "disabled");
    status.path("urls").forEach(url -> table.addRow("Address:", url.asText()));
    if (status.hasNonNull("fingerprint")) {
      table.addRow("Fingerprint:", status.path("fingerprint").asText());
    }
    if (status.hasNonNull("error")) {
      table.addRow("Error:", status.path("error").asText());
    }
    if (status.path("shared_authority").asBoolean()) {
      table.addRow(
          "Warning:",
          "every member holds this authority's key, also a stolen one: replace it with"
              + " \"hometree lan enable --new-authority\"");
    }
    for (String list : List.of("clients", "other_clients")) {
      for (JsonNode client : status.path(list)) {
        table.addRow(
            "Client:",
            client.path("name").asText()
                + ", paired "
                + (client.has("device") ? "with " + client.path("device").asText() + " " : "")
                + Formats.formatTime(client.path("paired_at"))
                + ", "
                + describeAccess(client));
      }
    }
    for (JsonNode revocation : status.path("unconfirmed_revocations")) {
      table.addRow(
          "Unconfirmed:",
          "%s is revoked, but until they sync it can use: %s"
              .formatted(
                  revocation.path("name").asText(),
                  String.join(
                      ", ",
                      revocation.path("devices").valueStream().map(JsonNode::asText).toList())));
    }
    context.printResult(status, () -> table.printRows(context.getTerminal()));
  }

  private static String describeAccess(JsonNode client) {
    List<String> paths = client.path("folders").valueStream().map(JsonNode::asText).toList();
    return (client.path("read_only").asBoolean() ? "reads " : "reads and edits ")
        + (paths.isEmpty() ? "nothing: its folders were deleted" : String.join(", ", paths))
        + describeUpload(client);
  }

  private static String describeUpload(JsonNode client) {
    if (!client.has("quota_bytes")) {
      return "";
    }
    return client.hasNonNull("upload")
        ? "; uploads up to %s to %s"
            .formatted(
                Formats.formatSize(client.path("quota_bytes").asLong()),
                client.path("upload").asText())
        : "; its upload directory was deleted";
  }

  /** Draws two rows of modules per line. Light modules are the ink, as on a dark terminal. */
  private static void printQrCode(Terminal terminal, JsonNode rows) {
    for (int row = -QUIET_ZONE; row < rows.size() + QUIET_ZONE; row += 2) {
      StringBuilder line = new StringBuilder();
      for (int column = -QUIET_ZONE; column < rows.size() + QUIET_ZONE; column++) {
        line.append(
            "█▄▀ ".charAt(getModule(rows, row, column) + 2 * getModule(rows, row + 1, column)));
      }
      terminal.printLine(line.toString());
    }
  }

  /** Returns 1 for a dark module, and 0 for a light one or the quiet zone. */
  private static int getModule(JsonNode rows, int row, int column) {
    return rows.path(row).asText().startsWith("1", column) ? 1 : 0;
  }
}

package hometree.cli.command;

import hometree.api.ApiServer;
import hometree.cli.output.Formats;
import hometree.cli.output.Logging;
import hometree.model.ErrorCode;
import hometree.model.HometreeException;
import hometree.node.Node;
import hometree.transport.TransportOptions;
import hometree.transport.address.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "serve", description = "Run the device in the foreground.")
final class ServeCommand implements Callable<Integer> {
  private interface FileOperation {
    void run() throws IOException;
  }

  private static final String API_PORT_FILE = "api-port";

  @Option(
      names = "--api",
      paramLabel = "HOST:PORT",
      description =
          "The loopback address of the API (default: the port of the previous run; port 0 picks a free one).")
  @Nullable String apiAddress;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Where to accept other devices (default: every interface, on the port of the previous run).")
  String listenAddress = TransportOptions.DEFAULT_LISTEN;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "An address to publish instead, such as a forwarded port. Repeatable.")
  List<String> advertisedAddresses = new ArrayList<>();

  @Option(names = "--no-discovery", description = "Do not announce or find devices with mDNS.")
  boolean discoveryDisabled;

  @Option(names = "--verbose", description = "Also log debug messages.")
  boolean verbose;

  private final CommandContext context;
  private boolean hasRestarted;

  ServeCommand(CommandContext context) {
    this.context = context;
  }

  @Override
  public Integer call() throws Exception {
    Logging.logToConsole(verbose ? Level.FINE : Level.INFO);
    TransportOptions options =
        TransportOptions.parse(listenAddress, advertisedAddresses, !discoveryDisabled);
    Address api = apiAddress == null ? null : Address.parse(apiAddress);
    Path home = context.getHome();
    ApiServer.prepareStart();
    try (ShutdownSignal shutdownSignal = new ShutdownSignal()) {
      while (!runDevice(home, options, api, shutdownSignal)) {
        LoggerFactory.getLogger(ServeCommand.class)
            .warn("the store is damaged, so the device restarts to repair it");
        hasRestarted = true;
      }
    }
    return 0;
  }

  /** Returns true after a signal, and false if the store must be opened again. */
  private boolean runDevice(
      Path home, TransportOptions options, @Nullable Address api, ShutdownSignal shutdownSignal) {
    try (Node node = Node.start(home, context.getUserStateDirectory(), options, hasRestarted)) {
      if (!hasRestarted) {
        runDespiteFullDisk("open the log files", () -> Logging.logToFiles(home));
      }
      int previousPort = readPreviousPort(home);
      try (ApiServer server =
          api == null
              ? startOnFreePort(node, previousPort)
              : ApiServer.start(node, api.resolve())) {
        String url = server.getUrl();
        int port = URI.create(url).getPort();
        if (api == null && port != previousPort) {
          runDespiteFullDisk(
              "save the API port",
              () -> Files.writeString(home.resolve(API_PORT_FILE), port + "\n"));
        }
        context
            .getTerminal()
            .printNotice(
                "Device \"%s\" is running: API at %s, other devices connect to %s. Stop it with Ctrl-C."
                    .formatted(
                        node.getStatus().name(),
                        url,
                        String.join(", ", node.getStatus().addresses())));
        return shutdownSignal.awaitSignal(node.getReplica().getReopenRequest());
      }
    }
  }

  private static void runDespiteFullDisk(String description, FileOperation operation) {
    try {
      operation.run();
    } catch (IOException e) {
      LoggerFactory.getLogger(ServeCommand.class)
          .warn("cannot {}: {}", description, Formats.formatIoFailure(e));
    }
  }

  /** Prefers {@code previousPort}, which keeps WebDAV and browser bookmarks valid. */
  private static ApiServer startOnFreePort(Node node, int previousPort) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try {
      return ApiServer.start(node, new InetSocketAddress(loopback, previousPort));
    } catch (HometreeException e) {
      if (e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      return ApiServer.start(node, new InetSocketAddress(loopback, 0));
    }
  }

  /** Returns the API's port in the previous run, or 0. */
  private static int readPreviousPort(Path home) {
    try {
      int port = Integer.parseInt(Files.readString(home.resolve(API_PORT_FILE)).strip());
      return port > 0 && port <= Address.MAX_PORT ? port : 0;
    } catch (IOException | NumberFormatException e) {
      return 0;
    }
  }
}

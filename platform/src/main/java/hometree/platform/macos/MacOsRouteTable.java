package hometree.platform.macos;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.util.Optional;
import java.util.regex.Pattern;

/** Reads the IPv4 routing table from netstat(1), which lists the preferred default route first. */
final class MacOsRouteTable {
  /** A VPN's default route has a link instead of an address. */
  private static final Pattern DEFAULT_ROUTE =
      Pattern.compile("(?m)^default\\s+(\\d+(\\.\\d+){3})\\s");

  private MacOsRouteTable() {}

  static Optional<InetAddress> findDefaultGateway() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("/usr/sbin/netstat", "-rn", "-f", "inet")
            .redirectError(Redirect.DISCARD);
    try (var output = builder.start().inputReader()) {
      return parseDefaultGateway(String.join("\n", output.lines().toList()));
    }
  }

  static Optional<InetAddress> parseDefaultGateway(String table) {
    return DEFAULT_ROUTE
        .matcher(table)
        .results()
        .findFirst()
        .map(match -> InetAddress.ofLiteral(match.group(1)));
  }
}

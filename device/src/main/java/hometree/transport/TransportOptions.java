package hometree.transport;

import hometree.transport.address.Address;
import java.util.List;

/**
 * How a device accepts and finds peer connections.
 *
 * @param listen where to accept connections; port 0 selects the port of the previous run if it is
 *     free, and otherwise any free port
 * @param advertised the addresses to publish instead of the listening ones, for a proxy or a
 *     forwarded port; usually empty
 * @param discovery whether to announce and find devices with multicast DNS
 */
public record TransportOptions(Address listen, List<Address> advertised, boolean discovery) {
  /** Every interface, on a port that the first run picks and later runs keep. */
  public static final String DEFAULT_LISTEN = "0.0.0.0:0";

  public TransportOptions {
    advertised = List.copyOf(advertised);
    advertised.forEach(Address::requireDialable);
  }

  /** Parses the values of {@code --listen} and {@code --advertise}. */
  public static TransportOptions parse(String listen, List<String> advertised, boolean discovery) {
    return new TransportOptions(
        Address.parse(listen), advertised.stream().map(Address::parse).toList(), discovery);
  }

  /** Returns options that neither accept nor send traffic beyond the loopback interface. */
  public static TransportOptions ofLoopback() {
    return parse("127.0.0.1:0", List.of(), false);
  }
}

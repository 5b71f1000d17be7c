package hometree.transport.route;

import hometree.transport.address.Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Alternates IPv6 and IPv4, so that a broken family costs one attempt (RFC 8305, section 4). */
public final class AddressOrder {
  private AddressOrder() {}

  /** Keeps the first address, which is the one that last worked, and the order in each family. */
  public static List<Address> orderAddresses(List<Address> addresses) {
    return interleave(addresses, address -> isIpv6(address) == isIpv6(addresses.getFirst()));
  }

  /** Orders the IP addresses of one host name, IPv6 first. */
  public static List<InetAddress> orderHosts(List<InetAddress> hosts) {
    return interleave(hosts, Inet6Address.class::isInstance);
  }

  private static boolean isIpv6(Address address) {
    return address.host().contains(":");
  }

  private static <T> List<T> interleave(List<T> items, Predicate<T> isLeading) {
    List<T> leading = items.stream().filter(isLeading).toList();
    List<T> trailing = items.stream().filter(isLeading.negate()).toList();
    List<T> result = new ArrayList<>();
    for (int index = 0; result.size() < items.size(); index++) {
      if (index < leading.size()) {
        result.add(leading.get(index));
      }
      if (index < trailing.size()) {
        result.add(trailing.get(index));
      }
    }
    return result;
  }
}

package hometree.transport.route;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.transport.address.Address;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AddressOrderTest {
  @Test
  void familiesAlternateAfterTheAddressThatLastWorked() {
    assertThat(AddressOrder.orderAddresses(parse("a:1", "b:1", "c:1", "[::1]:1", "[::2]:1")))
        .isEqualTo(parse("a:1", "[::1]:1", "b:1", "[::2]:1", "c:1"));
    assertThat(AddressOrder.orderAddresses(parse("[::1]:1", "[::2]:1", "a:1")))
        .isEqualTo(parse("[::1]:1", "a:1", "[::2]:1"));
    assertThat(AddressOrder.orderAddresses(List.of())).isEmpty();
  }

  @Test
  void hostsOfANameStartWithIpv6() {
    List<InetAddress> hosts =
        Stream.of("192.0.2.1", "192.0.2.2", "2001:db8::1").map(InetAddress::ofLiteral).toList();
    assertThat(AddressOrder.orderHosts(hosts))
        .containsExactly(hosts.get(2), hosts.get(0), hosts.get(1));
  }

  private static List<Address> parse(String... addresses) {
    return Stream.of(addresses).map(Address::parse).toList();
  }
}

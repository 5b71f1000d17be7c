package hometree.platform.macos;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class MacOsRouteTableTest {
  @Test
  void firstDefaultRouteWithAnAddressIsSelected() {
    String table =
        """
        Destination        Gateway            Flags               Netif Expire
        0/1                10.8.0.1           UGScg               utun4
        default            link#22            UCSg                utun3
        default            192.0.2.254        UGScIg                en0
        default            198.51.100.1       UGScIg                en1
        """;

    assertThat(MacOsRouteTable.parseDefaultGateway(table))
        .contains(InetAddress.ofLiteral("192.0.2.254"));
  }
}

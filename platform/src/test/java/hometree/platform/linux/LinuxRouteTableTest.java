package hometree.platform.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.nio.ByteOrder;
import org.junit.jupiter.api.Test;

class LinuxRouteTableTest {
  @Test
  void defaultGatewayWithTheLowestMetricIsSelected() {
    String table =
        """
        Iface Destination Gateway Flags RefCnt Use Metric Mask MTU Window IRTT
        tun0 00000000 0100080A 0003 0 0 0 00000080 0 0 0
        wg0 00000000 00000000 0001 0 0 50 00000000 0 0 0
        wlan0 00000000 016433C6 0003 0 0 600 00000000 0 0 0
        eth0 00000000 FE0200C0 0003 0 0 100 00000000 0 0 0
        """;

    assertThat(LinuxRouteTable.parseDefaultGateway(table, ByteOrder.LITTLE_ENDIAN))
        .contains(InetAddress.ofLiteral("192.0.2.254"));
  }
}

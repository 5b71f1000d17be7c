package hometree.platform.linux;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NetworkManagerTest {
  private static final String HOTSPOT = formatDevice("yes (guessed)", "192.168.43.1", "");
  private static final String MODEM = formatDevice("yes", "", "fe80\\:\\:1");
  private static final String HOME = formatDevice("no (guessed)", "192.168.1.1", "");
  private static final String VPN = formatDevice("no (guessed)", "", "");

  @Test
  void followsTheFirstDeviceWithAGateway() {
    assertThat(isMetered(HOTSPOT)).isTrue();
    assertThat(isMetered(VPN, MODEM)).isTrue();
    assertThat(isMetered(HOME, MODEM)).isFalse();
    assertThat(isMetered(formatDevice("yes", "", ""))).isFalse();
    assertThat(isMetered()).isFalse();
  }

  private static boolean isMetered(String... devices) {
    return NetworkManager.isPrimaryDeviceMetered(String.join("\n\n", devices));
  }

  private static String formatDevice(String metered, String ipv4Gateway, String ipv6Gateway) {
    return "GENERAL.METERED:%s\nIP4.GATEWAY:%s\nIP6.GATEWAY:%s"
        .formatted(metered, ipv4Gateway, ipv6Gateway);
  }
}

package hometree.transport.discovery;

import static org.assertj.core.api.Assertions.assertThat;

import hometree.transport.discovery.LocalHosts.Candidate;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalHostsTest {
  @Test
  void bridgesOfContainersAndVirtualMachinesAreLeftOut() {
    List<Candidate> candidates =
        new ArrayList<>(
            List.of(
                createCandidate("docker0", "172.17.0.1"),
                createCandidate("virbr0", "192.168.122.1"),
                createCandidate("podman0", "10.88.0.1"),
                createCandidate("br0", "192.168.178.20")));
    for (int index = 0; index < 10; index++) {
      candidates.add(createCandidate("br-0123456789a" + index, "172.%d.0.1".formatted(18 + index)));
    }
    assertThat(selectHosts(candidates)).containsExactly("192.168.178.20");
  }

  @Test
  void theLanPrecedesAVpnAndUnknownBridges() {
    List<Candidate> candidates =
        new ArrayList<>(
            List.of(
                new Candidate("tailscale0", true, true, InetAddress.ofLiteral("100.64.0.7")),
                createCandidate("wlan0", "192.168.1.20")));
    for (int index = 0; index < 10; index++) {
      candidates.add(createCandidate("custom" + index, "10.0.%d.1".formatted(index)));
    }
    assertThat(selectHosts(candidates)).startsWith("192.168.1.20", "100.64.0.7", "10.0.0.1");
  }

  @Test
  void selfAssignedIpv4AddressComesLast() {
    List<Candidate> candidates =
        List.of(
            createCandidate("eth0", "169.254.7.12"),
            createCandidate("eth0", "fe80::1"),
            createCandidate("wlan0", "192.168.1.20"));

    assertThat(selectHosts(candidates)).containsExactly("192.168.1.20", "169.254.7.12");
  }

  private static Candidate createCandidate(String interfaceName, String host) {
    return new Candidate(interfaceName, false, true, InetAddress.ofLiteral(host));
  }

  private static List<String> selectHosts(List<Candidate> candidates) {
    return LocalHosts.selectHosts(candidates).stream().map(InetAddress::getHostAddress).toList();
  }
}

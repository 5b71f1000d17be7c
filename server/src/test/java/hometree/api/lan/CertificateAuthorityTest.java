package hometree.api.lan;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.bouncycastle.asn1.x509.Extension;
import org.junit.jupiter.api.Test;

class CertificateAuthorityTest {
  @Test
  void permitsOnlyPrivateAndConfiguredHosts() throws Exception {
    CertificateAuthority authority = CertificateAuthority.generate(List.of("nas.vpn.example"));
    assertThat(authority.certificate().getCriticalExtensionOIDs())
        .contains(Extension.nameConstraints.getId());
    assertThat(
            List.of(
                "nas.lan",
                "nas.home.arpa",
                "nas.vpn.example",
                "192.168.1.5",
                "100.100.1.2",
                "fd00::5"))
        .allMatch(authority::permitsHost);
    assertThat(
            List.of(
                "bank.example",
                "vpn.example",
                "plan",
                "lan.example",
                "192.0.2.7",
                "172.32.0.1",
                "2001:db8::1"))
        .noneMatch(authority::permitsHost);
  }

  @Test
  void nameWithoutDotsPermitsNoTopLevelDomain() throws Exception {
    CertificateAuthority authority =
        CertificateAuthority.generate(List.of("cloud", "home", "vpn", "nas.vpn"));

    assertThat(List.of("cloud", "home", "nas.home", "vpn", "nas.vpn"))
        .allMatch(authority::permitsHost);
    assertThat(authority.permitsHost("bank.cloud")).isFalse();
  }

  @Test
  void certificateFollowsAddressesAndTheDate() throws Exception {
    CertificateAuthority authority = CertificateAuthority.generate(List.of());
    AtomicReference<List<String>> hosts = new AtomicReference<>(List.of("192.168.1.5"));
    AtomicReference<Instant> now = new AtomicReference<>(Instant.EPOCH);
    ServerKeyManager keys =
        new ServerKeyManager(() -> authority, hosts::get, _ -> List.of(), now::get);
    X509Certificate first = keys.getCertificateChain("EC")[0];
    assertThat(keys.getCertificateChain("EC")[0]).isSameAs(first);

    hosts.set(List.of("nas.lan", "10.0.0.9", "192.0.2.7"));
    X509Certificate second = keys.getCertificateChain("EC")[0];
    second.verify(authority.certificate().getPublicKey());
    assertThat(second.getSubjectAlternativeNames().stream().map(name -> name.get(1).toString()))
        .containsExactly("nas.lan", "10.0.0.9", "localhost");

    now.set(Instant.EPOCH.plus(Duration.ofDays(1)));
    assertThat(keys.getCertificateChain("EC")[0]).isNotEqualTo(second);
  }
}

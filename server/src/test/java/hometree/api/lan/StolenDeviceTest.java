package hometree.api.lan;

import static hometree.testing.KnownIssues.expectFailure;
import static hometree.testing.Waiting.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.api.TestDevice;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a device can still do after its retirement. */
class StolenDeviceTest {
  @AutoClose private final TestDevice nas;
  @AutoClose private final TestDevice stolen;

  StolenDeviceTest(@TempDir Path root) {
    nas = TestDevice.createHousehold(root.resolve("nas"), "nas");
    stolen = nas.enrolDevice(root.resolve("stolen"), "stolen");
  }

  @Test
  void retiredDeviceCannotCertifyTheNameOfAnother() throws Exception {
    PublicKey trustedKey =
        new AuthorityStore(nas.node().getReplica())
            .replaceAuthority(List.of())
            .certificate()
            .getPublicKey();
    AuthorityStore stolenStore = new AuthorityStore(stolen.node().getReplica());
    waitUntil("the authority is replicated", () -> stolenStore.findAuthority() != null);
    stolen.node().setPaused(true);
    nas.node().retireDevice("stolen");
    // No request can remove the installed certificate from a phone, so this does not help.
    new AuthorityStore(nas.node().getReplica()).replaceAuthority(List.of());

    X509Certificate certificate =
        new ServerKeyManager(
                () -> requireNonNull(stolenStore.findAuthority()),
                () -> List.of("nas.lan"),
                InstantSource.system())
            .getCertificateChain("EC")[0];

    expectFailure(
        "to raise a throwable", () -> assertThatThrownBy(() -> certificate.verify(trustedKey)));
  }
}

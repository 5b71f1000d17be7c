package hometree.api.lan;

import static hometree.testing.KnownIssues.expectFailure;
import static hometree.testing.Waiting.waitUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hometree.api.TestDevice;
import hometree.model.DeviceId;
import hometree.replica.Replica;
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
  void retiredDeviceCannotRetireAnother(@TempDir Path home) {
    try (TestDevice desktop = stolen.enrolDevice(home, "desktop")) {
      Replica replica = desktop.node().getReplica();
      DeviceId nasId = nas.node().getReplica().getDeviceId();
      nas.node().setPaused(true);
      nas.node().retireDevice("stolen");
      var ownerVector = nas.node().getReplica().getSnapshot().getVector();

      stolen.node().retireDevice("nas");
      var vector = stolen.node().getReplica().getSnapshot().getVector();
      waitUntil("the desktop has synced", () -> replica.getSnapshot().covers(vector));

      // The desktop has received exactly what the owner's retirement of a stolen NAS would send.
      assertThat(replica.getSnapshot().covers(ownerVector)).isFalse();
      expectFailure(
          "not to contain",
          () ->
              assertThat(replica.getSnapshot().getHousehold().retiredDevices())
                  .doesNotContain(nasId));
    }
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

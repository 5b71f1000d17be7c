package hometree.api;

import static hometree.testing.KnownIssues.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.api.access.Credential;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a local user gains by binding the API port of a stopped device. */
class StoppedPortTest {
  @Test
  void passwordThatWasSentInCleartextDuringAStopIsRefusedAfterIt(@TempDir Path home) {
    TestDevice device = TestDevice.createHousehold(home, "nas");
    String password = Credential.deriveReader(device.server().getToken()).token();
    try (TestDevice restarted = device.restart()) {
      TestClient client =
          restarted.getAnonymousClient().withToken(password).withHeader("Depth", "0");
      int status = client.send("PROPFIND", "/dav/", "").getStatus();
      expectFailure("207", () -> assertThat(status).isEqualTo(401));
    }
  }
}

package hometree.api.lan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.api.TestClient;
import hometree.api.access.Credential;
import hometree.http.Grant;
import hometree.http.Route;
import hometree.replica.Replica;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Only a recorded revocation makes a page delete its data. */
class RevokedPagesTest extends MembersFixture {
  private static final String UNKNOWN_PAGE = "/b/unknown/";
  private static final String REVOKED = "Bearer error=\"invalid_token\"";

  @Test
  void revocationOnAnyMemberConcernsOnlyItsOwnPage() throws Exception {
    pairPhone("");
    String page = new Credential(pairClient(nas, ""), Route.Role.GUEST).getBrowserPath();
    assertThat(readChallenge(page)).isEqualTo("Bearer");
    assertThat(readChallenge(UNKNOWN_PAGE)).isEqualTo("Bearer");

    desktop.getClient().send("DELETE", "/v1/lan/clients?name=phone", "").requireJson();

    waitUntil("the revocation", () -> REVOKED.equals(readChallenge(page)));
    assertThat(readChallenge(UNKNOWN_PAGE)).isEqualTo("Bearer");
  }

  @Test
  void revocationOfAnEarlierReleaseConcernsEveryUnknownPage() throws Exception {
    pairPhone("");
    String page = new Credential(pairClient(nas, ""), Route.Role.GUEST).getBrowserPath();
    Replica replica = nas.node().getReplica();

    new AccessRecords(replica, Set::of)
        .writeRevocation(replica.getDeviceId(), Credential.computeClientId("token"));

    assertThat(readChallenge(UNKNOWN_PAGE)).isEqualTo(REVOKED);
    assertThat(readChallenge(page)).isEqualTo("Bearer");
  }

  @Test
  void pairingThatTheDeviceHasLostIsRevokedOnlyOnRequest() throws Exception {
    pairPhone("");
    Replica replica = nas.node().getReplica();
    MemberRecords records = new MemberRecords(replica);
    String id = Credential.computeClientId("token");
    records.writeClient(
        new MemberRecords.Client(
            replica.getDeviceId(), id, "lost", "2025-01-01T00:00:00Z", Grant.UNLIMITED, Map.of()));
    records.writePage(replica.getDeviceId(), UNKNOWN_PAGE, id);
    assertThat(readChallenge(UNKNOWN_PAGE)).isEqualTo("Bearer");

    nas.getClient().send("DELETE", "/v1/lan/clients?name=lost", "").requireJson();

    assertThat(readChallenge(UNKNOWN_PAGE)).isEqualTo(REVOKED);
  }

  private String readChallenge(String page) {
    TestClient browser = new TestClient(phone.http(), phone.baseUrl(), Map.of());
    return String.valueOf(browser.get(page + "v1/status").getHeader("WWW-Authenticate"));
  }
}

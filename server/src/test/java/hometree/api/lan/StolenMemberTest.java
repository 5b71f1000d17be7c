package hometree.api.lan;

import static hometree.testing.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import hometree.api.TestClient;
import hometree.api.TestDevice;
import hometree.api.lan.MemberRecords.Client;
import hometree.http.Grant;
import hometree.model.DeviceId;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertStore;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What the keys and records of a stolen laptop are worth against the phones of the NAS. */
class StolenMemberTest extends MembersFixture {
  @Test
  void stolenMemberCanCertifyOnlyItsOwnHosts() throws Exception {
    pairPhone("");
    // Before its retirement, it asks for the others' names, also one that is no longer in use.
    enableListener(desktop, "'names':['office.lan']");
    enableListener(laptop, "'names':['nas.lan','desktop.lan','lan','new.lan']");
    waitUntil("the NAS has answered", () -> listMembers().toString().contains("new.lan"));
    waitForSync(nas, laptop);
    nas.node().retireDevice("laptop");

    assertThat(List.of("laptop.lan", "127.0.0.3")).allMatch(host -> isTrusted(laptop, host));
    assertThat(
            List.of(
                "nas.lan",
                "desktop.lan",
                "office.lan",
                "router.lan",
                "a.laptop.lan",
                "127.0.0.1",
                "127.0.0.2",
                "192.168.1.1",
                "fd00::1"))
        .noneMatch(host -> isTrusted(laptop, host));
    assertThat(listMembers().path("members").toString()).doesNotContain("127.0.0.3");
    assertThat(listMembers().at("/retired_ids/0").asText()).isEqualTo(getId(laptop).toString());
  }

  /** Whoever holds the key that a phone has installed can certify any private host. */
  @Test
  void pairingMemberAndSharedAuthorityCanCertifyAnyPrivateHost() throws Exception {
    SharedAuthorities.writeAuthority(nas.node().getReplica(), 0);
    waitForSync(nas, desktop, laptop);
    pairPhone("");
    assertThat(isTrusted(laptop, "nas.lan")).isTrue();

    enableListener(nas, "'new_authority':true");
    assertThat(isTrusted(laptop, "nas.lan")).isFalse();
    assertThat(isTrusted(nas, "desktop.lan")).isTrue();
  }

  @Test
  void tokenThatOneMemberReceivesOpensNoOther() throws Exception {
    pairPhone("");
    Map<String, String> headers = createVisitor(laptop).headers();

    for (String url : List.of(createVisitor(desktop).baseUrl(), phone.baseUrl())) {
      new TestClient(phone.http(), url, headers).get("/v1/list").assertProblem(401, "unauthorized");
    }
  }

  @Test
  void phonesOfARetiredMemberAreRefused() throws Exception {
    pairPhone("");
    TestClient browser = createVisitor(desktop);
    // The thief needs no certificate of the NAS to call the desktop.
    TestClient visitor =
        new TestClient(createTlsClient(desktop), browser.baseUrl(), browser.headers())
            .withHeader("Origin", phone.baseUrl());
    visitor.get("/v1/list").requireJson();

    desktop.node().retireDevice("nas");

    assertThat(visitor.get("/v1/list").getHeader("WWW-Authenticate")).isEqualTo("Bearer");
  }

  @Test
  void memberCannotPublishAClientInTheNameOfAnother() throws Exception {
    pairPhone("");
    TestClient visitor = createVisitor(desktop);
    nas.node().setPaused(true);
    MemberRecords records = new MemberRecords(laptop.node().getReplica());
    String id = records.listClients().getFirst().id();
    String token = "member.%s.%s.forged".formatted(getId(nas), id);

    records.writeClient(
        new Client(
            getId(nas),
            id,
            "phone",
            "",
            Grant.UNLIMITED,
            Map.of(getId(desktop).toString(), MemberTokens.computeDigest(token))));
    waitForSync(laptop, desktop);

    visitor.withToken(token).get("/v1/list").assertProblem(401, "unauthorized");
    nas.node().setPaused(false);
    waitUntil("the NAS has replaced the record", () -> visitor.get("/v1/list").getStatus() == 200);
  }

  /** Returns whether a phone of the NAS accepts a certificate that {@code thief} issues. */
  private boolean isTrusted(TestDevice thief, String host) {
    MemberDirectory directory =
        new MemberDirectory(
            thief.node().getReplica(), new MemberRecords(thief.node().getReplica()));
    List<X509Certificate> certificates = new ArrayList<>();
    for (String claimed : List.of(host, "laptop.lan", "127.0.0.3", "lan", "new.lan")) {
      certificates.addAll(directory.listCrossCertificates(claimed));
    }
    try {
      X509CertSelector target = new X509CertSelector();
      target.setCertificate(
          loadAuthority(thief)
              .issueCertificate(CertificateAuthority.generateKeyPair().getPublic(), List.of(host)));
      certificates.add(target.getCertificate());
      PKIXBuilderParameters parameters =
          new PKIXBuilderParameters(
              Set.of(new TrustAnchor(loadAuthority(nas).certificate(), null)), target);
      parameters.setRevocationEnabled(false);
      parameters.addCertStore(
          CertStore.getInstance("Collection", new CollectionCertStoreParameters(certificates)));
      CertPathBuilder.getInstance("PKIX").build(parameters);
      return true;
    } catch (CertPathBuilderException _) {
      return false;
    } catch (GeneralSecurityException | IOException e) {
      throw new AssertionError(e);
    }
  }

  private static CertificateAuthority loadAuthority(TestDevice device) {
    return new AuthorityStore(device.node().getReplica(), device.node().getStateDirectory())
        .loadAuthority(List.of());
  }

  private static DeviceId getId(TestDevice device) {
    return device.node().getReplica().getDeviceId();
  }
}
